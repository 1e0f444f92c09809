package org.shortfall.ledger.backoffice.payouts;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.core.Verdicts;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.effects.HoldingClaims;
import org.shortfall.ledger.effects.HoldingClaims.Claim;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Delivery;
import org.shortfall.model.Quantity;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.HeldDeliveries;

/**
 * Asks the workers which waiting deliveries are for contracts that are held, since only they know. The answer changes no
 * state. It goes into the body's receipt, and the node that took the body journals it as {@link HeldDeliveries}.
 */
public record HoldingChecks(Sections state, Effects effects) {
    /** Ends a body. Any input for an account may have given it the contracts, or dismissed a delivery that stood in the way. */
    public void ask(Verdicts verdicts) {
        BitSet waiting = state.suspense.awaitingHoldings();
        if (waiting.isEmpty()) {
            return;
        }
        BitSet concerned = state.suspense.takeNewlyAwaitingHoldings();
        Map<Integer, List<RecentFills.Trade>> trades = tradesSinceDeliveriesOf(concerned);
        BitSet others = (BitSet) concerned.clone();
        for (int account : verdicts.accounts()) {
            if (account != Names.UNKNOWN) {
                concerned.set(account);
                others.clear(account);
            }
        }
        concerned.and(waiting);
        verdicts.setChecksOtherAccounts(others.intersects(waiting));
        concerned.stream().forEach(account -> {
            List<Claim> claims = state.suspense.waitingFor(Need.holding(account)).stream()
                    .map(each ->
                            claimOf(each.position(), (Delivery) each.input(), trades.getOrDefault(account, List.of())))
                    .filter(claim -> state.instruments.isListed(claim.option()))
                    .toList();
            effects.claimed(account, new HoldingClaims(claims));
        });
    }

    /**
     * A later sale does not undo what was held at a delivery's time. Searching for those is too slow for each fill of an account
     * that waits, so it is done only as it starts to. A trade at no price is a delivery or a lapse, which did use the contracts up.
     */
    private Map<Integer, List<RecentFills.Trade>> tradesSinceDeliveriesOf(BitSet accounts) {
        List<Delivery> deliveries = accounts.stream()
                .mapToObj(account -> state.suspense.waitingFor(Need.holding(account)))
                .flatMap(List::stream)
                .map(each -> (Delivery) each.input())
                .toList();
        if (deliveries.isEmpty() || !state.versions.has(RuleChange.DELIVERIES_JUDGED_AGAIN)) {
            return Map.of();
        }
        BitSet options = new BitSet();
        deliveries.stream()
                .mapToInt(this::optionOf)
                .filter(state.instruments::isListed)
                .forEach(options::set);
        long earliestNs = deliveries.stream().mapToLong(Delivery::timeNs).min().orElseThrow();
        return state.recentFills.since(earliestNs + 1, options).stream()
                .filter(trade -> trade.price() != 0 && accounts.get(trade.account()))
                .collect(Collectors.groupingBy(RecentFills.Trade::account));
    }

    private int optionOf(Delivery delivery) {
        return state.names.instruments().idAt(delivery.option(), delivery.timeNs());
    }

    private Claim claimOf(long position, Delivery delivery, List<RecentFills.Trade> trades) {
        int option = optionOf(delivery);
        SplitHistory splits = state.adjustments.of(option).splits();
        boolean isPresent = splits == null || splits.eraAt(delivery.timeNs()) == splits.presentEra();
        BigDecimal tradedSince = trades.stream()
                .filter(trade -> trade.instrument() == option && trade.timeNs() > delivery.timeNs())
                .filter(trade -> splits == null || splits.eraAt(trade.timeNs()) == splits.eraAt(delivery.timeNs()))
                .map(trade -> BigDecimal.valueOf(trade.millionths(), Quantity.PLACES))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        return new Claim(
                position,
                option,
                splits == null || isPresent ? HoldingClaims.PRESENT : splits.eraAt(delivery.timeNs()),
                delivery.contracts().toBigDecimal(),
                tradedSince);
    }
}
