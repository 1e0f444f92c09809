package org.shortfall.replica;

import java.util.List;
import java.util.Map;
import org.shortfall.consensus.KnownBoots;
import org.shortfall.replica.room.Heap;

/** What a replica needs from the process around it. Called on the sequencer's thread. */
public interface Environment {
    /**
     * Sends to another replica. The message may be lost.
     *
     * @param parts the message is these, end to end. Nobody may change them
     * @param urgent small and wanted soon, so it should overtake the bulk traffic
     * @return false if there was no room for it
     */
    boolean send(int member, List<byte[]> parts, boolean urgent);

    /** Runs a task on the sequencer's thread, after a delay. */
    void after(long delayNs, Runnable task);

    /** The replica has work again, and wants its next tick sooner than it last said. */
    void tickSoon();

    /** Message bytes taken for this member since the process started. */
    long bytesSent(int member);

    /** With no queue on the way. It is 0 for this member itself. */
    long roundTripNs(int member);

    default Heap heap() {
        return Heap.AMPLE;
    }

    /** Adds the process's own figures to a status. */
    void measure(Map<String, Long> counters, Map<String, Long> gauges);

    /** Something rare that belongs in the operator's log, in plain words. */
    void log(String event);

    /** Records an operator's override durably, before it takes effect. */
    void audit(String event);

    /** What this machine last {@linkplain #keep kept}. */
    KnownBoots knownBoots();

    /** Stores these soon, where they outlast the data folder. It must not block. */
    void keep(KnownBoots boots);

    /** Restart the replica. Its state differs from the other two and its folder is condemned, or it has deleted a damaged file. */
    void rebuild(String reason);

    /** Stop the replica and leave it stopped, because another process has taken this node's place. */
    void standDown();
}
