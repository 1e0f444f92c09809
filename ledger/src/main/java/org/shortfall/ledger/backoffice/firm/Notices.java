package org.shortfall.ledger.backoffice.firm;

import java.util.List;
import java.util.Optional;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Notice;

/**
 * The deciding shard's notice that it may accept firm-wide inputs. It closes the notice when it is idle, and then accepts none until
 * every shard has taken the batch that opens it again. So a shard at which the notice is closed lacks no such input. The notice
 * travels in the outbox, in order with the inputs. The apply thread writes this, and any thread may read it.
 */
public final class Notices implements Section {
    static final Verdict LAPSED = Verdict.refused(Notice.LAPSED);

    /** @param opening the batch that every shard must take before an input is accepted, or 0 */
    private record Standing(boolean isClosed, long opening) {}

    private static final Standing OPEN = new Standing(false, 0);
    private static final Standing CLOSED = new Standing(true, 0);

    private final Sections state;
    private volatile Standing standing = OPEN;
    private volatile long requests;

    public Notices(Sections state) {
        this.state = state;
    }

    public boolean isClosed() {
        return standing.isClosed;
    }

    /** At the deciding shard, whether it may accept a firm-wide input now. */
    public boolean isGiven() {
        Standing now = standing;
        return !now.isClosed && !state.propagation.isUndelivered(now.opening);
    }

    /** The request that would close the notice unless it is used first. Empty while there is anything to carry. */
    public Optional<Notice> closing() {
        return isClosed() || !state.propagation.after(0).isEmpty()
                ? Optional.empty()
                : Optional.of(new Notice(Notice.Kind.CLOSE, requests + state.propagation.accepted()));
    }

    public void apply(Notice request) {
        if (!isInForce()) {
            return;
        }
        if (request.kind() == Notice.Kind.CLOSE) {
            if (closing().equals(Optional.of(request))) {
                var _ = carry(Notice.Kind.CLOSE);
                standing = CLOSED;
            }
            return;
        }
        long before = requests;
        requests = before + 1;
        if (request.kind() == Notice.Kind.ATTESTED) {
            // The batch stays in the outbox until every shard is back, which keeps the notice open for that long.
            var _ = carry(Notice.Kind.OPEN);
            standing = OPEN;
        } else if (isClosed()) {
            standing = new Standing(false, carry(Notice.Kind.OPEN));
        }
    }

    boolean allows(Input input) {
        return isGiven() || !FirmOrder.needsNotice(input) || !isInForce();
    }

    public void take(Carried batch) {
        if (batch.notice() != null) {
            standing = batch.notice() == Notice.Kind.CLOSE ? CLOSED : OPEN;
        }
    }

    /** The lost stretch may have closed the notice, or opened it, so each shard assumes whichever makes it wait. */
    void onRecovery() {
        standing = isInForce() && (requests > 0 || isClosed()) ? CLOSED : OPEN;
    }

    private boolean isInForce() {
        return state.progress.tag().shard() == FirmOrder.DECIDING_SHARD
                && state.versions.has(RuleChange.FIRM_WIDE_INPUTS_NEED_NOTICE);
    }

    private long carry(Notice.Kind kind) {
        return state.propagation.acceptNotice(
                state.recoveries.leastBatch(), state.calendar.bodyNs(), state.versions.active(), kind);
    }

    @Override
    public Items freeze() {
        long count = requests;
        return Items.of(
                standing.equals(OPEN) && count == 0 ? List.<Standing>of() : List.of(standing),
                (frozen, out) ->
                        out.bool(frozen.isClosed).varint(frozen.opening).varint(count));
    }

    @Override
    public void restore(ByteReader item) {
        standing = new Standing(item.bool(), item.varint());
        requests = item.varint();
    }
}
