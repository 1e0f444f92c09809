package org.shortfall.ledger.backoffice.definitions;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.backoffice.bookings.Trades;
import org.shortfall.ledger.backoffice.openings.OpeningStages;
import org.shortfall.ledger.backoffice.splits.StockFutures;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.market.prices.Ticks;
import org.shortfall.ledger.names.FormerNames;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Dividend;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Joins two defined instruments. The one that is absorbed stays defined, with no name and no holders, as recorded fills and old tags
 * refer to it. Whatever it had passes to the survivor, or flags those whom it concerns.
 */
record Joins(Sections state, Ticks ticks, Effects effects) {
    private static final Reason.Cause UNSURE = Reason.Cause.UNSURE_MERGER;

    /** Precedes {@link #merge}. The holders under each name get the price and the actions that came under the other. */
    void joinActions(int from, int into, boolean isOneCompany) {

        state.payer.payDue(state.calendar.bodyNs(), ticks::tick);
        boolean canRebook = isOneCompany
                && !state.instruments.isOption(from)
                && state.dividends.paid(from).isEmpty();
        giveMissedActions(from, into, into, canRebook);
        oweMissedTerms(from, into);
        ticks.inherit(from, into);
        state.payer.pass(from, into, ticks::tick);
    }

    /** An option or a future on one name was passed over by each action under the other since it was defined or first traded. */
    private void oweMissedTerms(int held, int acted) {
        BitSet options = new StockFutures(state).on(held);
        state.instruments.forEachOptionOn(held, options::set);
        Map<Integer, Long> sinceNs = new TreeMap<>();
        options.stream()
                .forEach(option -> sinceNs.put(option, new ContractTimes(state).timeNs(option, TermColumn.DEFINITION)));
        if (options.isEmpty()) {
            return;
        }
        state.recentFills
                .since(Long.MIN_VALUE, options)
                .forEach(trade -> sinceNs.merge(trade.instrument(), trade.timeNs(), Math::min));
        Phrase why = Phrase.of(Wording.ACTION_UNDER_OTHER_NAME, names().name(acted));
        sinceNs.forEach((option, timeNs) -> new Mergers(state)
                .adjustingActionsNs(acted, timeNs)
                .forEach(actionNs -> state.unadjusted.owe(option, actionNs, why)));
    }

    /** A stock that was merged at this time can have had no action since, so one suggests that it was only renamed. */
    void doubtActionsSince(int target, int buyer, long effectiveNs) {
        if (effectiveNs != 0 && latestMissedNs(buyer, target) > effectiveNs) {
            giveMissedActions(buyer, target, buyer, false);
        }
    }

    /** Whoever held the one before an action of the other has its trades booked again, or is flagged. */
    private void giveMissedActions(int held, int acted, int survivor, boolean canRebook) {
        long actionNs = latestMissedNs(held, acted);
        if (actionNs == 0) {
            return;
        }
        Tie tie = new Tie(survivor, UNSURE);
        boolean isKnown = state.recentFills.forgottenUntilNs(held) == 0
                && names().spellingsOf(held).stream()
                        .noneMatch(name -> name != held && state.instruments.isListed(name));
        doubtOpeners(held, survivor, openedNs -> openedNs < actionNs);
        List<RecentFills.Trade> missed = tradesSince(held, Long.MIN_VALUE).stream()
                .filter(trade -> trade.timeNs() < actionNs)
                .toList();
        // A statement since the trade may have put the account right already.
        Predicate<RecentFills.Trade> isRebooked =
                trade -> canRebook && isKnown && !state.cutOffs.coversTrade(trade.account(), trade.timeNs());
        effects.rebooking(missed, acted, trade -> {
            if (isRebooked.test(trade)) {
                new Trades(state, effects).rebook(trade, acted);
            } else {
                effects.toAccount(trade.account(), new AccountEffect.Tied(tie));
            }
        });
        if (!isKnown || !missed.stream().allMatch(isRebooked)) {
            state.doubts.raiseOnInstrument(
                    survivor, UNSURE, Phrase.of(Wording.JOINED_AFTER_ACTION, names().name(held)));
        }
        if (!isKnown) {
            state.doubts.tieAllWhoHaveHeld(held, tie);
        }
    }

