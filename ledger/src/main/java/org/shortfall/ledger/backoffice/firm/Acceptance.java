package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.DisputedAction;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Kind;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.SupersededDefinition;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.IncludedAction;

/** Gathers what the other shards must get of one batch of records: its firm-wide inputs that hold here. */
public final class Acceptance {
    /** A backup is days old, and no instrument has more actions in that time. */
    private static final int MOST_INCLUDED = 6;

    private final Sections state;
    private final boolean toCarry;
    private final int shard;
    private final List<Input> inputs = new ArrayList<>();
    private final List<IncludedAction> included = new ArrayList<>();
    private boolean anyHolds;

    /** Without {@code toCarry} it gathers nothing. */
    public Acceptance(Sections state, boolean toCarry) {
        this.state = state;
        this.toCarry = toCarry;
        shard = state.progress.tag().shard();
        addSplitsInEffect();
    }

    /** Null if the input may be judged. Only a revocation passes a full outbox. */
    public @Nullable Verdict refusalOf(Input input) {
        if (FirmOrder.isOrdered(input) && state.propagation.isFull()) {
            return Propagation.FULL;
        }
        return toCarry && !state.notices.allows(input) ? Notices.LAPSED : null;
    }

    /**
     * Adds an input that holds here. Duplicates are carried too, so that sending an input again repairs shards which
     * disagreed before firm-wide inputs had one order.
     */
    public void add(Input input, Verdict verdict) {
        List<DisputedAction> disputes = state.disputes.takeNew();
        List<Dividend> completed = state.payer.takeCompleted();
        List<Input> ofTerms = state.mergedTerms.takeNews();
        if (!toCarry) {
            return;
        }
        // Each shard takes a feed's ticks by itself, so a price that is superseded here may be the latest elsewhere.
        boolean concernsOthers = verdict.holds() || (input instanceof Tick && verdict.isSuperseded());
        Input carried = FirmOrder.isCarried(input) && concernsOthers ? asCarried(input, verdict) : null;
        List<Split> pair = carried instanceof Split split ? state.splitAgreement.pairToCarry(split) : List.of();
        if (carried instanceof Split split && verdict.outcome() == Outcome.DUPLICATE) {
            addOverrideBefore(split);
        }
        int from = inputs.size();
        addSplitsInEffect();
        if (!pair.isEmpty()) {
            inputs.addAll(pair);
        } else if (carried != null && !inputs.subList(from, inputs.size()).contains(carried)) {
            noteActionsIn(carried);
            inputs.add(carried);
        }
        inputs.addAll(ofTerms);
        inputs.addAll(disputes);
        inputs.addAll(completed);
        anyHolds |= carried != null || !disputes.isEmpty() || !completed.isEmpty();
    }

    /** This shard can't tell whether another is being recovered, so it always carries such a row. */
    public void addIfSupersededDefinition(Input sent, Verdict verdict) {
        InstrumentChange row = switch (sent) {
            case Instrument whole -> InstrumentChange.of(whole).statedAt(whole.statedAtNs());
            case InstrumentChange change when change.kind() != null -> change;
            default -> null;
        };
        if (toCarry
                && row != null
                && verdict.isSuperseded()
                && state.versions.has(RuleChange.SUPERSEDED_DEFINITIONS_ARE_CARRIED)
                && hasLostItsName(row)) {
            inputs.add(new SupersededDefinition(row));
            anyHolds = true;
        }
    }

    private boolean hasLostItsName(InstrumentChange row) {
        InstrumentNames names = state.names.instruments();
        String name = row.instrument();
        int then = names.idAt(name, row.statedAtNs());
        return names.isOfBoughtStock(name)
                || (row.statedAtNs() > 0 && state.instruments.isListed(then) && then != names.id(name));
    }

    /** The next input's figures bear no time, and are in this shard's present shares. */
    private void noteActionsIn(Input carried) {
        String name = switch (carried) {
            case Instrument _, InstrumentChange _, Scenarios _, Expiry _ ->
                FirmOrder.instrumentOf(carried).orElseThrow();
            default -> null;
        };
        if (name != null && hasSplit(name)) {
            List<Conversion> all =
                    state.adjustments.of(state.names.instruments().id(name)).conversions();
            for (Conversion each : all.subList(Math.max(0, all.size() - MOST_INCLUDED), all.size())) {
                included.add(new IncludedAction(
                        inputs.size(), each.effectiveNs(), termsBefore(each, carried, name), each.stated()));
            }
        }
    }

