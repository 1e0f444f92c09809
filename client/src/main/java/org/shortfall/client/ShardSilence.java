package org.shortfall.client;

/** Tells whether a shard has left every question unanswered for so long that one more need not wait for it. Safe on any thread. */
final class ShardSilence {
    private final long patienceNs;
    private boolean isAwaited;
    private long awaitedSinceNs;
    private long askedAtNs;

    ShardSilence(long patienceNs) {
        this.patienceNs = patienceNs;
    }

    /** False after a pause in the questions, since the shard may have returned meanwhile. */
    synchronized boolean hasLasted(long nowNs) {
        return isAwaited && nowNs - awaitedSinceNs >= patienceNs && nowNs - askedAtNs < 2 * patienceNs;
    }

    /** Whether to ask now. A silent shard is asked only a few times in each period, or the questions would pile up. */
    synchronized boolean ask(long nowNs) {
        if (hasLasted(nowNs) && nowNs - askedAtNs < patienceNs / 10) {
            return false;
        }
        if (!isAwaited || nowNs - askedAtNs >= 2 * patienceNs) {
            awaitedSinceNs = nowNs;
        }
        isAwaited = true;
        askedAtNs = nowNs;
        return true;
    }

    synchronized void answered() {
        isAwaited = false;
    }
}
