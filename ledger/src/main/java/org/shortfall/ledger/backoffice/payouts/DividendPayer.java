package org.shortfall.ledger.backoffice.payouts;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.DividendTotals;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.definitions.SpanFlags;
import org.shortfall.ledger.backoffice.openings.OpeningDividends;
import org.shortfall.ledger.backoffice.payouts.Dividends.Entry;
import org.shortfall.ledger.backoffice.splits.OwedTerms;
import org.shortfall.ledger.backoffice.splits.StockFutures;
import org.shortfall.ledger.backoffice.statements.DatedPostings;
import org.shortfall.ledger.backoffice.statements.EarlyPayments;
import org.shortfall.ledger.backoffice.statements.HiddenShares;
import org.shortfall.ledger.backoffice.statements.StatedShares;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.ClosedPasts;
import org.shortfall.ledger.effects.DividendPayment;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.legacy.BreaksAsDividends;
import org.shortfall.ledger.market.prices.Ticks;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Accrual;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;
import org.shortfall.model.NumberedId;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.Validator;

/** Takes dividends, and pays each once the shard's time has reached its ex time. */
public final class DividendPayer {
    /** OCC adjusts no option for a dividend of under 12.50 a contract. */
    private static final long LEAST_ADJUSTED_IN_USD = Decimals.ONE / 8;

    /** A dividend of over 5% of the price is large. */
    private static final int LARGE_DIVIDENDS_IN_PRICE = 20;

    /** A day's interest is under this share of the price at any rate below 36%. */
    private static final int DAILY_DIVIDENDS_IN_PRICE = 1000;

    /** Over a long weekend, and less than a week, as some funds pay weekly. */
    private static final long TWINS_APART_NS = 5 * Times.NS_PER_DAY;

    private static final long HALF_A_CENT = Decimals.ONE / 200;

    private final Sections state;
    private final Dividends dividends;
    private final Effects effects;

    /** What {@link #accrueEarlier} left out, and where. It counts only in the same activation, so it is not stored. */
    private List<Entry> onSettled = List.of();

    private long accruedAt;

    /** It is empty between inputs. */
    private final List<Dividend> completed = new ArrayList<>();

    public DividendPayer(Sections state, Effects effects) {
        this.state = state;
        dividends = state.dividends;
        this.effects = effects;
        state.versions.onActivation(RuleChange.ACCRUED_DIVIDENDS, this::accrueEarlier);
        state.versions.onActivation(RuleChange.WHAT_A_STATEMENT_MAY_INCLUDE, this::accrueOnSettled);
    }

    /** A statement may lack a dividend from before the upgrade too, unless one has covered it already. */
    private void accrueEarlier() {
        List<Entry> recent = dividends.paid().stream()
                .filter(dividend -> dividend.exTimeNs() >= state.calendar.bodyNs() - Accrual.LONGEST_NS)
                .map(dividend -> Objects.requireNonNull(dividends.find(dividend.id())))
                .toList();
        pay(recent, false, false);
        onSettled = recent.stream()
                .filter(entry -> state.adjustments.isSettled(entry.instrument()))
                .toList();
        accruedAt = state.progress.position();
    }

    /** Version 4 passed over the lots that had been settled. A shard that skips that version has had no statement since. */
    private void accrueOnSettled() {
        for (Entry entry : accruedAt == state.progress.position() ? onSettled : List.<Entry>of()) {
            effects.toHolders(new BookEffect.DividendOnSettled(
                    payment(entry.instrument(), List.of(entry.dividend()), false, false),
                    state.statements.cutOffsOver(entry.dividend().exTimeNs())));
        }
    }

