package org.shortfall.replica.peers;

import java.util.Arrays;
import java.util.BitSet;
import org.shortfall.consensus.Settings;
import org.shortfall.model.Limits;
import org.shortfall.model.Version;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** The latest version that all three members have, by their own word. A leader activates it. */
public final class MemberVersions {
    /**
     * An upgrade from before {@link Version#OLDEST_PEER} replaces all nodes together, so even a silent member has this version. Such a
     * shard serves only once it is active.
     */
    public static final Version LEAST_AFTER_UPGRADE = Version.V8;

    private final long[] numbers = new long[Settings.VOTERS];
    private final BitSet reported = new BitSet();
    private final Version own;
    private volatile Version shared;
    private volatile Version ofOtherShards;
    private volatile Version ofOtherNodes;

    /** @param least what a member is known to have before it has spoken */
    public MemberVersions(int self, Version own, Version least) {
        this.own = own;
        Arrays.fill(numbers, least.number());
        numbers[self] = own.number();
        reported.set(self);
        shared = least;
        ofOtherShards = own;
        ofOtherNodes = own;
    }

    /** Safe on any thread. */
    public Version shared() {
        return shared;
    }

    /**
     * The version that a leader activates. A shard can't take firm-wide inputs that were decided under later rules than its
     * own, so the deciding shard goes last. Every node's gateway reads every shard's answers, and can't read a later version's
     * reasons, so no shard goes ahead of any node. A new shard has no earlier rules to keep.
     */
    public Version due(boolean isShardNew) {
        return isShardNew ? shared : earlier(shared, earlier(ofOtherShards, ofOtherNodes));
    }

    private static Version earlier(Version one, Version other) {
        return other.has(one) ? one : other;
    }

    /** Call this before any report, if this shard decides firm-wide inputs for others. */
    public void awaitOtherShards() {
        ofOtherShards = shared;
    }

    /** Every other shard has activated this version. Safe on any one thread. */
    public void onOtherShards(Version active) {
        if (active.has(ofOtherShards)) {
            ofOtherShards = active;
        }
    }

    /** No node of another shard was last seen with an earlier build than this version's. Safe on any thread. */
    public void onOtherNodes(Version least) {
        ofOtherNodes = least;
    }

    public boolean haveAllReported() {
        return reported.cardinality() == Settings.VOTERS;
    }

    public byte[] report() {
        return new ByteWriter().varint(own.number()).toArray();
    }

    /** Each report replaces the last, as a member may have gone back to an earlier build. */
    public void onReport(int member, long number) {
        numbers[member] = number;
        reported.set(member);
        shared = Version.numbered(Arrays.stream(numbers).min().orElseThrow()).orElseThrow();
    }

    /** The version in a member's {@link #report}, which may be later than any that this build knows. */
    public static long numberIn(byte[] report) {
        return Limits.whole("a member's version", new ByteReader(report).varint(), 1, Long.MAX_VALUE);
    }
}
