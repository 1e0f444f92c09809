package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Outcome.REFUSED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** Terms that are sound by themselves, and doubtful beside those that the shard has. */
class UnclearTermsTest {
    private final Desk desk = new Desk(
            terms("X kind=stock price=50 long_rate=0.25"), account("A", 0), new OpeningPosition("A", "", "X", 1_000));

    @ParameterizedTest
    @ValueSource(strings = {"Y group=B", "Y class=Y", "I group=A"})
    void aClassIsFlaggedWhileItsMembersNameTwoGroups(String cure) {
        desk.send(terms("I kind=index price=1 group=B offset=0.1"));
        desk.send(terms("X class=I group=C"));
        assertThat(doubts(desk, "A")).isEmpty();

        desk.send(terms("Y kind=stock price=10 class=I group=A offset=0.9"));
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.TWO_GROUPS);

        desk.send(terms(cure));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "OPT1, expiry=2027-03-19, REFUSED",
        "710045, expiry=2027-03-26, REFUSED",
        "DJX270319C00400000, expiry=2027-03-19, REFUSED",
        "OPT1, expiry=2027-03-19 settles=pm, SAVED",
        "DJX270319C00400000, settles=am, SAVED",
        "SPX270319C00400000, expiry=2027-03-19, SAVED",
        "SPXW270319C00400000, expiry=2027-03-19, SAVED"
    })
    void anIndexOptionSaysWhenItSettlesUnlessItsRootDoes(String name, String more, Outcome outcome) {
        desk.send(terms("I kind=index price=400"));

        assertThat(desk.send(terms(name + " kind=call price=5 underlying=I strike=400 " + more)))
                .isEqualTo(outcome);
    }

    @Test
    void soDoesOneThatGetsItsExpiryLater() {
        desk.rig.apply(terms("I kind=index price=400"), terms("OPT kind=call price=5 underlying=I strike=400"));

        assertThat(desk.refusal(terms("OPT expiry=2027-03-19"))).contains("OPT", "needs settles");
        assertThat(desk.send(terms("OPT expiry=2027-03-19 settles=am"))).isEqualTo(Outcome.SAVED);
    }

    @Test
    void oneThatCameBeforeItsIndexFlagsItsHoldersUntilItSays() {
        desk.rig.apply(
                terms("OPT kind=call price=5 underlying=I strike=400 expiry=2027-03-19"),
                terms("I kind=index price=400"),
                new OpeningPosition("A", "", "OPT", 1));
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.UNADJUSTED_OPTION);

        desk.send(terms("OPT settles=pm"));

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "OPT1, OPT2 expiry=2027-03-19 settles=pm, true, true",
        "OPT1, OPT2 expiry=2027-03-19 settles=pm, false, true",
        "OPT1, OPT2 expiry=2027-03-26 settles=pm, true, false",
        "DJX270319C00400000, DJXW270319C00410000 settles=pm, false, true",
        "DJX270319C00400000, DJX270319C00410000 settles=am, false, true",
        "DJX270319C00400000, DJX270319C00410000, true, false"
    })
    void oneFromBeforeTheUpgradeFlagsItsHoldersIfAnotherOfItsDayMaySettleAtTheOtherEnd(
            String stored, String other, boolean isOtherStored, boolean flagged) {
        Desk old = new Desk(
                Version.V5,
                terms("I kind=index price=400"),
                terms(stored + " kind=call price=5 underlying=I strike=400 expiry=2027-03-19"),
                account("A", 0),
                new OpeningPosition("A", "", stored, 1));
        Runnable upgrade = () -> old.rig.apply(new Activation(Version.V6));
        Runnable define = () -> assertThat(old.send(terms(other + " kind=call price=5 underlying=I strike=410")))
                .isEqualTo(Outcome.SAVED);
        (isOtherStored ? define : upgrade).run();
        (isOtherStored ? upgrade : define).run();
        restart(old);

        assertThat(doubts(old, "A").contains(Reason.Cause.UNADJUSTED_OPTION)).isEqualTo(flagged);
        old.send(terms(stored + " settles=am"));
        assertThat(doubts(old, "A")).doesNotContain(Reason.Cause.UNADJUSTED_OPTION);
    }

    @ParameterizedTest
    @CsvSource({"DJX-C400 strike=400, SAVED", "DJXW-C400 strike=400, REFUSED", "DJX-C410-W strike=410, REFUSED"})
    void version5AskedOnlyIfTheNamesSuggestedTwoSeries(String second, Outcome outcome) {
        String more = " kind=call price=5 underlying=DJX expiry=2027-03-19";
        Desk old = new Desk(Version.V5, terms("DJX kind=index price=400"), terms("DJX-C410 strike=410" + more));

        assertThat(old.send(terms(second + more))).isEqualTo(outcome);
        old.rig.apply(new Activation(Version.V6));
        assertThat(old.send(terms("DJX-C410 strike=410" + more))).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void anOpeningInAnOptionOnAFutureIsDoubted() {
        desk.send(terms("OIL kind=future price=70 multiplier=1000 contract_margin=5000"));
        desk.send(terms("OILC kind=call price=2 underlying=OIL strike=70 expiry=2040-01-20"));
        desk.send(new OpeningPosition("A", "", "OILC", 10));

        assertThat(doubts(desk, "A")).isNotEmpty();
    }

    @Test
    void thatEndsWithAConfirmationAndFlagsOnlyThoseWhoOpened() {
        Input opening = new OpeningPosition("A", "", "OILC", 10);
        desk.rig.apply(opening, account("B", 0), account("C", 0));
        desk.send(terms("OIL kind=future price=70 multiplier=1000 contract_margin=5000"));
        desk.send(terms("OILC kind=call price=2 underlying=OIL strike=70 expiry=2040-01-20"));
        desk.fill("B", "OILC", 10, "2", 1);
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.OPENED_PREMIUM);
        assertThat(doubts(desk, "B")).isEmpty();

        desk.send(new PriceConfirmation("OIL", "kim", "premiums are paid", Desk.SECOND));
        restart(desk);
        desk.send(opening);
        desk.send(new OpeningPosition("C", "", "OILC", 1));
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(doubts(desk, "C")).containsExactly(Reason.Cause.OPENED_PREMIUM);
    }

    @Test
    void aRowOfConfirmationsThatIsLoadedAgainEndsNoDoubtAtAnotherShard() {
        ShardPair shards = new ShardPair();
        shards.decide(
                10,
                terms("OIL kind=future price=70 multiplier=1000 contract_margin=5000"),
                terms("OILC kind=call price=2 underlying=OIL strike=70 expiry=2040-01-20"),
                new PriceConfirmation("OIL", "kim", "the price is right", 10 * Desk.SECOND));
        shards.carry();
        shards.second.send(new OpeningPosition("A", "", "OILC", 10));

        shards.decide(
                20,
                new PriceConfirmation("OIL", "kim", "the price is right", 10 * Desk.SECOND),
                new PriceConfirmation("OIL", "kim", "the price is right", 20 * Desk.SECOND, true));
        shards.carry();
        assertThat(doubts(shards.second, "A")).containsExactly(Reason.Cause.OPENED_PREMIUM);

        shards.decide(30, new PriceConfirmation("OIL", "kim", "premiums are paid", 30 * Desk.SECOND));
        shards.carry();
        assertThat(doubts(shards.second, "A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"manual", "main"})
    void anOptionWithNoExpiryIsLiveOnlyOnTheDayOfItsPrice(String feed) {
        PortfolioDesk market =
                new PortfolioDesk("X kind=stock price=50", "XC kind=call price=2 underlying=X strike=50 feed=" + feed);
        String holder = market.open("rules", "XC=10");
        market.tick("XC=2.1");
        assertThat(doubts(market.desk, holder)).isEmpty();

        market.waitHours(24);
        restart(market.desk);
        assertThat(doubts(market.desk, holder)).containsExactly(Reason.Cause.NO_EXPIRY);
        market.tick("XC=2.2");
        assertThat(doubts(market.desk, holder)).isEmpty();

        market.waitHours(24);
        market.define("XC expiry=2040-01-20");
        assertThat(doubts(market.desk, holder)).isEmpty();
    }

    @Test
    void anOptionNeedsAnExpiry() {
        Outcome outcome = desk.send(terms("XC kind=call price=2 underlying=X strike=50 feed=manual"));
        desk.send(new OpeningPosition("A", "", "XC", 10));

        assertThat(outcome == REFUSED || !doubts(desk, "A").isEmpty()).isTrue();
    }

    @Test
    void oneOnAFeedIsStaleUntilItsFirstTick() {
        desk.send(terms("XC kind=call price=2 underlying=X strike=50"));
        desk.send(new OpeningPosition("A", "", "XC", 10));

        assertThat(desk.rig.read("A").staleReasons())
                .anyMatch(reason -> reason.cause() == Reason.Cause.NEVER_PRICED
                        && reason.instrument().equals("XC"));
    }

    @Test
    @ExpectedToFail(value = "a misprint of less than max_move is trusted", withExceptions = AssertionError.class)
    void aSmallMisprintIsDoubted() {
        desk.tick("X", "69", 1);

        assertThat(doubts(desk, "A")).containsExactly(Reason.Cause.SUSPECT_MARK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Equity kind=index price=1", "Y class=Y", "X class=X"})
    void stocksAreFlaggedWhileTheyShareAClassThatNamesNoInstrument(String cure) {
        desk.send(terms("X class=Equity"));
        assertThat(doubts(desk, "A")).isEmpty();

        desk.send(terms("Y kind=stock price=10 class=Equity"));
        restart(desk);
        assertThat(doubts(desk, "A")).map(Reason.Cause::label).containsExactly("undefined_class");

        desk.send(terms(cure));
        assertThat(doubts(desk, "A")).isEmpty();
    }
}
