package org.shortfall.ledger.backoffice.openings;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.backoffice.definitions.TermTimes;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Dismissed;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Shown;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.BookEffect.LackedDividend.Lack;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Trade;

/**
 * The dividends that had gone ex and were unpaid when an account opened. They accrue on the opening's positions, so that a statement
 * neither takes them out of its cash nor leaves them out. The account is flagged too, as only the trades that its
 * opening includes show what it held at the ex time.
 */
public record OpeningDividends(Sections state, Effects effects) {
    /** What must follow the booking of a position that the account opens with. */
    public List<AccountEffect> onPosition(int account, int instrument, long millionths) {
        long openedNs = state.history.of(account).openedNs();
        if (millionths == 0 || openedNs == 0 || !state.dividends.anyOf(instrument) || !applies()) {
            return List.of();
        }
        return accrue(instrument, unpaid(account, instrument, openedNs), millionths, openedNs);
    }

    /** An operator says that a cut-off covers this trade. If the opening has it, its shares did not earn the dividends before it. */
    public void dismissed(int account, Trade trade) {
        int instrument = state.names.instruments().id(trade);
        if (trade.timeNs() > state.history.of(account).openedNs()
                || !state.dividends.anyOf(instrument)
                || !state.accounts.isDefined(account)
                || !applies()) {
            return;
        }
        List<Dividend> unpaid = unpaid(account, instrument, trade.timeNs());
        if (state.accounts.times.timeNs(account, TermColumn.UNACCRUED_OPENING) != TermTimes.NEVER
                || !state.names.instruments().survives(instrument)) {
            unpaid.forEach(row -> doubtUncounted(account, instrument, row));
        } else if (!unpaid.isEmpty()) {
            state.statedActions.voidComparisons(IntStream.of(account));
            accrue(instrument, unpaid, -trade.exactQuantity().millionths(), trade.timeNs())
                    .forEach(effect -> effects.toAccount(account, effect));
            if (reworks() && hasCashOfStatement(account)) {
                takeBack(account, instrument, unpaid, trade);
            }
        }
    }

