package org.shortfall.ledger.doubts;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.agrona.collections.Long2LongCounterMap;

/** Counts the hashes of ExecIDs that something waits for, so that other executions need not be made into objects to ask. */
public final class AwaitedExecIds {
    private final Long2LongCounterMap byHash = new Long2LongCounterMap(0);

    public void count(String execId, int change) {
        byte[] utf8 = execId.getBytes(UTF_8);
        byHash.addAndGet(hash(utf8, 0, utf8.length), change);
    }

    public boolean isEmpty() {
        return byHash.isEmpty();
    }

    public boolean mayInclude(byte[] utf8, int from, int length) {
        return !isEmpty() && byHash.containsKey(hash(utf8, from, length));
    }

    private static long hash(byte[] utf8, int from, int length) {
        long hash = 0;
        for (int at = from; at < from + length; at++) {
            hash = 31 * hash + utf8[at];
        }
        return hash;
    }
}
