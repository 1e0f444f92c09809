package org.shortfall.harness.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MarketShapeTest {
    private static final MarketShape LONG_CHAINS = new MarketShape(false, true, false);
    private static final MarketShape GROUPED = new MarketShape(false, false, true);
    private static final Workload STANDARD = workload(MarketShape.STANDARD);

    private static Workload workload(MarketShape market) {
        return new Workload(new BookShape(0.1, 7, false, true, 1, market));
    }

    @Test
    void withNoVectorsTheInstrumentsAndPositionsAreTheSame() {
        Workload unsupplied = workload(new MarketShape(true, false, false));

        assertThat(STANDARD.instruments().scenarios()).isNotEmpty();
        assertThat(unsupplied.instruments().scenarios()).isEmpty();
        assertThat(unsupplied.instruments().definitions().toList())
                .isEqualTo(STANDARD.instruments().definitions().toList());
        assertThat(unsupplied.positions().of(WorkloadAccounts.LARGEST))
                .isEqualTo(STANDARD.positions().of(WorkloadAccounts.LARGEST));
    }

    @Test
    void longChainsPutHundredsOfSeriesOnEachOfAFewUnderlyings() {
        assertThat(seriesByUnderlying(STANDARD)).hasSizeGreaterThan(250);
        assertThat(seriesByUnderlying(workload(LONG_CHAINS)))
                .hasSizeBetween(5, 11)
                .allMatch(series -> series >= 400);
    }

    @Test
    void longChainsRepeatNoPosition() {
        Workload workload = workload(LONG_CHAINS);
        for (int account = 0; account < workload.accounts().count(); account += 40) {
            assertThat(workload.positions().of(account).stream().map(held -> List.of(held.book(), held.instrument())))
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void groupedStocksLeaveNoStockOutsideAGroup() {
        assertThat(stocksInNoGroup(STANDARD)).isGreaterThan(1_400);
        assertThat(stocksInNoGroup(workload(GROUPED))).isZero();
    }

    @Test
    void theTidyBookRefusesChainsAndGroups() {
        for (MarketShape market : List.of(LONG_CHAINS, GROUPED)) {
            assertThatThrownBy(() -> new BookShape(0.1, 7, false, false, 1, market))
                    .hasMessageContaining("leave out --tidy");
        }
    }

    @Test
    void aFlatMarketSpreadsNineTenthsOfItsTicksOverTheSameOptions() {
        WorkloadInstruments flat = workload(new MarketShape(false, false, false, false, true, false))
                .instruments();
        int first = flat.options.first();
        double options = IntStream.range(first, flat.options.end())
                .mapToDouble(flat::tickWeight)
                .sum();
        double all =
                IntStream.range(0, flat.count()).mapToDouble(flat::tickWeight).sum();

        assertThat(options / all).isBetween(0.88, 0.94);
        assertThat(flat.tickWeight(first) / flat.tickWeight(first + 99)).isBetween(9.99, 10.01);
        assertThat(flat.definitions().toList())
                .isEqualTo(STANDARD.instruments().definitions().toList());
    }

    @Test
    void sequencedFeedsHaveNoLateOrLostTicksAndTheSameFills() {
        BookShape book = workload(new MarketShape(false, false, false, false, false, true))
                .shape();
        Schedule schedule = new Schedule(7, Day.PEAK, true, 0, 4, List.of(book.peak()));

        assertThat(TrafficShape.of(book, schedule).sites())
                .isEqualTo(TrafficShape.of(STANDARD.shape(), schedule).sites().stream()
                        .map(site -> new TrafficShape.AtSite(site.fillShare(), 0, 0))
                        .toList());
    }

    private static Collection<Long> seriesByUnderlying(Workload workload) {
        WorkloadInstruments instruments = workload.instruments();
        return IntStream.range(instruments.options.first(), instruments.options.end())
                .boxed()
                .collect(groupingBy(instruments::underlying, counting()))
                .values();
    }

    private static long stocksInNoGroup(Workload workload) {
        Valuer market = new Valuer(workload, workload.instruments()::openingCents);
        return IntStream.range(0, workload.instruments().stocks.count())
                .filter(stock -> market.groupOf(market.classOf(stock)) == null)
                .count();
    }
}
