package org.shortfall.model;

import java.util.Arrays;
import java.util.Optional;

/**
 * What a journal means: how its inputs are judged, and how accounts are valued. A shard's journal says when each
 * version takes effect, so a tag keeps its figures for ever. Any change of an outcome, a figure or a flag therefore
 * needs a new version and a {@link RuleChange}, and the code for the old ones stays.
 */
public enum Version {
    /** A journal means this until it activates another. */
    V1(1),
    V2(2),
    V3(3),
    V4(4),
    V5(5),
    V6(6),
    V7(7),
    V8(8);

    /** The latest that this build has. */
    public static final Version CURRENT = V8;

    /** That of the oldest release from which a running cluster can be upgraded node by node. A node stops rather than work with an older one. */
    public static final Version OLDEST_PEER = V7;

    private final int number;

    Version(int number) {
        this.number = number;
    }

    /** Empty for a version of a later release. */
    public static Optional<Version> numbered(long number) {
        return Arrays.stream(values()).filter(each -> each.number == number).findFirst();
    }

    public int number() {
        return number;
    }

    /** Empty if no peer can have an earlier one. */
    public Optional<Version> previousAmongPeers() {
        return OLDEST_PEER.has(this) ? Optional.empty() : numbered(number - 1L);
    }

    /** Whether what {@code other} brought in applies under this version. */
    public boolean has(Version other) {
        return number >= other.number;
    }

    public boolean has(RuleChange change) {
        return has(change.since());
    }
}
