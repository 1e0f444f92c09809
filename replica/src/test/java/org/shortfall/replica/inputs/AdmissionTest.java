package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Timing.BURST_NS;
import static org.shortfall.model.Timing.LAG_NS;
import static org.shortfall.model.Timing.PATIENCE_NS;
import static org.shortfall.model.Timing.SILENCE_NS;
import static org.shortfall.replica.inputs.Priority.BACKLOG;
import static org.shortfall.replica.inputs.Priority.LIVE;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    private static final long MS = 1_000_000;
    private static final long WINDOW = 1000;

    /** In each sample. It is too long for the window to grow. */
    private static final long WORK_NS = 1000 * MS;

    private final Admission admission = new Admission(WINDOW, () -> WORK_NS, () -> true, 0);

    /** These tests are about the workers and the followers, so every entry counts as committed at once. */
    @BeforeEach
    void commitAtOnce() {
        admission.onReplicated(Long.MAX_VALUE, Long.MAX_VALUE, 0);
    }

    @Test
    void theWindowIsOpenFromTheStartAndMovesWithTheLeadersWorkers() {
        assertThat(admission.roomBytes(LIVE)).isEqualTo(WINDOW);
        assertThat(admission.roomBytes(BACKLOG)).isEqualTo(WINDOW / 2);

        admission.onProposed(1, 300, 0);
        admission.onProposed(2, 700, 0);
        admission.onProgress(0, 10 * PATIENCE_NS);
        assertThat(admission.roomBytes(LIVE)).isZero();

        admission.onProgress(1, 10 * PATIENCE_NS);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(300);
    }

    @Test
    void aFollowerHoldsBackNoBurstButAnOverload() {
        leaveAWindowToAFollower(100 * MS, BURST_NS - 1);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(WINDOW);
        assertThat(admission.roomBytes(BACKLOG)).isNotPositive();

        admission.onProgress(1, BURST_NS);
        assertThat(admission.roomBytes(LIVE)).isZero();

        admission.onNoneWaiting();
        assertThat(admission.roomBytes(LIVE)).isEqualTo(WINDOW);
    }

    @Test
    void oneThatKeepsUpMayHaveTwoAndThenFourWindowsOnTheWay() {
        admission.onProposed(1, 4 * WINDOW - 1, 0);
        admission.onPace(2, new Pace(0, 0, 0), 0);
        admission.onProgress(1, 0);
        assertThat(admission.roomBytes(BACKLOG)).isEqualTo(1 - 2 * WINDOW);

        admission.onProposed(2, 4 * WINDOW - 1, 3 * PATIENCE_NS);
        admission.onProgress(2, 3 * PATIENCE_NS);
        admission.onPace(2, new Pace(1, 0, 0), 3 * PATIENCE_NS);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(1);
    }

    @Test
    void afterALagItGainsThemOneAtATime() {
        leaveAWindowToAFollower(100 * MS, BURST_NS);
        admission.onPace(1, new Pace(0, 0, 0), BURST_NS + PATIENCE_NS / 2);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(WINDOW / 2);
    }

    @Test
    void onlyWhileItAsks() {
        leaveAWindowToAFollower(100 * MS, BURST_NS);
        admission.onProgress(1, BURST_NS + SILENCE_NS);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(WINDOW);
    }

    @Test
    void andOnlyForSoLong() {
        leaveAWindowToAFollower(100 * MS, PATIENCE_NS - 1);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(WINDOW / 8);
        admission.onProgress(1, PATIENCE_NS);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(WINDOW);
    }

    @Test
    void liveInputsTrickleWhileItHoldsThemBack() {
        leaveAWindowToAFollower(100 * MS, BURST_NS + LAG_NS - 1);
        assertThat(admission.roomBytes(LIVE)).isZero();

        admission.onProgress(1, BURST_NS + LAG_NS);
        assertThat(admission.roomBytes(LIVE)).isEqualTo(WINDOW / 8);
        assertThat(admission.roomBytes(BACKLOG)).isNotPositive();

        admission.onProposed(2, 1, BURST_NS + LAG_NS);
        assertThat(admission.roomBytes(LIVE)).isNotPositive();
    }

    @ParameterizedTest
    @CsvSource({"100, true, true", "2000, false, true", "11000, false, false"})
    void aBacklogWaitsForAFollowerLongerThanLiveInputsDo(long lagMs, boolean live, boolean backlog) {
        leaveAWindowToAFollower(lagMs * MS, BURST_NS);
        assertThat(admission.roomBytes(LIVE) <= 0).isEqualTo(live);
        assertThat(admission.roomBytes(BACKLOG) <= 0).isEqualTo(backlog);
    }

    @Test
    void inputsThatWaitGetAThirdOfTheSlowestMembersTime() {
        admission.setEpochNs(40 * MS);
        assertThat(admission.leastRoundNs(0)).isZero();
        assertThat(admission.leastRoundNs(WINDOW)).isEqualTo(60 * MS);

        admission.onPace(1, new Pace(0, 45 * MS, 50 * MS), 0);
        assertThat(admission.leastRoundNs(WINDOW)).isEqualTo(75 * MS);
    }

    @Test
    void aLastingBacklogAlsoGainsFourWindows() {
        admission.onProposed(1, 4 * WINDOW - 1, 3 * PATIENCE_NS);
        admission.onProgress(1, 3 * PATIENCE_NS);
        admission.onNoneWaiting();
        admission.onPace(2, new Pace(0, 0, 0), 3 * PATIENCE_NS);

        assertThat(admission.roomBytes(BACKLOG)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"60, 0, false", "60, 20, true", "100, 80, false"})
    void aFollowerMayAlsoLagByTheTimeThatEpochsTake(long lagMs, long epochMs, boolean hasRoom) {
        admission.onProposed(1, WINDOW, 0);
        admission.onProgress(1, BURST_NS);
        admission.onPace(1, new Pace(0, lagMs * MS, epochMs * MS), BURST_NS);

        assertThat(admission.roomBytes(LIVE) > 0).isEqualTo(hasRoom);
    }

    private void leaveAWindowToAFollower(long lagNs, long nowNs) {
        admission.onProposed(1, WINDOW, 0);
        admission.onProgress(1, nowNs);
        admission.onPace(1, new Pace(0, lagNs, 0), nowNs);
    }
}
