package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** How far a leveraged fund is stressed in the class of its index. */
class LeveragedFundsTest {
    private static final String INDEX = "WIDE kind=index price=5000 move_down=0.08 move_up=0.06";
    private static final String FUND = "FUND kind=stock price=100 class=WIDE move_down=0.08 move_up=0.06 leverage=3";

    @ParameterizedTest
    @CsvSource({
        "long_rate=0.8, 240000, 180000",
        "leverage=-2, 120000, 160000",
        "leverage=3 move_down=0.24 move_up=0.3, 240000, 300000",
        "leverage=1 move_down=0.05, 50000, 60000"
    })
    void aFundMovesAtLeastAsFarAsItsIndexTimesItsLeverage(String terms, double ifLong, double ifShort) {
        PortfolioDesk market = new PortfolioDesk(INDEX, FUND);
        market.define("FUND " + terms);

        assertThat(market.requirement("portfolio", "FUND=10000")).isEqualTo(ifLong);
        assertThat(market.requirement("portfolio", "FUND=-10000")).isEqualTo(ifShort);
    }

    @ParameterizedTest
    @CsvSource({"'', 150000", "move_down=0.10 move_up=0.10, 100000"})
    void aFundOfASmallerIndexNeedsTheClearingHousesTenPercentOrMoreByDefault(String moves, double requirement) {
        PortfolioDesk market = new PortfolioDesk(("TECH kind=stock price=500 " + moves).strip());
        assertThat(market.requirement("portfolio", "TECH=-2000")).isEqualTo(requirement);
    }

    @Test
    void itFollowsAnIndexThatIsDefinedLaterOrChanged() {
        PortfolioDesk market = new PortfolioDesk(FUND, "CALL kind=call underlying=FUND strike=1 price=99");
        String shares = market.open("portfolio", "FUND=10000");
        String calls = market.open("portfolio", "CALL=100");
        assertThat(market.requirement(shares)).isEqualTo(80_000);

        market.define(INDEX);
        assertThat(market.requirement(calls)).isEqualTo(240_000);
        market.desk.restart();
        assertThat(market.requirement(shares)).isEqualTo(240_000);
        assertThat(market.requirement(calls)).isEqualTo(240_000);

        market.define("WIDE move_down=0.05");
        assertThat(market.requirement(shares)).isEqualTo(150_000);
        assertThat(market.requirement(calls)).isEqualTo(150_000);
    }

    @Test
    void versionTwoKeepsTheStatedMoves() {
        PortfolioDesk market = new PortfolioDesk(
                Version.V2, "2027-02-19", INDEX, FUND, "CALL kind=call underlying=FUND strike=1 price=99");
        String account = market.open("portfolio", "FUND=5000 CALL=50");
        assertThat(market.requirement(account)).isEqualTo(80_000);

        market.desk.rig.apply(new Activation(Version.V3));
        assertThat(market.requirement(account)).isEqualTo(240_000);
    }
}
