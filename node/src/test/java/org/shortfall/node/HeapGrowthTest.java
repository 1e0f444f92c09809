package org.shortfall.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapGrowthTest {
    private static final int HEAP_MIB = 1000;

    /** Above the share at which a node's G1 marks, and under that at which it enlarges the heap by itself. */
    private static final int LIVE_MIB = 800;

    /** Has the heap marked until it has grown, or a minute has passed. Prints its size. */
    static final class Probe {
        private Probe() {}

        public static void main(String[] args) throws InterruptedException {
            List<byte[]> live = Stream.generate(() -> new byte[(4 << 20) - 64])
                    .limit(LIVE_MIB / 4)
                    .toList();
            Thread.ofPlatform().daemon().start(HeapGrowth::run);
            for (int tries = 0; tries < 200 && heapMib() < HEAP_MIB + 80; tries++) {
                System.gc();
                Thread.sleep(300);
            }
            System.out.print(heapMib() + " " + live.size());
        }

        private static long heapMib() {
            return Runtime.getRuntime().totalMemory() >> 20;
        }
    }

    @Test
    void aHeapThatIsMarkedAgainAndAgainGrowsALittle() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../jvm/all.options",
                        "@../jvm/node.options",
                        "-Xms" + HEAP_MIB + "m",
                        "-Xmx4g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Probe.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String[] sizes = new String(process.getInputStream().readAllBytes(), UTF_8).split(" ", -1);

        assertThat(process.waitFor()).isZero();
        assertThat(Integer.parseInt(sizes[0])).as("heap").isBetween(HEAP_MIB + 80, HEAP_MIB + 200);
    }
}
