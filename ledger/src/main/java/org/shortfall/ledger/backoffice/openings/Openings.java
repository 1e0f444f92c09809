package org.shortfall.ledger.backoffice.openings;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.ledger.backoffice.bookings.Trades;
import org.shortfall.ledger.backoffice.definitions.DatedNames;
import org.shortfall.ledger.backoffice.flags.SuspectFills;
import org.shortfall.ledger.core.Fingerprints;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.effects.Judgement;
import org.shortfall.ledger.effects.LateOpening;
import org.shortfall.ledger.names.FormerNames;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.accounts.NotedDoubt;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;

/** Opening positions. One that names something undefined is judged here, and any other by its account's book. */
public final class Openings {
    private final Sections state;
    private final NameTables names;
    private final Suspense suspense;
    private final Trades trades;
    private final DatedNames datedNames;
    private final SuspectFills suspectFills;
    private final AlikeBooks alikeBooks;
    private final OpeningDividends dividends;
    private final Effects effects;

    public Openings(Sections state, Effects effects) {
        this.state = state;
        this.effects = effects;
        names = state.names;
        suspense = state.suspense;
        trades = new Trades(state, effects);
        datedNames = new DatedNames(state);
        alikeBooks = new AlikeBooks(names.books());
        suspectFills = new SuspectFills(state);
        dividends = new OpeningDividends(state, effects);
        state.versions.onActivation(
                RuleChange.STRICT_OPENINGS, () -> effects.toHolders(new BookEffect.StrictOpenings()));
        state.versions.onActivation(
                RuleChange.CURRENCIES_ARE_CASH,
                () -> IntStream.range(0, names.instruments().size())
                        .filter(state.instruments::isCurrency)
                        .forEach(id -> effects.toHolders(new BookEffect.CurrencyToCash(
                                id, state.instruments.get(id).terms().multiplier()))));
    }

    /** One that is saved here may still turn out to be a repeat or a conflict. */
    public Verdict take(int account, int book, int spelling, long millionths, @Nullable Long price) {
        Verdict verdict = judge(account, book, spelling, millionths, price);
        state.unbookedRows.judgedPosition(account, book, spelling, verdict);
        return verdict;
    }

    private Verdict judge(int account, int book, int spelling, long millionths, @Nullable Long price) {
        state.loads.sawOpening(account, book, spelling);
        int instrument = instrumentOf(account, book, spelling, millionths, state.progress.position());
        if (state.instruments.isIndex(instrument)) {
            return state.instruments.tradeRefusal(instrument);
        }
        String objection = objectionToPrice(instrument, millionths, price);
        if (objection != null) {
            return Verdict.refused(objection);
        }
        if (state.versions.has(RuleChange.DATED_NAMES_IN_OPENINGS)
                && cutOffNs(account) == 0
                && hasChangedHands(spelling, instrument)) {
            return Verdict.refused(names.instruments().spellings().name(spelling)
                    + " has named more than one instrument, so give the opening its cut-off");
        }
        if (state.history.of(account).isReconciled()) {
            // A statement has given all that the account held, so no row can be new.
            leaveToBook(account, instrument, new Judgement.RepeatOrConflict(book, instrument, millionths), List.of());
            return Verdict.SAVED;
        }
        if (isInUnknownShares(account, spelling) && cameBeforeMerger(account, book, spelling, instrument, millionths)) {
            effects.judged(account, new Judgement.RepeatOrConflict(book, instrument, millionths));
            return Verdict.SAVED;
        }
        long latestActionNs = trades.latestActionNs(instrument);
        if (latestActionNs != 0
                && millionths != 0
                && cutOffNs(account) == 0
                && state.versions.has(RuleChange.ACTIONS_NEED_TIMES)) {
            if (!mayBeARepeat(account, instrument)) {
                return Verdict.refused(
                        "%s had a split or a dividend at %s, and this position could be from either side of it: give the opening its cut-off, with --as-of or as_of"
                                .formatted(
                                        names.instruments().spellings().name(spelling),
                                        Times.toInstant(latestActionNs)));
            } else if (names.instruments().formerOwners.of(spelling).isEmpty()) {
                // The account was opened before the action, so only a repeat of that file can be taken.
                leaveToBook(
                        account, instrument, new Judgement.RepeatOrConflict(book, instrument, millionths), List.of());
                return Verdict.SAVED;
            }
        }
        doubtIfOfAnotherCompany(account, book, spelling, instrument, millionths);
        state.undated.openedWith(
                account,
                instrument,
                Fingerprints.of(account, book, instrument, millionths, 0),
                Fingerprints.of(account, book, spelling, millionths, 0),
                latestActionNs);
        if (spelling != instrument && keepsSpellings(account)) {
            state.undated.datedRows.add(account, spelt(account, book, spelling, instrument, millionths));
        }
        List<Integer> likeBooks = millionths != 0 && state.versions.has(RuleChange.OPENINGS_IN_LIKE_BOOKS)
                ? alikeBooks.othersLike(book)
                : List.of();
        Need need = need(account, spelling, instrument, millionths);
        if (need != null || (isStrict() && suspense.holdsFor(account))) {
            OpeningPosition opening = new OpeningPosition(
                    names.accounts().name(account),
                    names.books().name(book),
                    datedNames.targetOf(spelling, namesNs(account)) == instrument
                            ? names.instruments().spellings().name(spelling)
                            : names.instruments().nameAt(instrument, namesNs(account)),
                    new Quantity(millionths),
                    price);
            if (need != null) {
                boolean isCopy =
                        suspense.like(opening) == null && likeBooks.stream().anyMatch(other -> waitsIn(other, opening));
                return isCopy ? Verdict.OPENED_IN_A_LIKE_BOOK : suspend(opening, need);
            } else if (suspense.holdsTradeIn(opening)) {
                leaveToBook(
                        account, instrument, new Judgement.RepeatOrConflict(book, instrument, millionths), List.of());
                return Verdict.SAVED;
            }
            suspense.supersede(opening);
        }
        changedPast(account, instrument);
        compare(account, instrument, millionths, price);
        state.prices.premiums.opened(account, instrument, millionths);
        if (state.adjustments.has(instrument)
                || isCarried(instrument)
                || !likeBooks.isEmpty()
                || isBuyer(instrument)
                || !names.instruments().formerOwners.of(spelling).isEmpty()
                || (cutOffNs(account) != 0 && latestActionNs != 0)) {
            leaveToBook(
                    account,
                    instrument,
                    new Judgement.AddIfFirst(
                            late(state.progress.position(), account, book, spelling, instrument, millionths, price),
                            likeBooks),
                    dividends.onPosition(account, instrument, millionths));
            opened(account, book, instrument);
        } else {
            if (state.unbookedRows.isOpening(account)) {
                leaveToBook(account, instrument, new Judgement.Open(book, instrument, millionths), List.of());
            } else {
                effects.opening(account, book, instrument, millionths);
            }
            state.doubts.traded(account, instrument);
        }
        trades.cashIfCurrency(account, book, instrument);
        return Verdict.SAVED;
    }

