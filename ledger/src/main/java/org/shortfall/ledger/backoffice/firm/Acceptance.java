package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.DisputedAction;
import org.shortfall.model.Expiry;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;

/** Gathers what the other shards must get of one batch of records: its firm-wide inputs that hold here. */
public final class Acceptance {
    private final Sections state;
    private final boolean toCarry;
    private final int shard;
    private final List<Input> inputs = new ArrayList<>();
    private boolean anyHolds;

    /** Without {@code toCarry} it gathers nothing. */
    public Acceptance(Sections state, boolean toCarry) {
        this.state = state;
        this.toCarry = toCarry;
        shard = state.progress.tag().shard();
        addSplitsInEffect();
    }

    /** Only a revocation passes a full outbox. */
    public boolean hasRoomFor(Input input) {
        return !FirmOrder.isOrdered(input) || !state.propagation.isFull();
    }

    /**
     * Adds an input that holds here. Duplicates are carried too, so that sending an input again repairs shards which
     * disagreed before firm-wide inputs had one order.
     */
    public void add(Input input, Verdict verdict) {
        List<DisputedAction> disputes = state.disputes.takeNew();
        if (!toCarry) {
            return;
        }
        Input carried = FirmOrder.isCarried(input) && verdict.holds() ? asCarried(input) : null;
        List<Split> pair = carried instanceof Split split ? state.splitAgreement.pairToCarry(split) : List.of();
        int from = inputs.size();
        addSplitsInEffect();
        if (!pair.isEmpty()) {
            inputs.addAll(pair);
        } else if (carried != null && !inputs.subList(from, inputs.size()).contains(carried)) {
            inputs.add(carried);
        }
        inputs.addAll(disputes);
        anyHolds |= carried != null || !disputes.isEmpty();
    }

    private Input asCarried(Input input) {
        return switch (input) {
            case Split split -> asCarried(split);
            case Expiry expiry
            when state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER) -> {
                Settlement settled = state.adjustments
                        .of(state.names.instruments().id(expiry.instrument()))
                        .settlement();
                yield new Expiry(expiry.instrument(), expiry.price(), settled != null && settled.awaitsDeliveries());
            }
            case Scenarios vector -> asCarried(vector);
            case Instrument terms when hasSplit(terms.instrument()) -> asRead(terms, terms);
            case InstrumentChange change
            when hasSplit(change.instrument()) ->
                asRead(
                        change,
                        change.applyTo(state.instruments.defined(change.instrument()), state.instruments::defined));
            default -> input;
        };
    }

    private boolean hasSplit(String name) {
        int id = state.names.instruments().id(name);
        return state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER)
                && state.instruments.isListed(id)
                && !state.names.instruments().isOfBoughtStock(name)
                && state.adjustments.of(id).splits() != null;
    }

    /** Figures from before a split are known by what it replaced. A shard that was away may never have had those. */
    private Input asRead(Input sent, Instrument stated) {
        int id = state.names.instruments().id(stated.instrument());
        Instrument present = state.instruments.given(id);
        Instrument named = stated.named(present.instrument());
        return !named.equals(present)
                        && state.adjustments
                                .inPresentShares(id, named, state.versions.active())
                                .equals(present)
                ? present
                : sent;
    }

    private Scenarios asCarried(Scenarios sent) {
        int id = state.names.instruments().id(sent.instrument());
        boolean wasConverted = hasSplit(sent.instrument())
                && !sent.gains().equals(state.instruments.get(id).scenarios());
        return state.repricing.supplied.withItsPrice(
                id,
                wasConverted
                        ? new Scenarios(
                                sent.instrument(), state.instruments.get(id).scenarios(), null)
                        : sent);
    }

    /** A shard that has lost the split has lost any later change of symbol too, so it gets the name that was sent. */
    private Split asCarried(Split sent) {
        Split kept = state.splitAgreement.asCarried(sent);
        boolean meansTheSame =
                state.names.instruments().symbol(sent.instrument()).equals(kept.instrument());
        return meansTheSame && state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER) ? kept.of(sent.instrument()) : kept;
    }

    /** An input whose earlier copy is in the outbox, or has been. */
    public void addCopy(Input input) {
        anyHolds |= toCarry && FirmOrder.isCarried(input);
    }

    /** Returns the batch that every shard must have before the inputs are acknowledged, or 0. */
    public long finish() {
        state.propagation.accept(shard, state.calendar.bodyNs(), state.versions.active(), inputs);
        return anyHolds && shard == FirmOrder.DECIDING_SHARD ? state.propagation.accepted() : 0;
    }

    private void addSplitsInEffect() {
        if (toCarry && shard == FirmOrder.DECIDING_SHARD) {
            inputs.addAll(state.splitAgreement.news());
        }
    }
}
