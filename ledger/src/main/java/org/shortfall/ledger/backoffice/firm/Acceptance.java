package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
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
        if (!toCarry) {
            return;
        }
        Input carried = FirmOrder.isCarried(input) && verdict.holds() ? asCarried(input) : null;
        int from = inputs.size();
        addSplitsInEffect();
        if (carried != null && !inputs.subList(from, inputs.size()).contains(carried)) {
            inputs.add(carried);
        }
        anyHolds |= carried != null;
    }

    private Input asCarried(Input input) {
        return switch (input) {
            case Split split -> state.splitAgreement.asCarried(split);
            case Scenarios vector ->
                state.repricing.supplied.withItsPrice(state.names.instruments().id(vector.instrument()), vector);
            default -> input;
        };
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