    private void leaveToBook(int account, int instrument, Judgement row, List<AccountEffect> ifSaved) {
        NotedDoubt ifUnbooked = state.unbookedRows.isOpening(account) && state.accounts.isDefined(account)
                ? state.statedActions.doubt(Reason.Cause.UNBOOKED_OPENING, instrument, 0)
                : null;
        effects.judged(account, new Judgement.WithSequel(row, ifSaved, ifUnbooked));
    }

    /** Versions before 3 did not record who had opened what with no cut-off. */
    private boolean mayBeARepeat(int account, int instrument) {
        return state.undated.holders.contains(instrument, account)
                || (state.undated.loadedNs(account) == 0
                        && state.accounts.isDefined(account)
                        && !state.newAccounts.contains(account));
    }

    public Verdict take(OpeningPosition opening) {
        return take(
                names.accounts().intern(opening.account()),
                names.books().intern(opening.book()),
                names.instruments().spellings().intern(opening.instrument()),
                opening.exactQuantity().millionths(),
                opening.price());
    }

    /**
     * For one that leaves suspense. It was judged as it arrived, so fills that have been booked since don't count. A statement
     * since then has booked whatever was left of the holding.
     */
    public void place(long position, OpeningPosition opening) {
        int account = names.accounts().id(opening.account());
        int book = names.books().id(opening.book());
        int spelling = names.instruments().spellings().id(opening.instrument());
        if (state.history.of(account).isReconciled()) {
            long openedNs = state.history.of(account).openedNs();
            int held = names.instruments().meaningAt(spelling, openedNs);
            if (state.instruments.isListed(held) && opening.exactQuantity().signum() != 0) {
                // The statement's cash may lack what it earned meanwhile, so a flat lot shows that it was held.
                effects.toAccount(
                        account,
                        new AccountEffect.PlacedOpening(late(position, account, book, spelling, held, 0, null)));
                state.doubts.traded(account, held);
                state.statedActions.dismissed(account, held, openedNs);
            }
            return;
        }
        long millionths = opening.exactQuantity().millionths();
        int instrument = instrumentOf(account, book, spelling, millionths, position);
        Need need = need(account, spelling, instrument, millionths);
        if (need != null
                || state.instruments.isIndex(instrument)
                || objectionToPrice(instrument, millionths, opening.price()) != null) {
            suspense.add(position, opening, need != null ? need : Need.instrument(instrument));
        } else {
            changedPast(account, instrument);
            compare(account, instrument, millionths, opening.price());
            state.prices.premiums.opened(account, instrument, millionths);
            effects.toAccount(
                    account,
                    new AccountEffect.PlacedOpening(
                            late(position, account, book, spelling, instrument, millionths, opening.price())));
            dividends.onPosition(account, instrument, millionths).forEach(effect -> effects.toAccount(account, effect));
            opened(account, book, instrument);
            trades.cashIfCurrency(account, book, instrument);
        }
    }

