package org.shortfall.replica.applying;

import java.util.concurrent.Executor;
import org.shortfall.replica.Environment;
import org.shortfall.storage.DamagedFileException;

/**
 * Starts the replica again if its store of identities finds a file damaged or gone. The store has deleted that file, so the
 * start fetches it or makes it anew.
 */
public final class DamageGuard {
    private final Executor sequencer;
    private final Environment environment;

    public DamageGuard(Executor sequencer, Environment environment) {
        this.sequencer = sequencer;
        this.environment = environment;
    }

    /** For one ledger. It may be in the middle of a batch when it finds the damage, so none of its later tasks runs. */
    Executor forLedger(Executor applyThread) {
        boolean[] sound = {true};
        return task -> applyThread.execute(() -> sound[0] = sound[0] && survives(task));
    }

    /** Later tasks do run, since a snapshot relies on the segments that they write. */
    Executor forStore(Executor background) {
        return task -> background.execute(() -> survives(task));
    }

    private boolean survives(Runnable task) {
        try {
            task.run();
            return true;
        } catch (DamagedFileException | InternalError e) {
            // The JVM throws that error when a mapped file has been cut short, or has a bad sector.
            sequencer.execute(() -> environment.rebuild(String.valueOf(e.getMessage())));
            return false;
        }
    }
}
