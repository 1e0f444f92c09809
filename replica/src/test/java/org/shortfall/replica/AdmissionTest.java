package org.shortfall.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.shortfall.model.Timing.BEAT_NS;
import static org.shortfall.model.Timing.FRESH_NS;
import static org.shortfall.model.Timing.LAG_NS;
import static org.shortfall.model.Timing.QUEUE_NS;
import static org.shortfall.model.Timing.ROUND_NS;
import static org.shortfall.replica.Priority.BACKLOG;
import static org.shortfall.replica.Priority.LIVE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    private static final long MS = 1_000_000;
    private static final long BYTES_PER_MS = 10_000;

    private long farRoundTripNs;
    private final Admission admission = new Admission(member -> member == 2 ? farRoundTripNs : 0, -ROUND_NS);

    @Test
    void theWindowIsTheLedgersQueuePlusTheWaitForACommit() {
        measureRate();
        assertThat(admission.roomBytes(LIVE)).isEqualTo(bytesIn(16 * MS));
        assertThat(admission.roomBytes(BACKLOG)).isEqualTo(bytesIn(16 * MS));

        admission.onProposed(1, bytesIn(QUEUE_NS), 0);
        assertThat(admission.roomBytes(LIVE)).isZero();
        admission.onProgress(0, 0, 0, 35 * MS);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(bytesIn(35 * MS));

        admission.onProgress(1, 0, 0, 36 * MS);
        assertThat(admission.roomBytes(LIVE)).isZero();
        admission.onProgress(1, 1, 0, 37 * MS);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(bytesIn(QUEUE_NS));
    }

    @Test
    void theRateHoldsWhileEveryInputWaitsBehindAnEpochThatIsLongerThanTheQueue() {
        measureRate();
        long epochNs = QUEUE_NS * 5 / 4;
        admission.setEpochWork(epochNs);
        long nowNs = 0;
        long admitted = 0;
        for (int index = 1; index <= 200; index++) {
            admitted = admission.roomBytes(LIVE);
            admission.onProposed(index, admitted, nowNs);
            nowNs += epochNs + admitted * MS / BYTES_PER_MS;
            admission.onProgress(index, index, admitted, nowNs);
        }
        assertThat(admitted).isBetween(bytesIn(QUEUE_NS / 2), bytesIn(QUEUE_NS));
    }

    @Test
    void inputsThatWaitGetAThirdOfTheSlowestLedgersTime() {
        admission.setEpochWork(40 * MS);
        assertThat(admission.leastRoundNs(0)).isZero();
        assertThat(admission.leastRoundNs(bytesIn(QUEUE_NS))).isEqualTo(60 * MS);

        admission.onPace(1, new Pace(0, 45 * MS, 0, 50 * MS), 0);
        assertThat(admission.leastRoundNs(bytesIn(QUEUE_NS))).isEqualTo(75 * MS);
    }

    @Test
    void theWindowNeverCloses() {
        admission.onProgress(0, 0, 0, 0);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(32_768);
        assertThat(admission.roomBytes(BACKLOG)).isEqualTo(32_768);
    }

    @Test
    void theWindowStopsGrowingOnceCommitsQueue() {
        admission.onProposed(1, bytesIn(QUEUE_NS), -130 * MS);
        farRoundTripNs = 80 * MS;
        measureRate();
        assertThat(admission.roomBytes(LIVE)).isEqualTo(bytesIn(80 * MS + QUEUE_NS));
    }

    @Test
    void theWindowShrinksOnceItsOldestInputIsOverdue() {
        admission.onProposed(1, 1, -2 * LAG_NS);
        admission.onProgress(1, 0, bytesIn(ROUND_NS), 0);

        assertThat(admission.roomBytes(LIVE)).isEqualTo(bytesIn(QUEUE_NS) / 4 - 1);
    }

    /** The follower applies inputs only in every other beat, as if epochs took the rest, and starts 100 ms behind. */
    @ParameterizedTest
    @CsvSource({"0, 3000", "32, 4000", "32, 8000"})
    void aSlowFollowerIsKeptBusyAndSoonLagsByLittle(long roundTripMs, long followerPerMs) {
        farRoundTripNs = roundTripMs * MS;
        measureRate();
        long beatBytes = followerPerMs * BEAT_NS / MS;
        List<Long> proposed = new ArrayList<>(List.of(0L, followerPerMs * 100));
        admission.onProposed(1, proposed.getLast(), 0);
        Deque<Pace> reports = new ArrayDeque<>();
        long applied = 0;
        int appliedIndex = 0;

        for (int beat = 2; beat < 200; beat++) {
            long nowNs = beat * BEAT_NS;
            applied += beat % 2 == 0 ? 2 * beatBytes : 0;
            while (appliedIndex + 1 < beat && proposed.get(appliedIndex + 1) <= applied) {
                appliedIndex++;
            }
            reports.add(new Pace(appliedIndex, LAG_NS, followerPerMs * FRESH_NS / MS, BEAT_NS));
            if (reports.size() > farRoundTripNs / BEAT_NS) {
                admission.onPace(2, reports.remove(), nowNs);
            }
            admission.onProgress(beat, beat, bytesIn(BEAT_NS), nowNs);
            long room = Math.max(0, admission.roomBytes(LIVE));
            admission.onProposed(beat, room, nowNs);
            proposed.add(proposed.getLast() + room);
            if (beat > 150) {
                assertThat(proposed.getLast() - applied).isBetween(0L, followerPerMs * LAG_NS / MS);
            }
        }
    }

    @Test
    void aFollowerThatHasStoppedLeavesAQuarterOfTheRateAndOnlyWhileItAsks() {
        measureRate();
        admission.onProposed(1, bytesIn(LAG_NS), 0);
        long admitted = 0;
        int beats = 400;

        for (int beat = 1; beat <= beats; beat++) {
            long nowNs = beat * BEAT_NS;
            admission.onProgress(beat, beat, bytesIn(BEAT_NS), nowNs);
            admission.onPace(1, new Pace(0, 100 * MS, 0, 0), nowNs);
            long room = Math.max(0, admission.roomBytes(LIVE));
            admission.onProposed(beat + 1, room, nowNs);
            admitted += room;
        }

        assertThat(admitted).isCloseTo(bytesIn(beats * BEAT_NS) / 4, withinPercentage(1));
        admission.onProgress(beats + 1, beats + 1, bytesIn(3 * BEAT_NS), (beats + 3) * BEAT_NS);
        assertThat(admission.roomBytes(LIVE)).isCloseTo(bytesIn(QUEUE_NS), withinPercentage(1));
    }

    @ParameterizedTest
    @CsvSource({"100, true, true", "2000, false, true", "11000, false, false"})
    void aBacklogWaitsForAFollowerLongerThanLiveInputsDo(long lagMs, boolean live, boolean backlog) {
        measureRate();
        admission.onPace(1, new Pace(0, lagMs * MS, 0, 0), 0);
        assertThat(admission.roomBytes(LIVE) < bytesIn(BEAT_NS)).isEqualTo(live);
        assertThat(admission.roomBytes(BACKLOG) < bytesIn(BEAT_NS)).isEqualTo(backlog);
    }

    private void measureRate() {
        admission.onProgress(0, 0, bytesIn(ROUND_NS), 0);
    }

    private static long bytesIn(long durationNs) {
        return BYTES_PER_MS * durationNs / MS;
    }
}
