package org.shortfall.harness.gateways;

import java.time.Duration;

/** The threads of a gateway's connections. */
final class Sender {
    /** Between attempts to reach a node. */
    static final Duration RETRY_PAUSE = Duration.ofMillis(20);

    interface Work {
        void run() throws InterruptedException;
    }

    private Sender() {}

    /** The work ends when it returns, or when its thread is interrupted. */
    static Thread start(String name, Work work) {
        return Thread.ofPlatform().daemon().name(name).start(() -> {
            try {
                work.run();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