    /** A shard that has lost the stock defines it by these. Its lost trades and change of symbol need the name that an old row has. */
    private Instrument termsBefore(Conversion split, Input carried, String name) {
        InstrumentNames names = state.names.instruments();
        boolean isOldRow = carried instanceof Stated<?> row
                && row.statedAtNs() != Stated.WHEN_SENT
                && row.statedAtNs() < split.effectiveNs()
                && !names.symbol(name).equals(name)
                && names.idAt(name, split.effectiveNs() - 1) == names.id(name);
        return isOldRow && keepsName(split.before()) ? split.before().named(name) : split.before();
    }

    private boolean keepsName(Instrument terms) {
        return terms.kind() == Kind.STOCK && state.versions.has(RuleChange.SPLIT_STOCKS_KEEP_THE_NAME_SENT);
    }

    /** A shard that has lost both must pay the split's fractions at the override, as this one did. */
    private void addOverrideBefore(Split split) {
        PriceOverride standing = standingOverride(split.instrument());
        if (standing != null && standing.timeNs() < split.effectiveNs()) {
            inputs.add(standing);
        }
    }

    private @Nullable PriceOverride standingOverride(String name) {
        return state.versions.has(RuleChange.CARRIED_WITH_THEIR_ACTIONS)
                ? state.adjustments.of(state.names.instruments().id(name)).override()
                : null;
    }

    /** A repeat has the time of its sending, which may put it on the other side of a split. */
    private PriceOverride asCarried(PriceOverride repeat) {
        PriceOverride standing = standingOverride(repeat.instrument());
        return standing != null
                        && standing.operator().equals(repeat.operator())
                        && standing.reason().equals(repeat.reason())
                ? standing
                : repeat;
    }

    private Input asCarried(Input input, Verdict verdict) {
        return switch (input) {
            case Split split -> asCarried(split);
            case Expiry expiry
            when state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER) -> {
                Settlement settled = state.adjustments
                        .of(state.names.instruments().id(expiry.instrument()))
                        .settlement();
                yield new Expiry(expiry.instrument(), expiry.price(), settled != null && settled.awaitsDeliveries());
            }
            case PriceOverride override when verdict.outcome() == Outcome.DUPLICATE -> asCarried(override);
            case PriceConfirmation confirmation -> state.prices.confirmations.asCarried(confirmation);
            case Scenarios vector -> asCarried(vector).statedAt(startNs(vector));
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
        Instrument named = stated.named(present.instrument()).statedAt(Stated.UNDATED);
        return !named.equals(present)
                        && state.adjustments
                                .inPresentShares(id, named, state.versions.active())
                                .equals(present)
                ? present.named(nameToCarry(sent, stated)).statedAt(stated.statedAtNs())
                : sent;
    }

    /** A recovered shard may lack the change of symbol since the row's time, and would take the present one for another stock's. */
    private String nameToCarry(Input sent, Instrument stated) {
        return keepsName(stated) ? FirmOrder.instrumentOf(sent).orElseThrow() : stated.instrument();
    }

    private long startNs(Scenarios sent) {
        return state.versions.has(RuleChange.VALUES_KEEP_THEIR_TIMES)
                ? state.repricing.supplied.startNsOr(state.names.instruments().id(sent.instrument()), sent.statedAtNs())
                : Stated.UNDATED;
    }

    private Scenarios asCarried(Scenarios sent) {
        int id = state.names.instruments().id(sent.instrument());
        if (!hasSplit(sent.instrument())) {
            return state.repricing.supplied.withItsPrice(id, sent);
        }
        Scenarios standing = state.repricing.supplied.withItsPrice(
                id, new Scenarios(sent.instrument(), state.instruments.get(id).scenarios(), null));
        return standing.underlyingPrice() == null && standing.gains().equals(sent.gains()) ? sent : standing;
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
        state.propagation.accept(
                shard, state.recoveries.leastBatch(), state.calendar.bodyNs(), meaning(), inputs, included);
        return anyHolds && shard == FirmOrder.DECIDING_SHARD ? state.propagation.accepted() : 0;
    }

    /** The deciding shard is upgraded last, and must meanwhile take the others' revocations, which have meant the same since version 5. */
    private Version meaning() {
        return shard != FirmOrder.DECIDING_SHARD
                        && state.versions.has(RuleChange.REVOCATIONS_REACH_OLDER_SHARDS)
                        && inputs.stream().allMatch(RevokeToken.class::isInstance)
                ? Version.V5
                : state.versions.active();
    }

    private void addSplitsInEffect() {
        if (toCarry && shard == FirmOrder.DECIDING_SHARD) {
            inputs.addAll(state.splitAgreement.news());
        }
    }
}
