package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Reason.Cause.NO_INTEREST_RATE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** The put's mark has time value at any rate, so it can't show that the rate is missing. */
class UnstatedRatesTest {
    private static final String PUT = "P kind=put underlying=X strike=6000 price=300 settles=pm ";

    @ParameterizedTest
    @CsvSource({
        "kind=index, expiry=2028-02-18, portfolio, 10, true",
        "kind=index, expiry=2028-02-18, portfolio, -10, true",
        "kind=index, expiry=2028-02-18, rules, 10, false",
        "kind=index yield=0.01, expiry=2028-02-18, portfolio, 10, true",
        "kind=index interest_rate=0, expiry=2028-02-18, portfolio, 10, false",
        "kind=index, expiry=2027-03-22, portfolio, 10, true",
        "kind=index, expiry=2027-03-21, portfolio, 10, false",
        "kind=index, expiry=2028-02-18 style=american, portfolio, 10, false",
        "kind=stock, expiry=2028-02-18, portfolio, 10, false",
        "kind=stock, expiry=2028-02-18 style=european, portfolio, 10, true"
    })
    void aEuropeanOptionThatTheModelStressesNeedsARate(
            String underlying, String option, String method, int quantity, boolean isFlagged) {
        PortfolioDesk market = new PortfolioDesk("X price=6000 " + underlying, PUT + option);
        String holder = market.open(method, "P=" + quantity);

        assertThat(causes(market, holder)).isEqualTo(isFlagged ? List.of(NO_INTEREST_RATE) : List.of());
    }

    @Test
    void theFlagBeginsWithTheUpgradeAndEndsWithAStatedRate() {
        PortfolioDesk market =
                new PortfolioDesk(Version.V7, "2027-02-19", "X kind=index price=6000", PUT + "expiry=2028-02-18");
        String holder = market.open("portfolio", "P=10");
        assertThat(causes(market, holder)).isEmpty();

        market.desk.rig.apply(new Activation(Version.CURRENT));
        assertThat(causes(market, holder)).containsExactly(NO_INTEREST_RATE);

        market.define("X interest_rate=0");
        assertThat(causes(market, holder)).isEmpty();
    }

    @Test
    void theFlagEndsInTheLastMonth() {
        PortfolioDesk market = new PortfolioDesk("X kind=index price=6000", PUT + "expiry=2027-03-22");
        String holder = market.open("portfolio", "P=10");
        market.waitHours(24);

        assertThat(causes(market, holder)).isEmpty();
    }

    private static List<Reason.Cause> causes(PortfolioDesk market, String account) {
        return market.desk.causesAfterRestart(account);
    }
}
