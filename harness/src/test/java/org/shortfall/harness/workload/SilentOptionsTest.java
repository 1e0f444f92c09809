package org.shortfall.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Reason;

class SilentOptionsTest {
    private final Workload workload = new Workload(new BookShape(0.05, 3, false, true));
    private final WorkloadInstruments instruments = workload.instruments();

    @ParameterizedTest
    @CsvSource({"4, true", "30, false"})
    void suspectMarksAreExpectedOnlyIfOptionsMayLeadTheirUnderlyings(long ticksEachPerS, boolean areExpected) {
        Load load = new Load(0, ticksEachPerS * instruments.count(), 0);
        Schedule schedule = new Schedule(3, Day.CRASH, true, 0, 4, List.of(load));
        BitSet jumped = jumpsThatNoTickExplains(schedule);
        assertThat(!jumped.isEmpty()).isEqualTo(areExpected);

        SilentOptions expected = new SilentOptions(workload, schedule);
        assertThat(jumped.stream()).allMatch(option -> expected.explains(suspect(option)));
        assertThat(expected.explains(suspect(instruments.options.first()))).isEqualTo(areExpected);
        assertThat(expected.explains(suspect(instruments.stocks.first()))).isFalse();
        assertThat(expected.explainsAtClose(suspect(instruments.options.first())))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"4, true", "30, false"})
    void soAreTheDoubtsOnAQuoteThatTrailsItsIndex(long ticksEachPerS, boolean areExpected) {
        Load load = new Load(0, ticksEachPerS * instruments.count(), 0);
        SilentOptions expected = new SilentOptions(workload, new Schedule(3, Day.CRASH, true, 0, 4, List.of(load)));
        int option = IntStream.range(instruments.options.first(), instruments.options.end())
                .filter(each -> instruments.indexes.holds(instruments.underlying(each)) && !instruments.isSilent(each))
                .findFirst()
                .orElseThrow();

        for (Reason.Cause cause :
                List.of(Reason.Cause.CONTRADICTED_RATES, Reason.Cause.LAGGING_OPTION, Reason.Cause.UNQUOTED_OPTION)) {
            Reason reason = Reason.of(cause).withInstrument(instruments.name(option));
            assertThat(expected.explains(reason)).isEqualTo(areExpected);
            assertThat(expected.explainsAtClose(reason)).isFalse();
        }
    }

    private Reason suspect(int instrument) {
        return Reason.of(Reason.Cause.SUSPECT_MARK).withInstrument(instruments.name(instrument));
    }

    /** The options that move by 5% of their underlying more than its latest tick has. */
    private BitSet jumpsThatNoTickExplains(Schedule schedule) {
        long[] cents = new long[instruments.count()];
        Arrays.setAll(cents, instruments::openingCents);
        PriorityQueue<TickStream> feeds = new PriorityQueue<>(Comparator.comparingLong(TickStream::timeNs));
        IntStream.range(0, instruments.feeds())
                .mapToObj(feed -> workload.ticks(schedule, feed))
                .filter(TickStream::next)
                .forEach(feeds::add);
        BitSet jumped = new BitSet();
        while (!feeds.isEmpty()) {
            TickStream tick = feeds.remove();
            int id = tick.instrument();
            cents[id] = tick.priceCents();
            if (instruments.options.holds(id)) {
                long opening = instruments.openingCents(instruments.underlying(id));
                long explained = Math.abs(cents[instruments.underlying(id)] - opening) + opening / 20;
                if (Math.abs(cents[id] - instruments.openingCents(id)) > explained) {
                    jumped.set(id);
                }
            }
            if (tick.next()) {
                feeds.add(tick);
            }
        }
        return jumped;
    }
}
