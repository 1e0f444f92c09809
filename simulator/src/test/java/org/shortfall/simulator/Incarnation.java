package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;
import static org.shortfall.simulator.Timeline.SECOND;
import static org.shortfall.simulator.Timeline.US;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.shortfall.audit.LentThreads;
import org.shortfall.model.Clock;
import org.shortfall.replica.CpuCounter;
import org.shortfall.replica.Stages;

/** One process, from its start to its death: threads that run when the timeline says, and a clock of its own. */
final class Incarnation implements Clock {
    private final Timeline timeline;
    private final Machine machine;
    private final long monotonicOriginNs;
    private boolean alive = true;
    private long pausedUntilNs;
    private long paidPosition;

    Incarnation(Timeline timeline, Machine machine) {
        this.timeline = timeline;
        this.machine = machine;
        monotonicOriginNs = timeline.between(-1000 * SECOND, 1000 * SECOND);
    }

    @Override
    public long monotonicNs() {
        return monotonicOriginNs + timeline.nowNs();
    }

    @Override
    public long wallNs() {
        return Timeline.START_WALL_NS + timeline.nowNs() + machine.clockErrorNs;
    }

    /** The count of workers changes from start to start, since no answer may depend on it. */
    Stages stages() {
        List<Lane> workers = IntStream.range(0, (int) timeline.between(1, 3))
                .mapToObj(_ -> computing(() -> machine.bookDelayNs))
                .toList();
        Lane applyThread = computing(this::costOfLastTaskNs, () -> machine.ledgerHungUntilNs);
        return new Stages(
                computing(),
                onDisk(),
                onDisk(() -> Math.max(machine.diskStalledUntilNs, machine.snapshotsHungUntilNs)),
                applyThread,
                List.copyOf(workers),
                computing(),
                computing(() -> machine.queryDelayNs),
                computing(),
                computing(),
                computing(() -> machine.exportDelayNs),
                computing(),
                computing(() -> machine.replayDelayNs),
                onDisk(() -> Math.max(machine.diskStalledUntilNs, machine.indexHungUntilNs)),
                new Lane(() -> MS, () -> machine.archiveHungUntilNs),
                LentThreads.NONE,
                new CpuCounter(() -> 0, _ -> {}),
                () -> workers.stream().mapToLong(Lane::takeWorkNs).reduce(applyThread.takeWorkNs(), Math::max),
                () -> {});
    }

    boolean isAlive() {
        return alive;
    }

    void die() {
        alive = false;
    }

    void pauseFor(long durationNs) {
        pausedUntilNs = timeline.nowNs() + durationNs;
    }

    /** The ledger's thread pays for the inputs that it has handed over before it goes on. */
    private long costOfLastTaskNs() {
        long inputs = Math.max(0, machine.position() - paidPosition);
        paidPosition = machine.position();
        return inputs * machine.inputCostNs;
    }

    private Executor computing() {
        return computing(() -> 0);
    }

    private Lane computing(LongSupplier extraNs) {
        return computing(extraNs, () -> 0);
    }

    private Lane computing(LongSupplier extraNs, LongSupplier hungUntilNs) {
        return new Lane(
                () -> extraNs.getAsLong() + timeline.between(0, timeline.chance(0.002) ? 3 * MS : 40 * US),
                hungUntilNs);
    }

    private Executor onDisk() {
        return onDisk(() -> machine.diskStalledUntilNs);
    }

    private Executor onDisk(LongSupplier stalledUntilNs) {
        return new Lane(() -> timeline.between(200 * US, MS) + machine.diskDelayNs, stalledUntilNs);
    }

    private final class Lane implements Executor {
        private final Deque<Runnable> tasks = new ArrayDeque<>();
        private final LongSupplier delayNs;
        private final LongSupplier stalledUntilNs;
        private final Runnable runNext = this::runNext;
        private long workNs;

        Lane(LongSupplier delayNs, LongSupplier stalledUntilNs) {
            this.delayNs = delayNs;
            this.stalledUntilNs = stalledUntilNs;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            if (tasks.size() == 1) {
                scheduleNext();
            }
        }

        long takeWorkNs() {
            long takenNs = workNs;
            workNs = 0;
            return takenNs;
        }

        private void scheduleNext() {
            long taskNs = delayNs.getAsLong();
            workNs += taskNs;
            timeline.after(taskNs, runNext);
        }

        private void runNext() {
            if (!alive) {
                return;
            }
            long resumeAtNs = Math.max(pausedUntilNs, stalledUntilNs.getAsLong());
            if (resumeAtNs > timeline.nowNs()) {
                timeline.at(resumeAtNs, runNext);
                return;
            }
            if (!machine.survive(tasks.element())) {
                return;
            }
            tasks.remove();
            if (!tasks.isEmpty()) {
                scheduleNext();
            }
        }
    }
}
