package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.model.Reason.Cause.NO_MODEL_PRICE;
import static org.shortfall.model.Reason.Cause.SUSPECT_FILL;
import static org.shortfall.model.Reason.Cause.SUSPECT_MARK;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

/** Marks and fills above the most that an option could pay. */
class OptionCeilingsTest {
    private static final String STOCK = "X kind=stock price=100";
    private static final String PUT = "OPT kind=put price=2 underlying=X strike=90 expiry=2027-03-19";
    private static final String OIL = "kind=future multiplier=1000 contract_margin=5000 price=";

    private PortfolioDesk market = new PortfolioDesk(STOCK, PUT);

    @ParameterizedTest
    @CsvSource({
        "kind=stock price=100, kind=put strike=90, 90",
        "kind=stock price=100, kind=call strike=110, 100",
        "kind=index price=100, kind=call strike=110, 100",
        "kind=stock price=100, kind=call strike=110 deliverable=150, 150",
        OIL + "70, kind=put strike=60, 60",
        OIL + "70, kind=call strike=60, 70",
        OIL + "-37, kind=put strike=10, 62",
        OIL + "-37, kind=call strike=10, 15"
    })
    void aMarkOrAFillIsSuspectJustAboveTheCeiling(String underlying, String option, String ceiling) {
        market = new PortfolioDesk("X " + underlying, "OPT price=" + ceiling + " underlying=X " + option);
        String holder = market.open("rules", "OPT=-1");
        if (underlying.startsWith(OIL)) {
            market.confirmPremiums("X");
        }
        quote(ceiling);
        market.desk.fill("A", "OPT", 1, ceiling, market.nowS);
        assertThat(causes(holder)).isEmpty();
        assertThat(causes("A")).isEmpty();

        market.desk.restart();
        market.desk.fill("A", "OPT", -1, ceiling + ".00000001", market.nowS);
        quote(ceiling + ".03");
        assertThat(causes(holder)).containsExactly(SUSPECT_MARK);
        assertThat(causes("A")).containsExactly(SUSPECT_FILL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"implied", "volatility", "vector"})
    void aMisprintIsSeenHoweverTheOptionIsPricedAndEndsWhenItReturns(String pricing) {
        switch (pricing) {
            case "volatility" -> market.define("OPT volatility=0.3");
            case "vector" -> market.save(new Scenarios("OPT", Collections.nCopies(10, price("1")), price("100")));
            default -> {}
        }
        String holder = market.open("portfolio", "X=100 OPT=1");
        quote("200");
        market.desk.restart();
        assertThat(causes(holder)).containsExactly(SUSPECT_MARK);
        quote("2");
        assertThat(causes(holder)).isEmpty();
    }

    @Test
    void aCallsCeilingFollowsItsUnderlyingUnlessThatHasNoPrice() {
        market = new PortfolioDesk("X kind=stock price=0", "OPT kind=call price=95 underlying=X strike=5");
        String holder = market.open("rules", "OPT=1");
        assertThat(causes(holder)).isEmpty();
        market.tick("X=100");
        assertThat(causes(holder)).isEmpty();
        market.tick("X=90");
        assertThat(causes(holder)).containsExactly(SUSPECT_MARK);
    }

    @Test
    void aFillIsJudgedInItsOwnSharesAndNotByItsUnderlyingsMisprint() {
        market.define("CALL kind=call price=12 underlying=X strike=90");
        market.tick("X=1");
        market.desk.fill("A", "CALL", 1, "12", market.nowS);
        market.tick("X=100");
        market.save(Split.inEffect("actions", 1, "X", 10, 1, ++market.nowS * SECOND));
        market.desk.fill("A", "OPT", 1, "2", market.nowS - 1);
        assertThat(causes("A")).isEmpty();
        market.desk.fill("A", "OPT", 1, "2", market.nowS + 1);
        assertThat(causes("A")).containsExactly(SUSPECT_FILL);

        // Both are far from the mark, but only the later is above the ceiling of its own shares.
        market.desk.fill("A", "OPT", 1, "20", market.nowS - 1);
        market.desk.fill("A", "OPT", 1, "20", market.nowS + 1);
        assertThat(market.desk.rig.margin("A").reasons())
                .hasSize(3)
                .filteredOn(reason -> reason.message().contains("could ever pay"))
                .hasSize(1);
    }

    @Test
    void anOverrideEndsTheDoubtAndAConfirmationIsRefused() {
        String holder = market.open("rules", "OPT=1");
        quote("200");
        assertThat(market.desk.refusal(confirmation())).contains("more than the option could ever pay");
        market.save(new PriceOverride("OPT", price("200"), "kim", "quoted in cents", market.nowS * SECOND));
        assertThat(causes(holder)).isEmpty();
        market.save(new PriceRelease("OPT", "kim", "mended"));
        assertThat(causes(holder)).containsExactly(SUSPECT_MARK);
    }

    @Test
    void aConfirmationOfAZeroQuoteIsRefusedWithTheWaysToEndItsDoubt() {
        String seller = market.open("portfolio", "OPT=-1");
        quote("0.5");
        market.waitHours(1);
        quote("0");
        assertThat(market.desk.refusal(confirmation())).contains("override it, or give the option a volatility");
        assertThat(causes(seller)).containsExactly(NO_MODEL_PRICE);
    }

    @Test
    void aRoutineDoubtIsCountedWhileItFlagsAnAccount() {
        market.open("portfolio", "OPT=1");
        quote("0.5");
        market.waitHours(1);
        quote("0");
        assertThat(countsAtNextEpoch().incomplete()).isZero();

        market.open("portfolio", "OPT=-1");
        Counts counts = countsAtNextEpoch();
        assertThat(counts.doubts()).isZero();
        assertThat(counts.incomplete()).isOne();

        quote("0.5");
        assertThat(countsAtNextEpoch().incomplete()).isZero();
    }

    @Test
    void versionThreeDoubtsAMarkThatVersionTwoLetPass() {
        market = new PortfolioDesk(Version.V2, "2027-02-19", STOCK, PUT);
        quote("200");
        market.desk.fill("A", "OPT", 1, "200", market.nowS);
        assertThat(causes("A")).isEmpty();
        market.desk.rig.apply(new Activation(Version.V3));
        assertThat(causes("A")).containsExactly(SUSPECT_MARK);
    }

    private Counts countsAtNextEpoch() {
        market.desk.rig.apply(Epoch.of(++market.nowS * SECOND, new Marks.Builder(0).build()));
        return market.desk.rig.await(market.desk.rig.ledger::counts);
    }

    private PriceConfirmation confirmation() {
        return new PriceConfirmation("OPT", "kim", "looks right", market.nowS * SECOND);
    }

    private void quote(String mark) {
        long timeNs = ++market.nowS * SECOND;
        int id = market.desk.rig.ledger.names().instruments().id("OPT");
        market.desk.rig.apply(Epoch.of(
                timeNs, new Marks.Builder(1).add(id, price(mark), timeNs).build()));
    }

    private List<Reason.Cause> causes(String account) {
        return market.margin(account).reasons().stream().map(Reason::cause).toList();
    }
}
