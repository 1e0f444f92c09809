package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.model.Reason.Cause.LAGGING_OPTION;
import static org.shortfall.model.Reason.Cause.SUSPECT_FILL;
import static org.shortfall.model.Reason.Cause.SUSPECT_MARK;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.model.Fill;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/** Option prices that have moved more than their underlying explains, or that have not followed an index. */
class OptionJumpsTest {
    private static final String STOCK = "X kind=stock price=500";
    private static final String INDEX = "X kind=index price=500";
    private static final String PUT = "OPT kind=put price=30 underlying=X strike=500 expiry=2027-03-19";
    private static final String CHEAP_PUT = "OPT kind=put price=2 underlying=X strike=490 expiry=2027-03-19 settles=pm";

    private PortfolioDesk market = new PortfolioDesk(STOCK, PUT);
    private String holder = market.open("rules", "OPT=-100");

    /** Each step is an epoch, or a wait in seconds. */
    @ParameterizedTest
    @CsvSource({
        "OPT=55, false",
        "OPT=55.03, true",
        "OPT=5, false",
        "OPT=4.97, true",
        "OPT=300, true",
        "OPT=300; 3600; OPT=301, true",
        "OPT=300; OPT=31, false",
        "OPT=50; OPT=70, true",
        "OPT=50; 70; OPT=70; 70; OPT=90, false",
        "X=440 OPT=115, false",
        "X=440 OPT=115.03, true",
        "X=560 OPT=90, true",
        "X=400 OPT=105; OPT=10.5, true",
        "X=400 OPT=105; OPT=76, false",
        "X=400; OPT=31; OPT=105, false",
        "X=400 OPT=105; X=490; OPT=35, false",
        "OPT=90; X=440, false",
        "X=440; 3600; OPT=90, false",
        "OPT=30.01; X=440; 3600; X=441; 3600; OPT=90, false",
        "X=440 OPT=90; 70; X=441 OPT=89; 70; X=440 OPT=30, true",
        "OPT=10; OPT=0, true",
        "OPT=5; 70; OPT=0, false",
        "X=540 OPT=0, true"
    })
    void aMarkIsSuspectIfItsUnderlyingsMoveDoesNotExplainIt(String steps, boolean isSuspect) {
        play(steps);
        assertThat(causes(holder)).isEqualTo(isSuspect ? List.of(SUSPECT_MARK) : List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"volatility", "vector"})
    void aJumpIsSeenAndADriftPassesWhereTheMarkDoesNotPriceTheOption(String pricing) {
        if (pricing.equals("volatility")) {
            market.define("OPT volatility=0.3");
        } else {
            market.save(new Scenarios("OPT", Collections.nCopies(10, price("1")), price("500")));
        }
        play("OPT=50; 70; OPT=70");
        assertThat(causes(holder)).isEmpty();
        play("OPT=250");
        assertThat(causes(holder)).containsExactly(SUSPECT_MARK);
    }

    @ParameterizedTest
    @CsvSource({
        "X=500, 55, false",
        "X=500, 55.01, true",
        "X=500, 4.99, true",
        "X=440, 90, false",
        "X=440 OPT=90, 30, false",
        "OPT=300, 30, false",
        "OPT=10, 0, true"
    })
    void aFillIsJudgedLikewise(String steps, String price, boolean isSuspect) {
        play(steps);
        market.desk.fill("A", "OPT", -1, price, market.nowS);
        assertThat(causes("A").contains(SUSPECT_FILL)).isEqualTo(isSuspect);
    }

