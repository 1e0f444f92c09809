package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** The shard that a simulated one is forked from. Its answers are slow, and some are lost. */
final class SimParent {
    boolean isUp = true;
    private final Timeline time;
    private final SplittableRandom random;
    private boolean hasRecorded;

    SimParent(SimCluster cluster) {
        time = cluster.time;
        random = cluster.random.split();
    }

    CompletableFuture<Boolean> ask(boolean records) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        time.after(delayNs(), () -> {
            hasRecorded |= records && isUp;
            boolean isToBegin = !hasRecorded;
            if (isUp && random.nextInt(5) > 0) {
                time.after(delayNs(), () -> answer.complete(isToBegin));
            } else {
                answer.completeExceptionally(new IllegalStateException("unavailable"));
            }
        });
        return answer;
    }

    private long delayNs() {
        return random.nextLong(random.nextBoolean() ? 5 * MS : 600 * MS);
    }
}