    private void opened(int account, int book, int instrument) {
        trades.opened(account, book, instrument, namesNs(account));
        state.payments.accrued(account, instrument, cutOffNs(account));
    }

    /** A price that is far from the mark shows that the row is in other units than its instrument. */
    private void compare(int account, int instrument, long millionths, @Nullable Long price) {
        if (price != null && millionths != 0 && readsEveryPrice()) {
            long cutOffNs = cutOffNs(account);
            suspectFills.carried(account, instrument, price, cutOffNs == 0 ? Long.MAX_VALUE : cutOffNs);
        }
    }

    /** An opening uses the names of its cut-off, or else those of its own position. A merged stock's row has a lot of its own, as the account may open with the buyer too. */
    private int instrumentOf(int account, int book, int spelling, long millionths, long position) {
        int meant = cutOffNs(account) == 0
                ? names.instruments().meaningAtPosition(spelling, position)
                : names.instruments().meaningAt(spelling, cutOffNs(account));
        int target = spelling == meant ? Names.UNKNOWN : datedNames.targetOf(spelling, namesNs(account));
        // Before version 7 such a row opened the buyer's lot, where its repeat must find it.
        return target == Names.UNKNOWN
                        || state.undated.datedRows.has(account, spelt(account, book, spelling, meant, millionths))
                ? meant
                : target;
    }

    /** With no cut-off, a merged stock's row may also be from either side of its buyer's actions. */
    private boolean isInUnknownShares(int account, int spelling) {
        return cutOffNs(account) == 0
                ? datedNames.targetOf(spelling, Long.MAX_VALUE) != Names.UNKNOWN
                : datedNames.isInUnknownShares(spelling, cutOffNs(account));
    }

    /** Whether such a row has been taken, and does not wait. */
    private boolean cameBeforeMerger(int account, int book, int spelling, int target, long millionths) {
        boolean hasCome = state.undated.holders.contains(target, account)
                || state.undated.datedRows.has(account, Fingerprints.of(account, book, target, millionths, 0));
        return hasCome
                && state.accounts.isDefined(account)
                && !suspense.holdsLike(new OpeningPosition(
                        names.accounts().name(account),
                        names.books().name(book),
                        names.instruments().spellings().name(spelling),
                        0));
    }

    private boolean isBuyer(int instrument) {
        return names.instruments().formerOwners.isBuyer(instrument)
                && state.versions.has(RuleChange.NAMES_KEEP_THEIR_COMPANY);
    }

