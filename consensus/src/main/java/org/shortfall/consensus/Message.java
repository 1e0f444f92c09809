package org.shortfall.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What voters say to each other. Each travels in an {@link Envelope} with the sender's term. */
sealed interface Message
        permits Message.Hello,
                Message.PreVote,
                Message.Vote,
                Message.FromLeader,
                Message.SnapshotWanted,
                Message.NewEra,
                Message.HistoryQuery,
                Message.Ack,
                Message.ChunkRequest,
                Message.Chunk,
                SiteMessage {
    /** Whether it should overtake bulk traffic. */
    default boolean urgent() {
        return !(this instanceof Append || this instanceof Notice || this instanceof Chunk);
    }

    /**
     * The boot handshake, and afterwards a sign of life. See {@link Link}.
     *
     * @param able the sender hears the recipient, and has a working disk
     * @param provenance null until {@link Fencing} has begun
     */
    record Hello(
            long boot,
            long nonce,
            long echoedNonce,
            boolean asking,
            Trust trust,
            boolean able,
            PairState pairState,
            @Nullable Provenance provenance)
            implements Message {
        Hello(long boot, long nonce, long echoedNonce, boolean asking, Trust trust, boolean able, PairState pairState) {
            this(boot, nonce, echoedNonce, asking, trust, able, pairState, null);
        }
    }

    /**
     * The part of a greeting that is for {@link Fencing}.
     *
     * @param logEra the era in which the sender's log ends
     * @param settled the sender's boot can no longer be given a number afresh
     * @param synced the fences are on the sender's disk
     * @param mode in which the sender's log ends
     */
    record Provenance(Fences fences, long logEra, boolean settled, boolean synced, SiteMode mode) {
        Provenance(Fences fences, long logEra, boolean settled, boolean synced) {
            this(fences, logEra, settled, synced, SiteMode.INITIAL);
        }

        Incarnation latest(int member) {
            return fences.latest().get(member);
        }
    }

    /**
     * "I have no leader." It binds nobody and raises no term.
     *
     * @param forTerm the first term in which the sender is still free to vote or win
     * @param standing the sender hears the recipient, may form a majority with it, knows its term floor and has a working disk
     * @param willing the sender is not stopping or replaying, and its disk has not lately been slow
     * @param claim null in a shard of three voters, and from a sender that reaches too few voters to win, which would only draw votes from one that can
     */
    record PreVote(
            long forTerm,
            LogEnd logEnd,
            Trust trust,
            boolean standing,
            boolean willing,
            @Nullable Claim claim) implements Message {
        PreVote(long forTerm, LogEnd logEnd, Trust trust, boolean standing, boolean willing) {
            this(forTerm, logEnd, trust, standing, willing, null);
        }
    }

    /** The quorum by which a candidate among nine stands: that of its log's mode, unless an operator has ended that pair. */
    record Claim(SiteMode mode, boolean isOverridden) {}

    /**
     * A vote among nine holds only for this claim, and only beside the votes of these boots, which are listed by voter.
     *
     * @param fences the sender's, by voter; see {@link FencingOfNine}
     */
    record VoteScope(Claim claim, List<Long> boots, List<Long> fences) {}

    /**
     * "You may lead this term, if your log is as up to date as mine." Binding, and sent once the term is durable. Its
     * envelope has that term even if the sender has only pledged it; see {@link Election}.
     */
    record Vote(
            LogEnd logEnd,
            long commitIndex,
            Trust trust,
            @Nullable VoteScope scope) implements Message {
        Vote(LogEnd logEnd, long commitIndex, Trust trust) {
            this(logEnd, commitIndex, trust, null);
        }
    }

    /** Only a term's leader sends these. */
    sealed interface FromLeader extends Message
            permits Append, Notice, Heartbeat, SnapshotOffer, HistoryReply, SiteMessage.SiteNotice {}

    /**
     * Entries that follow {@code previous}. With none, it asks whether everything sent before it has arrived.
     *
     * @param pass how many times the leader has had to resend; see {@link Progress}
     */
    record Append(LogEnd previous, long commitIndex, long pass, List<Entry> entries) implements FromLeader {}

    /** How far the leader has got. It travels with the entries, but may overtake those that it speaks of. */
    record Notice(long commitIndex, long durableIndex) implements FromLeader {}

    /**
     * Asks for an {@link Ack}.
     *
     * @param barrierIndex what the recipient must have on disk to become verified
     * @param echoedStamp the recipient's latest stamp, or 0; at that moment nothing after readIndex was committed
     */
    record Heartbeat(Notice notice, long barrierIndex, long stamp, long echoedStamp, long readIndex)
            implements FromLeader {}

    /** The leader's log starts after {@code baseIndex}, which the recipient has not reached. */
    record SnapshotOffer(Snapshot snapshot, long baseIndex) implements FromLeader {}

    /** The follower has the log, but can't start from its snapshot at this index, and asks for an offer of a later one. */
    record SnapshotWanted(long afterIndex) implements Message {}

    /** The sender began the era of its term in this boot. It follows each greeting. See {@link Eras}. */
    record NewEra() implements Message {}

    /** A follower whose log is from before a recovery asks whether the leader has its last committed entry. See {@link Eras}. */
    record HistoryQuery(LogEnd committed) implements Message {}

    /** Says whether the leader's log holds that entry. It does not if it no longer reaches so far back. */
    record HistoryReply(boolean shared) implements FromLeader {}

    /**
     * A follower's whole state, so that only the latest one matters.
     *
     * @param matchIndex how far its log is known to equal the leader's
     * @param gapEnd if above matchIndex, the entries up to here are missing although later ones have come
     * @param pass the highest that it has seen on an {@link Append}
     */
    record Ack(
            long stamp,
            long echoedStamp,
            long matchIndex,
            long durableIndex,
            long gapEnd,
            long pass,
            Stage stage,
            boolean wantsReply)
            implements Message {}

    /** How far a follower has come since it started. */
    enum Stage {
        /** It has not heard both peers' terms, or whether its history is the leader's, so it takes no entries. */
        PROBING,
        UNVERIFIED,
        VERIFIED,
        /** Verified, willing, and applying entries about as fast as they commit. */
        FIT_TO_LEAD;

        boolean verified() {
            return this == VERIFIED || this == FIT_TO_LEAD;
        }
    }

    /** With a length of 0 it only says that the snapshot, and the log after it, are still wanted. */
    record ChunkRequest(long snapshotIndex, long offset, long length) implements Message {}

    @SuppressWarnings("ArrayRecordComponent")
    record Chunk(long snapshotIndex, long offset, byte[] bytes) implements Message {}
}