    /** One whose time has passed is paid at once, so that its acknowledgement covers the cash. */
    public Verdict take(Dividend dividend, Consumer<Tick> marks) {
        int id = state.instruments.listedId(symbolOf(dividend));
        Entry earlier = dividends.find(dividend.id());
        if (earlier != null) {
            Dividend first = earlier.dividend();
            boolean same = state.names.instruments().survivor(earlier.instrument()) == id
                    && first.amount() == dividend.amount()
                    && first.exTimeNs() == dividend.exTimeNs()
                    && (first.payTimeNs() == 0
                            || dividend.payTimeNs() == 0
                            || Dividends.areOfOneDay(first.payTimeNs(), dividend.payTimeNs()));
            if (!same) {
                return Verdict.CONFLICT;
            }
            return complete(earlier, dividend) ? Verdict.SAVED : Verdict.DUPLICATE;
        }
        if ((dividend.statesType() || dividend.payTimeNs() != 0)
                && !state.propagation.isTaking()
                && hasTwin(dividend, id)) {
            learnFromCopy(dividend, id);
        }
        if (dividends.isKeptCopy(new Entry(id, dividend))) {
            return Verdict.DUPLICATE;
        } else if (state.propagation.isFromRecoveredShard() && hasTwin(dividend, id)) {
            return takeRenumbered(dividend, id);
        }
        String tooLate = ofLateness(dividend, id);
        if (tooLate != null) {
            return Verdict.refused(Objects.requireNonNullElse(
                    ofRepeat(dividend, id),
                    tooLate + ", so book its dividend as cash movements with the purpose transfer"));
        }
        String refusal = state.propagation.isTaking() ? null : refusal(dividend, id);
        if (refusal != null) {
            return Verdict.refused(refusal);
        }
        if (dividend.amount() < 0 && state.versions.has(RuleChange.TAKE_BACKS_ARE_MATCHED_ONCE)) {
            Dividend target = new TakeBacks(dividends).targetOf(id, dividend, goesByType());
            if (target != null) {
                dividends.match(dividend, target);
            } else if (!state.propagation.isTaking()) {
                return Verdict.refused(TakeBacks.UNCLEAR);
            }
        }
        dividends.add(new Entry(id, dividend));
        payDue(state.calendar.bodyNs(), marks);
        return Verdict.SAVED;
    }

    /** It will be refused as a copy, but its type or its pay date may be news. If either contradicts the first, it may be a second dividend. */
    private void learnFromCopy(Dividend copy, int id) {
        dividends
                .near(id, copy.exTimeNs(), TWINS_APART_NS)
                .filter(other -> Dividends.areOfOneDay(other.exTimeNs(), copy.exTimeNs()))
                .min(Comparator.<Dividend>comparingLong(other -> Math.abs(other.amount() - copy.amount()))
                        .thenComparing(other -> goesByType() && !dividends.isLeft(id, other))
                        .thenComparing(other -> contradicts(copy, other)))
                .map(twin -> dividends.find(twin.id()))
                .ifPresent(twin -> {
                    // A row that is the sum of two dividends can have the type and the pay date of only one.
                    boolean isSum = copy.amount() - twin.dividend().amount() > copy.amount() / 10;
                    if (copy.amount() > 0 && !isSum && contradicts(copy, twin.dividend())) {
                        state.disputes.mayBeOf(id, copy);
                    }
                    if (complete(twin, copy)) {
                        completed.add(twin.dividend().completedBy(copy));
                    }
                });
    }

    private boolean contradicts(Dividend one, Dividend other) {
        boolean statePayDates = one.payTimeNs() != 0 && other.payTimeNs() != 0;
        return goesByType()
                && (one.isOfOtherTypeThan(other)
                        || (statePayDates && !Dividends.areOfOneDay(one.payTimeNs(), other.payTimeNs())));
    }

    /** Whether one source has sent all the dividends of those days, and has given each the other type. */
    private boolean isFirstOfItsType(Dividend dividend, int id) {
        List<Dividend> others = dividends
                .near(id, dividend.exTimeNs(), TWINS_APART_NS)
                .filter(other -> dividends.isLeft(id, other))
                .toList();
        return goesByType()
                && dividend.amount() > 0
                && !others.isEmpty()
                && others.stream()
                        .allMatch(
                                other -> other.source().equals(dividend.source()) && other.isOfOtherTypeThan(dividend));
    }

    private boolean goesByType() {
        return state.versions.has(RuleChange.DIVIDENDS_DIFFER_BY_TYPE);
    }

    /**
     * The deciding shard would have refused this as a copy, had it not lost the first. That is not certain if this shard is being recovered
     * too, as it may only lack a take-back. And if the amounts differ, so do the shards. The holders are then flagged until it is booked
     * or confirmed.
     */
    private Verdict takeRenumbered(Dividend dividend, int id) {
        if (state.recoveries.isOpen() || dividends.twinOf(id, dividend) == null) {
            state.disputes.mayBeOf(id, dividend);
            return Verdict.refused("this shard has such a dividend under another number");
        }
        dividends.keepCopy(new Entry(id, dividend));
        return Verdict.DUPLICATE;
    }

