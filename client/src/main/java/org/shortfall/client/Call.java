package org.shortfall.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.wire.Response;

/** A request that waits for its answer. Its {@link ShardRouter} decides when and where it is sent, and keeps the fields. */
abstract class Call {
    /** If set, the call goes to this link only, and at most once. */
    final @Nullable NodeLink only;

    final long[] sentNs = new long[ClusterConfig.REPLICAS];
    long id;
    long startedNs;

    /** The lists that it is a part of. A list has time for as long as it advances, however long it is. */
    List<Sending> lists = List.of();

    /** When it left the {@link InputQueue}, if it waited there. */
    long begunNs;

    /** The links whose present connection has the call, as a mask. TCP needs no second copy on those. */
    int holders;

    /** The links that have just said that they can't serve it, as a mask. */
    int declined;

    long declinedNs;

    @Nullable
    String declineReason;

    /** How many copies have been sent and neither taken nor refused. One that was declined or lost may yet be saved. */
    int openCopies;

    /** A refusal that waits to hear what became of the other copies. */
    @Nullable
    Answered refusal;

    record Answered(NodeLink from, Response response, long atNs) {}

    Call(@Nullable NodeLink only) {
        this.only = only;
    }

    abstract void sendOn(NodeLink link);

    abstract void onResponse(NodeLink from, Response response);

    abstract void fail(ShortfallException failure);

    /** Whether it had started by then, and none of its lists has advanced since. */
    final boolean hasWaitedSince(long thenNs) {
        return startedNs - thenNs < 0 && lists.stream().allMatch(list -> list.advancedNs - thenNs < 0);
    }

    int inputCount() {
        return 0;
    }

    /** Whether it is sent again ahead of later calls whenever they change site, which keeps their order. */
    final boolean keepsOrder() {
        return inputCount() > 0;
    }

    /** Whether it is one of the calls that go to one node together, in order, and that all wait while one is declined. */
    boolean isInLine() {
        return false;
    }

    /** Whether the response says that an input was not taken, which another copy of the call could make untrue. */
    boolean isRefusedBy(Response response) {
        return false;
    }

    /** If the failure comes from a node of an earlier release that could not read a newer field, the latest version that it may have. */
    Optional<Version> olderVersionShownBy(Failure failure) {
        return Optional.empty();
    }

    /** Whether its first response is its last. */
    boolean endsWith(Response response) {
        return true;
    }

    /** Whether it may outlast the timeout for as long as a node that answers pings is working on it. */
    boolean mayRunLong() {
        return false;
    }

    /** Whether it could be what made a node fall silent or stop, so that it must not be tried on the next. */
    boolean isHeavy() {
        return false;
    }

    /**
     * A time on this client's clock, no later than when the node read its answers' ages. Only what has passed since makes
     * them older: the call's wait for a leader, a commit or its turn does not.
     */
    final long agedNs(NodeLink from, long nodeAgedAtNs) {
        long nowNs = System.nanoTime();
        long backNs = from.isOpen() ? from.health().sinceNs(nodeAgedAtNs, nowNs) : Long.MAX_VALUE;
        return nowNs - Math.min(nowNs - sentNs[from.member()], backNs);
    }

    /** Rounded up, as it is added to an upper bound. */
    static long toMs(long elapsedNs) {
        return Math.ceilDiv(elapsedNs, 1_000_000);
    }
}
