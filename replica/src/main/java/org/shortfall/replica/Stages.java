package org.shortfall.replica;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.shortfall.audit.LentThreads;

/**
 * Where a replica's work runs. Each executor runs one task at a time, in order. A task that throws must end the replica.
 *
 * @param sequencer also the thread on which the replica is driven
 * @param queries for lists and look-ups, which take milliseconds
 * @param smallParts for what-ifs and details that value a few hundred lots, and take about a millisecond
 * @param largeParts for those that value a few thousand
 * @param breakdowns for larger ones and for exports, which can take seconds
 * @param doubts for lists of every open doubt, which operators need most while the node is busy
 * @param history for replaying the files, which takes seconds
 * @param index for the fill index's files
 * @param archive for copying history to the archive, which may hang
 * @param lentThreads for valuing every account in a stress, or in an export of the past
 * @param epochCpu counts what the apply thread and the workers spend on epochs
 * @param takeInputWorkNs how long the busiest of those threads has worked on anything else since the last call
 * @param onBackgroundTask leaves the calling thread's present task out of that time
 */
public record Stages(
        Executor sequencer,
        Executor journal,
        Executor snapshots,
        Executor applyThread,
        List<Executor> workers,
        Executor prices,
        Executor queries,
        Executor smallParts,
        Executor largeParts,
        Executor breakdowns,
        Executor doubts,
        Executor history,
        Executor index,
        Executor archive,
        LentThreads lentThreads,
        CpuCounter epochCpu,
        LongSupplier takeInputWorkNs,
        Runnable onBackgroundTask) {
    Stages withSequencer(Executor other) {
        return new Stages(
                other,
                journal,
                snapshots,
                applyThread,
                workers,
                prices,
                queries,
                smallParts,
                largeParts,
                breakdowns,
                doubts,
                history,
                index,
                archive,
                lentThreads,
                epochCpu,
                takeInputWorkNs,
                onBackgroundTask);
    }
}
