package org.shortfall.replica.peers;

import java.util.Arrays;
import org.shortfall.consensus.Settings;
import org.shortfall.model.Limits;
import org.shortfall.model.Version;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** The latest version that all three members have, by their own word. A leader activates it. */
public final class MemberVersions {
    /** Every build that speaks this release's link protocol has it, and any other is turned away. */
    public static final Version LEAST = Version.V5;

    private final long[] numbers = new long[Settings.VOTERS];
    private final Version own;
    private volatile Version shared;

    /** @param least what a member is known to have before it has spoken */
    public MemberVersions(int self, Version own, Version least) {
        this.own = own;
        Arrays.fill(numbers, least.number());
        numbers[self] = own.number();
        shared = least;
    }

    /** Safe on any thread. */
    public Version shared() {
        return shared;
    }

    public byte[] report() {
        return new ByteWriter().varint(own.number()).toArray();
    }

    /** Each report replaces the last, as a member may have gone back to an earlier build. */
    public void onReport(int member, byte[] report) {
        numbers[member] = Limits.whole("a member's version", new ByteReader(report).varint(), 1, Long.MAX_VALUE);
        shared = Version.numbered(Arrays.stream(numbers).min().orElseThrow()).orElseThrow();
    }
}