    /** The time of the latest split or dividend that only the second has had, or zero. */
    private long latestMissedNs(int held, int acted) {
        Conversion split = state.adjustments.of(acted).latestConversion();
        List<Dividend> own = state.dividends.paid(held);
        return state.dividends.paid(acted).stream()
                .filter(paid ->
                        own.stream().noneMatch(it -> it.exTimeNs() == paid.exTimeNs() && it.amount() == paid.amount()))
                .mapToLong(Dividend::exTimeNs)
                .reduce(split == null ? 0 : split.effectiveNs(), Math::max);
    }

    private List<RecentFills.Trade> tradesSince(int instrument, long timeNs) {
        BitSet only = new BitSet();
        only.set(instrument);
        return state.recentFills.since(timeNs, only);
    }

    /** Only the books know who opened with an instrument, so each such account gets a doubt of its own, which its next statement ends. */
    private void doubtOpeners(int held, int survivor, LongPredicate when) {
        BitSet chosen = accounts(account -> when.test(state.undated.openedNs(account)));
        effects.toHolders(new BookEffect.DoubtedOpeners(
                held, chosen, state.statedActions.doubt(Reason.Cause.UNCLEAR_ORDER, survivor, state.arrivals.nowNs())));
    }

    private BitSet accounts(IntPredicate test) {
        BitSet chosen = new BitSet();
        IntStream.range(0, state.names.accounts().size()).filter(test).forEach(chosen::set);
        return chosen;
    }

    void mergeAdjusted(int defined, int option) {
        if (isWhole()) {
            state.mergedTerms.mergeAdjusted(defined, option);
            ticks.inherit(defined, option);
            // The adjustment has just given the terms that it may have been waiting for.
            state.doubts.endOnInstrument(defined, Reason.Cause.UNADJUSTED_OPTION);
        }
        merge(defined, option);
    }

    /** For two names of one instrument. The absorbed one has no action of its own, so its names mean the survivor for all time. */
    void merge(int from, int into) {
        state.instruments.schedules.move(from, into);
        for (int spelling : names().spellingsOf(from)) {
            if (isWhole() && names().formerOwners.endsInMerger(spelling)) {
                FormerNames.Former merger = names().formerOwners.of(spelling).getLast();
                names().formerOwners
                        .add(new FormerNames.Former(spelling, merger.instrument(), merger.untilNs(), into, 0));
                names().setMeaning(spelling, into);
            } else {
                point(spelling, into);
            }
        }
        if (isWhole()) {
            joinDoubts(from, into);
        }
        moveHoldings(from, into);
        new TwinOptions(state).joined(into, effects);
        if (!isWhole()) {
            ticks.inherit(from, into);
        }
    }

    /** A change of symbol whose new name has a history that can't move, so that the old one's is kept apart, as a merged stock's is. */
    void renameOntoSurvivor(int old, int survivor) {
        giveMissedActions(old, survivor, survivor, false);
        giveMissedActions(survivor, old, survivor, false);
        new Mergers(state).oweTermsForBuyersActions(old, survivor, 0);
        state.mergedTerms.merge(old, survivor);
        state.instruments.schedules.move(old, survivor);
        joinDoubts(old, survivor);
        buy(old, survivor, true);
        if (state.instruments.latestTickNs(old) >= new Trades(state, effects).latestActionNs(old)) {
            ticks.inherit(old, survivor);
        }
    }

