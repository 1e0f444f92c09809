package org.shortfall.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.shortfall.model.Timing.BEAT_NS;
import static org.shortfall.model.Timing.QUEUE_NS;
import static org.shortfall.model.Timing.ROUND_NS;
import static org.shortfall.replica.Priority.BACKLOG;
import static org.shortfall.replica.Priority.LIVE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    private static final long MS = 1_000_000;
    private static final long BYTES_PER_MS = 10_000;

    private final Admission admission = new Admission(-ROUND_NS);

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
        assertThat(admitted).isCloseTo(bytesIn(QUEUE_NS / 2), withinPercentage(10));
    }

    @Test
    void theWindowNeverCloses() {
        admission.onProgress(0, 0, 0, 0);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(32_768);
        assertThat(admission.roomBytes(BACKLOG)).isEqualTo(32_768);
    }

    @Test
    void theWindowStopsGrowingOnceCommitsQueue() {
        admission.onProposed(1, bytesIn(QUEUE_NS), -500 * MS);
        admission.setFarRoundTrip(80 * MS);
        measureRate();
        assertThat(admission.roomBytes(LIVE)).isEqualTo(bytesIn(80 * MS + QUEUE_NS));
    }

    @ParameterizedTest
    @CsvSource({"8000, 9000, 6000", "9000, 4000, 3000", "0, 9000, 2500"})
    void theSlowerFollowerSetsTheRateDownToAQuarterAndOnlyWhileItAsks(long onePerMs, long otherPerMs, long ratePerMs) {
        measureRate();
        long admitted = 0;
        int beats = 100;
        for (int beat = 1; beat <= beats; beat++) {
            long nowNs = beat * BEAT_NS;
            admission.onProgress(beat, beat, bytesIn(BEAT_NS), nowNs);
            admission.onLag(1, new Lag(100 * MS, onePerMs * BEAT_NS / MS), nowNs);
            admission.onLag(2, new Lag(100 * MS, otherPerMs * BEAT_NS / MS), nowNs);
            long room = admission.roomBytes(LIVE);
            admission.onProposed(beat + 1, room, nowNs);
            admitted += room;
        }
        assertThat(admitted).isCloseTo(ratePerMs * beats * BEAT_NS / MS, withinPercentage(1));
        admission.onProgress(beats + 1, beats + 1, bytesIn(3 * BEAT_NS), (beats + 3) * BEAT_NS);
        assertThat(admission.roomBytes(LIVE)).isCloseTo(bytesIn(QUEUE_NS), withinPercentage(1));
    }

    @ParameterizedTest
    @CsvSource({"30, false, false", "100, true, true", "2000, false, true", "11000, false, false"})
    void aBacklogWaitsForAFollowerLongerThanLiveInputsDo(long lagMs, boolean live, boolean backlog) {
        measureRate();
        admission.onLag(1, new Lag(lagMs * MS, 0), 0);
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
