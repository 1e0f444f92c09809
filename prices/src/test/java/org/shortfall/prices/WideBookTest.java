package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Limits;
import org.shortfall.protocol.FeedMessage;

class WideBookTest {
    private static final long TWELVE_FEEDS = 0xfff;

    @Test
    void manyFeedsAreDividedEvenlyAmongTheTurns() {
        assertThat(round(4, 4)).containsExactly(0x7, 0x38, 0x1c0, 0xe00);
        assertThat(round(20, 12))
                .containsExactly(LongStream.range(0, 12).map(feed -> 1L << feed).toArray());
    }

    private static long[] round(int wantedTurns, int epochs) {
        FeedTurns turns = new FeedTurns();
        return LongStream.generate(() -> turns.next(TWELVE_FEEDS, wantedTurns))
                .limit(epochs)
                .toArray();
    }

    @Test
    void aLeaderThatIsHeldUpTellsHowLongItsRoundsReallyTake() {
        EpochPacer pacer = new EpochPacer(() -> 0);
        pacer.beginTerm(0);
        pacer.divideInto(12);
        long nowNs = 0;
        for (int epoch = 0; epoch < 100; epoch++) {
            pacer.proposed(nowNs += 12 * Durations.MS);
            pacer.committed(nowNs);
        }
        assertThat(pacer.intervalNs()).isBetween(140 * Durations.MS, 145 * Durations.MS);
        pacer.divideInto(1);
        for (int epoch = 0; epoch < 100; epoch++) {
            pacer.proposed(nowNs += Durations.SECOND);
            pacer.committed(nowNs);
        }
        assertThat(pacer.intervalNs()).isEqualTo(EpochPacer.SHORTEST_NS);
    }

    @Test
    void aWaitingMarkLimitsTheFeedThatItsInstrumentHasMovedTo() {
        MarkTable table = new MarkTable();
        FeedAssignments assignments = new FeedAssignments();
        UnjournaledMarks backlog =
                new UnjournaledMarks(1, table, assignments, new MentionTracker(new FeedInstruments()));
        assignments.assign(7, 0, "old");
        table.makeRoomFor(7);
        backlog.add(new Arrival(
                new FeedMessage.Ticks(new int[] {7}, List.of(), new long[] {1}, new long[] {100}), 1, assignments));
        backlog.seal(List.of(), List.of(), 0);
        assignments.assign(7, 1, "new");
        List<Long> visitedNs = new ArrayList<>();
        long[] limitsNs = new long[Limits.MAX_FEEDS];
        limitsNs[1] = 200;
        backlog.forEachUnjournaled(limitsNs, ticks -> visitedNs.add(ticks.earliestNs()));
        assertThat(visitedNs).containsExactly(100L);
    }
}
