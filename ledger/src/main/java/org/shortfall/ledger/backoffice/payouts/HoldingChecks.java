package org.shortfall.ledger.backoffice.payouts;

import java.util.BitSet;
import java.util.List;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.core.Verdicts;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.effects.HoldingClaims;
import org.shortfall.ledger.effects.HoldingClaims.Claim;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Delivery;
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
                    .map(each -> claimOf(each.position(), (Delivery) each.input()))
                    .filter(claim -> state.instruments.isListed(claim.option()))
                    .toList();
            effects.claimed(account, new HoldingClaims(claims));
        });
    }

    private Claim claimOf(long position, Delivery delivery) {
        int option = state.names.instruments().idAt(delivery.option(), delivery.timeNs());
        SplitHistory splits = state.adjustments.of(option).splits();
        boolean isPresent = splits == null || splits.eraAt(delivery.timeNs()) == splits.presentEra();
        return new Claim(
                position,
                option,
                splits == null || isPresent ? HoldingClaims.PRESENT : splits.eraAt(delivery.timeNs()),
                delivery.contracts().toBigDecimal());
    }
}
