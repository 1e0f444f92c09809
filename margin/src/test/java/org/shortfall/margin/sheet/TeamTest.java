package org.shortfall.margin.sheet;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Fixtures;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;
import org.shortfall.model.Version;

/** How a round's work is divided. */
class TeamTest {
    private static final int STOCKS = 100;
    private static final int OPTIONS = 400 * STOCKS;

    private final Team team = new Team(2);
    private int wakesOfSecond;
    private final List<Book> books = List.of(new Book(team, () -> {}), new Book(team, () -> wakesOfSecond++));

    TeamTest() {
        books.forEach(book -> book.activate(Version.CURRENT));
        IntStream.range(0, STOCKS).forEach(stock -> define(stock, Fixtures.STOCK));
        round(MarketDelta.NONE);
        IntStream.range(0, OPTIONS)
                .forEach(option -> define(STOCKS + option, Fixtures.option(Kind.CALL, option % STOCKS, "1")));
        round(MarketDelta.NONE);
        IntStream.range(0, STOCKS + OPTIONS).forEach(team.sheet()::useRulesRow);
    }

    @Test
    void longChainsThatAreDefinedAfterTheirStocksAreSpreadOverTiles() {
        Map<Integer, Long> sizes = IntStream.range(0, STOCKS + OPTIONS)
                .boxed()
                .collect(groupingBy(team.sheet().catalogue()::tile, counting()));
        assertThat(sizes.values()).allMatch(size -> size < 3_000);
    }

    @Test
    void aQuietEpochSweepsOnlyItsOwnTile() {
        round(tick(7));
        assertThat(team.sheet().plannedTiles())
                .containsExactly(team.sheet().catalogue().tile(7));
    }

    @Test
    void aBookThatArrivesFirstIsWokenAndFindsItsWorkDone() {
        MarketDelta tick = tick(7);
        assertThat(books.get(1).reprice(tick, 1)).isEqualTo(Progress.WAITING);
        wakesOfSecond = 0;
        assertThat(books.get(0).reprice(tick, Integer.MAX_VALUE)).isEqualTo(Progress.DONE);
        assertThat(wakesOfSecond).isPositive();
        assertThat(books.get(1).reprice(tick, 1)).isEqualTo(Progress.DONE);
    }

    @Test
    void aBookThatHasSweptItsOwnNetsSweepsThoseOfASlowerOne() {
        Team ofOwners = new Team(2, 1, 0);
        Book slow = new Book(ofOwners, () -> {});
        Book quick = new Book(ofOwners, () -> {});
        for (Book book : List.of(slow, quick)) {
            book.activate(Version.CURRENT);
            IntStream.range(0, 3).forEach(stock -> book.defineInstrument(stock, Fixtures.STOCK, ONE));
            var _ = book.reprice(MarketDelta.NONE, Integer.MAX_VALUE);
        }
        assertThat(slow.reprice(MarketDelta.NONE, Integer.MAX_VALUE)).isEqualTo(Progress.DONE);
        IntStream.range(0, 3).forEach(ofOwners.sheet()::useRulesRow);
        MarketDelta ofThreeTiles =
                new MarketDelta(1, new int[] {0, 1, 2}, new long[] {2, 2, 2}, new int[0], new RiskVector[0]);

        assertThat(slow.reprice(ofThreeTiles, 1)).isEqualTo(Progress.WAITING);
        assertThat(quick.reprice(ofThreeTiles, Integer.MAX_VALUE)).isEqualTo(Progress.DONE);
        assertThat(slow.reprice(ofThreeTiles, 1)).isEqualTo(Progress.DONE);
    }

    private static MarketDelta tick(int instrument) {
        return new MarketDelta(1, new int[] {instrument}, new long[] {2 * ONE}, new int[0], new RiskVector[0]);
    }

    private void define(int instrument, Terms terms) {
        books.forEach(book -> book.defineInstrument(instrument, terms, ONE));
    }

    private void round(MarketDelta delta) {
        assertThat(Stream.of(0, 1, 0).map(book -> books.get(book).reprice(delta, Integer.MAX_VALUE)))
                .containsExactly(Progress.WAITING, Progress.DONE, Progress.DONE);
    }
}