    /**
     * The buyer keeps its terms, mark and history. A trade from before either's latest action goes by the target's
     * history. The price desk hears nothing of a merger, as a quote of the target must not price the buyer.
     */
    void buy(int target, int buyer, boolean isRename) {
        String symbol = names().name(target);
        Trades trades = new Trades(state, effects);
        long untilNs = Math.max(trades.latestActionNs(target), trades.latestActionNs(buyer));
        for (String name : names().namesOf(target)) {
            int spelling = names().spellings().id(name);
            boolean staysItsOwn = isRename && !names().isOfBoughtStock(name);
            names().formerOwners.add(new FormerNames.Former(spelling, target, untilNs, buyer, 0, false, staysItsOwn));
            if (staysItsOwn) {
                point(spelling, buyer);
            } else {
                names().setMeaning(spelling, buyer);
            }
        }
        if (new DatedNames(state).isInUnknownShares(names().spellings().id(symbol), Long.MAX_VALUE)) {
            doubtQuantitiesSince(target, buyer, Math.max(untilNs, state.arrivals.absorbedNs(target)));
        }
        if (!isRename && state.versions.has(RuleChange.NAMES_KEEP_THEIR_COMPANY)) {
            effects.toHolders(new BookEffect.ReservedLots(
                    target,
                    buyer,
                    accounts(account -> state.openingStages.stages.get(account) == OpeningStages.Stage.LOADING
                            && state.cutOffs.of(account).tradesNs() != 0)));
        }
        state.splitAgreement.rename(symbol, names().name(buyer));
        state.calendar.merged(target, buyer);
        moveHoldings(target, buyer);
        redefineThoseNaming(target);
    }

    /** These would have waited in suspense if the merger had come first. */
    private void doubtQuantitiesSince(int target, int buyer, long mergedNs) {
        Tie tie = new Tie(buyer, UNSURE);
        List<RecentFills.Trade> trades = tradesSince(target, mergedNs);
        doubtOpeners(target, buyer, openedNs -> openedNs >= mergedNs);
        if (!trades.isEmpty()) {
            if (!state.doubts.isOnInstrument(buyer, UNSURE)) {
                state.doubts.raiseOnInstrument(
                        buyer, UNSURE, Phrase.of(Wording.HELD_AFTER_MERGER, names().name(target)));
            }
            trades.forEach(trade -> effects.toAccount(trade.account(), new AccountEffect.Tied(tie)));
        }
    }

    /** A doubt about what has happened to the instrument concerns both names' holders. The others are judged again by the survivor's terms and mark. */
    private void joinDoubts(int from, int into) {
        state.disputes.joined(from, into);
        for (Reason doubt : state.doubts.onInstruments.of(from)) {
            Reason.Cause cause = doubt.cause();
            if (!cause.canTie() && cause != Reason.Cause.UNDATED_PRICE) {
                continue;
            }
            boolean isShared = (cause == Reason.Cause.DISPUTED_ACTION || cause == Reason.Cause.UNADJUSTED_OPTION)
                    && state.doubts.isOnInstrument(into, cause);
            if (!isShared) {
                state.doubts.raiseOnAllWhoHaveHeld(into, UNSURE, Phrase.of(Wording.JOINED_IN_DOUBT, cause.label()));
                state.doubts.tieAllWhoHaveHeld(from, new Tie(into, UNSURE));
            }
            if (cause.canTie()) {
                effects.toHolders(
                        new BookEffect.Retied(new Tie(from, cause), new Tie(into, isShared ? cause : UNSURE)));
            }
        }
        state.doubts.onInstruments.of(into).stream()
                .map(Reason::cause)
                .filter(cause -> cause.canTie() && !cause.isOfTiedOnly() && cause != Reason.Cause.UNADJUSTED_OPTION)
                .forEach(cause -> state.doubts.tieAllWhoHaveHeld(from, new Tie(into, cause)));
    }

    private void moveHoldings(int from, int into) {
        effects.toHolders(new BookEffect.Merger(from, into));
        state.recentFills.replaceInstrument(from, into);
        state.arrivals.inheritMergers(from, into);
        state.undated.merged(from, into);
        state.owedTerms.merged(from, into);
        state.delivered.merged(from, into);
        state.suspense.checkHoldingsAgain();
        state.instruments.optionsOn(from).forEach(this::redefine);
        state.prices.unmentioned.end(from);
        for (Reason.Cause cause : Reason.Cause.values()) {
            state.doubts.endOnInstrument(from, cause);
        }
    }

    void redefineThoseNaming(int id) {
        state.instruments.naming(id).forEach(this::redefine);
    }

    private void redefine(int id) {
        state.instruments.define(id, state.instruments.given(id));
    }

    void point(int spelling, int id) {
        names().setMeaning(spelling, id);
        effects.named(spelling, names().spellings().name(spelling), id);
    }

    private boolean isWhole() {
        return state.versions.has(RuleChange.WHOLE_JOINS);
    }

    private InstrumentNames names() {
        return state.names.instruments();
    }
}