    @Test
    void anOptionThatHasNoPriceYetOrIsWorthlessOnItsLastDayIsNotDoubted() {
        start(STOCK, "OPT kind=put price=0 underlying=X strike=500 expiry=2027-02-19");
        market.desk.fill("A", "OPT", 1, "30", market.nowS);
        play("OPT=30; X=510 OPT=0");
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void theStakeIsSizedByTheNearestPriceThatTheUnderlyingExplains() {
        play("X=490 OPT=300");
        FrozenMarket real = market.desk.rig.await(market.desk.rig.ledger::market);
        assertThat(new TrustedMarket(real).price(id("OPT"))).isEqualByComparingTo("40");
    }

    @Test
    void aConfirmationTrustsOnlyAJumpThatCameBeforeIt() {
        PriceConfirmation early = confirmation();
        play("OPT=100");
        market.save(early);
        assertThat(causes(holder)).containsExactly(SUSPECT_MARK);
        market.save(confirmation());
        play("OPT=101");
        assertThat(causes(holder)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"100, false", "30, true"})
    void aReleasedMarkIsTrustedNearItsOverride(String override, boolean isSuspect) {
        play("OPT=100");
        market.save(new PriceOverride("OPT", price(override), "kim", "news", market.nowS * SECOND));
        assertThat(causes(holder)).isEmpty();
        market.save(new PriceRelease("OPT", "kim", "over"));
        assertThat(causes(holder).contains(SUSPECT_MARK)).isEqualTo(isSuspect);
    }

    @ParameterizedTest
    @CsvSource({"OPT=31, false", "OPT=300, true", "5; X=50 OPT=3, false"})
    void aSplitNeitherRaisesNorEndsADoubtWrongly(String steps, boolean isSuspect) {
        long effectiveS = market.nowS + 3;
        play(steps + "; 5");
        market.save(Split.inEffect("actions", 1, "X", 10, 1, effectiveS * SECOND));
        assertThat(causes(holder).contains(SUSPECT_MARK)).isEqualTo(isSuspect);
    }

    @ParameterizedTest
    @CsvSource({
        "X=480, false",
        "X=440, true",
        "X=440; X=500, false",
        "X=440; OPT=50, false",
        "X=440; OPT=2; X=441; X=439, false",
        "X=440; OPT=30; X=425, true",
        "X=440; OPT=30; X=455; X=440, true",
        "X=440 OPT=50; X=440.5; OPT=35, false"
    })
    void anIndexOptionUnderTheFloorIsDoubtedUntilItIsQuotedThere(String steps, boolean isDoubted) {
        start(INDEX, CHEAP_PUT);
        play(steps);
        assertThat(causes(holder)).isEqualTo(isDoubted ? List.of(LAGGING_OPTION) : List.of());
    }

    @Test
    void aLaggingIndexOptionKeepsItsMarkAndCanBePricedByHandOrConfirmed() {
        start(INDEX, CHEAP_PUT);
        market.tick("X=440");
        assertThat(market.margin(holder).equity()).isEqualByComparingTo("-20000");
        market.tick("OPT=2");
        assertThat(causes(holder)).isEmpty();
        market.tick("X=420");
        assertThat(causes(holder)).containsExactly(LAGGING_OPTION);
        market.save(confirmation());
        market.tick("X=419");
        assertThat(causes(holder)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"X=450, false", "X=499, true"})
    void aLiveFillThatIsAheadOfTheMarksWaitsAMomentForThem(String next, boolean isSuspect) {
        goLive();
        long timeNs = market.nowS * SECOND + SECOND / 10;
        market.save(new Fill("venue", 901, "A", "", "OPT", 1, price("80"), timeNs));
        market.save(new Fill("venue", 902, holder, "", "OPT", 1, price("300"), timeNs));
        assertThat(causes("A")).isEmpty();
        assertThat(causes(holder)).containsExactly(SUSPECT_FILL);
        market.desk.restart();
        play(next);
        assertThat(causes("A")).isEqualTo(isSuspect ? List.of(SUSPECT_FILL) : List.of());
    }

    @Test
    @ExpectedToFail(
            value = "A fill waits only half a second for the ticks that explain it",
            withExceptions = AssertionError.class)
    void anHonestFillInACrashRaisesNoFlagThoughItsFeedIsASecondLate() {
        goLive();

        // X has fallen to 450, and that tick is still on its way.
        market.save(new Fill("venue", 901, "A", "", "OPT", 1, price("80"), market.nowS * SECOND + SECOND / 10));
        play("1");

        assertThat(causes("A")).doesNotContain(SUSPECT_FILL);
    }

    @Test
    void aLiveIndexOptionHasAMomentToFollowItsIndex() {
        start(INDEX, CHEAP_PUT);
        goLive();
        long timeNs = market.nowS * SECOND + SECOND / 10;
        market.desk.rig.apply(Epoch.of(
                timeNs, new Marks.Builder(1).add(id("X"), price("440"), timeNs).build()));
        assertThat(causes(holder)).isEmpty();
        market.desk.restart();
        play("1");
        assertThat(causes(holder)).containsExactly(LAGGING_OPTION);
    }

    @Test
    void versionThreeDoubtsNeither() {
        market = new PortfolioDesk(Version.V3, "2027-02-19", INDEX, CHEAP_PUT);
        holder = market.open("rules", "OPT=-100");
        play("OPT=250; OPT=2; X=440");
        market.desk.fill(holder, "OPT", -1, "200", market.nowS);
        assertThat(causes(holder)).isEmpty();
        market.desk.rig.apply(new Activation(Version.V4));
        assertThat(causes(holder)).containsExactly(LAGGING_OPTION);
    }

    @Test
    @ExpectedToFail(
            value = "An option's misprint within eightfold can be trusted",
            withExceptions = AssertionError.class)
    void aSmallMisprintOfAnOptionIsDoubted() {
        play("OPT=5");

        assertThat(causes(holder)).containsExactly(SUSPECT_MARK);
    }

    private void start(String... instruments) {
        market = new PortfolioDesk(instruments);
        holder = market.open("rules", "OPT=-100");
    }

    /** The feed names both instruments, at the marks that they have. */
    private void goLive() {
        long timeNs = market.nowS * SECOND;
        Marks.Builder marks = new Marks.Builder(2);
        List.of("X", "OPT")
                .forEach(name -> marks.add(id(name), market.desk.listing(name).mark(), timeNs));
        List<Mentions> named = List.of(new Mentions("main", List.of(id("X"), id("OPT"))));
        market.desk.rig.apply(new Epoch(timeNs, 0, 0, Epoch.KEEP_DATES, marks.build(), List.of(), named));
    }

    private void play(String steps) {
        for (String step : steps.split("; ", -1)) {
            boolean isWait = !step.contains("=");
            market.nowS += isWait ? Long.parseLong(step) : 1;
            Marks.Builder marks = new Marks.Builder(2);
            for (String mark : isWait ? new String[0] : step.split(" ", -1)) {
                String[] parts = mark.split("=", 2);
                marks.add(id(parts[0]), price(parts[1]), market.nowS * SECOND);
            }
            market.desk.rig.apply(Epoch.of(market.nowS * SECOND, marks.build()));
            market.desk.restart();
        }
    }

    private int id(String instrument) {
        return market.desk.rig.ledger.names().instruments().id(instrument);
    }

    private PriceConfirmation confirmation() {
        return new PriceConfirmation("OPT", "kim", "looks right", market.nowS * SECOND);
    }

    private List<Reason.Cause> causes(String account) {
        return market.margin(account).reasons().stream().map(Reason::cause).toList();
    }
}
