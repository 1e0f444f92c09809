package org.shortfall.model;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * All that its holder has seen or saved in one cluster: a position for each shard, zero where it has seen nothing. It
 * also knows the shards of which it covers more than it can name. It is immutable, and its text is opaque and safe in a URL.
 */
public final class Token {
    private static final String VERSION = "t1";
    private static final int RADIX = Character.MAX_RADIX;
    private static final int MAX_TEXT_LENGTH = 16_384;

    private static final String UNCONFIRMED = "_";

    private final int cluster;
    private final long[] positions;

    /** Never changed. */
    private final BitSet unconfirmed;

    private Token(int cluster, long[] positions, BitSet unconfirmed) {
        this.unconfirmed = unconfirmed;
        this.cluster = cluster;
        this.positions = positions;
    }

    /** The token of a holder that has seen nothing. */
    public static Token empty(String clusterId, int shardCount) {
        return new Token(clusterId.hashCode(), new long[shardCount], new BitSet(0));
    }

    public static Token parse(String text) {
        String[] parts = text.length() > MAX_TEXT_LENGTH ? new String[0] : text.split("-", -1);
        if (parts.length < 3 || !parts[0].equals(VERSION)) {
            throw malformed();
        }
        try {
            long[] positions = new long[parts.length - 2];
            BitSet unconfirmed = new BitSet(0);
            for (int shard = 1; shard <= positions.length; shard++) {
                String part = parts[shard + 1];
                unconfirmed.set(shard, part.endsWith(UNCONFIRMED));
                positions[shard - 1] = Long.parseLong(part, 0, part.length() - (unconfirmed.get(shard) ? 1 : 0), RADIX);
            }
            return new Token(Integer.parseUnsignedInt(parts[1], RADIX), positions, unconfirmed);
        } catch (NumberFormatException e) {
            throw malformed();
        }
    }

    /** Shards count from 1. */
    public long position(int shard) {
        return positions[shard - 1];
    }

    public Token including(int shard, long position) {
        return position <= position(shard) ? this : with(shard, position);
    }

    public Token including(Tag tag) {
        return including(tag.shard(), tag.position());
    }

    /** Whether it covers what others had saved in the shard beyond its position, so that a read must ask the leader. */
    public boolean isUnconfirmed(int shard) {
        return unconfirmed.get(shard);
    }

    /** For a shard that did not say how far it had come. Unlike a position of zero, this outlasts a merge. */
    public Token unconfirmed(int shard) {
        return marked(shard, true);
    }

    /** For a reply that the shard's leader has vouched for since this token was given. */
    public Token confirmed(int shard) {
        return marked(shard, false);
    }

    private Token marked(int shard, boolean isUnconfirmed) {
        if (isUnconfirmed(shard) == isUnconfirmed) {
            return this;
        }
        BitSet changed = (BitSet) unconfirmed.clone();
        changed.flip(shard);
        return new Token(cluster, positions, changed);
    }

    /** The same token, but having seen nothing of one shard. */
    public Token without(int shard) {
        return with(shard, 0);
    }

    /**
     * Covers both tokens. Refuses one from another cluster. One from before the cluster grew has no position for a new shard,
     * and needs none: that shard starts from all that its parent had shown anyone.
     */
    public Token merge(Token other) {
        if (other.cluster != cluster) {
            throw new InvalidInputException("the token is from another cluster");
        } else if (other.positions.length > positions.length) {
            throw new LaterTokenException();
        }
        Token merged = this;
        for (int shard = 1; shard <= other.positions.length; shard++) {
            merged = merged.including(shard, other.position(shard))
                    .marked(shard, isUnconfirmed(shard) || other.isUnconfirmed(shard));
        }
        return merged;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Token token
                && token.cluster == cluster
                && Arrays.equals(token.positions, positions)
                && token.unconfirmed.equals(unconfirmed);
    }

    @Override
    public int hashCode() {
        return 31 * cluster + Arrays.hashCode(positions);
    }

    /** The text that {@link #parse} reads. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(VERSION).append('-').append(Integer.toUnsignedString(cluster, RADIX));
        for (int shard = 1; shard <= positions.length; shard++) {
            text.append('-')
                    .append(Long.toString(position(shard), RADIX))
                    .append(isUnconfirmed(shard) ? UNCONFIRMED : "");
        }
        return text.toString();
    }

    private Token with(int shard, long position) {
        long[] changed = positions.clone();
        changed[shard - 1] = position;
        return new Token(cluster, changed, unconfirmed);
    }

    private static InvalidInputException malformed() {
        return new InvalidInputException("the token is malformed: pass it on exactly as it was given");
    }
}
