package org.shortfall.ledger.backoffice.statements;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.actions.Payouts;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Paid;
import org.shortfall.ledger.backoffice.statements.DatedPostings.PaidLate;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Posting;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Traded;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.accounts.PastLot;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Accrual;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Quantity;
import org.shortfall.model.TradeDays;
import org.shortfall.protocol.service.Inventory;

/**
 * All that some accounts have had since a cut-off, which it can take back out of copies of them. Trades are netted as
 * they come, so it grows with the holdings traded and not with the fills. It is for one thread at a time.
 */
public final class LaterPostings implements PostingSink {
    private final long cutOffNs;
    private final IntPredicate chosen;
    private final FrozenMarket market;
    private final Map<Integer, Adjustment> adjustments;
    private final Map<Integer, Long> settledNs;
    private final Map<Integer, PaidDividends> dividends;
    private final InstrumentNames names;

    /** Each account here starts with nothing, and takes the later postings. */
    private final Book net = new Book();

    private final Map<Integer, List<Traded>> inOldShares = new HashMap<>();
    private final Map<Integer, List<Traded>> amendments = new HashMap<>();
    private final Map<Integer, List<Traded>> amendedTrades = new HashMap<>();
    private final Map<Integer, List<Paid>> paidLate = new HashMap<>();

    private final BitSet redefined;

    /** The accounts that {@link #undo} may not take back exactly. */
    private final BitSet inexact = new BitSet();

    /** The same, where the cause is a merger. */
    private final BitSet merged = new BitSet();

    private boolean hasInstruments;

    public LaterPostings(
            long cutOffNs,
            IntPredicate chosen,
            FrozenMarket market,
            Map<Integer, Adjustment> adjustments,
            Map<Integer, Long> settledNs,
            Map<Integer, PaidDividends> dividends,
            BitSet redefined,
            InstrumentNames names) {
        this.redefined = redefined;
        this.dividends = dividends;
        this.names = names;
        this.cutOffNs = cutOffNs;
        this.chosen = chosen;
        this.market = market;
        this.adjustments = adjustments;
        this.settledNs = settledNs;
    }

    @Override
    public long cutOffNs() {
        return cutOffNs;
    }

    @Override
    public boolean wants(int account) {
        return chosen.test(account);
    }

    @Override
    public void add(Posting posting, InstrumentNames then) {
        int instrument = DatedPostings.instrumentOf(posting);
        if (instrument == Names.UNKNOWN || then.generationOf(instrument) == names.generationOf(instrument)) {
            add(posting);
        }
    }

    public void add(Posting posting) {
        if (!posting.isAfter(cutOffNs) || !chosen.test(posting.account())) {
            return;
        }
        if (!hasInstruments) {
            hasInstruments = true;
            market.catalogue()
                    .forEach(each -> net.defineInstrument(
                            each.id(), market.listing(each.id()).terms(), 0));
        }
        net.defineAccount(posting.account(), Method.RULES);
        switch (posting) {
            case Traded trade -> add(trade);
            case Amended amended -> {
                add(amended.trade());
                amendedTrades
                        .computeIfAbsent(amended.account(), _ -> new ArrayList<>())
                        .add(amended.trade());
                if (hasHadActionSince(amended.trade())) {
                    inexact.set(amended.account());
                }
                List<Traded> all = amendments.computeIfAbsent(amended.account(), _ -> new ArrayList<>());
                all.add(amended.trade());
                // The statement can't allow for one that was made later, so it must explain no difference. The
                // holding's breaks are still held back, as the statement may have a correction that this replaced.
                if (amended.dating() == DatedPostings.Dating.STATED) {
                    all.add(amended.trade().opposite());
                }
            }
            case Paid paid -> addCash(paid);
            case PaidLate(Paid paid, long _) -> {
                addCash(paid);
                if (!paid.isAfter(cutOffNs)) {
                    paidLate.computeIfAbsent(paid.account(), _ -> new ArrayList<>())
                            .add(paid);
                }
            }
        }
    }

    private void addCash(Paid paid) {
        net.addCash(paid.account(), paid.currency(), paid.amount());
        if (TradeDays.isBackdated(paid.timeNs(), paid.tradeDay(), cutOffNs)) {
            inexact.set(paid.account());
        }
    }

    private void add(Traded recorded) {
        if (recorded.millionths() == 0) {
            return;
        }
        Traded trade = new Traded(
                recorded.account(),
                recorded.book(),
                names.survivor(recorded.instrument()),
                recorded.millionths(),
                recorded.price(),
                recorded.timeNs(),
                recorded.dated());
        if (trade.dated() != null && trade.dated().straddles(cutOffNs)) {
            inexact.set(trade.account());
        }
        if (redefined.get(recorded.instrument())) {
            inexact.set(trade.account());
        }
        if (hasMerged(trade.instrument())) {
            merged.set(trade.account());
        }
        SplitHistory splits = adjustmentOf(trade.instrument()).splits();
        if (splits == null || splits.eraAt(trade.timeNs()) == splits.presentEra()) {
            net.fill(trade.account(), trade.book(), trade.instrument(), trade.millionths(), trade.price());
            addDividends(
                    net,
                    trade.account(),
                    trade.instrument(),
                    paid -> paid.onLot(Quantity.toBigDecimal(trade.millionths()), trade.timeNs()));
        } else {
            inOldShares.computeIfAbsent(trade.account(), _ -> new ArrayList<>()).add(trade);
        }
    }

