package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.Marks;

class ConflationTest {
    private record Row(int id, long price, long timeNs) {}

    private static final Comparator<Row> BY_AGE =
            Comparator.comparingLong(Row::timeNs).thenComparingLong(Row::price);

    @Test
    void itSendsEachInstrumentsLatestTickAndAlsoKeepsItsFirst() {
        Random random = new Random(1);
        int instruments = 2 * Ticks.MAX_SIZE;
        FeedAssignments assignments = new FeedAssignments();
        IntStream.range(0, instruments).forEach(id -> assignments.assign(id, id % 5 == 0 ? 63 : 0, ""));
        List<Arrival> arrivals = Stream.generate(() -> new Ticks(
                        random.ints(1_000, 0, instruments).toArray(),
                        List.of(),
                        random.longs(1_000, 0, 3).toArray(),
                        random.longs(1_000, 0, 3).toArray()))
                .limit(80)
                .map(ticks -> new Arrival(ticks, FeedAssignments.ALL_FEEDS, assignments))
                .toList();
        Map<Integer, Row> latest = new TreeMap<>();
        Map<Integer, Row> first = new TreeMap<>();
        rows(arrivals).forEach(row -> {
            latest.merge(row.id, row, BinaryOperator.maxBy(BY_AGE));
            first.merge(row.id, row, BinaryOperator.minBy(BY_AGE));
        });

        // An earlier use leaves later ticks in some cells, and they must not show.
        Conflation conflation = new Conflation();
        Ticks earlier = new Ticks(new int[] {0, 7, instruments}, List.of(), new long[] {9, 9, 9}, new long[] {9, 9, 9});
        assertThat(rows(conflation.ends(List.of(new Arrival(earlier, 1, assignments)), assignments)))
                .hasSize(3);

        MarkTable table = new MarkTable();
        table.makeRoomFor(instruments);
        arrivals.forEach(arrival -> table.offer(arrival.ticks(), 0, (_, _) -> true));
        arrivals.forEach(arrival -> table.choose(arrival.ticks()));
        List<Marks> parts = table.takeChosen(1_000);
        assertThat(parts).hasSize(Math.ceilDiv(latest.size(), 1_000)).allMatch(part -> part.size() <= 1_000);
        assertThat(parts.stream()
                        .flatMap(marks -> IntStream.range(0, marks.size())
                                .mapToObj(at -> new Row(marks.instrument(at), marks.price(at), marks.timeNs(at))))
                        .toList())
                .isEqualTo(List.copyOf(latest.values()));
        List<Row> ends = Stream.concat(latest.values().stream(), first.values().stream())
                .distinct()
                .toList();
        assertThat(rows(conflation.ends(arrivals, assignments)).toList()).hasSameSizeAs(ends);
        assertThat(rows(conflation.ends(arrivals, assignments))
                        .collect(Collectors.toSet())
                        .equals(new HashSet<>(ends)))
                .isTrue();
        assertThat(table.takeChosen(1)).extracting(Marks::size).containsExactly(0);
    }

    private static Stream<Row> rows(List<Arrival> arrivals) {
        return arrivals.stream()
                .map(Arrival::ticks)
                .flatMap(ticks -> IntStream.range(0, ticks.size())
                        .mapToObj(at -> new Row(ticks.ref(at), ticks.price(at), ticks.timeNs(at))));
    }
}
