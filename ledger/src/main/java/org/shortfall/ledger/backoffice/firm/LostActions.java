package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;
import org.shortfall.model.naming.OsiSymbol;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.IncludedAction;
import org.shortfall.protocol.Smile;

/**
 * The splits and adjustments that a recovered shard has learnt that it lacks. Terms, vectors and settlements are carried in the
 * deciding shard's present shares, so they wait here until those actions have been loaded again, and the holders are flagged meanwhile.
 */
public final class LostActions implements Section {
    record Held(Input input, List<IncludedAction> actions) {
        /** Of two with one key, the later replaces the earlier. */
        String key() {
            String kind = input instanceof InstrumentChange
                    ? Instrument.class.getSimpleName()
                    : input.getClass().getSimpleName();
            return kind + " " + name();
        }

        String name() {
            return FirmOrder.instrumentOf(input).orElseThrow();
        }
    }

    private final Sections state;

    /** By the stock that lacks a split, or the option that lacks an adjustment. */
    private final SortedMap<Integer, SequencedMap<String, Held>> waiting = new TreeMap<>();

    /** By the same, the times of the actions that an operator has confirmed it without. */
    private final SortedMap<Integer, SortedSet<Long>> waived = new TreeMap<>();

    public LostActions(Sections state) {
        this.state = state;
    }

    /**
     * Says whether a carried input must wait.
     *
     * @param define takes the terms from before the action, if the instrument itself was lost too
     */
    public boolean holds(Input input, List<IncludedAction> actions, Consumer<Instrument> define) {
        Held held = new Held(input, actions);
        IncludedAction lost = actions.isEmpty() || state.recoveries.ids().isEmpty() ? null : firstLost(held);
        if (lost == null) {
            return false;
        }
        // Its earlier fills and prices are converted only if it lives through the action here too.
        if (!state.instruments.isListed(instrumentOf(lost))
                && (state.instruments.defined(held.name()) == null || OsiSymbol.parse(held.name()) != null)) {
            define.accept(lost.before());
            if (state.instruments.isListed(instrumentOf(lost))) {
                state.arrivals.definedBefore(instrumentOf(lost), lost.effectiveNs());
            }
        }
        hold(held, lost);
        return true;
    }

    private void hold(Held held, IncludedAction lost) {
        int id = lackerOf(lost) == Names.UNKNOWN ? names().intern(lackersName(lost)) : lackerOf(lost);
        SequencedMap<String, Held> all = waiting.computeIfAbsent(id, _ -> new LinkedHashMap<>());
        Held earlier = all.get(held.key());
        Input input = held.input();
        if (earlier != null && input instanceof InstrumentChange change) {
            input = earlier.input() instanceof InstrumentChange first
                    ? first.then(change)
                    : change.applyTo((Instrument) earlier.input(), state.instruments::defined);
        }
        all.putLast(held.key(), new Held(input, held.actions()));
        if (state.instruments.isListed(id) && !state.disputes.lacksAction(id)) {
            state.disputes.lostAction(id, Phrase.of(Wording.LOST_ACTION, Times.toInstant(lost.effectiveNs())));
        }
    }

    /** Follows each definition and conversion. It passes on what need wait no more, oldest first. */
    public void met(Need need, Consumer<Input> take) {
        int id = need.id();
        if ((waiting.isEmpty() && waived.isEmpty()) || !need.equals(Need.instrument(id))) {
            return;
        }
        doubtIfWaivedInVain(id);
        SequencedMap<String, Held> all = waiting.remove(id);
        if (all == null) {
            return;
        }
        state.disputes.foundAction(id);
        for (Held held : all.values()) {
            IncludedAction lost = firstLost(held);
            if (lost == null) {
                take.accept(held.input());
            } else {
                hold(held, lost);
            }
        }
    }

    /** An operator's word that the instrument is right as it stands, for an action that can't be loaded any more. */
    public void confirmed(int instrument) {
        for (int id : List.copyOf(waiting.keySet())) {
            if (names().survivor(id) == instrument) {
                for (Held held : Objects.requireNonNull(waiting.get(id)).values()) {
                    held.actions().stream()
                            .filter(action -> lackerOf(action) == id && !has(action, held))
                            .forEach(action -> waived.computeIfAbsent(id, _ -> new TreeSet<>())
                                    .add(action.effectiveNs()));
                }
                state.met.add(Need.instrument(id));
            }
        }
    }

    /** The action has come after all, and has converted figures that allowed for it. */
    private void doubtIfWaivedInVain(int id) {
        SortedSet<Long> timesNs = waived.get(id);
        if (timesNs == null
                || !timesNs.removeIf(timeNs ->
                        state.adjustments.of(id).conversions().stream().anyMatch(it -> it.effectiveNs() == timeNs))) {
            return;
        } else if (timesNs.isEmpty()) {
            waived.remove(id);
        }
        Consumer<Integer> doubt = each -> state.doubts.raiseOnAllWhoHaveHeld(
                each, Reason.Cause.LATE_SPLIT, Phrase.of(Wording.TERMS_BEFORE_SPLIT));
        doubt.accept(id);
        state.instruments.optionsOn(id).forEach(doubt);
    }

