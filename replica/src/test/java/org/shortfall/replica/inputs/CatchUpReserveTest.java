package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CatchUpReserveTest {
    @Test
    void inputsAreHeldBackForAsLongAsAReturnedMemberGains() {
        assertThat(lastSecondHeldBack(0.5)).isGreaterThan(90);
    }

    @Test
    void butOnlyForAMinuteIfItHardlyDoes() {
        assertThat(lastSecondHeldBack(0.05)).isBetween(55L, 60L);
    }

    /** A member returns after 90 s into an overload of 100 s, and gains so many seconds in each. */
    private static long lastSecondHeldBack(double gain) {
        CatchUpReserve reserve = new CatchUpReserve(0);
        long awayNs = TimeUnit.SECONDS.toNanos(90);
        long stepNs = TimeUnit.MILLISECONDS.toNanos(1);
        long heldBackAtNs = 0;
        for (long nowNs = 0; nowNs < TimeUnit.SECONDS.toNanos(100); nowNs += stepNs) {
            long lagNs = awayNs - (long) (nowNs * gain);
            long commitIndex = (awayNs + nowNs) / stepNs;
            reserve.onHeard(1, nowNs);
            reserve.onPace(1, new Pace(commitIndex - lagNs / stepNs, lagNs, 0), commitIndex, nowNs);
            reserve.review(true, nowNs);
            if (reserve.admitsMore()) {
                reserve.onAdmitted(1000);
            } else {
                heldBackAtNs = nowNs;
            }
        }
        return TimeUnit.NANOSECONDS.toSeconds(heldBackAtNs);
    }
}
