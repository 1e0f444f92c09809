package org.shortfall.storage.identities;

import java.util.List;
import org.shortfall.storage.Disk;

/** Makes one run of several neighbours, a slice at a time. */
final class Merge implements AutoCloseable {
    final List<Cover> inputs;

    private final RunWriter output;
    private final RunCursor[] cursors;
    private int unfinished;

    Merge(Disk disk, List<Cover> inputs, long[] digests, long segmentBytes) {
        this.inputs = inputs;
        long entries =
                inputs.stream().mapToLong(input -> input.run().layout.entries()).sum();
        cursors = inputs.stream()
                .map(input -> new RunCursor(input, segmentBytes))
                .filter(RunCursor::next)
                .toArray(RunCursor[]::new);
        unfinished = cursors.length;
        Run first = inputs.getFirst().run();
        output = new RunWriter(
                disk, first.keyHash, first.name.log(), inputs.getFirst().from(), digests, entries);
        inputs.forEach(input -> output.ceilings.addAll(input.run().ceilings));
    }

    RunName name() {
        return output.name;
    }

    /** Moves up to so many entries, and returns how many fewer it took. If any, the run is published. */
    long advance(long entries) {
        long left = entries;
        for (; left > 0 && unfinished > 0; left--) {
            // Of equal hashes the older input's goes first, which keeps their addresses in order.
            int least = 0;
            long leastOrder = cursors[0].order;
            for (int i = 1; i < unfinished; i++) {
                long order = cursors[i].order;
                least += (i - least) & (int) ((order - leastOrder) >> (Long.SIZE - 1));
                leastOrder = Math.min(order, leastOrder);
            }
            RunCursor cursor = cursors[least];
            output.add(cursor.hash(), cursor.address);
            if (!cursor.next()) {
                System.arraycopy(cursors, least + 1, cursors, least, --unfinished - least);
            }
        }
        if (left > 0) {
            output.publish();
        }
        return left;
    }

    @Override
    public void close() {
        output.close();
    }
}