    /** Adds the type and the pay time that only a copy states, and says whether either was news. */
    private boolean complete(Entry entry, Dividend copy) {
        Dividend dividend = entry.dividend().completedBy(copy);
        if (dividend.equals(entry.dividend()) || !state.versions.has(RuleChange.DIVIDENDS_BECOME_SPECIAL)) {
            return false;
        }
        PayDates before = dividends.payDatesOf(entry.instrument());
        boolean isPaid = dividends.replace(entry, dividend);
        if (isPaid && dividend.payTimeNs() != entry.dividend().payTimeNs()) {
            Accrual accrual = new Accrual(dividend.exTimeNs(), entry.instrument());
            new OpeningDividends(state, effects).payDateCame(accrual, before);
            new HiddenShares(state).mayBePaidSooner(accrual);
            new EarlyPayments(state, effects).wentEx(entry.instrument(), dividend);
        }
        if (isPaid
                && dividend.special()
                && !entry.dividend().special()
                && callsForNewTerms(new Entry(entry.instrument(), dividend))) {
            doubtOptions(entry);
        } else if (isPaid) {
            endDoubtOfType(entry);
        }
        return true;
    }

    /** Whether each dividend of one name is plainly either news to the other name, or a copy of that one's own. */
    public boolean canPass(int from, int into) {
        return dividends.of(from).stream()
                .map(entry -> entry.dividend().exTimeNs())
                .allMatch(exTimeNs -> {
                    SortedMap<Long, Long> near = dividends.netNear(into, exTimeNs, TWINS_APART_NS);
                    return near.isEmpty()
                            ? !state.arrivals.hasMergedSince(into, exTimeNs)
                            : near.equals(dividends.netNear(from, exTimeNs, TWINS_APART_NS));
                });
    }

    /** Passes one name's dividends to the other just before their holdings are joined, and pays its holders those that have gone ex. */
    public void pass(int from, int into, Consumer<Tick> marks) {
        List<Entry> all = dividends.of(from);
        long paidNs = dividends.latestPaidNs(from);
        List<Entry> own = dividends.of(into);
        for (Entry entry : all) {
            Dividend dividend = entry.dividend();
            dividends.remove(entry);
            own.stream()
                    .filter(twin -> twin.dividend().exTimeNs() == dividend.exTimeNs())
                    .findFirst()
                    .map(twin -> dividends.find(twin.dividend().id()))
                    .ifPresentOrElse(
                            twin -> {
                                var _ = complete(twin, dividend);
                                dividends.keepCopy(new Entry(into, dividend));
                            },
                            () -> dividends.add(new Entry(into, dividend)));
        }
        if (paidNs != 0) {
            payDue(paidNs, marks);
            effects.toHolders(new BookEffect.PassedAccruals(from, into));
        }
    }

    /** The dividends that the input in hand has completed, though it was refused. */
    public List<Dividend> takeCompleted() {
        List<Dividend> taken = List.copyOf(completed);
        completed.clear();
        return taken;
    }

    /** The instrument of the dividend that has this identity. */
    public int payerOf(NumberedId id) {
        return Objects.requireNonNull(dividends.find(id)).instrument();
    }

    /** Whether it is another copy of a dividend that the instrument has. One of another day may not be. */
    public boolean hasTwin(Dividend dividend, int id) {
        if (dividends.twinOf(id, dividend) != null) {
            return !isFirstOfItsType(dividend, id);
        }
        return dividend.amount() > 0
                && ofRepeat(dividend, id) != null
                && Stream.of(id, state.names.instruments().idAt(dividend.instrument(), dividend.exTimeNs()))
                        .flatMap(payer -> dividends.near(payer, dividend.exTimeNs(), TWINS_APART_NS))
                        .anyMatch(other -> Dividends.areOfOneDay(other.exTimeNs(), dividend.exTimeNs()));
    }

    private String symbolOf(Dividend dividend) {
        return state.names.instruments().symbolAt(dividend.instrument(), dividend.exTimeNs());
    }

    /** What has happened since the ex time that hides who held the instrument then, or null. */
    private @Nullable String ofLateness(Dividend dividend, int id) {
        long exTimeNs = dividend.exTimeNs();
        if (!isInAnyOrder()) {
            return null;
        } else if (state.arrivals.maySettleAfter(id, exTimeNs)) {
            return dividend.instrument() + " has been settled";
        } else if (state.arrivals.hasMergedSince(id, exTimeNs)
                || state.names.instruments().isOfBoughtStock(dividend.instrument(), exTimeNs)) {
            return dividend.instrument() + " has been in a merger";
        }
        return null;
    }