    /** The statement has put these dividends into the cash, unless they have no pay date. */
    private void takeBack(int account, int instrument, List<Dividend> unpaid, Trade trade) {
        BigDecimal shares = trade.exactQuantity().toBigDecimal().negate();
        PaidDividends terms = state.dividends.paidOn(instrument);
        BigDecimal change = unpaid.stream()
                .filter(row -> state.dividends.payTimeOf(instrument, row)
                        > state.cutOffs.of(account).cashNs())
                .map(row -> terms.worth(row, shares, trade.timeNs()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        effects.toAccount(account, new AccountEffect.Cash(currencyOf(instrument), change));
    }

    /** Follows a statement with cash whose cut-off is no later than the account's last. The account must have opened before it. */
    public void statedAgain(int account, long cutOffNs) {
        if (reworks() && cutOffNs != 0 && cutOffNs == state.history.of(account).openedNs()) {
            state.accounts.times.set(account, Set.of(TermColumn.RESTATED_OPENING), cutOffNs);
        }
    }

    /** Follows a split. An opening from after it is in the new shares, and the dividends before it were paid on the old. */
    public void split(int stock, Ratio ratio, long effectiveNs) {
        if (!reworks() || !state.cutOffs.coversAny(effectiveNs)) {
            return;
        }
        PayDates payDates = state.dividends.payDatesOf(stock);
        List<Long> exTimes = state.dividends.paid(stock).stream()
                .map(Dividend::exTimeNs)
                .filter(exTimeNs -> exTimeNs < effectiveNs)
                .distinct()
                .toList();
        for (long exTimeNs : exTimes) {
            Accrual accrual = new Accrual(exTimeNs, stock);
            BitSet opened = openedUnpaid(effectiveNs, payDates.paidNs(accrual));
            // A dismissed trade from before the split is in the old shares, and its quantity is not kept.
            int[] unknown = opened.stream()
                    .filter(account -> mayHaveDismissedBetween(account, stock, exTimeNs, effectiveNs))
                    .toArray();
            for (int account : unknown) {
                opened.clear(account);
                state.statedActions.note(account, Reason.Cause.DIVIDEND_ON_OLD_SHARES, accrual);
            }
            rework(accrual, opened, ratio, payDates);
        }
    }

    /** Follows the news of when a dividend that has gone ex is paid. */
    public void payDateCame(Accrual accrual, PayDates before) {
        if (reworks() && state.cutOffs.coversAny(accrual.exTimeNs())) {
            long paidNs = state.dividends.payDatesOf(accrual.instrument()).paidNs(accrual);
            rework(accrual, openedUnpaid(accrual.exTimeNs(), paidNs), null, before);
        }
    }

    private BitSet openedUnpaid(long sinceNs, long paidNs) {
        return state.statedActions.accounts(account -> state.accounts.isDefined(account)
                && state.ownership.owns(account)
                && isUnpaid(account, sinceNs, paidNs));
    }

    private void rework(Accrual accrual, BitSet opened, @Nullable Ratio split, PayDates before) {
        if (opened.isEmpty()) {
            return;
        }
        state.statedActions.voidComparisons(opened.stream());
        effects.toHolders(new BookEffect.ReworkedAccruals(
                accrual,
                currencyOf(accrual.instrument()),
                opened,
                state.statedActions.accounts(account -> opened.get(account) && hasCashOfStatement(account)),
                state.cutOffs.reaching(accrual.exTimeNs()),
                split,
                before,
                state.dividends.payDatesOf(accrual.instrument()),
                state.dividends.keptNs()));
    }

    /** Whether a statement since the opening has given the account's cash. */
    private boolean isStated(int account) {
        return state.cutOffs.of(account).cashNs() > state.history.of(account).openedNs()
                || state.accounts.times.timeNs(account, TermColumn.RESTATED_OPENING) != TermTimes.NEVER;
    }

    /** A statement that was held back or interrupted flags its account until it is run again. Only one with cash then sets the cash. */
    private boolean hasCashOfStatement(int account) {
        var closed = state.cutOffs.of(account);
        return isStated(account) && !(closed.halfAdjusted() && closed.coversCash(closed.tradesNs()));
    }

    private int currencyOf(int instrument) {
        return state.instruments.get(instrument).terms().currency();
    }

    /** At the upgrade. These accounts have accrued nothing that a trade could correct. */
    public void noteEarlierOpenings() {
        state.accounts.forEachDefined(account -> {
            long openedNs = state.history.of(account).openedNs();
            if (openedNs != 0) {
                state.accounts.times.set(account, Set.of(TermColumn.UNACCRUED_OPENING), openedNs);
            }
        });
    }

    private void doubtUncounted(int account, int instrument, Dividend dividend) {
        state.statedActions.note(
                account, Reason.Cause.DIVIDEND_ON_STATED_SHARES, new Accrual(dividend.exTimeNs(), instrument));
    }

    private List<Dividend> unpaid(int account, int instrument, long untilNs) {
        long fromNs = state.history.of(account).openedNs() - state.dividends.keptNs();
        PayDates payDates = state.dividends.payDatesOf(instrument);
        return state.dividends.paid(instrument).stream()
                .filter(row -> row.exTimeNs() >= fromNs
                        && row.exTimeNs() <= untilNs
                        && isUnpaid(account, row.exTimeNs(), payDates.paidNs(new Accrual(row.exTimeNs(), instrument))))
                .toList();
    }

    private List<AccountEffect> accrue(int instrument, List<Dividend> unpaid, long millionths, long sharesOfNs) {
        List<AccountEffect> sequel = new ArrayList<>();
        sequel.add(new AccountEffect.Accrued(
                instrument, unpaid, state.dividends.paidOn(instrument), millionths, sharesOfNs, false));
        unpaid.forEach(row -> sequel.add(new AccountEffect.Noted(
                state.statedActions.doubt(Reason.Cause.DIVIDEND_IN_OPENING, instrument, row.exTimeNs()))));
        return sequel;
    }

    /** The same for a dividend that comes after such openings. */
    public void wentEx(int instrument, Dividend dividend, long paidNs, PaidDividends terms) {
        long exTimeNs = dividend.exTimeNs();
        if (!applies() || !state.cutOffs.coversAny(exTimeNs)) {
            return;
        }
        BitSet opened = state.statedActions.accounts(account -> isUnpaid(account, exTimeNs, paidNs));
        if (opened.isEmpty()) {
            return;
        }
        state.statedActions.voidComparisons(opened.stream());
        // The quantity of a trade that was dismissed before its dividend came is not kept.
        opened.stream()
                .filter(account ->
                        state.accounts.isDefined(account) && hasDismissedSince(account, instrument, exTimeNs))
                .forEach(account -> doubtUncounted(account, instrument, dividend));
        // A statement puts the unpaid dividends into the cash, so one that came before this row has left it out.
        // One with no pay date may be in the opening's cash, and a later pay date would not take it back.
        boolean hasPayDate = state.dividends.payTimeOf(instrument, dividend) != 0;
        BitSet stated = state.statedActions.accounts(account -> hasPayDate && opened.get(account) && isStated(account));
        BitSet paying = new BitSet();
        paying.set(instrument);
        effects.toHolders(new BookEffect.LackedDividend(
                instrument,
                dividend,
                terms,
                currencyOf(instrument),
                (account, _, _) ->
                        stated.get(account) ? Lack.UNKNOWN : opened.get(account) ? Lack.MAY_BE_STATED : Lack.HAS_IT,
                state.statedActions.doubt(Reason.Cause.DIVIDEND_IN_OPENING, instrument, exTimeNs),
                // A statement that opens an account books its positions as fills at no price.
                state.recentFills.since(exTimeNs, paying).stream()
                        .filter(fill -> fill.price() != 0
                                || fill.timeNs()
                                        != state.history.of(fill.account()).openedNs())
                        .toList()));
    }

    private boolean hasDismissedSince(int account, int instrument, long exTimeNs) {
        Shown shown = state.history.of(account);
        for (Dismissed trade : shown.dismissed()) {
            if (trade.instrument() == instrument && trade.timeNs() >= exTimeNs && trade.timeNs() <= shown.openedNs()) {
                return true;
            }
        }
        return false;
    }

    /** Only the earliest and the latest of an account's dismissed trades are kept. */
    private boolean mayHaveDismissedBetween(int account, int instrument, long fromNs, long beforeNs) {
        return hasDismissedSince(account, instrument, fromNs)
                && state.history.of(account).dismissed().stream()
                        .anyMatch(trade -> trade.instrument() == instrument && trade.timeNs() < beforeNs);
    }

    private boolean isUnpaid(int account, long exTimeNs, long paidNs) {
        return exTimeNs <= state.history.of(account).openedNs() && !state.cutOffs.coversCash(account, paidNs);
    }

    private boolean reworks() {
        return state.versions.has(RuleChange.OPENINGS_REWORK_DIVIDENDS);
    }

    private boolean applies() {
        return state.versions.has(RuleChange.OPENINGS_ACCRUE_DIVIDENDS);
    }
}
