package org.shortfall.replica.peers;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.shortfall.consensus.Settings;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.storage.Rewind;

/**
 * Settles a dispute that no third opinion does: each disputant in turn starts again from an earlier snapshot, and applies
 * the journal once more. A state that came from anything but the journal does not come again. This object lasts as long as
 * the process, so it outlives those restarts.
 */
public final class Disputes {
    /** Time for the third replica to write its snapshot and decide, or for the other two to pair without it. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);

    private static final long REPORT_LASTS_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long GONE_AFTER_NS = TimeUnit.MINUTES.toNanos(1);

    private enum Turn {
        NONE,
        WAITING,
        REPLAYING,
        /** In its latest dispute it has replayed from a snapshot of its own making, so its state is no peer's copy. */
        REPLAYED
    }

    private final int self;
    private final StateHashes hashes;
    private final Turn[] turns = new Turn[Settings.VOTERS];
    private final long[] heardAtNs = new long[Settings.VOTERS];
    private long waitingSinceNs;

    /** The disputed entry that has been replayed up to. Only a dispute over an earlier one is worth another replay. */
    private long replayedIndex = Long.MAX_VALUE;

    private OptionalLong nextBase = OptionalLong.empty();
    private boolean isBaseACopy;
    private boolean hasRestarted;

    public Disputes(int self) {
        this.self = self;
        hashes = new StateHashes(self);
        Arrays.fill(turns, Turn.NONE);
    }

    public StateHashes hashes() {
        return hashes;
    }

    /** Call as a replica starts, before it reads its folder. */
    public void onStart(Rewind folder) {
        nextBase.ifPresent(folder::to);
        nextBase = OptionalLong.empty();
        hasRestarted = true;
        hashes.onStart();
    }

    @SuppressWarnings("EnumOrdinal") // The link's handshake versions this numbering.
    public byte[] report() {
        return hashes.report(new ByteWriter().u8(turns[self].ordinal())).toArray();
    }

    public void onReport(int member, byte[] report, long nowNs) {
        ByteReader in = new ByteReader(report);
        Turn turn = in.choice("a turn to replay", Turn.values());
        hashes.onReport(member, in);
        turns[member] = turn;
        heardAtNs[member] = nowNs;
    }

    /**
     * Returns the disputed entry if it is now this replica's turn. Answer that with {@link #onBaseFound}.
     *
     * @param mayRestart whether the shard would go on through a restart of this replica
     */
    public OptionalLong review(long nowNs, BooleanSupplier mayRestart) {
        if (hashes.verdict() == StateHashes.Verdict.DISPUTED) {
            peers().filter(peer -> nowNs - heardAtNs[peer] >= GONE_AFTER_NS && haveBothReplayedBut(peer))
                    .forEach(hashes::onGone);
        }
        OptionalLong disputed =
                hashes.verdict() == StateHashes.Verdict.DISPUTED ? hashes.firstDisputedIndex() : OptionalLong.empty();
        if (turns[self] == Turn.REPLAYING && !(hasRestarted && hashes.hasPassed(replayedIndex))) {
            return OptionalLong.empty();
        } else if (disputed.isEmpty() || disputed.getAsLong() >= replayedIndex) {
            replayedIndex = disputed.isEmpty() ? Long.MAX_VALUE : replayedIndex;
            endTurn();
            // Two that have each come to one state again are a majority, though no earlier hash shows where the third
            // parted.
            if (haveBothReplayedBut(self)) {
                disputed.ifPresent(hashes::onUnfounded);
            }
        } else if (turns[self] != Turn.WAITING) {
            turns[self] = Turn.WAITING;
            waitingSinceNs = nowNs;
        } else if (nowNs - waitingSinceNs >= PATIENCE_NS && isNext(nowNs) && mayRestart.getAsBoolean()) {
            turns[self] = Turn.REPLAYING;
            hasRestarted = false;
            replayedIndex = disputed.getAsLong();
            return disputed;
        }
        return OptionalLong.empty();
    }

    /** Says whether the replica must now start again. The base is empty if its folder has no way back. */
    public boolean onBaseFound(OptionalLong base, boolean isCopy) {
        isBaseACopy = isCopy;
        if (base.isEmpty()) {
            hashes.onUnfounded(replayedIndex);
        }
        if (base.isEmpty() || hashes.verdict() != StateHashes.Verdict.DISPUTED) {
            turns[self] = Turn.NONE;
            return false;
        }
        nextBase = base;
        return true;
    }

    private void endTurn() {
        turns[self] = switch (turns[self]) {
            case REPLAYING -> isBaseACopy ? Turn.NONE : Turn.REPLAYED;
            case REPLAYED -> Turn.REPLAYED;
            case NONE, WAITING -> Turn.NONE;
        };
    }

    private boolean haveBothReplayedBut(int member) {
        return IntStream.range(0, Settings.VOTERS).allMatch(other -> other == member || turns[other] == Turn.REPLAYED);
    }

    private boolean isNext(long nowNs) {
        return peers().filter(peer -> nowNs - heardAtNs[peer] < REPORT_LASTS_NS)
                .noneMatch(peer -> turns[peer] == Turn.REPLAYING || (turns[peer] == Turn.WAITING && peer < self));
    }

    private IntStream peers() {
        return IntStream.range(0, Settings.VOTERS).filter(member -> member != self);
    }
}
