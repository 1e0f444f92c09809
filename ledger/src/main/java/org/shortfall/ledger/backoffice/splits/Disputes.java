package org.shortfall.ledger.backoffice.splits;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.definitions.Mergers;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Alias;
import org.shortfall.model.Decimals;
import org.shortfall.model.DisputedAction;
import org.shortfall.model.DisputedAction.Sort;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Kind;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;

/**
 * Corporate actions that may be true and are not booked, whatever the cause. Only their sender would hear of that, so each
 * flags all who have held the instrument, in every shard. Only another copy of an action that is booked flags nobody.
 */
public final class Disputes implements Section {
    /** In place of the key of an action whose booking would end the dispute. */
    private static final long UNTIL_CONFIRMED = 0;

    /** The same for an action that this shard has lost. */
    private static final long UNTIL_FOUND = 1;

    private static final int MOST_AWAITED = 100;

    /** So that a file which is loaded every day does not undo a confirmation. */
    public final RecentKeys raised = new RecentKeys();

    public final NamelessActions nameless = new NamelessActions();

    private final Sections state;

    /** By instrument, the keys of the actions that its doubt waits for. */
    private final SortedMap<Integer, SortedSet<Long>> awaited = new TreeMap<>();

    /** It is empty between inputs. */
    private final List<DisputedAction> toCarry = new ArrayList<>();

    public Disputes(Sections state) {
        this.state = state;
    }

