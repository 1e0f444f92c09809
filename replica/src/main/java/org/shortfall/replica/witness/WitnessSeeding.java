package org.shortfall.replica.witness;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.Consumer;
import org.shortfall.consensus.DiskState;
import org.shortfall.replica.files.Recovered;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.Journal;
import org.shortfall.storage.StorageException;

/**
 * Turns one site of a shard of three into its third of a shard of nine, by copying the replica's journal, term and any mark of damage to its
 * witnesses. An entry that was on two disks of three is then on six of nine. A conversion that was interrupted may be run again.
 */
public final class WitnessSeeding {
    private WitnessSeeding() {}

    public static void seed(DataFolder replica, Map<String, DataFolder> witnesses, Consumer<String> events) {
        Recovered source = Recovered.from(replica, Runnable::run, events);
        try (Journal journal = source.journal()) {
            if (source.log().hasMetWitness()) {
                throw new StorageException(
                        "This node has already run with its witnesses. A witness that has lost its folder starts with an empty one, and catches up");
            }
            if (source.disk() == DiskState.UNTRACED) {
                throw new StorageException(
                        "This node's data folder is a copy from release 0.4.0 or earlier. Let the node rebuild it before you add witnesses");
            }
            // The mark comes first: if the replica could go on as one of three, the copies would fall behind what it
            // has acknowledged.
            ByteBuffer state = ByteBuffer.wrap(source.log().hardStateForNine(source.disk()));
            journal.saveState(state);
            journal.sync();
            witnesses.forEach((name, witness) -> copy(source, state, name, witness));
        }
    }

    /** The term is written last, and until then the folder counts as empty. */
    private static void copy(Recovered source, ByteBuffer state, String name, DataFolder witness) {
        Recovered found = Recovered.from(witness, Runnable::run, _ -> {});
        found.journal().close();
        if (found.disk() != DiskState.EMPTY) {
            if (found.log().endsLike(source.log())
                    && state.equals(ByteBuffer.wrap(found.log().hardStateForNine(found.disk())))) {
                return;
            }
            throw new StorageException(
                    "The data folder of witness " + name
                            + " holds something other than a copy of this node's present journal. Empty it, and run this again");
        }
        if (source.snapshot().index() > 0) {
            new WitnessFiles(witness).startLogAt(source.snapshot());
        }
        try (Journal journal = Recovered.from(witness, Runnable::run, _ -> {}).journal()) {
            source.log().copyEntries((record, index) -> journal.appendEntry(index, ByteBuffer.wrap(record)));
            journal.saveState(state);
        }
    }
}