    /** Two stocks that were joined with no type share one lot, so a row for the second looks like a repeat of the first's. */
    private void doubtIfOfAnotherCompany(int account, int book, int spelling, int instrument, long millionths) {
        if (cutOffNs(account) == 0
                || millionths == 0
                || !state.arrivals.mayHaveBeenTwo(instrument, cutOffNs(account))
                || !state.versions.has(RuleChange.NAMES_KEEP_THEIR_COMPANY)) {
            return;
        }
        DatedRows rows = state.undated.datedRows;
        long asSpelt = spelt(account, book, spelling, instrument, millionths);
        if (!rows.has(account, asSpelt)
                && names.instruments().spellingsOf(instrument).stream()
                        .anyMatch(other -> rows.has(account, spelt(account, book, other, instrument, millionths)))) {
            state.doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.UNCHECKED_REPEAT)
                            .withInput(Phrase.of(Wording.OPENING))
                            .withInstrument(names.instruments().name(instrument))
                            .withDetail(Wording.OPENED_UNDER_TWO_NAMES));
        }
        rows.add(account, asSpelt);
    }

    /** A merged stock's name leads to its buyer, whatever the time. */
    private boolean hasChangedHands(int spelling, int instrument) {
        return state.instruments.isListed(instrument)
                && names.instruments().formerOwners.of(spelling).stream()
                        .anyMatch(former -> former.instrument() != instrument && former.buyer() == Names.UNKNOWN);
    }

    private long namesNs(int account) {
        return names.instruments().formerOwners.isEmpty() || cutOffNs(account) == 0
                ? Long.MAX_VALUE
                : cutOffNs(account);
    }

    private boolean waitsIn(int book, OpeningPosition opening) {
        OpeningPosition there = new OpeningPosition(
                opening.account(),
                names.books().name(book),
                opening.instrument(),
                opening.exactQuantity(),
                opening.price());
        return there.equals(suspense.like(there));
    }

    private Verdict suspend(OpeningPosition opening, Need need) {
        if (suspense.like(opening) instanceof OpeningPosition earlier) {
            if (isStrict() && !earlier.exactQuantity().equals(opening.exactQuantity())) {
                return Verdict.OPENED_OTHERWISE;
            } else if (earlier.price() != null || opening.price() == null) {
                return Verdict.DUPLICATE;
            }
            suspense.supersede(opening);
        } else if (isStrict() && suspense.holdsTradeIn(opening)) {
            return Verdict.OPENED_OTHERWISE;
        } else if (suspense.isFullFor(Suspense.NO_SOURCE)) {
            return Suspense.FULL;
        }
        suspense.add(state.progress.position(), opening, need);
        return Verdict.SAVED;
    }

    private LateOpening late(
            long position, int account, int book, int spelling, int instrument, long millionths, @Nullable Long price) {
        return new LateOpening(
                book,
                instrument,
                millionths,
                isCarried(instrument) ? price : null,
                names.instruments().formerOwners.of(spelling).stream()
                        .map(FormerNames.Former::instrument)
                        .filter(owner -> !wasOpenedByAnotherRow(account, book, spelling, owner, millionths))
                        .toList(),
                state.versions.has(RuleChange.NAMES_HAVE_SPANS),
                isBuyer(instrument),
                trades.missedByOpening(position, cutOffNs(account), instrument, millionths));
    }

    /** After a split one contract has another's old symbol, and an account may open with as many of each. */
    private boolean wasOpenedByAnotherRow(int account, int book, int spelling, int owner, long millionths) {
        if (!keepsSpellings(account)
                || !state.instruments.isListed(owner)
                || !names.instruments().survives(owner)) {
            return false;
        }
        int own = names.instruments().spellings().id(names.instruments().nameAt(owner, cutOffNs(account)));
        return own != spelling && state.undated.datedRows.has(account, spelt(account, book, own, owner, millionths));
    }

    private boolean keepsSpellings(int account) {
        return !names.instruments().formerOwners.isEmpty()
                && cutOffNs(account) != 0
                && state.versions.has(RuleChange.ONE_CUT_OFF_FOR_AN_OPENING);
    }

    /** A row's fingerprint with the name that it came under. */
    private static long spelt(int account, int book, int spelling, int instrument, long millionths) {
        return Fingerprints.of(account, book, instrument, millionths, spelling + 1L);
    }

    private long cutOffNs(int account) {
        return state.versions.has(RuleChange.CUT_OFF_COVERS_ACTIONS)
                ? state.cutOffs.of(account).tradesNs()
                : 0;
    }

    private void changedPast(int account, int instrument) {
        trades.doubtIfDefinedAfterSplit(account, instrument, cutOffNs(account));
        state.statedActions.stated(account, instrument, cutOffNs(account), true);
        state.newAccounts.stopWaiting(account);
        state.openingStages.grew(account);
        state.cutOffs.pastChanged(account, state.progress.position());
    }

    /** Null if the price, or the lack of one, suits the instrument. */
    private @Nullable String objectionToPrice(int instrument, long millionths, @Nullable Long price) {
        if (price == null) {
            return millionths != 0 && isCarried(instrument)
                    ? OpeningPosition.needsPrice(names.instruments().name(instrument))
                    : null;
        }
        return readsEveryPrice() && state.instruments.isListed(instrument) && state.instruments.isOption(instrument)
                ? OpeningPosition.needsNoPrice(names.instruments().name(instrument))
                : null;
    }

    private boolean readsEveryPrice() {
        return state.versions.has(RuleChange.EVERY_OPENING_PRICE);
    }

    private boolean isCarried(int instrument) {
        return isStrict()
                && state.instruments.isListed(instrument)
                && state.instruments.get(instrument).terms().kind() == Kind.FUTURE;
    }

    private boolean isStrict() {
        return state.versions.has(RuleChange.STRICT_OPENINGS);
    }

    private @Nullable Need need(int account, int spelling, int instrument, long millionths) {
        if (!state.accounts.isDefined(account)) {
            return Need.account(account);
        }
        return state.instruments.isListed(instrument) && (millionths == 0 || !isInUnknownShares(account, spelling))
                ? null
                : Need.instrument(instrument);
    }
}
