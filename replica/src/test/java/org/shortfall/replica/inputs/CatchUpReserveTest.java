package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CatchUpReserveTest {
    @Test
    @ExpectedToFail(
            value = "The reserve ends after 60 s, even for a member that is gaining",
            withExceptions = AssertionError.class)
    void inputsAreHeldBackForAsLongAsAReturnedMemberGains() {
        CatchUpReserve reserve = new CatchUpReserve(0);
        long awayNs = TimeUnit.SECONDS.toNanos(90);
        long stepNs = TimeUnit.MILLISECONDS.toNanos(1);
        long heldBackAtNs = 0;

        // The member gains half a second in each second of the overload, so it needs three minutes.
        for (long nowNs = 0; nowNs < TimeUnit.SECONDS.toNanos(100); nowNs += stepNs) {
            reserve.onHeard(1, nowNs);
            reserve.onPace(1, new Pace(nowNs / stepNs, awayNs - nowNs / 2, 0), nowNs);
            reserve.review(true, nowNs);
            if (reserve.admitsMore()) {
                reserve.onAdmitted(1000);
            } else {
                heldBackAtNs = nowNs;
            }
        }

        assertThat(TimeUnit.NANOSECONDS.toSeconds(heldBackAtNs)).isGreaterThan(90);
    }
}
