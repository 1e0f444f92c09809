package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.rows.RowKind;

/** Futures and their options, which both methods charge alike. The options' figures are worked out with SciPy. */
class FuturesScanTest {
    private static void assertCharged(PortfolioDesk market, String positions, double requirement) {
        assertThat(market.requirement("rules", positions)).isCloseTo(requirement, within(0.011));
        assertThat(market.requirement("portfolio", positions)).isCloseTo(requirement, within(0.011));
    }

    /** CME's three examples of calendar spreads, from cmegroup.com/clearing/margins/spread-calc.html. */
    @ParameterizedTest
    @CsvSource({"500, 500, 200, 200", "500, 750, 50, 300", "500, 750, 0, 250"})
    void aCalendarSpreadCostsWhatCmePublishes(int near, int far, int spreadMargin, double published) {
        String month =
                " kind=future price=100 multiplier=50 class=X spread_margin=" + spreadMargin + " contract_margin=";
        assertCharged(new PortfolioDesk("NEAR" + month + near, "FAR" + month + far), "NEAR=1 FAR=-1", published);
    }

    @ParameterizedTest
    @CsvSource({
        "MARCH=1, 1200",
        "MAY=-3, 3600",
        "MARCH=1 MAY=1, 2400",
        "MARCH=1 MAY=-1, 150",
        "MARCH=5 MAY=-2, 3900",
        "MARCH=0.5 MAY=-0.25, 337.5",
        // The greatest spread_margin among the months held counts.
        "MARCH=1 MAY=-2 JULY=1, 400",
        // A future that names no class nets with nothing.
        "MARCH=1 OTHER=-1, 2400"
    })
    void monthsNetAndEachSpreadAddsItsCharge(String positions, double requirement) {
        String terms = " kind=future multiplier=50 contract_margin=1200";
        PortfolioDesk market = new PortfolioDesk(
                "MARCH price=450 class=GRAIN spread_margin=150" + terms,
                "MAY price=460 class=GRAIN spread_margin=150" + terms,
                "JULY price=470 class=GRAIN spread_margin=200" + terms,
                "OTHER price=460" + terms);
        assertCharged(market, positions, requirement);
    }

    private static PortfolioDesk birch() {
        return new PortfolioDesk(
                "BIRCH kind=future price=5000 multiplier=50 contract_margin=15000",
                "PUT kind=put underlying=BIRCH strike=5000 price=90 expiry=2027-03-19",
                "CALL kind=call underlying=BIRCH strike=5100 price=50 expiry=2027-03-19",
                "FAR kind=put underlying=BIRCH strike=3000 price=0.05 expiry=2027-03-19");
    }

    @ParameterizedTest
    @CsvSource({
        // Three ranges down, at 33%: about one outright margin.
        "PUT=-1, 13365.01",
        // A range up with volatility down, which is less than the 4,500 that it is worth.
        "PUT=1, 4348.98",
        // Three ranges down: 14,850 on the future, less 825 on the call.
        "BIRCH=1 CALL=-1, 14025.01",
        // A range down with volatility down: 15,000 less 10,608.99.
        "BIRCH=1 PUT=1, 4391.01",
        // Its worst loss is 95.50, and the minimum is 2% of 15,000.
        "FAR=-1, 300"
    })
    void optionsAreScannedWithTheirFuture(String positions, double requirement) {
        assertCharged(birch(), positions, requirement);
    }

    @Test
    void aNewContractMarginChangesTheRangeAndTenPointsAreNotUsed() {
        PortfolioDesk market = birch();
        String account = market.open("portfolio", "PUT=-1");
        market.save(
                Rows.of(
                        RowKind.SCENARIOS,
                        "instrument=PUT underlying_price=5000 down5=1 down4=1 down3=1 down2=1 down1=1 up1=0 up2=0 up3=0 up4=0 up5=0"));
        assertThat(market.requirement(account)).isEqualTo(13_365.01);

        market.define("BIRCH contract_margin=30000");
        // 33% of 1,800 - 90, for 50 units.
        assertThat(market.requirement(account)).isCloseTo(28_215, within(0.011));
    }

    /** Three ranges down is -12.50, so the normal model prices the put. */
    @Test
    void aFutureThatMayPassThroughZeroStillHasAModel() {
        PortfolioDesk market = new PortfolioDesk(
                "OIL kind=future price=10 multiplier=1000 contract_margin=7500",
                "PUT kind=put underlying=OIL strike=10 price=2");
        String account = market.open("rules", "PUT=-1");
        market.confirmPremiums("OIL");
        assertThat(market.requirement(account)).isCloseTo(6_765.01, within(0.011));

        market.define("OIL max_move=10");
        market.tick("OIL=-37.63 PUT=49");
        assertThat(market.requirement(account)).isCloseTo(8256.71, within(0.011));
        assertThat(market.margin(account).reasons()).isEmpty();
    }
}
