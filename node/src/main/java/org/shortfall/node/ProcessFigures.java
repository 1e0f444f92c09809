package org.shortfall.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** What this process uses of its machine. */
final class ProcessFigures {
    private static final Path STATM = Path.of("/proc/self/statm");
    private static final long PAGE_BYTES = 4096;

    private ProcessFigures() {}

    static void addTo(Map<String, Long> counters, Map<String, Long> gauges) {
        var system = ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
        counters.put("cpu_ns", system.getProcessCpuTime());
        gauges.put(
                "heap_bytes",
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        if (Files.exists(STATM)) {
            gauges.put("resident_bytes", residentPages() * PAGE_BYTES);
        }
    }

    private static long residentPages() {
        try {
            return Long.parseLong(Files.readString(STATM).split(" ", 3)[1]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