    /** Takes any input. A shard's verdict on a carried one is heard by nobody, so that counts too. */
    public Verdict around(Input input, Supplier<Verdict> take) {
        if (!state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER)) {
            return take.get();
        }
        int id = concerned(input);
        Verdict verdict = take.get();
        followNames(input, verdict.outcome());
        if (id == Names.UNKNOWN) {
            return verdict;
        } else if (verdict.outcome() == Outcome.SAVED) {
            booked(id, input);
            if (input instanceof Split split) {
                if (state.propagation.isTaking()
                        && state.versions.has(RuleChange.ACTIONS_UNDER_LOST_NAMES_ARE_DISPUTED)) {
                    bookedAsDated(id, split);
                }
                if (state.versions.has(RuleChange.ACTIONS_NEED_TIMES)) {
                    // It may have been refused before for having no time.
                    booked(id, split.timed(split.effectiveNs(), split.effectiveNs()));
                }
                state.arrivals.booked(id, split.instrument(), split.effectiveNs());
                doubtIfCrossed(id, split);
            } else if (input instanceof Dividend dividend) {
                state.arrivals.booked(id, dividend.instrument(), dividend.exTimeNs());
            }
        } else if (isBookedAgain(verdict)) {
            bookedAsDated(id, input);
        } else if (verdict.outcome() == Outcome.CONFLICT) {
            int other = state.names.instruments().survivor(ofEarlierCopy(input, id));
            raise(id, input, other != Names.UNKNOWN);
            if (other != id && state.instruments.isListed(other)) {
                raise(other, input, true);
            }
        } else if (verdict.outcome() == Outcome.REFUSED && !isAllowedFor(input, id)) {
            raise(id, input, false);
            if (input instanceof SymbolChange change && isStock(change.newSymbol())) {
                int buyer = state.names.instruments().id(change.newSymbol());
                Mergers mergers = new Mergers(state);
                if (mergers.mayHaveCrossed(id, buyer, change)) {
                    raise(buyer, input, true);
                } else if (mergers.isNewlyNamed(id, buyer, change)) {
                    state.arrivals.setRival(buyer, id);
                }
            }
        }
        return verdict;
    }

    /** The split may be the ratio of a merger that was taken for a change of symbol, unless its rival has been merged since. */
    private void doubtIfCrossed(int stock, Split split) {
        InstrumentNames names = state.names.instruments();
        int rival = state.arrivals.rivalAt(stock, split.effectiveNs());
        if (state.instruments.isListed(rival) && names.survivor(rival) == rival) {
            String symbol = names.name(stock);
            raise(stock, new DisputedAction(symbol, Sort.SYMBOL_CHANGE, names.name(rival) + " to " + symbol, true));
        }
    }

    /** Nobody can be flagged for an action until its name means something. A new instrument has missed only what is still to come. */
    private void followNames(Input input, Outcome outcome) {
        long nowNs = state.calendar.bodyNs();
        if (outcome == Outcome.SAVED) {
            Stream<Input> named = switch (input) {
                case SymbolChange it -> nameless.take(it.newSymbol(), nowNs);
                case Alias it -> nameless.take(it.alias(), nowNs);
                case OptionAdjustment it -> nameless.take(UnadjustedOptions.newNameOf(it), nowNs);
                case Split it
                when state.versions.has(RuleChange.SPLITS_NAME_REFUSED_ADJUSTMENTS) ->
                    takeNamedByOptionsOn(concerned(it), nowNs);
                case Instrument _, InstrumentChange _ ->
                    nameless.take(FirmOrder.instrumentOf(input).orElseThrow(), nowNs)
                            .filter(action -> NamelessActions.timeOf(action) > nowNs);
                default -> Stream.empty();
            };
            named.forEach(action -> {
                int id = concerned(action);
                if (id != Names.UNKNOWN && !isAllowedFor(action, id)) {
                    raise(id, action, false);
                }
            });
        } else if (outcome == Outcome.REFUSED && !state.propagation.isTaking()) {
            String name = switch (input) {
                case Split it -> it.instrument();
                case Dividend it -> it.instrument();
                case Expiry it -> it.instrument();
                case SymbolChange it -> it.instrument();
                case OptionAdjustment it
                when state.versions.has(RuleChange.EARLY_ADJUSTMENTS_ARE_KEPT) -> it.instrument();
                default -> null;
            };
            if (name != null
                    && !state.instruments.isListed(state.names.instruments().id(name))) {
                nameless.add(name, input, nowNs);
                disputeElsewhere(name, input);
            }
        }
    }

    /** A split gives the stock's options new OSI symbols, under which their adjustments may have come first. */
    private Stream<Input> takeNamedByOptionsOn(int stock, long nowNs) {
        List<Input> named = new ArrayList<>();
        if (stock != Names.UNKNOWN && !nameless.isEmpty()) {
            for (int option : state.instruments.optionsOn(stock)) {
                for (String name : state.names.instruments().namesOf(option)) {
                    nameless.take(name, nowNs).forEach(named::add);
                }
            }
        }
        return named.stream();
    }

    /** A shard that is being recovered may have lost the name, while the others know it and answer as fresh. */
    private void disputeElsewhere(String name, Input action) {
        boolean changesHoldings = switch (action) {
            case SymbolChange it -> it.type() == SymbolChange.Type.MERGER;
            case OptionAdjustment it -> it.effectiveNs() != OptionAdjustment.UNSTATED;
            default -> true;
        };
        if (changesHoldings
                && state.recoveries.isOpen()
                && state.versions.has(RuleChange.ACTIONS_UNDER_LOST_NAMES_ARE_DISPUTED)) {
            toCarry.add(describe(name, action, false));
        }
    }

    /** The deciding shard has now booked an action that it had lost and disputed, and that this shard had all along. */
    private boolean isBookedAgain(Verdict verdict) {
        return verdict.outcome() == Outcome.DUPLICATE && state.propagation.isFromRecoveredShard();
    }

    /** The instrument whose holders the input would change. It is unknown unless the input is an action that can apply to it. */
    private int concerned(Input input) {
        InstrumentNames names = state.names.instruments();
        return switch (input) {
            case Split it -> ifOf(names.id(state.splits.symbolOf(it)), kind -> kind == Kind.STOCK);
            case Dividend it ->
                ifOf(
                        names.id(names.symbolAt(it.instrument(), it.exTimeNs())),
                        kind -> kind == Kind.STOCK || kind == Kind.BOND);
            case Expiry it -> ifOf(names.id(it.instrument()), kind -> kind != Kind.FX && kind != Kind.INDEX);
            // A row with no time may mean another contract, and so may one that follows an adjustment which still
            // waits.
            case OptionAdjustment it
            when it.effectiveNs() != OptionAdjustment.UNSTATED -> {
                int option = names.idAt(it.instrument(), it.effectiveNs() - 1);
                yield state.unadjusted.holdsBack(option, it.effectiveNs() - 1)
                        ? Names.UNKNOWN
                        : ifOf(
                                option,
                                kind -> kind.isOption()
                                        || (kind == Kind.BOND && state.versions.has(RuleChange.BOND_FACTORS)));
            }
            // Only a merger changes holdings. A late one may name its buyer by a former symbol.
            case SymbolChange it
            when (names.symbol(it.newSymbol()).equals(it.newSymbol())
                            || names.id(it.newSymbol()) != names.id(it.instrument()))
                    && (isStock(it.newSymbol()) || isStatedMerger(it)) ->
                ifOf(names.id(it.instrument()), kind -> kind == Kind.STOCK);
            default -> Names.UNKNOWN;
        };
    }

    private boolean isStock(String name) {
        return ifOf(state.names.instruments().id(name), kind -> kind == Kind.STOCK) != Names.UNKNOWN;
    }

    /** A merger can overtake its buyer's definition or change of symbol. A carried one is not refused for that. */
    private boolean isStatedMerger(SymbolChange change) {
        return change.type() == SymbolChange.Type.MERGER
                && !state.propagation.isTaking()
                && state.versions.has(RuleChange.EVERY_REFUSED_MERGER_IS_DISPUTED);
    }

    private int ifOf(int id, Predicate<Kind> suits) {
        return state.instruments.isListed(id)
                        && suits.test(state.instruments.get(id).terms().kind())
                ? id
                : Names.UNKNOWN;
    }

    /** Unknown if the conflict is only with another kind of input that has its number. */
    private int ofEarlierCopy(Input input, int id) {
        return switch (input) {
            case Split it -> {
                Split earlier = state.calendar.find(it);
                yield earlier == null
                        ? Names.UNKNOWN
                        : state.names.instruments().id(earlier.instrument());
            }
            case Dividend it -> state.payer.payerOf(it.id());
            default -> id;
        };
    }

    /** Whether the action is booked under another identity, or is for after the instrument ended, or the lack of it flags the holders already. */
    private boolean isAllowedFor(Input input, int id) {
        return switch (input) {
            case Split split -> state.splits.hasTwin(split, id);
            case Dividend dividend ->
                state.payer.hasTwin(dividend, id)
                        || (state.adjustments.isSettled(id) && !state.arrivals.maySettleAfter(id, dividend.exTimeNs()));
            case OptionAdjustment row ->
                state.unadjusted.expiredBefore(id, row.effectiveNs())
                        || state.doubts.isOnInstrument(id, Reason.Cause.UNADJUSTED_OPTION);
            default -> false;
        };
    }

    /** An action is refused, although this instrument may lack it. */
    public void mayBeOf(int id, Input action) {
        raise(id, action, false);
    }

    /** Two names have turned out to be one instrument, so an action that either lacks concerns all who have held it. */
    public void joined(int from, int into) {
        Reason.Cause cause = Reason.Cause.DISPUTED_ACTION;
        if (state.doubts.isOnInstrument(from, cause)) {
            awaited.computeIfAbsent(into, _ -> new TreeSet<>()).addAll(awaited.getOrDefault(from, new TreeSet<>()));
            state.doubts.raiseOnAllWhoHaveHeld(into, cause, state.doubts.onInstruments.detail(from, cause));
        }
    }

    private void raise(int id, Input action, boolean isCorrection) {
        raise(id, describe(id, action, isCorrection));
    }

    private void raise(int id, DisputedAction dispute) {
        var _ = take(id, dispute);
        if (!state.propagation.isTaking()) {
            toCarry.add(dispute);
        }
    }

    public Verdict take(DisputedAction dispute) {
        return take(state.instruments.listedId(dispute.instrument()), dispute);
    }

    private Verdict take(int id, DisputedAction dispute) {
        long key = RecentKeys.key(
                dispute.instrument(), dispute.sort().name(), dispute.figures(), String.valueOf(dispute.isCorrection()));
        if (raised.has(key)
                || (dispute.sort() == Sort.CHANGE_OF_TERMS && keyOfBooking(dispute) == keyOfPresentTerms(id))) {
            return Verdict.DUPLICATE;
        }
        raised.put(key, state.calendar.bodyNs());
        SortedSet<Long> keys = awaited.computeIfAbsent(id, _ -> new TreeSet<>());
        keys.add(dispute.isCorrection() || keys.size() >= MOST_AWAITED ? UNTIL_CONFIRMED : keyOfBooking(dispute));
        String sort = dispute.sort().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        Phrase latest = Phrase.of(Wording.UNBOOKED_ACTION, sort, dispute.figures());
        // One confirmation ends them all, so the operator must hear that there are others.
        boolean hasOthers = state.doubts.isOnInstrument(id, Reason.Cause.DISPUTED_ACTION)
                && state.versions.has(RuleChange.CONFIRMATIONS_END_NO_LATER_DOUBT);
        state.doubts.raiseOnAllWhoHaveHeld(
                id, Reason.Cause.DISPUTED_ACTION, hasOthers ? Phrase.of(Wording.AND_EARLIER_ACTIONS, latest) : latest);
        if (dispute.sort() == Sort.SPLIT || dispute.sort() == Sort.SYMBOL_CHANGE) {
            tieOptions(id);
        }
        return Verdict.SAVED;
    }

    private void tieOptions(int id) {
        Tie tie = new Tie(id, Reason.Cause.DISPUTED_ACTION);
        state.instruments.optionsOn(id).forEach(option -> state.doubts.tieAllWhoHaveHeld(option, tie));
        new StockFutures(state).on(id).stream().forEach(future -> state.doubts.tieAllWhoHaveHeld(future, tie));
    }

    /** The deciding shard has booked an action of the instrument that this one lacks. */
    public void lostAction(int id, Phrase which) {
        raiseUntil(UNTIL_FOUND, id, which);
    }

    /** No action that is booked later ends this doubt. The instrument need not be known here. */
    public void mayDifferBetweenShards(String instrument, Wording why) {
        int id = state.names.instruments().id(instrument);
        if (state.instruments.isListed(id)) {
            raiseUntil(UNTIL_CONFIRMED, id, Phrase.of(why));
        }
    }

    private void raiseUntil(long key, int id, Phrase which) {
        awaited.computeIfAbsent(id, _ -> new TreeSet<>()).add(key);
        state.doubts.raiseOnAllWhoHaveHeld(id, Reason.Cause.DISPUTED_ACTION, which);
        tieOptions(id);
    }

    public boolean lacksAction(int id) {
        SortedSet<Long> keys = awaited.get(id);
        return keys != null && keys.contains(UNTIL_FOUND);
    }

    public void foundAction(int id) {
        awaitNoMore(id, () -> UNTIL_FOUND);
    }

    /** This action of the instrument is booked, or is about to be. */
    public void booked(int id, Input action) {
        awaitNoMore(id, () -> keyOfBooking(describe(id, action, false)));
    }

    /** The instrument's kind, multiplier or currency has changed, perhaps to what a refused row stated. */
    public void redefined(int id) {
        awaitNoMore(id, () -> keyOfPresentTerms(id));
    }

    private long keyOfPresentTerms(int id) {
        Instrument terms = state.instruments.given(id);
        return keyOfBooking(
                DisputedAction.ofTerms(terms.instrument(), terms.kind(), terms.exactMultiplier(), terms.currency()));
    }

    /** A split whose time has passed is carried as immediate, while its dispute has that time. */
    private void bookedAsDated(int id, Input carried) {
        booked(id, carried instanceof Split split ? split.timed(split.effectiveNs(), 0) : carried);
    }

    private void awaitNoMore(int id, LongSupplier key) {
        SortedSet<Long> keys = awaited.get(id);
        if (keys != null && keys.remove(key.getAsLong()) && keys.isEmpty()) {
            state.doubts.endOnInstrument(id, Reason.Cause.DISPUTED_ACTION);
        }
    }

    /** The instrument's doubt has ended, by whatever means. */
    public void ended(int id) {
        awaited.remove(id);
    }

    /** An instrument has one settlement, so any that is booked replaces a misprint. An adjustment's figures are only its name and time. */
    private static long keyOfBooking(DisputedAction dispute) {
        return RecentKeys.key(dispute.sort().name(), dispute.sort() == Sort.SETTLEMENT ? "" : dispute.figures());
    }

    /** Those that the input in hand has raised. */
    public List<DisputedAction> takeNew() {
        List<DisputedAction> taken = List.copyOf(toCarry);
        toCarry.clear();
        return taken;
    }

    private DisputedAction describe(int id, Input action, boolean isCorrection) {
        return describe(state.names.instruments().name(id), action, isCorrection);
    }

    /** The figures are stored, so their form must never change. */
    private static DisputedAction describe(String name, Input action, boolean isCorrection) {
        BiFunction<Sort, String, DisputedAction> of =
                (sort, figures) -> new DisputedAction(name, sort, figures, isCorrection);
        return switch (action) {
            case Split it ->
                of.apply(
                        Sort.SPLIT,
                        it.newShares() + " for " + it.oldShares() + (it.isImmediate() ? "" : at(it.effectiveNs())));
            case Dividend it -> of.apply(Sort.DIVIDEND, Decimals.format(it.amount()) + at(it.exTimeNs()));
            case Expiry it -> of.apply(Sort.SETTLEMENT, Decimals.format(it.price()));
            case SymbolChange it -> of.apply(Sort.SYMBOL_CHANGE, it.instrument() + " to " + it.newSymbol());
            case OptionAdjustment it -> of.apply(Sort.ADJUSTMENT, it.instrument() + at(it.effectiveNs()));
            default -> throw new IllegalArgumentException(action + " is no corporate action");
        };
    }

    private static String at(long timeNs) {
        return " at " + Times.toInstant(timeNs);
    }

    @Override
    public Items freeze() {
        return Items.of(
                awaited.entrySet().stream()
                        .flatMap(each -> each.getValue().stream().map(key -> Map.entry(each.getKey(), key)))
                        .toList(),
                (each, out) -> out.varint(each.getKey()).i64(each.getValue()));
    }

    @Override
    public void restore(ByteReader item) {
        awaited.computeIfAbsent((int) item.varint(), _ -> new TreeSet<>()).add(item.i64());
    }
}
