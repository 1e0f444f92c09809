package org.shortfall.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;

/** What this process uses of its machine. */
final class ProcessFigures {
    private static final Path STATM = Path.of("/proc/self/statm");
    private static final Path STAT = Path.of("/proc/stat");
    private static final long TICK_MS = 10;
    private static final long PAGE_BYTES = 4096;

    private ProcessFigures() {}

    static void addTo(Map<String, Long> counters, Map<String, Long> gauges) {
        var system = ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
        counters.put("cpu_ns", system.getProcessCpuTime());
        gauges.put(
                "heap_bytes",
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        if (Files.exists(STATM)) {
            gauges.put("resident_bytes", Long.parseLong(firstLine(STATM).split(" ", 3)[1]) * PAGE_BYTES);
            addHostTimes(firstLine(STAT), counters);
        }
    }

    /** Of the line's times, the eighth is what a hypervisor took. Later ones are counted in the first two already. */
    static void addHostTimes(String statLine, Map<String, Long> counters) {
        long[] ticks = Arrays.stream(statLine.split(" +"))
                .skip(1)
                .limit(8)
                .mapToLong(Long::parseLong)
                .toArray();
        counters.put("host_cpu_ms", Arrays.stream(ticks).sum() * TICK_MS);
        counters.put("host_stolen_ms", ticks[7] * TICK_MS);
    }

    private static String firstLine(Path file) {
        try (Stream<String> lines = Files.lines(file)) {
            return lines.findFirst().orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
