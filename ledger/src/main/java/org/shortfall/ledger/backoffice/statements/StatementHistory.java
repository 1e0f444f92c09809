package org.shortfall.ledger.backoffice.statements;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.accounts.LotHistory;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Accrual;
import org.shortfall.model.CutOff;
import org.shortfall.model.Decimals;
import org.shortfall.model.RuleChange;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * What all of an account's statements have shown, however long ago. Statements that agreed can't have included an input that
 * the shard has yet to get. One with a break may have, whatever its size, as a break is the net of all differences.
 */
public final class StatementHistory {
    /** Once there are more, the oldest that is kept stands for all up to its time, and is not known. */
    private static final int MOST_CASH_BREAKS = 8;

    /** The statement after a long weekend has the interest of up to so many days. */
    private static final BigDecimal MOST_DAYS = BigDecimal.valueOf(5);

    /** The amount is zero if it is not known. So is the position if it stands for several, which may be in any currency. */
    public record CashBreak(long cutOffNs, int currency, BigDecimal amount, long position) {
        static CashBreak unknown(long cutOffNs) {
            return new CashBreak(cutOffNs, Terms.USD, BigDecimal.ZERO, 0);
        }

        public boolean isOf(BigDecimal money) {
            return amount.signum() != 0 && LotHistory.isToTheCent(amount, money);
        }

        boolean holds(BigDecimal money) {
            return amount.signum() == money.signum() && amount.abs().compareTo(money.abs()) >= 0;
        }

        public boolean isLike(int otherCurrency, BigDecimal other) {
            return currency == otherCurrency
                    && amount.signum() == other.signum()
                    && amount.abs()
                                    .max(other.abs())
                                    .compareTo(amount.abs().min(other.abs()).multiply(MOST_DAYS))
                            <= 0;
        }
    }

    /** The latest statement that was taken to include dividends, and the first of those. */
    public record Included(long cutOffNs, Accrual first) {}

    /** The latest dismissed change to a holding, or to a currency's balance, that left no break. Its sign is zero if that is not known. */
    public record Dismissed(int instrument, int sign, long timeNs) {}

    /**
     * One account's. Each time is zero if there is none.
     *
     * @param openedNs up to when its opening has its cash
     * @param isReconciled a statement has been booked, which gave all of its holdings
     * @param brokenNs the cut-off of the latest statement that had what the shard lacked
     * @param amendedNs when a trade from before a cut-off was last busted, corrected or charged in doubt, until a statement is later
     * @param foreignNs when a foreign balance was last opened by cash with no time
     * @param checkedNs the cut-off before the latest one, up to which its holdings are known
     * @param offsetNs the latest cut-off whose cash agreed though its statement had money that the shard lacked, so that something else offset that
     */
    public record Shown(
            long openedNs,
            boolean isReconciled,
            long brokenNs,
            List<CashBreak> cashBreaks,
            long amendedNs,
            long foreignNs,
            long checkedNs,
            @Nullable Included included,
            long offsetNs,
            List<Dismissed> dismissed) {
        private static final int INCLUDED = 1;
        private static final int OFFSET = 2;
        private static final int DISMISSED = 4;

        public static final Shown NOTHING = new Shown(0, false, 0, List.of(), 0, 0, 0, null, 0, List.of());

        /** Those that may include cash of this time and currency. */
        public List<CashBreak> cashBreaksSince(long timeNs, int currency) {
            return cashBreaks.stream()
                    .filter(found -> found.cutOffNs >= timeNs && (found.currency == currency || found.position == 0))
                    .toList();
        }

        private void write(ByteWriter out) {
            out.varint(openedNs).bool(isReconciled).varint(brokenNs).varint(cashBreaks.size());
            cashBreaks.forEach(each -> out.varint(each.cutOffNs)
                    .signed(each.currency)
                    .bytes(each.amount.setScale(Decimals.PLACES).unscaledValue().toByteArray())
                    .varint(each.position));
            out.varint(amendedNs)
                    .varint(foreignNs)
                    .varint(checkedNs)
                    .u8((included == null ? 0 : INCLUDED)
                            | (offsetNs == 0 ? 0 : OFFSET)
                            | (dismissed.isEmpty() ? 0 : DISMISSED));
            if (included != null) {
                out.varint(included.cutOffNs).varint(included.first.exTimeNs()).varint(included.first.instrument());
            }
            if (offsetNs != 0) {
                out.varint(offsetNs);
            }
            if (!dismissed.isEmpty()) {
                out.varint(dismissed.size());
                dismissed.forEach(
                        each -> out.signed(each.instrument).signed(each.sign).i64(each.timeNs));
            }
        }

        private static Shown read(ByteReader in) {
            long openedNs = in.varint();
            boolean isReconciled = in.bool();
            long brokenNs = in.varint();
            List<CashBreak> cashBreaks = Stream.generate(() -> new CashBreak(
                            in.varint(),
                            (int) in.signed(),
                            new BigDecimal(new BigInteger(in.bytes()), Decimals.PLACES),
                            in.varint()))
                    .limit(in.varint())
                    .toList();
            long amendedNs = in.varint();
            long foreignNs = in.varint();
            long checkedNs = in.varint();
            int present = in.u8();
            Included included = (present & INCLUDED) == 0
                    ? null
                    : new Included(in.varint(), new Accrual(in.varint(), (int) in.varint()));
            long offsetNs = (present & OFFSET) == 0 ? 0 : in.varint();
            List<Dismissed> dismissed = Stream.generate(
                            () -> new Dismissed((int) in.signed(), (int) in.signed(), in.i64()))
                    .limit((present & DISMISSED) == 0 ? 0 : in.varint())
                    .toList();
            return new Shown(
                    openedNs,
                    isReconciled,
                    brokenNs,
                    cashBreaks,
                    amendedNs,
                    foreignNs,
                    checkedNs,
                    included,
                    offsetNs,
                    dismissed);
        }
    }

