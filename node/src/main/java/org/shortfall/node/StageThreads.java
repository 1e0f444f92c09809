package org.shortfall.node;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.shortfall.replica.CpuCounter;
import org.shortfall.replica.Stages;

/** A thread for each of a replica's stages. After any task fails, no other runs, so a failed fsync is never retried. */
final class StageThreads implements AutoCloseable {
    private final String node;
    private final Consumer<Throwable> onFailure;
    private final List<StageThread> threads = new ArrayList<>();
    private final List<Timing> timings = new CopyOnWriteArrayList<>();
    private final List<StageThread> ledgerThreads = new CopyOnWriteArrayList<>();
    private final CpuCounter epochCpu = new CpuCounter(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    private volatile boolean stopped;

    private record Timing(String gauge, LongestTask task) {}

    StageThreads(String node, Consumer<Throwable> onFailure) {
        this.node = node;
        this.onFailure = onFailure;
    }

    Stages start(Executor sequencer, Sizing sizing) {
        int workers = sizing.workers();
        return new Stages(
                guarded("sequencer", sequencer),
                thread("journal"),
                thread("snapshots"),
                ledgerThread("ledger"),
                IntStream.range(0, workers)
                        .mapToObj(i -> worker(i, sizing.workersCores()))
                        .toList(),
                thread("prices"),
                thread("queries"),
                thread("breakdowns"),
                thread("history"),
                thread("index"),
                // Half as many as there are workers, so that the workers still have cores to run on.
                task -> IntStream.range(0, Math.ceilDiv(workers, 2)).parallel().forEach(_ -> task.run()),
                epochCpu);
    }

    void run(Runnable task) {
        if (stopped) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            stopped = true;
            onFailure.accept(failure);
        }
    }

    void measure(Map<String, Long> counters, Map<String, Long> gauges) {
        counters.put("epoch_cpu_ns", epochCpu.totalNs());
        counters.put(
                "ledger_cpu_ns",
                ledgerThreads.stream().mapToLong(StageThread::cpuNs).sum());
        long nowNs = System.nanoTime();
        timings.forEach(timing -> gauges.merge(timing.gauge, timing.task.longestNs(nowNs) / 1000, Math::max));
    }

    /** Waits for the tasks that are running, and drops the rest. */
    @Override
    public void close() {
        stopped = true;
        threads.forEach(StageThread::close);
    }

    private Executor worker(int index, List<Integer> cores) {
        Executor worker = ledgerThread("book-" + index);
        if (!cores.isEmpty()) {
            worker.execute(() -> Cores.keepTo(cores.get(index)));
        }
        return worker;
    }

    private Executor ledgerThread(String stage) {
        StageThread thread = thread(stage);
        ledgerThreads.add(thread);
        return thread;
    }

    private StageThread thread(String stage) {
        StageThread thread = new StageThread(node + "-" + stage, timedRunner(stage.replaceFirst("-.*", "")));
        threads.add(thread);
        return thread;
    }

    private Consumer<Runnable> timedRunner(String kind) {
        LongestTask longest = new LongestTask(System.nanoTime());
        timings.add(new Timing("longest_" + kind + "_task_us", longest));
        return task -> {
            long startedNs = System.nanoTime();
            run(task);
            longest.note(startedNs, System.nanoTime());
        };
    }

    private Executor guarded(String kind, Executor executor) {
        Consumer<Runnable> runner = timedRunner(kind);
        return task -> {
            try {
                executor.execute(() -> runner.accept(task));
            } catch (RejectedExecutionException e) {
                if (!stopped) {
                    throw e;
                }
            }
        };
    }
}
