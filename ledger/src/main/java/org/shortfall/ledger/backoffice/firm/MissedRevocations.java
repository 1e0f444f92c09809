package org.shortfall.ledger.backoffice.firm;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.backoffice.flags.Gaps;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Reason;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SourceGap;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Records;

/**
 * Opens a gap when a writer's token is revoked here long after another shard revoked it, and this shard has taken inputs in between.
 * The journal does not say which token sent an input, so any of them may be that token's.
 */
public final class MissedRevocations implements Section {
    /** A revocation that comes sooner was still on its way, and its caller had yet to be answered. */
    private static final long TIME_TO_CARRY_NS = TimeUnit.SECONDS.toNanos(2);

    private final Sections state;
    private long lastInputNs;

    public MissedRevocations(Sections state) {
        this.state = state;
    }

    /** Call for each body of postings. */
    public void onInputs() {
        if (isWatching()) {
            lastInputNs = state.progress.entryTimeNs();
        }
    }

    /** What nodes journal by themselves, such as a FIX session's progress, does not count. */
    public void onInputs(Records records) {
        if (isWatching()
                && records.inputs().stream()
                        .anyMatch(input -> !(input instanceof Input.ForEveryShard) || FirmOrder.isOrdered(input))) {
            onInputs();
        }
    }

    private boolean isWatching() {
        return state.tokens.hasIssuedAny() && state.versions.has(RuleChange.MISSED_REVOCATIONS_OPEN_GAPS);
    }

    /** The tokens of this batch that the shard may have admitted after their revocation. Call it before the batch is applied, but after a recovery has ended its tokens, as that casts no doubt on them. */
    public List<String> in(Carried batch) {
        if (lastInputNs <= batch.acceptedNs()
                || state.progress.entryTimeNs() - batch.acceptedNs() <= TIME_TO_CARRY_NS) {
            return List.of();
        }
        return batch.inputs().stream()
                .filter(RevokeToken.class::isInstance)
                .map(input -> ((RevokeToken) input).name())
                .filter(state.tokens::mayWrite)
                .toList();
    }

    /** This shard's gateways book into every shard, so the gap is carried to the others. */
    public void flag(String token) {
        String name = Reason.storable(Gaps.named("revoked-", token)).strip();
        SourceGap gap = new SourceGap(
                name,
                name,
                "shard " + state.progress.tag().shard()
                        + " missed the revocation, and took inputs after it: reconcile the accounts, and dismiss this gap");
        Verdict verdict = new Gaps(state).open(gap);
        Acceptance batch = new Acceptance(state, true);
        batch.add(gap, verdict);
        var _ = batch.finish();
    }

    @Override
    public Items freeze() {
        return Items.of(lastInputNs == 0 ? List.<Long>of() : List.of(lastInputNs), (timeNs, out) -> out.i64(timeNs));
    }

    @Override
    public void restore(ByteReader item) {
        lastInputNs = item.i64();
    }
}