    public final ByAccount<Shown> accounts = new ByAccount<>(Shown::write, Shown::read);

    private final Sections state;

    public StatementHistory(Sections state) {
        this.state = state;
        state.versions.onActivation(RuleChange.WHAT_A_STATEMENT_MAY_INCLUDE, this::assumeBreaks);
    }

    /** Earlier versions kept too little to show that an account's statements agreed. */
    private void assumeBreaks() {
        for (int account = 0; account < state.names.accounts().size(); account++) {
            Closed closed = state.cutOffs.of(account);
            if (state.bookedBreaks.lines.get(account) != null) {
                List<CashBreak> unknown = List.of(CashBreak.unknown(closed.cashNs()));
                accounts.put(account, new Shown(0, true, closed.tradesNs(), unknown, 0, 0, 0, null, 0, List.of()));
            } else if (closed.tradesNs() != 0) {
                accounts.put(
                        account,
                        new Shown(closed.cashNs(), closed.parts() > 0, 0, List.of(), 0, 0, 0, null, 0, List.of()));
            }
            noteAmendmentsAfter(account, closed.tradesNs());
        }
    }

    public boolean isKept() {
        return state.versions.has(RuleChange.WHAT_A_STATEMENT_MAY_INCLUDE);
    }

    public Shown of(int account) {
        return Objects.requireNonNullElse(accounts.get(account), Shown.NOTHING);
    }

    private void put(int account, Shown shown) {
        if (isKept()) {
            accounts.put(account, shown);
        }
    }

    /** Goes before a new cut-off is set. A statement opens an account that has had no holding and no cut-off yet. */
    void closing(int account, CutOff cutOff, boolean hasBegun) {
        Shown old = of(account);
        long openedNs = old.openedNs;
        if (cutOff.withCash()
                && (cutOff.opening() || (!hasBegun && state.cutOffs.of(account).cashNs() == 0))) {
            openedNs = cutOff.timeNs();
        } else if (cutOff.withCash() && state.cutOffs.of(account).cashNs() == 0) {
            openedNs = Math.min(cutOff.timeNs(), state.undated.loadedNs(account));
        }
        Closed closed = state.cutOffs.of(account);
        long checkedNs = cutOff.timeNs() <= closed.tradesNs() || closed.halfAdjusted()
                ? old.checkedNs
                : closed.tradesNs() != 0
                        ? closed.tradesNs()
                        : hasBegun ? state.undated.loadedNs(account) : cutOff.timeNs();
        put(
                account,
                new Shown(
                        openedNs,
                        old.isReconciled,
                        old.brokenNs,
                        old.cashBreaks,
                        old.amendedNs,
                        old.foreignNs,
                        checkedNs,
                        old.included,
                        old.offsetNs,
                        old.dismissed));
        noteAmendmentsAfter(account, cutOff.timeNs());
    }

    /** A comparison at this cut-off allows for them either way, so it may take a trade that has yet to come for one of theirs. */
    private void noteAmendmentsAfter(int account, long cutOffNs) {
        state.postings
                .of(account)
                .filter(each -> each instanceof DatedPostings.Amended && each.isAfter(cutOffNs))
                .findFirst()
                .ifPresent(latest -> setAmended(account, Math.max(latest.timeNs(), of(account).amendedNs)));
    }

    void booked(int account, StatementAdjustment adjustment) {
        Shown old = of(account);
        long cutOffNs = adjustment.cutOffNs();
        List<Accrual> paid = adjustment.paidDividends();
        List<CashBreak> cash = new ArrayList<>(old.cashBreaks);
        adjustment.cash().stream()
                .filter(line -> line.change().signum() != 0)
                .forEach(line -> cash.add(new CashBreak(
                        cutOffNs,
                        state.instruments.currencyId(line.currency()),
                        line.change(),
                        state.progress.position())));
        while (cash.size() > MOST_CASH_BREAKS) {
            cash.removeFirst();
            cash.set(0, CashBreak.unknown(cash.getFirst().cutOffNs));
        }
        put(
                account,
                new Shown(
                        old.openedNs,
                        old.isReconciled || adjustment.last(),
                        // The breaks of one that is held back are not known.
                        adjustment.hasBreaks() || !adjustment.last() ? cutOffNs : old.brokenNs,
                        List.copyOf(cash),
                        old.amendedNs,
                        old.foreignNs,
                        old.checkedNs,
                        paid == null ? old.included : new Included(cutOffNs, paid.getFirst()),
                        old.offsetNs,
                        old.dismissed));
    }

