package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.backoffice.flags.Gaps;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Restoration;
import org.shortfall.protocol.service.Lineage;

/**
 * The recoveries that this journal has been through. Nothing says what one lost, so it ends every API token, as a revocation may be
 * among that, and every answer is marked until an operator has made the loss good. What no shard can check stays flagged after that. Any thread may read it.
 */
public final class Recoveries implements Section {
    /** Far more than a leader can cut. */
    private static final long EPOCHS_A_SECOND = 10_000;

    /** It puts a second of this century past every microsecond that a clock can show. */
    private static final long BATCHES_A_SECOND = 1 << 28;

    /** Five times the peak of fills. Until 2106, a position still fits the 53 bits that a JSON reader keeps exactly. */
    private static final long POSITIONS_A_SECOND = 2_000_000;

    /** It names no token. In the first batch after a recovery, it stands for those that the recovered shard does not know. */
    private static final RevokeToken UNKNOWN_TOKENS = new RevokeToken("every token from before a recovery");

    /** Two positions of which one directly follows the other. */
    private record Jump(long from, long to) {}

    /** By the recovery's id. */
    private final Map<Long, Jump> jumps = new ConcurrentHashMap<>();

    private final Sections state;
    private final List<Lineage.Recovery> all = new CopyOnWriteArrayList<>();
    private volatile boolean open;

    /** The shard's time at the last input that the open recovery kept, or zero. */
    private long lostFromNs;

    public Recoveries(Sections state) {
        this.state = state;
    }

    public void take(Restoration restoration) {
        if (state.versions.has(RuleChange.RECOVERIES_ARE_JOURNALED) && !has(restoration.id())) {
            if (state.versions.has(RuleChange.POSITIONS_JUMP_IN_A_RECOVERY)) {
                state.progress.showPosition();
            }
            state.exchange.onRecovery();
            state.ownership.onRecovery();
            state.notices.onRecovery();
            new Gaps(state).noteOpened(GapDismissal.RECOVERY);
            if (state.versions.has(RuleChange.RESTORED_STATE_NEEDS_EVIDENCE)) {
                lostFromNs = lostFromNs != 0 ? lostFromNs : Math.max(1, state.calendar.nowNs());
                state.prices.lapsed.onRecovery();
            }
            open = true;
            all.add(new Lineage.Recovery(restoration.id(), state.progress.position()));
            endTokens();
            skipLostPositions();
        }
    }

    /** Another shard's gateway books into this one for any token that its own shard trusts, so the others must end them too. */
    private void endTokens() {
        List<RevokeToken> ended = new ArrayList<>(state.tokens.revokeAll());
        if (state.versions.has(RuleChange.RECOVERIES_END_UNKNOWN_TOKENS)) {
            // It goes first, since many revocations fill several batches.
            ended.addFirst(UNKNOWN_TOKENS);
        }
        // With several shards, a token was either carried from the deciding one, or issued before a fork.
        boolean hasOtherShards = state.progress.tag().shard() != FirmOrder.DECIDING_SHARD
                || state.propagation.accepted() > 0
                || state.ownership.hasForked();
        if (!ended.isEmpty() && hasOtherShards && state.versions.has(RuleChange.RECOVERIES_END_TOKENS_EVERYWHERE)) {
            carry(ended);
        }
    }

    private void carry(List<RevokeToken> revocations) {
        Acceptance batch = new Acceptance(state, true);
        revocations.forEach(revocation -> batch.add(revocation, Verdict.SAVED));
        var _ = batch.finish();
    }

    /**
     * Precedes each batch of another shard's. The first after its recovery ends every token here. The deciding shard may not have known
     * of other shards then, but it has issued no token since, so any first batch of its own counts.
     */
    public void beforeTaking(Carried batch) {
        if (state.versions.has(RuleChange.RECOVERIES_END_UNKNOWN_TOKENS)
                && isFirstAfterOne(batch.number())
                && !state.propagation.hasHeardOfRecoveryBefore(batch)
                && (batch.origin() == FirmOrder.DECIDING_SHARD || batch.inputs().contains(UNKNOWN_TOKENS))) {
            // A token that is still in the outbox would otherwise start to work in the recovered shard.
            Set<String> undelivered = state.propagation.undeliveredTokens();
            List<RevokeToken> ended = state.tokens.revokeAll().stream()
                    .filter(revocation -> undelivered.contains(revocation.name()))
                    .toList();
            if (!ended.isEmpty()) {
                carry(ended);
            }
        }
    }

    /** Whether {@link #beforeTaking} has done all that a carried input asks. */
    public boolean isEndOfUnknownTokens(Carried batch, Input input) {
        return input.equals(UNKNOWN_TOKENS)
                && isFirstAfterOne(batch.number())
                && state.versions.has(RuleChange.RECOVERIES_END_UNKNOWN_TOKENS);
    }

    /** Whether a recovery made the batch, to end every token. */
    static boolean endsTokens(Carried batch) {
        return batch.inputs().contains(UNKNOWN_TOKENS);
    }

    public boolean has(long id) {
        return all.stream().anyMatch(recovery -> recovery.id() == id);
    }

