package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** The least charges for a share are in dollars, however its price is quoted. */
class DollarFloorsTest {
    private static PortfolioDesk market(Version version) {
        String far = " kind=call expiry=2027-04-20 underlying=";
        return new PortfolioDesk(
                version,
                "2027-02-19",
                "GBP kind=fx price=1.25 long_rate=0",
                "JPY kind=fx price=0.008 long_rate=0",
                "PENCE kind=stock price=55 multiplier=0.01 currency=GBP",
                "POUNDS kind=stock price=0.55 currency=GBP",
                "CENTS kind=stock price=55 multiplier=0.01",
                "YEN kind=stock price=500 currency=JPY",
                "PENCE-C" + far + "PENCE strike=60 price=2 multiplier=10",
                "POUNDS-C" + far + "POUNDS strike=0.60 price=0.02 multiplier=1000",
                "YEN-C" + far + "YEN strike=900 price=1 multiplier=100");
    }

    @ParameterizedTest
    @CsvSource({
        "rules, PENCE=-1000000, 206250, 2500000",
        "rules, POUNDS=-1000000, 3125000, 2500000",
        "rules, CENTS=-1000000, 165000, 2500000",
        "rules, YEN=-1000000, 1200000, 4000000",
        "portfolio, YEN-C=-100, 245.68, 3750",
        "portfolio, POUNDS-C=-100, 46875, 37500"
    })
    void theFloorsAreConvertedFromTheUpgradeOn(String method, String position, double before, double after) {
        PortfolioDesk market = market(Version.V5);
        String account = market.open(method, position);
        assertThat(market.requirement(account)).isEqualTo(before);

        market.desk.rig.apply(new Activation(Version.V6));

        assertThat(market.requirement(account)).isEqualTo(after);
    }

    @ParameterizedTest
    @CsvSource({"portfolio, %s-C=-100", "portfolio, %1$s=-1000 %1$s-C=100", "rules, %1$s=-100000 %1$s-C=60"})
    void onePositionNeedsTheSameInPenceAsInPounds(String method, String positions) {
        PortfolioDesk market = market(Version.CURRENT);

        assertThat(market.requirement(method, positions.formatted("PENCE")))
                .isEqualTo(market.requirement(method, positions.formatted("POUNDS")));
    }

    @Test
    void aFloorKeepsItsDollarAmountWhenOnlyTheExchangeRateMoves() {
        PortfolioDesk market = market(Version.CURRENT);
        String stock = market.open("rules", "POUNDS=-1000000");
        String options = market.open("portfolio", "PENCE-C=-100");
        assertThat(market.requirement(stock)).isEqualTo(2_500_000);
        assertThat(market.requirement(options)).isEqualTo(37_500);

        market.tick("GBP=1.28");

        assertThat(market.requirement(stock)).isEqualTo(2_500_000);
        assertThat(market.requirement(options)).isEqualTo(37_500);
    }
}
