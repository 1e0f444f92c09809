package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Options far in and out of the money, on their last days, at negative rates, in pence and yen, and on futures. Each requirement was worked
 * out with SciPy from the rules in docs/portfolio-margin.md.
 */
class OptionCasesTest {
    @ParameterizedTest
    @CsvSource({
        "kind=stock price=412 multiplier=0.01 interest_rate=-0.0075 yield=0.02 currency=GBP, kind=call strike=206.0 price=186.732938 multiplier=10 style=european expiry=2029-02-18, O=-10, 7421.98",
        "kind=stock price=412 multiplier=0.01 interest_rate=0.05 yield=0.013 currency=GBP, kind=put strike=399.64 price=0.349855 multiplier=10 style=european expiry=2027-02-19, O=-10, 6133.63",
        "kind=index price=38000 multiplier=1 interest_rate=0.05 yield=0.013 move_down=0.1 move_up=0.1 currency=JPY, kind=call strike=76000 price=5525.138998 multiplier=1000 style=european expiry=2029-02-18 settles=pm, O=-10, 95252.70",
        "kind=future price=5000 multiplier=50 interest_rate=0.05 contract_margin=15000, kind=put strike=6250.0 price=2291.996515 multiplier=50 style=american expiry=2029-02-18, O=10 X=10, 268474.33",
        "kind=future price=145 multiplier=1000000 interest_rate=-0.0075 contract_margin=1500000 currency=JPY, kind=call strike=145 price=0.363347 multiplier=1000000 style=european expiry=2027-02-20, O=-10, 87368.07",
        "kind=future price=12 multiplier=1000 interest_rate=0.05 contract_margin=6000, kind=put strike=6.0 price=1.581369 multiplier=1000 style=american expiry=2029-02-18, O=-10, 34381.48"
    })
    void theRequirementIsThatOfASeparateCalculation(
            String underlying, String option, String positions, double requirement) {
        PortfolioDesk market = new PortfolioDesk(
                "GBP kind=fx price=1.25 long_rate=0 short_rate=0",
                "JPY kind=fx price=0.0064 long_rate=0 short_rate=0",
                "X " + underlying,
                "O underlying=X " + option);

        assertThat(market.requirement("portfolio", positions)).isCloseTo(requirement, within(0.02));
    }
}
