package org.shortfall.margin.simd;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** Runs kernels in a JVM that has a node's options, because those decide what its compiler inlines. */
public final class NodeJvm {
    private static final int MOST_ROUNDS = 3_000;

    private NodeJvm() {}

    /** Returns what the class's main method prints. Threads wait for the compiler there, so no result depends on timing. */
    public static String run(Class<?> main, String option) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../jvm/all.options",
                        "@../jvm/node.options",
                        "@../jvm/simd.options",
                        "-Xms256m",
                        "-Xmx512m",
                        "-Xbatch",
                        "-XX:+IgnoreUnrecognizedVMOptions",
                        option,
                        "-cp",
                        System.getProperty("java.class.path"),
                        main.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }

    /** Repeats the work until a round allocates no more than is allowed, and returns what the last round allocated. Scalar code is run only once. */
    public static long bytesAllocatedOnceCompiled(Runnable work, long allowed) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long bytes = Long.MAX_VALUE;
        for (int round = 0; round < (Simd.ENABLED ? MOST_ROUNDS : 1) && bytes > allowed; round++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            work.run();
            bytes = threads.getCurrentThreadAllocatedBytes() - before;
        }
        return bytes;
    }
}
