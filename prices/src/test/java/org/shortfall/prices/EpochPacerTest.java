package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.shortfall.prices.Durations.MS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader with one worker that takes epochs in order. */
class EpochPacerTest {
    private final Timeline time = new Timeline();
    private int unswept;
    private final EpochPacer pacer = new EpochPacer(() -> unswept);
    private long workerFreeAtNs;
    private long longestToSweepNs;

    @ParameterizedTest
    @CsvSource({"1, 5", "3, 12", "7, 25", "12, 25", "20, 40", "30, 50"})
    void aRoundIsTwoToFourTimesItsWorkWithinBounds(long workMs, long roundMs) {
        run(workMs, 0, 3);
        assertThat(pacer.intervalNs()).isCloseTo(roundMs * MS, within(MS));
    }

    @Test
    void waitingBehindFillsLengthensNoRound() {
        run(4, 100, 3);
        assertThat(pacer.intervalNs()).isCloseTo(16 * MS, within(MS));
    }

    @Test
    void epochsThatCostMoreThanTheLongestRoundDoNotQueue() {
        run(80, 0, 3);
        assertThat(longestToSweepNs).isLessThanOrEqualTo(80 * MS);
    }

    @Test
    void oneEpochThatMeetsAPauseLengthensNoRound() {
        run(10, 0, 3);
        pacer.epochTook(60 * MS);
        pacer.proposed(time.nowNs + MS);
        assertThat(pacer.intervalNs()).isEqualTo(25 * MS);
    }

    @Test
    void slowEpochsLengthenRoundsEvenWithQuickOnesBetweenThem() {
        run(1, 0, 3);
        for (int pair = 0; pair < 5; pair++) {
            pacer.epochTook(90 * MS);
            pacer.epochTook(MS);
        }
        pacer.proposed(time.nowNs + MS);
        assertThat(pacer.intervalNs()).isEqualTo(50 * MS);
    }

    @Test
    void slowCommitsLengthenRounds() {
        run(1, 0, 100);
        assertThat(pacer.intervalNs()).isBetween(12 * MS, 26 * MS);
    }

    /** A leader whose disk is full journals nothing, and keeps every epoch that it cuts meanwhile. */
    @Test
    void aDayWithoutACommitCutsFewEpochs() {
        pacer.beginTerm(0);
        int cuts = 0;
        for (long nowNs = 0; nowNs < 86_400_000 * MS; nowNs += 5 * MS) {
            if (pacer.mayCut(nowNs)) {
                pacer.proposed(nowNs);
                cuts++;
            }
        }

        assertThat(cuts).isLessThan(50);
    }

    private void run(long roundWorkMs, long behindFillsMs, long commitMs) {
        pacer.beginTerm(time.nowNs);
        time.every(MS / 50, () -> {
            if (pacer.mayCut(time.nowNs)) {
                long workNs = roundWorkMs * MS;
                long cutAtNs = time.nowNs;
                pacer.proposed(cutAtNs);
                time.after(commitMs * MS, () -> commit(cutAtNs, workNs, behindFillsMs * MS));
            }
        });
        time.runMs(4_000);
        longestToSweepNs = 0;
        time.runMs(1_000);
    }

    private void commit(long cutAtNs, long workNs, long behindFillsNs) {
        pacer.committed(cutAtNs);
        unswept++;
        workerFreeAtNs = Math.max(workerFreeAtNs, time.nowNs + behindFillsNs) + workNs;
        longestToSweepNs = Math.max(longestToSweepNs, workerFreeAtNs - time.nowNs);
        time.after(workerFreeAtNs - time.nowNs, () -> {
            unswept--;
            pacer.epochTook(workNs);
        });
    }
}
