package org.shortfall.ledger.effects;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.shortfall.margin.engine.Book;

/** Asks an account's worker which of its waiting deliveries are for contracts that it holds. It changes nothing. */
public record HoldingClaims(List<Claim> claims) implements Effect {
    /** In place of an era, for a delivery that is dated after all of its option's splits. */
    public static final int PRESENT = -1;

    /**
     * One waiting delivery. Its era is the split that it is dated before, or {@link #PRESENT}.
     *
     * @param tradedSince what the account's later trades in that era have added, which it may do without
     */
    public record Claim(long position, int option, int era, BigDecimal contracts, BigDecimal tradedSince) {
        boolean isMetBy(BigDecimal held) {
            return Stream.of(held, held.subtract(tradedSince))
                    .anyMatch(each -> each.subtract(contracts).signum() != -contracts.signum());
        }
    }

    /**
     * Returns the positions of the claims that are met. An option's are met oldest first, and none passes one that is not met. So two
     * checks that overlap can't give the same contracts to different deliveries. One in another era waits for the next check.
     */
    public List<Long> findHeld(Book book, int account) {
        List<Long> held = new ArrayList<>();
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
            if (left != null && claim.era == oldest.getOrDefault(claim.option, claim).era && claim.isMetBy(left)) {
                held.add(claim.position);
                unclaimed.put(claim.option, left.subtract(claim.contracts));
            }
        }
        return held;
    }
}
