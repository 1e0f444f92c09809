package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Limits;
import org.shortfall.protocol.FeedMessage;

class UnjournaledMarksTest {
    private final MarkTable table = new MarkTable();
    private final FeedAssignments assignments = new FeedAssignments();
    private final UnjournaledMarks backlog = new UnjournaledMarks(
            1,
            table,
            assignments,
            new MentionTracker(new FeedInstruments(), table.rows, new FakeShard(1).site(0), _ -> false));

    @Test
    void aWaitingMarkLimitsTheFeedThatItsInstrumentHasMovedTo() {
        addOnFeedZero(100);
        assignments.assign(0, 1, "new");
        assertThat(visitedTimesNs(1, 200)).containsExactly(100L);
    }

    @Test
    void anEpochVisitsAStragglerWithoutTheRestOfItsMessage() {
        long nowNs = Durations.SECOND;
        addOnFeedZero(nowNs, 100, nowNs + 1);
        assertThat(visitedTimesNs(0, 200)).containsExactly(100L);
        assertThat(visitedTimesNs(0, nowNs)).containsExactly(100L, nowNs, nowNs + 1);
    }

    /** One message, with a tick for each instrument from 0 on. */
    private void addOnFeedZero(long... timesNs) {
        int[] ids = IntStream.range(0, timesNs.length).toArray();
        for (int id : ids) {
            assignments.assign(id, 0, "old");
            table.makeRoomFor(id);
        }
        FeedMessage.Ticks ticks = new FeedMessage.Ticks(ids, List.of(), new long[ids.length], timesNs);
        table.offer(ticks, 0, (_, _) -> true);
        backlog.add(new Arrival(ticks, 1, assignments));
        backlog.seal(List.of(), List.of(), 0);
    }

    private List<Long> visitedTimesNs(int feed, long limitNs) {
        List<Long> visitedNs = new ArrayList<>();
        long[] limitsNs = new long[Limits.MAX_FEEDS];
        limitsNs[feed] = limitNs;
        backlog.forEachUnjournaled(
                limitsNs, ticks -> IntStream.range(0, ticks.size()).forEach(row -> visitedNs.add(ticks.timeNs(row))));
        return visitedNs;
    }
}
