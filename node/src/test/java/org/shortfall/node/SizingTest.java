package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.File;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SizingTest {
    @Test
    void eachWorkerKeepsToAnAllowedCoreAndTheFirstIsLeftFree() {
        assertThat(Sizing.coresFor(7, 8, cores(16, 24))).containsExactly(23, 22, 21, 20, 19, 18, 17);
    }

    @Test
    void noneDoesIfCoresAreSharedOrPlentifulOrTooFewOrUnknown() {
        assertThat(Sizing.coresFor(7, 8, cores(0, 24))).isEmpty();
        assertThat(Sizing.coresFor(8, 32, cores(0, 32))).isEmpty();
        assertThat(Sizing.coresFor(8, 8, cores(0, 8))).isEmpty();
        assertThat(Sizing.coresFor(7, 8, new BitSet())).isEmpty();
    }

    private static void assumeCoresAreListed() {
        if ("true".equals(System.getenv("CI"))) {
            assertThat(Cores.allowed().isEmpty())
                    .as("the allowed cores are unknown")
                    .isFalse();
        }
        assumeFalse(Cores.allowed().isEmpty(), "The system does not list the allowed cores");
    }

    @Test
    void onlyTheCallingThreadKeepsToTheCore() {
        BitSet allowed = Cores.allowed();
        assumeCoresAreListed();
        int last = allowed.length() - 1;
        CompletableFuture<BitSet> kept = new CompletableFuture<>();
        Thread.ofPlatform().start(() -> {
            Cores.keepTo(last);
            kept.complete(Cores.allowed());
        });
        assertThat(kept.join()).isEqualTo(cores(last, last + 1));
        assertThat(Cores.allowed()).isEqualTo(allowed);
    }

    @Test
    void onlyTheCallingThreadGivesWay() {
        assumeCoresAreListed();
        int before = nice();
        CompletableFuture<Integer> after = new CompletableFuture<>();
        Thread.ofPlatform().start(() -> {
            Cores.giveWay();
            after.complete(nice());
        });
        assertThat(after.join()).isGreaterThanOrEqualTo(10);
        assertThat(nice()).isEqualTo(before);
    }

    private static int nice() {
        String stat = contentOf(new File("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    }

    private static BitSet cores(int from, int to) {
        BitSet cores = new BitSet();
        cores.set(from, to);
        return cores;
    }
}
