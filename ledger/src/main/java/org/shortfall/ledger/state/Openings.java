package org.shortfall.ledger.state;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.RuleChange;

/** Opening positions. One that names something undefined is judged here, and any other by its account's book. */
public final class Openings {
    static final Verdict CONFLICT = new Verdict(
            Outcome.CONFLICT,
            "the holding was opened with another quantity, or already has fills: "
                    + "use 'shortfall reconcile' for a later statement");

    private final Sections state;
    private final NameTables names;
    private final Suspense suspense;
    private final Trades trades;
    private final SuspectFills suspectFills;
    private final Effects effects;

    Openings(Sections state, Effects effects) {
        this.state = state;
        this.effects = effects;
        names = state.names;
        suspense = state.suspense;
        trades = new Trades(state, effects);
        suspectFills = new SuspectFills(state);
        state.versions.onActivation(
                RuleChange.STRICT_OPENINGS,
                () -> effects.toHolders(book -> book.history().noteOpeningQuantities()));
    }

    /** One that is saved here may still turn out to be a repeat or a conflict. */
    Verdict take(int account, int book, int spelling, long millionths, @Nullable Long price) {
        int instrument = instrumentOf(account, spelling, state.progress.position());
        if (state.instruments.isIndex(instrument)) {
            return state.instruments.tradeRefusal(instrument);
        }
        String objection = objectionToPrice(instrument, millionths, price);
        if (objection != null) {
            return Verdict.refused(objection);
        }
        long latestActionNs = trades.latestActionNs(instrument);
        state.undated.openedWith(account, instrument, latestActionNs);
        Need need = need(account, instrument);
        if (need != null || (isStrict() && suspense.holdsFor(account))) {
            OpeningPosition opening = new OpeningPosition(
                    names.accounts().name(account),
                    names.books().name(book),
                    names.instruments().nameAt(instrument, namesNs(account)),
                    new Quantity(millionths),
                    price);
            if (need != null) {
                return suspend(opening, need);
            } else if (suspense.holdsTradeIn(opening)) {
                effects.judged(account, (target, id) -> repeatOrConflict(target, id, book, instrument, millionths));
                return Verdict.SAVED;
            }
            suspense.supersede(opening);
        }
        changedPast(account, instrument);
        compare(account, instrument, millionths, price);
        if (state.adjustments.has(instrument)
                || isCarried(instrument)
                || !names.instruments().formerOwners.of(spelling).isEmpty()
                || (cutOffNs(account) != 0 && latestActionNs != 0)) {
            ObjIntConsumer<Book> add =
                    addition(state.progress.position(), account, book, instrument, millionths, price);
            BiPredicate<Book, Integer> wasOpened = wasOpened(spelling, book, millionths);
            effects.judged(account, (target, id) -> {
                Outcome outcome = wasOpened.test(target, id)
                        ? Outcome.DUPLICATE
                        : target.judgeOpening(id, book, instrument, millionths);
                if (outcome == Outcome.SAVED) {
                    add.accept(target, id);
                }
                return outcome;
            });
            trades.followMerger(account, book, instrument, namesNs(account));
        } else {
            effects.opening(account, book, instrument, millionths);
        }
        return Verdict.SAVED;
    }

    Verdict take(OpeningPosition opening) {
        return take(
                names.accounts().intern(opening.account()),
                names.books().intern(opening.book()),
                names.instruments().spellings().intern(opening.instrument()),
                opening.exactQuantity().millionths(),
                opening.price());
    }

    /** For one that leaves suspense. It was judged as it arrived, so fills that have been booked since don't count. */
    void place(long position, OpeningPosition opening) {
        int account = names.accounts().id(opening.account());
        int book = names.books().id(opening.book());
        int spelling = names.instruments().spellings().id(opening.instrument());
        int instrument = instrumentOf(account, spelling, position);
        long millionths = opening.exactQuantity().millionths();
        Need need = need(account, instrument);
        if (need != null
                || state.instruments.isIndex(instrument)
                || objectionToPrice(instrument, millionths, opening.price()) != null) {
            suspense.add(position, opening, need != null ? need : Need.instrument(instrument));
        } else {
            changedPast(account, instrument);
            compare(account, instrument, millionths, opening.price());
            ObjIntConsumer<Book> add = addition(position, account, book, instrument, millionths, opening.price());
            BiPredicate<Book, Integer> wasOpened = wasOpened(spelling, book, millionths);
            effects.toAccount(account, (target, id) -> {
                if (!wasOpened.test(target, id)) {
                    add.accept(target, id);
                }
            });
            trades.followMerger(account, book, instrument, namesNs(account));
        }
    }

