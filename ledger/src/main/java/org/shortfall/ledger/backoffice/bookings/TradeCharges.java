package org.shortfall.ledger.backoffice.bookings;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Side;
import org.shortfall.model.Trade;

/**
 * A trade has {@link Charges} of its own, and the first leg of a spread may also bear its summary's. The two are kept apart, so
 * a correction replaces only those of its own form. A summary's are the total of its legs', so an order's commission, its fees
 * and its interest are each booked from whichever form first states some.
 */
final class TradeCharges {
    /**
     * @param isFromSummaries by sort of charge
     * @param firsts by instrument
     * @param nextPlaces by instrument
     * @param busted the legs that are busted while others of their fill stand
     * @param seemWhole the latest of the other busted legs. One more leg of their fill may yet be reported
     */
    record Order(
            SortedMap<String, Boolean> isFromSummaries,
            SortedMap<String, WholeBusts.FirstFill> firsts,
            SortedMap<String, WholeBusts.Place> nextPlaces,
            List<ExecutionId> busted,
            List<ExecutionId> seemWhole) {
        /** No report says what one leg's share of a summary's charges was. */
        boolean isInDoubt() {
            return isFromSummaries.containsValue(true) && !busted.isEmpty();
        }

        /** Some venues give all their trades one OrderID. */
        void add(Trade fill) {
            seemWhole.forEach(this::bust);
            seemWhole.clear();
            if (firsts.size() <= ExecutionId.MOST_LEGS) {
                firsts.putIfAbsent(
                        fill.instrument(),
                        new WholeBusts.FirstFill(fill.exactQuantity().abs().millionths(), fill.timeNs()));
            }
        }

        /** An order of one instrument whose own reports are charged is spared the cost. */
        boolean needsPlaceOf(Trade fill) {
            return firsts.containsKey(fill.instrument())
                    && (firsts.size() > 1 || !isFromSummaries.containsValue(false));
        }

        void bust(ExecutionId leg) {
            if (busted.size() < MOST_BUSTED) {
                busted.add(leg);
            }
        }
    }

    /** What a trade's reports stated in the form that is not booked: the sum for each sort. */
    record PassedOver(SortedMap<String, BigDecimal> sums) {}

    /** An order with this many busted legs is no longer searched for whole fills, and stays in doubt. */
    private static final int MOST_BUSTED = 128;

    private final Sections state;
    private final Charges own;
    private final Charges ofSummaries;
    private final Notes<Order> orders;

    /** By trade, its order, if that has charges or is a spread. */
    private final Notes<String> orderOfTrade;

    private final Notes<PassedOver> passedOver;
    private final WholeBusts wholeBusts;

    TradeCharges(Sections state, Consumer<CashMovement> book, Consumer<CashMovement> bookLate) {
        this.state = state;
        own = new Charges(state, Charge.OF, book, bookLate);
        ofSummaries = new Charges(state, "summary's charges of ", book, bookLate);
        orders = new Notes<>(state.reports, "charged order ", Order.class);
        orderOfTrade = new Notes<>(state.reports, "order of trade ", String.class);
        passedOver = new Notes<>(state.reports, "passed over for ", PassedOver.class);
        wholeBusts = new WholeBusts(state.reports);
    }

    void noteNew(Execution trade) {
        own.noteNew(trade);
        ofSummaries.noteNew(trade);
    }

    void booked(Trade trade, boolean isLate) {
        own.booked(trade, isLate);
        ofSummaries.booked(trade, isLate);
    }

    void giveUp(Execution trade) {
        own.giveUp(trade);
        ofSummaries.giveUp(trade);
    }

    void reversed(Trade trade) {
        own.reversed(trade);
        ofSummaries.reversed(trade);
    }

    void doubt(ExecutionId id, Charge charge, Wording why) {
        own.doubt(id, charge, why);
    }

    Verdict take(Kept.Root root, Rank rank, ReportDetails details) {
        return ofForm(details).take(root, rank, toBook(root, rank, details));
    }

    void takeOfCorrection(Kept.Root root, Rank rank, ReportDetails details) {
        ofForm(details).takeOfCorrection(root, rank, toBook(root, rank, details));
    }

    private Charges ofForm(ReportDetails details) {
        return details.isOfSummary() ? ofSummaries : own;
    }

    /** The trade's order counts, whichever the report names. A correction that changes what the other form has booked is a doubt. */
    private List<Charge> toBook(Kept.Root root, Rank rank, ReportDetails details) {
        wholeBusts.noteSummary(root, details);
        String name = join(root, details.order());
        if (name == null) {
            return details.charges();
        }
        ExecutionId trade = (ExecutionId) root.original().id();
        Order order = order(trade, name);
        List<Charge> others = choose(order, details.charges(), details.isOfSummary());
        save(trade, name, order);
        if (!others.isEmpty()) {
            passOver(trade, others, rank.depth() > 0);
        }
        // NetMoney can't be compared with only a part of the charges.
        boolean isPart = !others.isEmpty();
        return details.charges().stream()
                .filter(charge ->
                        !others.contains(charge) && !(isPart && charge.kind().equals(Charge.TOTAL)))
                .toList();
    }

