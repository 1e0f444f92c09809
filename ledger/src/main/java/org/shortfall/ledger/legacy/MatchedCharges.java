package org.shortfall.ledger.legacy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Charges;
import org.shortfall.ledger.backoffice.bookings.Notes;
import org.shortfall.ledger.backoffice.bookings.RestatedCharges;
import org.shortfall.ledger.core.Versions;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Side;
import org.shortfall.model.Trade;

/**
 * How version 5 books the charges of an order that has both summaries and fills. A summary's lie on its first leg, and the legs of
 * one fill are matched by their figures. It still applies to the trades that it has noted.
 */
public final class MatchedCharges {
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

    /** An order with this many busted legs is no longer searched for whole fills, and stays in doubt. */
    private static final int MOST_BUSTED = 128;

    private final Sections state;
    private final Charges own;
    private final Notes<Order> orders;

    /** By trade, its order, if that has charges or is a spread. */
    private final Notes<String> orderOfTrade;

    private final RestatedCharges restated;
    private final WholeBusts wholeBusts;

    public MatchedCharges(Sections state, Charges own) {
        this.state = state;
        this.own = own;
        orders = new Notes<>(state.reports, "charged order ", Order.class);
        orderOfTrade = new Notes<>(state.reports, "order of trade ", String.class);
        restated = new RestatedCharges(state.reports, own);
        wholeBusts = new WholeBusts(state.reports);
    }

    public boolean appliesTo(Trade trade) {
        return !state.versions.has(RuleChange.DECLARED_SPREADS)
                || (hasBeenUpgraded() && orderOfTrade.of((ExecutionId) trade.id()) != null);
    }

    /** Whether version 5 may have booked this trade's charges from a report in another form. */
    public boolean mayHaveCharged(Execution trade, String order, boolean isOfSummary) {
        Versions.Upgrade upgrade = state.versions.upgrade().orElse(null);
        if (upgrade == null) {
            return false;
        }
        Collection<Boolean> forms = order(trade.id(), order).isFromSummaries.values();
        if (OrderSummary.isTotal(trade)) {
            return !forms.isEmpty();
        }
        // A summary's legs may have other OrderIDs, and version 5 kept no record of the day's charged fills.
        return forms.contains(!isOfSummary) || (OrderSummary.is(trade) && trade.timeNs() <= upgrade.timeNs());
    }

    private boolean hasBeenUpgraded() {
        return state.versions.upgrade().isPresent();
    }

    /** The trade's order counts, whichever the report names. A correction that changes what the other form has booked is a doubt. */
    public List<Charge> toBook(Kept.Root root, Rank rank, ReportDetails details) {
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
            restated.passOver(trade, others, rank.depth() > 0);
        }
        // NetMoney can't be compared with only a part of the charges.
        boolean isPart = !others.isEmpty();
        return details.charges().stream()
                .filter(charge ->
                        !others.contains(charge) && !(isPart && charge.kind().equals(Charge.TOTAL)))
                .toList();
    }

    /** Returns those of a sort that is the other form's. A charge of nothing chooses no form. */
    private static List<Charge> choose(Order order, List<Charge> stated, boolean isOfSummary) {
        stated.stream()
                .filter(charge ->
                        charge.amount().signum() != 0 && !charge.kind().equals(Charge.TOTAL))
                .forEach(charge -> order.isFromSummaries.putIfAbsent(charge.sort(), isOfSummary));
        return stated.stream()
                .filter(charge -> order.isFromSummaries.getOrDefault(charge.sort(), isOfSummary) != isOfSummary)
                .toList();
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
                .forEach(charge -> own.doubt(trade, charge, Wording.CHARGED_IN_OTHER_FORM));
        save(trade, named, order);
        return named;
    }

    /** Follows the first bust of a trade. */
    public void busted(Trade original) {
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
