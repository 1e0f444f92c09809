package org.shortfall.testing;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.awaitility.Awaitility;

/** How a test waits for real nodes. The limit only ends a test that would hang, so no test may rely on it as a deadline. */
public final class Waits {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(100);

    private Waits() {}

    public static void await(Callable<Boolean> condition) {
        await("a condition", condition);
    }

    public static void await(String what, Callable<Boolean> condition) {
        await(what, condition, holds -> holds);
    }

    /** The first of an attempt's results that is as wanted. */
    public static <T> T await(String what, Callable<T> attempt, Predicate<T> wanted) {
        return await(what, PATIENCE, attempt, wanted);
    }

    public static <T> T await(String what, Duration patience, Callable<T> attempt, Predicate<T> wanted) {
        return Awaitility.await(what)
                .dontCatchUncaughtExceptions()
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval((polls, _) -> pauseAfter(polls))
                .atMost(patience)
                .until(attempt, wanted);
    }

    /** A tenth of the time waited so far, so that a short wait ends promptly and a long one leaves the cores to the nodes. */
    private static Duration pauseAfter(int polls) {
        double nanos = FIRST_PAUSE.toNanos() * Math.pow(1.1, polls);
        return Duration.ofNanos((long) Math.min(nanos, (double) LONGEST_PAUSE.toNanos()));
    }
}
