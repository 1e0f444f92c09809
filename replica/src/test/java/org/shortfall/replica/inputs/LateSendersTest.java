package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are in milliseconds. Each connection first sends live trades for two seconds. */
class LateSendersTest {
    private static final long MS = 1_000_000;

    private final LateSenders senders = new LateSenders();
    private long nowMs = 1_000_000;
    private long intervalMs = 10;
    private long answerMs = 3;
    private long request;

    @Test
    void aLiveStreamThatFallsASecondBehindIsLateUntilItCatchesUp() {
        long startMs = sendLive();
        assertThat(isEverBehind(1900, now -> startMs + (now - startMs) / 2)).isFalse();
        assertThat(isEverBehind(500, now -> startMs + (now - startMs) / 2)).isTrue();
        assertThat(isEverBehind(500, now -> now)).isFalse();
    }

    @Test
    void soIsOneWhoseTimesAreWholeSeconds() {
        long startMs = sendLive();
        assertThat(isEverBehind(8000, now -> (startMs + (now - startMs) / 2) / 1000 * 1000))
                .isTrue();
    }

    @Test
    void soIsASenderThatWaitsLongForEachAnswer() {
        long startMs = sendLive();
        intervalMs = 300;
        answerMs = 290;
        assertThat(isEverBehind(4000, now -> startMs + (now - startMs) / 2)).isTrue();
    }

    @Test
    void wholeSecondsAloneMakeNoStreamLate() {
        assertThat(isEverBehind(10_000, now -> (now - 300) / 1000 * 1000)).isFalse();
    }

    @Test
    void aResendOfHistoryIsNotLate() {
        long startMs = sendLive();
        assertThat(isEverBehind(10_000, now -> startMs - 60_000 + (now - startMs) / 2))
                .isFalse();
    }

    @Test
    void norIsALoadWhoseRowsAllHaveTheTimeOfItsStart() {
        long startMs = sendLive();
        assertThat(isEverBehind(10_000, _ -> startMs)).isFalse();
    }

    @Test
    void norIsASenderWhoseClockHasGoneBack() {
        sendLive();
        assertThat(isEverBehind(10_000, now -> now - 2000)).isFalse();
    }

    @Test
    void norIsOneWhoseClockLosesTimeAllDay() {
        long startMs = sendLive();
        assertThat(isEverBehind(8 * 3_600_000, now -> now - (now - startMs) / 10_000))
                .isFalse();
    }

    /** All of a gateway's HTTP callers share its connection. */
    @ParameterizedTest
    @CsvSource({"1100,200", "1300,450", "1200,700"})
    void norIsAQuietOneWithASlowClockThatFollowsATimelyOne(long slowByMs, long everyMs) {
        sendLive();
        intervalMs = everyMs;
        assertThat(isEverBehind(60_000, now -> now - slowByMs)).isFalse();
    }

    @Test
    void norIsOneTradeThatIsReportedLate() {
        long startMs = sendLive();
        nowMs += 2000;
        assertThat(isEverBehind(10, _ -> startMs + 100)).isFalse();
        assertThat(senders.isAnyBehind((nowMs + 500) * MS)).isFalse();
    }

    @Test
    void norAreTheTradesThatAVenueSendsAfterAnOutage() {
        long startMs = sendLive();
        nowMs += 30_000;
        assertThat(senders.isAnyBehind(nowMs * MS)).isFalse();
        assertThat(isEverBehind(5000, now -> now - 30_000 + (now - 30_000 - startMs)))
                .isFalse();
    }

    private long sendLive() {
        assertThat(isEverBehind(2000, now -> now)).isFalse();
        return nowMs;
    }

    /** Sends a batch at each interval for so long, with the trade time that the function gives for the present. */
    private boolean isEverBehind(long forMs, LongUnaryOperator tradeMs) {
        boolean isBehind = false;
        for (long endMs = nowMs + forMs; nowMs < endMs; ) {
            nowMs += intervalMs;
            long timeMs = tradeMs.applyAsLong(nowMs);
            LastTrade trade = new LastTrade(timeMs * MS, nowMs - timeMs <= 1000);
            senders.onBatch(1, ++request, trade, nowMs * MS);
            if (!trade.isLive()) {
                senders.onOldBatchJournaled(1, request, (nowMs + answerMs) * MS);
            }
            isBehind |= senders.isAnyBehind(nowMs * MS);
        }
        return isBehind;
    }
}
