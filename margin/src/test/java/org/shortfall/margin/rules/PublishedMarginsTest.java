package org.shortfall.margin.rules;

import static java.math.BigDecimal.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.shortfall.margin.rules.Fixtures.price;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;

/** Figures that others have published for method {@code rules}. Each file names its source. */
class PublishedMarginsTest {
    @ParameterizedTest
    @CsvFileSource(resources = "/published-margin-estimator.csv", delimiter = '|')
    void theRequirementIsWhatTheEstimatorGives(
            String stock,
            @Nullable String optionRate,
            @Nullable String leverage,
            String legs,
            BigDecimal published,
            boolean withProceeds) {
        Rates rates = new RatesChange(
                        null,
                        null,
                        optionRate == null ? null : price(optionRate),
                        null,
                        null,
                        null,
                        null,
                        leverage == null ? null : price(leverage))
                .applyTo(Rates.DEFAULT);
        OneStockAccount account = new OneStockAccount(stock, rates, legs);
        BigDecimal proceeds = account.explain().strategies().stream()
                .map(StrategyCharge::shortOptionValue)
                .reduce(ZERO, BigDecimal::add);

        // A few of the source's marks are far under their intrinsic values, which raises equity and requirement alike.
        BigDecimal atItsMarks = account.lots().stream()
                .map(lot -> Rules.times(
                        lot.quantity().movePointRight(2),
                        account.listing(lot.instrument()).mark()))
                .reduce(ZERO, BigDecimal::add);
        BigDecimal requirement =
                atItsMarks.subtract(account.explain().valuation().margin().excess());

        assertThat(requirement.add(withProceeds ? proceeds : ZERO))
                .isCloseTo(published, within(new BigDecimal("0.50")));
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/published-lean.csv", delimiter = '|')
    void theMaintenanceIsNearTheBrokers(
            String stock, String legs, String names, BigDecimal byFormula, BigDecimal broker, BigDecimal percent) {
        OneStockAccount account = new OneStockAccount(stock, legs);

        assertThat(String.join(", ", account.names())).isEqualTo(names);
        assertThat(account.maintenance())
                .isEqualByComparingTo(byFormula)
                .isCloseTo(broker, within(broker.multiply(percent).movePointLeft(2)));
    }
}
