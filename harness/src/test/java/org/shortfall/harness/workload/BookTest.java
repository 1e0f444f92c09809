package org.shortfall.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Method;
import org.shortfall.model.SettlementTime;

class BookTest {
    /** A shard refuses some that don't, but only in a month in which they fall on a third Friday. */
    @Test
    void indexOptionsStateWhenTheySettle() {
        WorkloadInstruments instruments = new Workload(new BookShape(0.05, 1, false, true)).instruments();

        assertThat(IntStream.range(instruments.options.first(), instruments.options.end())
                        .filter(option -> instruments.indexes.holds(instruments.underlying(option)))
                        .mapToObj(
                                option -> instruments.definition(option).risk().settles()))
                .isNotEmpty()
                .containsOnly(SettlementTime.PM);
    }

    @ParameterizedTest
    @CsvSource({
        "0.001,false,false",
        "0.001,true,false",
        "0.003,false,false",
        "0.05,false,false",
        "0.05,true,false",
        "0.001,false,true",
        "0.001,true,true",
        "0.005,false,true",
        "0.05,false,true",
        "0.05,true,true"
    })
    void hasTheStatedSizesAndNeverRepeatsAPosition(double scale, boolean wide, boolean untidy) {
        Workload workload = new Workload(new BookShape(scale, 7, wide, untidy));
        long positions = 0;
        long options = 0;
        for (int account = 0; account < workload.accounts().count(); account++) {
            List<Holding> holdings = workload.positions().of(account);
            assertThat(holdings.stream()
                            .map(h -> List.of(h.book(), h.instrument()))
                            .distinct()
                            .count())
                    .isEqualTo(holdings.size());
            positions += holdings.size();
            options += holdings.stream()
                    .filter(h -> workload.instruments().options.holds(h.instrument()))
                    .count();
        }
        assertThat(positions).isCloseTo(Math.round(9e6 * scale), withinPercentage(1));
        assertThat((double) options / positions).isCloseTo(1.0 / 3, within(0.02));
        assertThat(workload.accounts().size(WorkloadAccounts.LARGEST)).isEqualTo(Math.round(300_000 * scale));
        assertThat(workload.instruments()
                        .definitions()
                        .map(i -> i.instrument())
                        .distinct()
                        .count())
                .isEqualTo(workload.shape().instruments());
    }

    @Test
    void aFifthOfTheAccountsAndAllLargeOnesUsePortfolioMargin() {
        WorkloadAccounts accounts = new Workload(new BookShape(0.1, 7, false)).accounts();
        long portfolio = IntStream.range(0, accounts.count())
                .filter(a -> accounts.method(a) == Method.PORTFOLIO)
                .count();
        assertThat((double) portfolio / accounts.count()).isCloseTo(0.2, within(0.015));
        assertThat(IntStream.range(0, accounts.count()).filter(a -> accounts.size(a) > 3_000))
                .isNotEmpty()
                .allMatch(a -> accounts.method(a) == Method.PORTFOLIO);
    }

    @Test
    void theLargestAccountOfAWideBookHoldsEachInstrumentOnce() {
        Workload workload = new Workload(new BookShape(0.02, 7, true));
        List<Holding> holdings = workload.positions().of(WorkloadAccounts.LARGEST);
        assertThat(holdings.stream().map(Holding::instrument).distinct().count())
                .isEqualTo(holdings.size());
    }

    @Test
    void scaleTenIsTenTimesTheAccountsAndTwentyTimesTheInstruments() {
        BookShape shape = new BookShape(10, 7, false);
        assertThat(shape.accounts()).isEqualTo(1_200_000);
        assertThat(shape.instruments()).isEqualTo(1_200_000);
        assertThat(shape.peak()).isEqualTo(new Load(4_000_000, 10_000_000, 500_000));
    }

    @Test
    void refusesAScaleOutOfRange() {
        assertThatThrownBy(() -> new BookShape(Double.NaN, 7, false)).hasMessageContaining("outside 0.001 to 10");
    }
}
