package org.shortfall.ledger.state;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Delivery;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.HeldDeliveries;

/**
 * Asks the workers which waiting deliveries are for contracts that are held, since only they know. The answer changes no
 * state. It goes into the body's receipt, and the node that took the body journals it as {@link HeldDeliveries}.
 */
record HoldingChecks(Sections state, Effects effects) {
    /** In place of an era, for a delivery that is dated after all of its option's splits. */
    private static final int PRESENT = -1;

    /** @param era the split that the delivery is dated before, or {@link #PRESENT} */
    private record Claim(long position, int option, int era, BigDecimal contracts) {}

    /** Ends a body. Any input for an account may have given it the contracts, or dismissed a delivery that stood in the way. */
    void ask(Verdicts verdicts) {
        BitSet waiting = state.suspense.awaitingHoldings();
        if (waiting.isEmpty()) {
            return;
        }
        BitSet concerned = state.suspense.takeNewlyAwaitingHoldings();
        for (int account : verdicts.accounts()) {
            if (account != Names.UNKNOWN) {
                concerned.set(account);
            }
        }
        concerned.and(waiting);
        concerned.stream().forEach(account -> {
            List<Claim> claims = state.suspense.waitingFor(Need.holding(account)).stream()
                    .map(each -> claimOf(each.position(), (Delivery) each.input()))
                    .filter(claim -> state.instruments.isListed(claim.option))
                    .toList();
            effects.judged(account, (book, id) -> {
                findHeld(claims, book, id, verdicts::addHeldDelivery);
                return Outcome.SAVED;
            });
        });
    }

    private Claim claimOf(long position, Delivery delivery) {
        int option = state.names.instruments().idAt(delivery.option(), delivery.timeNs());
        SplitHistory splits = state.adjustments.of(option).splits();
        boolean isPresent = splits == null || splits.eraAt(delivery.timeNs()) == splits.presentEra();
        return new Claim(
                position,
                option,
                splits == null || isPresent ? PRESENT : splits.eraAt(delivery.timeNs()),
                delivery.contracts().toBigDecimal());
    }

    /**
     * An option's claims are met oldest first, and none passes one that is not met. So two checks that overlap can't give
     * the same contracts to different deliveries. One in another era waits for the next check.
     */
    private static void findHeld(List<Claim> claims, Book book, int account, LongConsumer held) {
        Map<Integer, Claim> oldest = new HashMap<>();
        Map<Integer, BigDecimal> unclaimed = new HashMap<>();
        for (Claim claim : claims) {
            if (oldest.putIfAbsent(claim.option, claim) == null) {
                unclaimed.put(
                        claim.option,
                        claim.era == PRESENT
                                ? book.history().heldOrSettled(account, claim.option)
                                : book.history().heldBeforeSplit(account, claim.option, claim.era));
            }
            BigDecimal left = unclaimed.remove(claim.option);
            if (left != null
                    && claim.era == oldest.getOrDefault(claim.option, claim).era
                    && left.subtract(claim.contracts).signum() != -claim.contracts.signum()) {
                held.accept(claim.position);
                unclaimed.put(claim.option, left.subtract(claim.contracts));
            }
        }
    }
}
