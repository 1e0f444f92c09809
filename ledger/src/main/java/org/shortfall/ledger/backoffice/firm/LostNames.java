package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.backoffice.splits.Splits;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Outcome;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Smile;

/**
 * The carried inputs that name an instrument whose definition or new symbol a recovered shard has lost. They have been acknowledged since
 * the loss, so nobody sends them again. They wait here until the name is back.
 */
public final class LostNames implements Section {
    /** An input, with what its batch said of it. */
    record Held(String name, Input input, int origin, long number, Version version, long acceptedMicros) {
        Carried batch() {
            return new Carried(origin, number, 0, version, acceptedMicros, List.of(input), List.of());
        }
    }

    private final Sections state;
    private final SortedMap<String, List<Held>> byName = new TreeMap<>();

    public LostNames(Sections state) {
        this.state = state;
    }

    /** Applies a carried input, and keeps it if that fails for want of its name. */
    public Verdict take(Carried batch, Input input, Supplier<Verdict> apply) {
        if (!state.versions.has(RuleChange.CARRIED_INPUTS_WAIT_FOR_NAMES)
                || state.recoveries.ids().isEmpty()) {
            return apply.get();
        }
        // With no buyer, a merger would pass for a rename.
        if (input instanceof SymbolChange change
                && change.type() == SymbolChange.Type.MERGER
                && !isDefined(change.newSymbol())) {
            return hold(change.newSymbol(), input, batch);
        }
        Verdict verdict = apply.get();
        String name = FirmOrder.instrumentOf(input).orElse(null);
        return verdict.outcome() == Outcome.REFUSED && name != null && !isDefined(name)
                ? hold(name, input, batch)
                : verdict;
    }

    private Verdict hold(String name, Input input, Carried batch) {
        List<Held> all = byName.computeIfAbsent(name, _ -> new ArrayList<>());
        all.removeIf(held -> held.input.equals(input)
                || (input instanceof Tick tick && held.input instanceof Tick old && old.timeNs() <= tick.timeNs()));
        all.add(new Held(name, input, batch.origin(), batch.number(), batch.version(), batch.acceptedMicros()));
        return Verdict.SAVED;
    }

    /** Follows each definition and new name. It passes on what need wait no more, oldest first, each as a batch of its own. */
    public void met(Need need, Consumer<Carried> take) {
        if (byName.isEmpty() || need.space() != NameSpace.INSTRUMENT || need.id() < 0) {
            return;
        }
        InstrumentNames names = state.names.instruments();
        for (String name : List.of(names.spellings().name(need.id()), names.name(need.id()))) {
            List<Held> all = isDefined(name) ? byName.remove(name) : null;
            Stream.ofNullable(all)
                    .flatMap(List::stream)
                    .map(Held::batch)
                    .filter(this::isOfThisRecovery)
                    .forEach(batch -> state.propagation.retake(batch, () -> take.accept(batch)));
        }
    }

    /** Applies a definition that the deciding shard has superseded, if this shard has lost its instrument. */
    public Verdict restore(InstrumentChange row, Supplier<Verdict> define) {
        if (!isLost(row)) {
            return Verdict.DUPLICATE;
        }
        Verdict verdict = define.get();
        if (isDefined(row.instrument()) && row.statedAtNs() > 0) {
            state.arrivals.definedBefore(state.names.instruments().id(row.instrument()), row.statedAtNs() + 1);
        }
        return verdict;
    }

    /** An option's terms would be in the old shares if this shard has had its stock's split already. */
    private boolean isLost(InstrumentChange row) {
        InstrumentNames names = state.names.instruments();
        String underlying = row.underlying();
        Conversion split = underlying == null
                ? null
                : state.adjustments.of(names.id(underlying)).latestConversion();
        return state.recoveries.isOpen()
                && !isDefined(row.instrument())
                && !names.hasChangedHands(row.instrument())
                && (split == null || split.effectiveNs() <= row.statedAtNs());
    }

    /** The names for which inputs still wait, in order. */
    public List<String> awaited() {
        return List.copyOf(byName.keySet());
    }

    /** A name that is defined only long after the recovery has ended is a new listing's. */
    private boolean isOfThisRecovery(Carried batch) {
        return state.recoveries.isOpen() || batch.acceptedNs() >= state.arrivals.nowNs() - Splits.TWINS_APART_NS;
    }

    private boolean isDefined(String name) {
        return state.instruments.isListed(state.names.instruments().id(name));
    }

    @Override
    public Items freeze() {
        return Items.of(
                byName.values().stream().flatMap(List::stream).toList(), (held, out) -> out.bytes(Smile.encode(held)));
    }

    @Override
    public void restore(ByteReader item) {
        Held held = Smile.decode(item.bytes(), Held.class);
        byName.computeIfAbsent(held.name, _ -> new ArrayList<>()).add(held);
    }
}