    /** An override that the deciding shard has lost is dated anew when it is repeated, and so misses the splits since. */
    public void adjusted(int id, Adjustment old) {
        Adjustment now = state.adjustments.of(id);
        PriceOverride override = now.override();
        Conversion latest = now.latestConversion();
        if (!state.recoveries.isOpen()
                || override == null
                || latest == null
                || override.timeNs() < latest.effectiveNs()
                || (override.equals(old.override()) && latest.equals(old.latestConversion()))) {
            return;
        }
        long mark = state.adjustments.marketMark(id);
        if (Math.abs(override.price() - latest.ratio().priceBefore(mark)) < Math.abs(override.price() - mark)) {
            state.doubts.raiseOnInstrument(id, Reason.Cause.LATE_SPLIT, Phrase.of(Wording.OVERRIDE_IN_OLD_SHARES));
        }
    }

    private @Nullable IncludedAction firstLost(Held held) {
        for (IncludedAction action : held.actions()) {
            int id = lackerOf(action);
            // A backup may have it as still to come.
            if (action.stated() == null && state.instruments.isListed(id)) {
                state.splits.reach(id, action.effectiveNs());
            }
            SortedSet<Long> waivedNs = waived.get(id);
            if (!has(action, held) && (waivedNs == null || !waivedNs.contains(action.effectiveNs()))) {
                return action;
            }
        }
        return null;
    }

    private boolean has(IncludedAction action, Held held) {
        OptionAdjustment stated = action.stated();
        int id = instrumentOf(action);
        if (stated == null) {
            return IntStream.of(id, lackerOf(action))
                    .filter(state.instruments::isListed)
                    .mapToObj(each -> state.adjustments.of(each).conversions())
                    .flatMap(List::stream)
                    .anyMatch(it -> it.stated() == null && it.effectiveNs() == action.effectiveNs());
        } else if (!state.instruments.isListed(id)) {
            return hasTermsOf(state.instruments.defined(held.name()), stated);
        }
        // Each shard dates a row that has no time by itself.
        OptionAdjustment undated = stated.effectiveAt(OptionAdjustment.UNSTATED);
        return state.adjustments.isSettled(id)
                || state.adjustments.of(id).conversions().stream()
                        .anyMatch(it -> it.stated() != null && undated.repeats(it.stated()))
                || (id == names().id(held.name()) && hasTermsOf(state.instruments.given(id), stated));
    }

    /** An adjustment states its terms outright, so it does not change an option that has them. */
    private static boolean hasTermsOf(@Nullable Instrument terms, OptionAdjustment stated) {
        return terms != null
                && (stated.strike() == null || stated.strike() == terms.strike())
                && (stated.multiplier() == null || stated.multiplier().equals(terms.exactMultiplier()))
                && (stated.deliverable() == null || stated.deliverable().equals(terms.deliverable()));
    }

    private int instrumentOf(IncludedAction action) {
        return action.stated() == null ? before(action, action.before().instrument()) : lackerOf(action);
    }

    private int lackerOf(IncludedAction action) {
        return before(action, lackersName(action));
    }

    private static String lackersName(IncludedAction action) {
        Instrument terms = action.before();
        if (action.stated() != null) {
            return action.stated().instrument();
        }
        return terms.kind().isOption() ? Objects.requireNonNull(terms.underlying()) : terms.instrument();
    }

    private int before(IncludedAction action, String name) {
        return names().idAt(name, action.effectiveNs() - 1);
    }

    private InstrumentNames names() {
        return state.names.instruments();
    }

    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> items = new ArrayList<>();
        for (Map.Entry<Integer, SequencedMap<String, Held>> each : waiting.entrySet()) {
            int id = each.getKey();
            each.getValue()
                    .values()
                    .forEach(held -> items.add(out -> out.varint(id).bool(true).bytes(Smile.encode(held))));
        }
        waived.forEach((id, timesNs) -> timesNs.forEach(
                timeNs -> items.add(out -> out.varint(id).bool(false).i64(timeNs))));
        return Items.of(items, Consumer::accept);
    }

    @Override
    public void restore(ByteReader item) {
        int id = (int) item.varint();
        if (item.bool()) {
            Held held = Smile.decode(item.bytes(), Held.class);
            waiting.computeIfAbsent(id, _ -> new LinkedHashMap<>()).put(held.key(), held);
        } else {
            waived.computeIfAbsent(id, _ -> new TreeSet<>()).add(item.i64());
        }
    }
}
