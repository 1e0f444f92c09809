package org.shortfall.replica.files;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.shortfall.consensus.Settings;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.DataFolder;

/** Damage that a reader of a running node's history has met. If a start would meet it too, the disk no longer holds what the node acknowledged. */
public final class FoundDamage {
    private final DataFolder folder;
    private final int self;
    private final Consumer<String> log;
    private final AtomicLong count = new AtomicLong();
    private volatile String lastFound = "";
    private volatile boolean needsRepair;
    private boolean hasWaited;
    private boolean isRepairing;

    /** {@code log} is called on the reader's thread. */
    public FoundDamage(DataFolder folder, int self, Consumer<String> log) {
        this.folder = folder;
        this.self = self;
        this.log = log;
    }

    /** Call on the reader's thread. It reads the journal since the newest snapshot. */
    public void onFound(DamagedFileException damage) {
        count.incrementAndGet();
        String found = String.valueOf(damage.getMessage());
        if (!found.equals(lastFound)) {
            lastFound = found;
            log.accept("found its history damaged: " + found);
            if (folder.isRecentJournalDamaged()) {
                needsRepair = true;
            }
        }
    }

    public long count() {
        return count.get();
    }

    public boolean needsRepair() {
        return needsRepair;
    }

    /** Call often, on the sequencer's thread. Says once that the replica should start again, which cuts its journal and fetches the rest. */
    public boolean isRepairDue(long wallNs, BooleanSupplier mayRestart) {
        // One question can reach all three nodes at once, so they take turns, with a second between them.
        long secondsAfterTurn = Math.floorMod(TimeUnit.NANOSECONDS.toSeconds(wallNs) - 2L * self, 2L * Settings.VOTERS);
        // A turn counts only if the damage was known a second before it, so that the caller gets its answer first.
        hasWaited |= needsRepair && secondsAfterTurn == 2L * Settings.VOTERS - 2;
        boolean isDue = hasWaited && !isRepairing && secondsAfterTurn == 0 && mayRestart.getAsBoolean();
        isRepairing |= isDue;
        return isDue;
    }
}