    private boolean hasSplitSince(int id, long timeNs) {
        SplitHistory splits = state.adjustments.of(id).splits();
        return splits != null && splits.eraAt(timeNs) != splits.presentEra();
    }

    private boolean isInAnyOrder() {
        return state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER);
    }

    private @Nullable String refusal(Dividend dividend, int id) {
        String name = dividend.instrument();
        Validator.dividend(name, state.instruments.get(id).terms().kind());
        if (state.adjustments.isSettled(id)) {
            return name + " has been settled, so book its dividend as cash movements";
        } else if (hasSplitSince(id, dividend.exTimeNs()) && !isInAnyOrder()) {
            return name + " has split since the ex time, so book its dividend as cash movements";
        }
        String repeat = ofRepeat(dividend, id);
        if (repeat != null) {
            return repeat;
        }
        String misprint = new PayoutCheck(state).ofDividend(id, dividend);
        return misprint != null ? misprint : objection(dividend);
    }

    /** A vendor's daily file lists a dividend until it is paid, each time under another source or number. */
    private @Nullable String ofRepeat(Dividend dividend, int id) {
        if (!state.versions.has(RuleChange.DIVIDENDS_PAID_ONCE)) {
            return null;
        }
        // The name may be that of a stock which has since been merged into this one.
        int named = state.names.instruments().idAt(dividend.instrument(), dividend.exTimeNs());
        int payer = dividends.anyOf(named) ? named : id;
        if (isFirstOfItsType(dividend, payer)) {
            return null;
        }
        Dividend twin = dividends.twinOf(payer, dividend);
        return twin == null
                ? (dividend.amount() < 0 ? ofReversal(dividend, payer) : ofNearTwin(dividend, payer))
                : "%s already has a dividend of %s that goes ex at %s, as %s. If it pays both, take that one back and send their sum"
                        .formatted(
                                dividend.instrument(),
                                Decimals.format(twin.amount()),
                                Times.toInstant(twin.exTimeNs()),
                                twin.id());
    }

    /** At any other time it would charge other holders than were paid. */
    private @Nullable String ofReversal(Dividend reversal, int id) {
        long net = dividends.netNear(id, reversal.exTimeNs(), 0).getOrDefault(reversal.exTimeNs(), 0L);
        return net + reversal.amount() >= 0 || !state.versions.has(RuleChange.MATCHED_REVERSALS)
                ? null
                : "a negative amount takes back a dividend with the same ex_time, and those of %s come to %s"
                        .formatted(reversal.instrument(), Decimals.format(net));
    }

    /** Vendors round an amount, and differ over the day. Only a fund that pays a trifle each day really pays again so soon. */
    private @Nullable String ofNearTwin(Dividend dividend, int id) {
        if (!state.versions.has(RuleChange.NEAR_TWINS)) {
            return null;
        }
        long amount = dividend.amount();
        boolean mayBeDaily = amount <= state.adjustments.markInForce(id) / DAILY_DIVIDENDS_IN_PRICE;
        long withinNs = mayBeDaily ? Dividends.SHORTEST_DAY_NS - 1 : TWINS_APART_NS;
        SortedMap<Long, Long> nets = dividends.netNear(id, dividend.exTimeNs(), withinNs);
        // Another source may give two dividends of one day as their sum, or each by itself.
        Stream<Map.Entry<Long, Long>> standing = dividends
                .near(id, dividend.exTimeNs(), withinNs)
                .filter(other ->
                        dividends.stands(id, other) && nets.getOrDefault(other.exTimeNs(), 0L) >= other.amount())
                .map(other -> Map.entry(other.exTimeNs(), other.amount()));
        return Stream.concat(standing, nets.entrySet().stream())
                .filter(net -> net.getValue() > 0
                        && Math.abs(net.getValue() - amount)
                                <= Math.min(amount / 10, Math.max(amount / 100, HALF_A_CENT)))
                .findFirst()
                .map(net ->
                        "%s already pays %s at %s, which looks like the same dividend. If it pays both, take that one back and send their sum"
                                .formatted(
                                        dividend.instrument(),
                                        Decimals.format(net.getValue()),
                                        Times.toInstant(net.getKey())))
                .orElse(null);
    }

    /** What this shard's own fills have against a dividend, or null. From version 5 it is paid, and doubted. */
    @Nullable
    public String objection(Dividend dividend) {
        int id = state.names.instruments().id(symbolOf(dividend));
        long forgottenNs = state.instruments.isListed(id) ? state.recentFills.forgottenUntilNs(id) : 0;
        return forgottenNs < dividend.exTimeNs() || dividends.find(dividend.id()) != null || isInAnyOrder()
                ? null
                : "the dividend of %s is too late for shard %d, which can no longer tell its fills apart up to %s: book it as cash movements"
                        .formatted(dividend.instrument(), state.progress.tag().shard(), Times.toInstant(forgottenNs));
    }

    /** {@code marks} takes each stock's price less its dividend, where the market has not yet given one. */
    public void payDue(long timeNs, Consumer<Tick> marks) {
        List<Entry> due = dividends.takeDue(timeNs);
        if (due.isEmpty()) {
            return;
        }
        due.forEach(
                entry -> state.splits.reach(entry.instrument(), entry.dividend().exTimeNs()));
        Map<Boolean, List<Entry>> byHeld = due.stream()
                .collect(Collectors.partitioningBy(entry -> !state.adjustments.isSettled(entry.instrument())));
        Objects.requireNonNull(byHeld.get(false)).forEach(dividends::forget);
        List<Entry> payable = Objects.requireNonNull(byHeld.get(true));
        Map<Boolean, List<Entry>> bySplit = payable.stream()
                .collect(Collectors.partitioningBy(entry -> isInAnyOrder()
                        && hasSplitSince(entry.instrument(), entry.dividend().exTimeNs())));
        pay(Objects.requireNonNull(bySplit.get(false)), false, true);
        Objects.requireNonNull(bySplit.get(true)).forEach(this::payInOldShares);
        for (Entry entry : payable) {
            payWhereStatementsLackedIt(entry);
            new OpeningDividends(state, effects)
                    .wentEx(
                            entry.instrument(),
                            entry.dividend(),
                            paidNs(entry),
                            dividends.valued(entry.instrument(), new DividendTotals(List.of(entry.dividend()))));
            if (state.versions.has(RuleChange.PAY_DATES)) {
                payOnAmendmentsSinceStatements(entry);
            }
            doubtIfTooLate(entry);
            doubtPriceAndOptions(entry);
            state.undated.paidDividend(entry.instrument(), entry.dividend().exTimeNs());
            state.statedActions.paid(entry.instrument(), entry.dividend());
            new EarlyPayments(state, effects).wentEx(entry.instrument(), entry.dividend());
            new ExMarks(state, marks).paying(entry, () -> dividends.markPaid(entry));
            state.payments.wentEx(entry.instrument(), entry.dividend().exTimeNs());
            new StatedShares(state).wentEx(entry.instrument(), entry.dividend().exTimeNs());
            new HiddenShares(state).wentEx(new Accrual(entry.dividend().exTimeNs(), entry.instrument()));
            if (entry.dividend().amount() < 0) {
                new HiddenShares(state)
                        .mayBePaidSooner(new Accrual(entry.dividend().exTimeNs(), entry.instrument()));
                endDoubtOfType(entry);
            }
        }
    }

    private void payWhereStatementsLackedIt(Entry entry) {
        Dividend dividend = entry.dividend();
        if (!state.cutOffs.coversAny(dividend.exTimeNs()) || !state.versions.has(RuleChange.ACCRUED_DIVIDENDS)) {
            return;
        }
        int currency = state.instruments.get(entry.instrument()).terms().currency();
        boolean hasPayDates = state.versions.has(RuleChange.PAY_DATES);
        BookEffect.LackedDividend.Judge judge = hasPayDates
                ? state.statedActions.judgeOf(dividend.exTimeNs(), dividends.payTimeOf(entry.instrument(), dividend))
                : new BreaksAsDividends(state).judgeOf(dividend.exTimeNs(), currency);
        if (judge == null) {
            return;
        }
        BitSet paying = new BitSet();
        paying.set(entry.instrument());
        effects.toHolders(new BookEffect.LackedDividend(
                entry.instrument(),
                dividend,
                dividends.valued(entry.instrument(), new DividendTotals(List.of(dividend))),
                currency,
                judge,
                state.statedActions.doubt(
                        hasPayDates ? Reason.Cause.NO_PAY_DATE : Reason.Cause.DIVIDEND_TWICE,
                        entry.instrument(),
                        dividend.exTimeNs()),
                state.recentFills.since(dividend.exTimeNs(), paying)));
    }

    /**
     * An opening, or a statement from after the pay date, includes the dividend only on the trades as they stood at its cut-off. What a
     * later bust or correction has changed is still owed.
     */
    private void payOnAmendmentsSinceStatements(Entry entry) {
        Dividend dividend = entry.dividend();
        long exTimeNs = dividend.exTimeNs();
        if (!state.cutOffs.coversAny(exTimeNs)) {
            return;
        }
        long paidNs = paidNs(entry);
        BitSet stated = state.statedActions.accounts(account -> state.ownership.owns(account)
                && state.cutOffs.coversCash(
                        account, state.history.of(account).openedNs() < exTimeNs ? paidNs : exTimeNs));
        stated.stream()
                .forEach(account -> state.postings.of(account).forEach(posting -> {
                    if (posting instanceof DatedPostings.Amended amended
                            && amended.isAfter(state.cutOffs.of(account).cashNs())
                            && amended.trade().timeNs() < exTimeNs) {
                        payOnAmendment(entry, amended.trade());
                    }
                }));
    }

    /** From when every statement has it. */
    private long paidNs(Entry entry) {
        long payTimeNs = dividends.payTimeOf(entry.instrument(), entry.dividend());
        return payTimeNs == 0 ? entry.dividend().exTimeNs() + Accrual.LONGEST_NS + 1 : payTimeNs;
    }

    /** A merger or a split between the trade and the ex time may have changed its shares, so that is flagged. */
    private void payOnAmendment(Entry entry, DatedPostings.Traded trade) {
        int stock = entry.instrument();
        if (trade.instrument() == stock && !hasSplitSince(stock, trade.timeNs())) {
            DividendPayment payment = payment(stock, List.of(entry.dividend()), false, true);
            BigDecimal owed =
                    payment.terms().worth(entry.dividend(), Quantity.toBigDecimal(trade.millionths()), trade.timeNs());
            effects.toAccount(trade.account(), new AccountEffect.Cash(payment.currency(), owed));
        } else if (state.names.instruments().survivor(trade.instrument()) == stock) {
            effects.toAccount(
                    trade.account(),
                    new AccountEffect.Noted(
                            state.statedActions.doubt(Reason.Cause.UNCLEAR_ORDER, stock, state.calendar.bodyNs())));
        }
    }

    /** A split that comes late changes what was held at the ex times after it. */
    public void around(int stock, long effectiveNs, Runnable split) {
        ExMarks marks = new ExMarks(state, tick -> new Ticks(state, effects).tick(tick));
        List<Entry> later = paidSince(stock, effectiveNs);
        // A price in the old shares has been lowered by amounts that are for the new ones.
        boolean lowersAgain = !later.isEmpty()
                && isInAnyOrder()
                && !state.adjustments.isSettled(stock)
                && marks.raiseOldMark(stock, effectiveNs, later);
        pay(later, true, true);
        split.run();
        pay(later, false, true);
        for (Entry entry : later) {
            if (isInAnyOrder()) {
                doubtPriceAndOptions(entry);
                state.payments.paid(stock, entry.dividend().exTimeNs());
                state.payments.wentEx(stock, entry.dividend().exTimeNs());
            }
        }
        ExMarks.lowerOverride(state, stock);
        if (lowersAgain) {
            marks.lower(stock, later.stream().map(Entry::dividend).toList());
        }
    }

    /** A bond's factor that comes late changes the coupons since its time. A statement may already have one of them. */
    public void aroundFactor(int bond, long effectiveNs, Runnable change) {
        List<Entry> later = paidSince(bond, effectiveNs);
        pay(later, true, true);
        change.run();
        pay(later, false, true);
        if (later.stream()
                .anyMatch(entry -> state.cutOffs.coversAny(entry.dividend().exTimeNs()))) {
            state.doubts.raiseOnAllWhoHaveHeld(bond, Reason.Cause.LATE_SPLIT, Phrase.of(Wording.FACTOR_AFTER_COUPON));
        }
    }

    private List<Entry> paidSince(int instrument, long timeNs) {
        return dividends.paid(instrument).stream()
                .filter(dividend -> dividend.exTimeNs() >= timeNs)
                .map(dividend -> new Entry(instrument, dividend))
                .toList();
    }

    /** What was held at the ex time is what was held at the next split, less the fills in between. */
    private void payInOldShares(Entry entry) {
        long exTimeNs = entry.dividend().exTimeNs();
        SplitHistory splits =
                Objects.requireNonNull(state.adjustments.of(entry.instrument()).splits());
        int era = splits.eraAt(exTimeNs);
        long lastOldNs = splits.conversions().get(era).effectiveNs() - 1;
        DividendPayment payment = payment(entry.instrument(), List.of(entry.dividend()), false, true);
        ClosedPasts pasts = state.statements.cutOffsOver(exTimeNs);
        effects.toHolders(new BookEffect.DividendsBeforeSplit(payment, era, lastOldNs, pasts));
        BitSet paying = new BitSet();
        paying.set(entry.instrument());
        takeBackOn(state.recentFills.between(exTimeNs, lastOldNs, paying), Map.of(entry.instrument(), payment), pasts);
        // A statement's break may have been the dividend, and an account that opened after the split has no old shares.
        if (state.cutOffs.coversAny(exTimeNs)) {
            state.doubts.raiseOnAllWhoHaveHeld(
                    entry.instrument(), Reason.Cause.LATE_DIVIDEND, Phrase.of(Wording.BEFORE_SPLIT_AND_STATEMENT));
        }
    }

    private void takeBackOn(List<RecentFills.Trade> fills, Map<Integer, DividendPayment> payments, ClosedPasts pasts) {
        effects.toFills(
                fills,
                fill -> new AccountEffect.DividendOnTrade(
                        Objects.requireNonNull(payments.get(fill.instrument())),
                        pasts.of(fill.account()),
                        Quantity.toBigDecimal(-fill.millionths()),
                        fill.timeNs()));
    }

    /** What was held at an ex time is what is held now, less the fills since. All share one search of the accounts. */
    private void pay(List<Entry> entries, boolean reversed, boolean movesCash) {
        if (entries.isEmpty()) {
            return;
        }
        Map<Integer, DividendPayment> payments = entries.stream()
                .collect(Collectors.groupingBy(
                        Entry::instrument, Collectors.mapping(Entry::dividend, Collectors.toList())))
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> payment(each.getKey(), each.getValue(), reversed, movesCash)));
        BitSet paying = new BitSet();
        payments.keySet().forEach(paying::set);
        long firstNs = entries.stream()
                .mapToLong(entry -> entry.dividend().exTimeNs())
                .min()
                .orElseThrow();
        ClosedPasts pasts = state.statements.cutOffsOver(firstNs);
        effects.toHolders(new BookEffect.DividendsDue(payments, pasts));
        takeBackOn(state.recentFills.since(firstNs, paying), payments, pasts);
    }

    private DividendPayment payment(int instrument, List<Dividend> chosen, boolean reversed, boolean movesCash) {
        return new DividendPayment(
                instrument,
                chosen,
                dividends.valued(instrument, new DividendTotals(chosen)),
                state.instruments.get(instrument).terms().currency(),
                reversed,
                state.versions.has(RuleChange.ACCRUED_DIVIDENDS),
                movesCash);
    }

    /** Doubts the instrument if fills since the ex time are no longer kept. */
    private void doubtIfTooLate(Entry entry) {
        if (state.recentFills.forgottenUntilNs(entry.instrument())
                >= entry.dividend().exTimeNs()) {
            state.doubts.raiseOnInstrument(
                    entry.instrument(),
                    StoredReason.of(Reason.Cause.LATE_DIVIDEND)
                            .withInstrument(entry.dividend().instrument())
                            .withInput(entry.dividend().id()));
            state.doubts.tieAllWhoHaveHeld(entry.instrument(), new Tie(entry.instrument(), Reason.Cause.LATE_DIVIDEND));
        }
    }

    /** Whether a clearing house may have adjusted the stock's options for this dividend. */
    public boolean mayAdjustOptions(int stock, Dividend dividend) {
        return lacksType(dividend) || callsForNewTerms(new Entry(stock, dividend));
    }

    /** Whether it probably has, which a large dividend suggests if it states no type. */
    public boolean probablyAdjustsOptions(int stock, Dividend dividend) {
        Entry entry = new Entry(stock, dividend);
        return callsForNewTerms(entry) || (lacksType(dividend) && isLarge(entry));
    }

    /** The reason that a contract gives, for a dividend that is special or {@linkplain #mayAdjustOptions may adjust options}. */
    public Phrase whyOptionsOwe(int stock, Dividend dividend) {
        return callsForNewTerms(new Entry(stock, dividend)) || !lacksType(dividend)
                ? Phrase.of(Wording.AFTER_DIVIDEND, Decimals.format(dividend.amount()))
                : OwedTerms.UNTYPED_DIVIDEND;
    }

    /** A row that takes a dividend back undoes whatever that one did to the options. */
    private boolean callsForNewTerms(Entry entry) {
        if (!state.versions.has(RuleChange.STATED_TYPES_OUTRANK_SIZE)) {
            return (entry.dividend().special() && state.versions.has(RuleChange.TERMS_FOR_EACH_ACTION))
                    || isLarge(entry);
        }
        int stock = entry.instrument();
        NumberedId takenBack = dividends.takenBackBy(entry.dividend());
        Entry target = takenBack == null ? null : dividends.find(takenBack);
        Dividend dividend = (target == null ? entry : target).dividend();
        long allSpecial = dividends
                .near(stock, dividend.exTimeNs(), 0)
                .filter(other -> other.special() && dividends.isLeft(stock, other))
                .mapToLong(Dividend::amount)
                .sum();
        return dividend.special()
                && (Math.max(Math.abs(dividend.amount()), allSpecial) >= LEAST_ADJUSTED_IN_USD
                        || state.instruments.get(stock).terms().currency() != Terms.USD);
    }

    private boolean isLarge(Entry entry) {
        Dividend dividend = entry.dividend();
        SplitHistory splits = state.adjustments.of(entry.instrument()).splits();
        long price = splits != null && isInAnyOrder() && hasSplitSince(entry.instrument(), dividend.exTimeNs())
                ? splits.price(splits.eraAt(dividend.exTimeNs()))
                : state.adjustments.marketMark(entry.instrument());
        return Math.abs(dividend.amount()) > price / LARGE_DIVIDENDS_IN_PRICE;
    }

    private void doubtPriceAndOptions(Entry entry) {
        Dividend dividend = entry.dividend();
        boolean callsForNewTerms = callsForNewTerms(entry);
        state.undatedPrices.paid(entry.instrument(), dividend, isLarge(entry));
        if (callsForNewTerms) {
            doubtOptions(entry);
        } else if (lacksType(dividend) && state.versions.has(RuleChange.STATED_DIVIDEND_TYPES)) {
            state.unadjusted.doubtAllOn(entry.instrument(), dividend.exTimeNs(), OwedTerms.UNTYPED_DIVIDEND);
        } else if (dividend.special()) {
            // The least amount for which options are adjusted does not apply to futures.
            state.unadjusted.owe(
                    new StockFutures(state).on(entry.instrument()),
                    dividend.exTimeNs(),
                    Phrase.of(Wording.AFTER_DIVIDEND, Decimals.format(dividend.amount())));
        }
    }

    private static boolean lacksType(Dividend dividend) {
        return dividend.amount() > 0 && !dividend.statesType();
    }

    /** The options owe no terms once every dividend of that ex time is known to be regular, or has been taken back. */
    private void endDoubtOfType(Entry entry) {
        int stock = entry.instrument();
        long exTimeNs = entry.dividend().exTimeNs();
        if (dividends.near(stock, exTimeNs, 0).noneMatch(other -> lacksType(other) && dividends.stands(stock, other))) {
            state.instruments
                    .optionsOn(state.names.instruments().survivor(stock))
                    .forEach(option -> state.owedTerms.withdrawUntyped(option, exTimeNs));
            if (dividends
                    .near(stock, exTimeNs, 0)
                    .noneMatch(other -> other.special() && dividends.stands(stock, other))) {
                new StockFutures(state)
                        .on(state.names.instruments().survivor(stock)).stream()
                                .forEach(future -> state.owedTerms.withdrawUntyped(future, exTimeNs));
            }
            new SpanFlags(state).withdrawUntyped(state.names.instruments().survivor(stock), exTimeNs);
        }
    }

    private void doubtOptions(Entry entry) {
        state.unadjusted.doubtAllOn(
                entry.instrument(),
                entry.dividend().exTimeNs(),
                Phrase.of(
                        Wording.AFTER_DIVIDEND, Decimals.format(entry.dividend().amount())));
    }
}
