package org.shortfall.node;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Adds up the time that each of the ledger's threads spends on inputs and reads. The leader sizes its admission window by it. */
final class InputWork {
    private final List<AtomicLong> threadsNs = new CopyOnWriteArrayList<>();
    private final ThreadLocal<Task> presentTask = ThreadLocal.withInitial(Task::new);

    private static final class Task {
        long epochNs;
        boolean isBackground;
    }

    /** Returns what the new thread calls at the end of each task, with the task's duration. */
    LongConsumer addThread() {
        AtomicLong workNs = new AtomicLong();
        threadsNs.add(workNs);
        return taskNs -> {
            Task task = presentTask.get();
            workNs.addAndGet(task.isBackground ? 0 : taskNs - task.epochNs);
            task.epochNs = 0;
            task.isBackground = false;
        };
    }

    /** The calling thread's present task has spent this long on an epoch. */
    void onEpochSlice(long sliceNs) {
        presentTask.get().epochNs += sliceNs;
    }

    /**
     * The calling thread's present task does not count. A snapshot or a list takes all the time that inputs leave, so counting it would
     * make them look as if they filled the thread, and the window would close.
     */
    void onBackgroundTask() {
        presentTask.get().isBackground = true;
    }

    /** The busiest thread's time since the last call. */
    long takeNs() {
        return threadsNs.stream().mapToLong(each -> each.getAndSet(0)).max().orElse(0);
    }
}