    /** The latest statement had a trade that was never booked. If it agreed all the same, something else made up for that. */
    void hadUnbookedTrade(int account) {
        Shown old = of(account);
        long cutOffNs = state.cutOffs.of(account).tradesNs();
        put(
                account,
                new Shown(
                        old.openedNs,
                        old.isReconciled,
                        cutOffNs,
                        old.cashBreaks,
                        old.amendedNs,
                        old.foreignNs,
                        old.checkedNs,
                        old.included,
                        old.offsetNs,
                        old.dismissed));
    }

    public void hadOffsetMoney(int account) {
        Shown old = of(account);
        put(
                account,
                new Shown(
                        old.openedNs,
                        old.isReconciled,
                        old.brokenNs,
                        old.cashBreaks,
                        old.amendedNs,
                        old.foreignNs,
                        old.checkedNs,
                        old.included,
                        state.cutOffs.of(account).cashNs(),
                        old.dismissed));
    }

    /** Up to version 5: keeps the latest of each instrument and sign, for as long as a dividend of that time can be unpaid. */
    public void hadDismissed(int account, Dismissed change) {
        Shown old = of(account);
        long cutOffNs = state.cutOffs.of(account).cashNs();
        Predicate<Dismissed> isAlike = each -> each.instrument == change.instrument && each.sign == change.sign;
        Dismissed latest = old.dismissed.stream()
                .filter(isAlike.and(each -> each.timeNs > change.timeNs))
                .findFirst()
                .orElse(change);
        List<Dismissed> dismissed = Stream.concat(old.dismissed.stream().filter(isAlike.negate()), Stream.of(latest))
                .filter(each -> new Accrual(each.timeNs, each.instrument).mayBeUnpaidAt(cutOffNs))
                .toList();
        setDismissed(account, dismissed);
    }

    /** Keeps the earliest and the latest of each instrument and sign, which span every ex time that the others do. */
    void keepDismissed(int account, Dismissed trade) {
        long oldestNs = state.cutOffs.of(account).cashNs() - state.dividends.keptNs();
        List<Dismissed> kept = new ArrayList<>();
        List<Dismissed> alike = new ArrayList<>(List.of(trade));
        of(account).dismissed.stream()
                .filter(old -> old.timeNs >= oldestNs)
                .forEach(old -> (old.instrument == trade.instrument && old.sign == trade.sign ? alike : kept).add(old));
        alike.sort(Comparator.comparingLong(Dismissed::timeNs));
        // The two intervals between statements that are known apart each keep their own.
        long checkedNs = of(account).checkedNs;
        alike.stream().filter(each -> each.timeNs > checkedNs).findFirst().ifPresent(kept::add);
        kept.addAll(List.of(alike.getFirst(), alike.getLast()));
        setDismissed(account, kept.stream().distinct().toList());
    }

    private void setDismissed(int account, List<Dismissed> dismissed) {
        Shown old = of(account);
        put(
                account,
                new Shown(
                        old.openedNs,
                        old.isReconciled,
                        old.brokenNs,
                        old.cashBreaks,
                        old.amendedNs,
                        old.foreignNs,
                        old.checkedNs,
                        old.included,
                        old.offsetNs,
                        dismissed));
    }

    public void forgetAmount(int account, CashBreak found) {
        Shown old = of(account);
        List<CashBreak> cash = old.cashBreaks.stream()
                .map(each -> each.equals(found)
                        ? new CashBreak(found.cutOffNs, found.currency, BigDecimal.ZERO, found.position)
                        : each)
                .toList();
        put(
                account,
                new Shown(
                        old.openedNs,
                        old.isReconciled,
                        old.brokenNs,
                        cash,
                        old.amendedNs,
                        old.foreignNs,
                        old.checkedNs,
                        old.included,
                        old.offsetNs,
                        old.dismissed));
    }

    void setAmended(int account, long timeNs) {
        Shown old = of(account);
        put(
                account,
                new Shown(
                        old.openedNs,
                        old.isReconciled,
                        old.brokenNs,
                        old.cashBreaks,
                        timeNs,
                        old.foreignNs,
                        old.checkedNs,
                        old.included,
                        old.offsetNs,
                        old.dismissed));
    }

    public void openedForeignBalance(int account, long timeNs) {
        Shown old = of(account);
        put(
                account,
                new Shown(
                        old.openedNs,
                        old.isReconciled,
                        old.brokenNs,
                        old.cashBreaks,
                        old.amendedNs,
                        timeNs,
                        old.checkedNs,
                        old.included,
                        old.offsetNs,
                        old.dismissed));
    }
}