    /** Two states are of one history only if these are the same, or if the earlier one's lead up to the later one's. */
    public List<Long> ids() {
        return all.stream().map(Lineage.Recovery::id).toList();
    }

    public Lineage lineage() {
        return new Lineage(List.copyOf(all));
    }

    /** Later than any epoch of a history that was lost, so that no tag names two states. */
    public long leastEpoch() {
        return all.isEmpty() ? 0 : all.getLast().id() * EPOCHS_A_SECOND;
    }

    /** Later than any firm-wide batch of a history that was lost, unless that had a recovery on a fast clock. See {@link Propagation#has}. */
    long leastBatch() {
        return all.isEmpty() ? 0 : all.getLast().id() * BATCHES_A_SECOND;
    }

    /** The id of the last recovery before the batch with this number, or zero. */
    public static long before(long batch) {
        return batch > TimeUnit.NANOSECONDS.toMicros(Long.MAX_VALUE) ? batch / BATCHES_A_SECOND : 0;
    }

    /** The first batch after a recovery has the revocations of the tokens that it ended. */
    private static boolean isFirstAfterOne(long batch) {
        return batch > 0 && batch == before(batch) * BATCHES_A_SECOND;
    }

    /** Whether inputs that were lost may still be missing. */
    public boolean isOpen() {
        return open;
    }

    /**
     * From when every shard may have lost the first row of an instrument that is defined now, or {@link Long#MAX_VALUE}. While the
     * deciding shard has lost nothing, the end of the recovery compares this shard with it.
     */
    public long definitionsLostFromNs() {
        boolean isLostEverywhere = !state.propagation.isTaking() || state.propagation.isFromRecoveredShard();
        return lostFromNs != 0 && isLostEverywhere ? lostFromNs : Long.MAX_VALUE;
    }

    /** Leaves behind every position of the history that the last recovery lost. After one under version 6, it does so at the upgrade. */
    public void skipLostPositions() {
        if (!all.isEmpty()
                && state.versions.has(RuleChange.POSITIONS_JUMP_IN_A_RECOVERY)
                && !jumps.containsKey(all.getLast().id())) {
            long from = state.progress.position();
            state.progress.jumpTo(all.getLast().id() * POSITIONS_A_SECOND);
            jumps.put(all.getLast().id(), new Jump(from, state.progress.position()));
            // A client's copy of the terms from the lost history would otherwise pass for current.
            state.instruments.changes.onOtherChange();
            state.suspense.positionsChanged();
        }
    }

    /** Whether only a lost history can have had this position. */
    public boolean skipped(long position) {
        return jumps.values().stream().anyMatch(jump -> jump.from < position && position < jump.to);
    }

    /** The position of the input that an operator names as the list of doubts does. One that a lost history may have listed is refused. */
    public long positionOf(long listed) {
        ReusedPositions reused = reused();
        if (reused.contains(listed - reused.shift())) {
            return listed - reused.shift();
        } else if (reused.contains(listed)) {
            throw new InvalidInputException("a recovery gave position " + listed
                    + " out again, so it may now be another input's. Take the new position from the list of doubts");
        } else if (skipped(listed)) {
            throw new InvalidInputException("a recovery lost position " + listed
                    + ". If its input has been sent again, take the new position from the list of doubts");
        }
        return listed;
    }

    /** They end at the first jump, so there are none if the first recovery jumped at once. */
    public ReusedPositions reused() {
        return jumps.values().stream()
                .min(Comparator.comparingLong(Jump::from))
                .filter(first -> first.to > 2 * first.from)
                .map(first -> new ReusedPositions(all.getFirst().lastKept(), first.from, first.to - first.from - 1))
                .orElse(ReusedPositions.NONE);
    }

    /** Says whether that ended anything. */
    public boolean dismiss(String gap) {
        boolean ends = open && gap.equals(GapDismissal.RECOVERY);
        if (ends) {
            open = false;
            lostFromNs = 0;
        }
        if (ends && state.versions.has(RuleChange.RESTORED_STATE_NEEDS_EVIDENCE)) {
            // An id is the second of its recovery, which a fast clock may have put in the future.
            long recoveredS = Math.min(all.getLast().id(), state.postings.presentNs() / Times.NS_PER_S);
            new RestoredAccounts(state).flagUnverified(recoveredS * Times.NS_PER_S);
        }
        return ends;
    }

    @Override
    public Items freeze() {
        boolean isOpen = open;
        long fromNs = lostFromNs;
        Map<Long, Jump> frozen = Map.copyOf(jumps);
        return Items.of(List.copyOf(all), (each, out) -> {
            out.i64(each.id()).varint(each.lastKept()).bool(isOpen);
            Jump jump = frozen.get(each.id());
            if (jump != null) {
                out.varint(jump.from).varint(jump.to);
                if (fromNs != 0) {
                    out.varint(fromNs);
                }
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        all.add(new Lineage.Recovery(item.i64(), item.varint()));
        open = item.bool();
        if (item.remaining() > 0) {
            jumps.put(all.getLast().id(), new Jump(item.varint(), item.varint()));
            lostFromNs = item.remaining() > 0 ? item.varint() : 0;
            state.suspense.positionsChanged();
        }
    }
}