    /** A price that is far from the mark shows that the row is in other units than its instrument. */
    private void compare(int account, int instrument, long millionths, @Nullable Long price) {
        if (price != null && millionths != 0 && readsEveryPrice()) {
            long cutOffNs = cutOffNs(account);
            suspectFills.carried(account, instrument, price, cutOffNs == 0 ? Long.MAX_VALUE : cutOffNs);
        }
    }

    /** An opening uses the names of its cut-off, or else those of its own position. */
    private int instrumentOf(int account, int spelling, long position) {
        return cutOffNs(account) == 0
                ? names.instruments().meaningAtPosition(spelling, position)
                : names.instruments().meaningAt(spelling, cutOffNs(account));
    }

    private long namesNs(int account) {
        return names.instruments().formerOwners.isEmpty() || cutOffNs(account) == 0
                ? Long.MAX_VALUE
                : cutOffNs(account);
    }

    /**
     * A file that is loaded again must not open a name's next owner too. But a lot that is just as it was opened, and
     * has not been through the renaming, came from another row.
     */
    private BiPredicate<Book, Integer> wasOpened(int spelling, int book, long millionths) {
        List<FormerNames.Former> owners = names.instruments().formerOwners.of(spelling);
        boolean hasSpans = state.versions.has(RuleChange.NAMES_HAVE_SPANS);
        return (target, account) -> owners.stream()
                .mapToInt(FormerNames.Former::instrument)
                .filter(owner -> target.judgeOpening(account, book, owner, millionths) == Outcome.DUPLICATE)
                .anyMatch(owner -> !hasSpans
                        || target.history().hasBeenConverted(account, owner)
                        || target.quantity(account, book, owner).compareTo(Quantity.toBigDecimal(millionths)) != 0);
    }

    public static Verdict verdict(Outcome outcome) {
        return switch (outcome) {
            case SAVED -> Verdict.SAVED;
            case DUPLICATE -> Verdict.DUPLICATE;
            case CONFLICT, REFUSED -> CONFLICT;
        };
    }

    private static Outcome repeatOrConflict(Book target, int account, int book, int instrument, long millionths) {
        return target.judgeOpening(account, book, instrument, millionths) == Outcome.DUPLICATE
                ? Outcome.DUPLICATE
                : Outcome.CONFLICT;
    }

    private Verdict suspend(OpeningPosition opening, Need need) {
        if (suspense.like(opening) instanceof OpeningPosition earlier) {
            if (isStrict() && !earlier.exactQuantity().equals(opening.exactQuantity())) {
                return CONFLICT;
            } else if (earlier.price() != null || opening.price() == null) {
                return Verdict.DUPLICATE;
            }
            suspense.supersede(opening);
        } else if (isStrict() && suspense.holdsTradeIn(opening)) {
            return CONFLICT;
        } else if (suspense.isFull()) {
            return Suspense.FULL;
        }
        suspense.add(state.progress.position(), opening, need);
        return Verdict.SAVED;
    }

    /** A future is bought at the price at which it is carried, so it adds only its gain since. */
    private ObjIntConsumer<Book> addition(
            long position, int account, int book, int instrument, long millionths, @Nullable Long price) {
        boolean isCarried = price != null && isCarried(instrument);
        long cost = price != null && isCarried ? price : 0;

        ObjIntConsumer<Book> trade = trades.opening(position, cutOffNs(account), book, instrument, millionths, cost);
        return (target, id) -> {
            if (target.markOpened(id, book, instrument, millionths)) {
                trade.accept(target, id);
                if (isCarried) {
                    target.history().carry(id, book, instrument, cost);
                }
            }
        };
    }

    private long cutOffNs(int account) {
        return state.versions.has(RuleChange.CUT_OFF_COVERS_ACTIONS)
                ? state.cutOffs.of(account).tradesNs()
                : 0;
    }

    private void changedPast(int account, int instrument) {
        trades.doubtIfDefinedAfterSplit(account, instrument, cutOffNs(account));
        state.newAccounts.stopWaiting(account);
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

    private @Nullable Need need(int account, int instrument) {
        if (!state.accounts.isDefined(account)) {
            return Need.account(account);
        }
        return state.instruments.isListed(instrument) ? null : Need.instrument(instrument);
    }
}