    /** A statement then has a fraction, a multiplier, a settlement or an unpaid dividend that depends on whether it allows for an amendment. */
    private boolean hasHadActionSince(Traded trade) {
        return IntStream.of(trade.instrument(), names.survivor(trade.instrument()))
                .anyMatch(id -> {
                    SplitHistory splits = adjustmentOf(id).splits();
                    PaidDividends paid = dividends.get(id);
                    return (adjustmentOf(id).settlement() != null && !wasSettled(id))
                            || (splits != null && splits.eraAt(trade.timeNs()) != splits.presentEra())
                            || (paid != null && paid.totals().latestNs() > trade.timeNs());
                });
    }

    /** Whether the stock has bought or been bought since the cut-off. */
    public boolean hasMerged(int instrument) {
        return names.hasBoughtSince(names.survivor(instrument), cutOffNs);
    }

    /** Whether a merger, a change of terms or an amendment across an action may have left a difference in what {@link #undo} made of the account. */
    public boolean isInexact(int account) {
        return inexact.get(account) || merged.get(account);
    }

    public boolean isInexactApartFromMergers(int account) {
        return inexact.get(account);
    }

    /** The account's later busts and corrections, as a statement that knew of them would count them. */
    public List<Inventory.Amendment> amendmentsOf(int account, Names books, PayDates payDates) {
        Stream<Inventory.Amendment> cash = paidLate.getOrDefault(account, List.of()).stream()
                .map(paid -> ofCash(nameOfCurrency(paid.currency()), paid.amount()));
        return Stream.concat(
                        amendments.getOrDefault(account, List.of()).stream()
                                .flatMap(trade -> asOfTheCutOff(trade, books.name(trade.book()), payDates)),
                        cash)
                .toList();
    }

    private String nameOfCurrency(int currency) {
        return currency == Terms.USD ? Instrument.BASE_CURRENCY : names.name(currency);
    }

    private static Inventory.Amendment ofCash(String currency, BigDecimal amount) {
        return new Inventory.Amendment("", currency, BigDecimal.ZERO, currency, amount);
    }

    private Stream<Inventory.Amendment> asOfTheCutOff(Traded trade, String book, PayDates payDates) {
        int instrument = names.survivor(trade.instrument());
        Terms terms = market.listing(instrument).terms();
        Adjustment adjustment = adjustmentOf(instrument);
        BigDecimal traded = Quantity.toBigDecimal(trade.millionths());
        BigDecimal quantity =
                adjustment.splits() == null ? traded : adjustment.splits().quantityAt(cutOffNs, traded, trade.timeNs());
        BigDecimal cash =
                traded.multiply(terms.multiplier().toBigDecimal()).multiply(Decimals.toBigDecimal(-trade.price()));
        PaidDividends paid = dividends.get(instrument);
        if (paid != null) {
            cash = cash.add(paid.onLot(traded, trade.timeNs())).subtract(paid.onLot(quantity, cutOffNs));
        }
        for (Map.Entry<Accrual, BigDecimal> due : accruedBy(trade, payDates).entrySet()) {
            cash = cash.subtract(payDates.unpaidAt(due.getKey(), due.getValue(), cutOffNs));
        }
        if (adjustment.settlement() != null && wasSettled(instrument)) {
            cash = cash.add(adjustment.settlement().proceeds(quantity));
            quantity = BigDecimal.ZERO;
        }
        String currency = nameOfCurrency(terms.currency());
        return terms.kind() == Kind.FX
                ? Stream.of(ofCash(names.name(instrument), Rules.units(terms, quantity)), ofCash(currency, cash))
                : Stream.of(
                        new Inventory.Amendment(book, names.nameAt(instrument, cutOffNs), quantity, currency, cash));
    }

    public boolean wasSettled(int instrument) {
        return adjustmentOf(instrument).settlement() != null && settledNs.getOrDefault(instrument, 0L) <= cutOffNs;
    }

    /** Takes a copy of the account, which {@code scratch} knows as {@code copy}, back to the cut-off. */
    public void undo(int account, Book scratch, int copy) {
        for (Lot lot : scratch.history().settledLots(copy)) {
            Settlement settlement = adjustmentOf(lot.instrument()).settlement();
            if (settlement != null && !wasSettled(lot.instrument())) {
                add(scratch, copy, lot, lot.quantity());
                scratch.addCash(
                        copy,
                        settlement.currency(),
                        settlement.proceeds(lot.quantity()).negate());
            }
        }
        if (net.hasAccount(account)) {
            undoPostings(account, scratch, copy);
        }
        undoSplits(account, scratch, copy);
        for (Lot lot : scratch.holdings(copy).lots()) {
            if (market.listing(lot.instrument()).terms().kind() == Kind.FX) {
                BigDecimal units = Rules.units(market.listing(lot.instrument()).terms(), lot.quantity());
                add(scratch, copy, lot, lot.quantity().negate());
                scratch.addCash(copy, lot.instrument(), units);
            }
        }
        if (!dividends.isEmpty()) {
            scratch.holdings(copy)
                    .lots()
                    .forEach(lot -> addDividends(
                            scratch,
                            copy,
                            lot.instrument(),
                            paid -> paid.onLot(lot.quantity(), cutOffNs).negate()));
        }
    }