    private void passOver(ExecutionId trade, List<Charge> charges, boolean isCorrection) {
        PassedOver known = passedOver.of(trade);
        SortedMap<String, BigDecimal> before = known == null ? new TreeMap<>() : known.sums;
        SortedMap<String, BigDecimal> now = new TreeMap<>();
        charges.forEach(charge -> now.merge(sortOf(charge), charge.amount(), BigDecimal::add));
        if (isCorrection) {
            charges.stream()
                    .filter(charge -> before.getOrDefault(sortOf(charge), BigDecimal.ZERO)
                                    .compareTo(now.getOrDefault(sortOf(charge), BigDecimal.ZERO))
                            != 0)
                    .forEach(charge -> doubt(trade, charge, Wording.CHARGED_IN_OTHER_FORM));
        } else if (!before.keySet().containsAll(now.keySet())) {
            now.putAll(before);
            passedOver.put(trade, new PassedOver(now));
        }
    }

    /** Returns those of a sort that is the other form's. A charge of nothing chooses no form. */
    private static List<Charge> choose(Order order, List<Charge> stated, boolean isOfSummary) {
        stated.stream()
                .filter(charge ->
                        charge.amount().signum() != 0 && !charge.kind().equals(Charge.TOTAL))
                .forEach(charge -> order.isFromSummaries.putIfAbsent(sortOf(charge), isOfSummary));
        return stated.stream()
                .filter(charge -> order.isFromSummaries.getOrDefault(sortOf(charge), isOfSummary) != isOfSummary)
                .toList();
    }

    private static String sortOf(Charge charge) {
        return charge.kind().startsWith(Charge.FEE) ? Charge.FEE : charge.kind();
    }

    /** Returns the trade's order, which is the first that was named for it. */
    private @Nullable String join(Kept.Root root, @Nullable String named) {
        ExecutionId trade = (ExecutionId) root.original().id();
        String known = orderOfTrade.of(trade);
        if (known != null || named == null) {
            return known;
        }
        orderOfTrade.put(trade, named);
        // An order's first fills came with no sign of being legs.
        for (Side side : Side.values()) {
            Kept.Root first = state.reports.rootOf(OrderFill.firstFill(trade, named, side));
            if (first != null) {
                join(first, named);
            }
        }
        Order order = order(trade, named);
        order.add(root.original());
        if (order.needsPlaceOf(root.original())) {
            wholeBusts.notePlace(root.original(), order.nextPlaces);
        }
        if (root.booked() == null) {
            order.bust(trade);
        }
        choose(order, own.of(root.original()), false).stream()
                .filter(charge -> charge.amount().signum() != 0)
                .forEach(charge -> doubt(trade, charge, Wording.CHARGED_IN_OTHER_FORM));
        save(trade, named, order);
        return named;
    }

    /** Follows the first bust of a trade. */
    void busted(Trade original) {
        if (state.versions.has(RuleChange.FEES_WITH_THEIR_FILL) && original.id() instanceof ExecutionId trade) {
            String name = orderOfTrade.of(trade);
            if (name != null) {
                Order order = order(trade, name);
                order.bust(trade);
                save(trade, name, order);
            }
        }
    }

    private Order order(ExecutionId trade, String name) {
        Order known = orders.of(OrderFill.fromReports(trade, name));
        return known == null
                ? new Order(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>(), new ArrayList<>())
                : known;
    }

    private void save(ExecutionId trade, String name, Order order) {
        Order before = order(trade, name);
        boolean isNews = !order.equals(before) || order.busted.contains(trade);
        if (isNews && order.isInDoubt() && order.busted.size() < MOST_BUSTED) {
            order.seemWhole.addAll(order.busted);
            wholeBusts.removeFrom(order.busted, order.firsts);
            order.seemWhole.removeAll(order.busted);
            order.seemWhole
                    .subList(0, Math.max(0, order.seemWhole.size() - ExecutionId.MOST_LEGS))
                    .clear();
        }
        if (order.equals(before)) {
            return;
        }
        orders.put(OrderFill.fromReports(trade, name), order);
        int account = state.names.accounts().id(trade.account());
        Phrase charges = Phrase.of(
                Wording.CHARGES_OF_ORDER,
                name,
                trade.source(),
                trade.tradeDate().toString());
        if (before.isInDoubt() && !order.isInDoubt()) {
            state.doubts.end(account, Reason.Cause.REJECTED_REPORT, charges);
        } else if (order.isInDoubt() && !before.isInDoubt()) {
            state.doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.REJECTED_REPORT)
                            .withInput(charges)
                            .withDetail(Wording.PARTLY_BUSTED, trade.execId()));
        }
    }
}