    /** Gives back what later amendments took from the dividends that the account was owed at the cut-off. */
    public void undoAccruals(int account, Book scratch, int copy, PayDates payDates) {
        for (Traded trade : amendedTrades.getOrDefault(account, List.of())) {
            // The last argument keeps every earlier accrual.
            accruedBy(trade, payDates)
                    .forEach((accrual, amount) ->
                            scratch.history().accrue(copy, accrual, amount.negate(), accrual.exTimeNs()));
        }
    }

    /** The trade's share of each dividend that had gone ex by the cut-off. */
    private Map<Accrual, BigDecimal> accruedBy(Traded trade, PayDates payDates) {
        Map<Accrual, BigDecimal> shares = new HashMap<>();
        PaidDividends paid = dividends.get(trade.instrument());
        if (paid != null) {
            payDates.exBetween(trade.instrument(), trade.timeNs(), cutOffNs)
                    .forEach(dividend -> shares.merge(
                            new Accrual(dividend.exTimeNs(), trade.instrument()),
                            paid.worth(dividend, Quantity.toBigDecimal(trade.millionths()), trade.timeNs()),
                            BigDecimal::add));
        }
        return shares;
    }

    private void addDividends(Book book, int account, int instrument, Function<PaidDividends, BigDecimal> owed) {
        PaidDividends paid = dividends.get(instrument);
        if (paid != null) {
            book.addCash(account, market.listing(instrument).terms().currency(), owed.apply(paid));
        }
    }

    private void undoPostings(int account, Book scratch, int copy) {
        Holdings later = net.holdings(account);
        later.cash().forEach((currency, amount) -> scratch.addCash(copy, currency, amount.negate()));
        later.lots().forEach(lot -> add(scratch, copy, lot, lot.quantity().negate()));
        for (Traded trade : inOldShares.getOrDefault(account, List.of())) {
            SplitHistory splits = adjustmentOf(trade.instrument()).splits();
            int era = splits == null ? 0 : splits.eraAt(trade.timeNs());
            List<BigDecimal> byEra = payouts(trade.instrument())
                    .trade(scratch, copy, trade.book(), era, -trade.millionths(), trade.price());
            addDividends(scratch, copy, trade.instrument(), paid -> paid.onTrade(byEra, trade.timeNs()));
        }
        // A later trade in an instrument that was already settled went straight into cash. Undoing it has left a lot,
        // which must be settled in the same way.
        for (Lot lot : scratch.holdings(copy).lots()) {
            Settlement settlement = adjustmentOf(lot.instrument()).settlement();
            if (settlement != null && wasSettled(lot.instrument())) {
                settlement.close(scratch, copy, lot.book());
            }
        }
    }

    /** With every later trade gone, a lot that a later split converted is just what it was before that split. */
    private void undoSplits(int account, Book scratch, int copy) {
        List<Lot> fromMergers = new ArrayList<>();
        for (PastLot past : scratch.history().pastLots(copy)) {
            SplitHistory splits = adjustmentOf(past.instrument()).splits();
            if (splits != null && past.split() >= splits.eraAt(cutOffNs)) {
                payouts(past.instrument()).takeBack(scratch, copy, past);
                if (past.split() == splits.eraAt(cutOffNs)) {
                    scratch.setQuantity(copy, past.book(), past.instrument(), past.quantity());
                }
                if (past.split() == splits.presentEra() - 1 && !names.survives(past.instrument())) {
                    long ratioNs = splits.conversions().getLast().effectiveNs();
                    BigDecimal moved = splits.quantityAt(Long.MAX_VALUE, past.quantity(), ratioNs - 1);
                    int buyer = names.survivor(past.instrument());
                    fromMergers.add(new Lot(buyer, past.book(), moved));
                    addDividends(
                            scratch,
                            copy,
                            buyer,
                            paid -> paid.onLot(moved, ratioNs).negate());
                    merged.set(account);
                }
            } else if (splits != null) {
                payouts(past.instrument()).takeBackRounding(scratch, copy, past);
            }
        }
        fromMergers.forEach(lot -> add(scratch, copy, lot, lot.quantity().negate()));
    }

    private static void add(Book scratch, int copy, Lot lot, BigDecimal change) {
        BigDecimal held = scratch.quantity(copy, lot.book(), lot.instrument());
        scratch.setQuantity(copy, lot.book(), lot.instrument(), held.add(change));
    }

    private Payouts payouts(int instrument) {
        return new Payouts(
                instrument,
                market.listing(instrument).terms().currency(),
                adjustmentOf(instrument).payouts());
    }

    private Adjustment adjustmentOf(int instrument) {
        return adjustments.getOrDefault(instrument, Adjustment.NONE);
    }
}
