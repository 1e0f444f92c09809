package org.shortfall.client;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.service.Inventory.Accrued;

/**
 * The dividends in one balance that no statement has included yet. An account has each from its ex time, and a custodian
 * may move the cash only on its pay date.
 */
record UnpaidDividends(List<Accrued> all) {
    /** Few are paid in one day. A longer search would also begin to explain a real break by chance. */
    private static final int MOST_CHOICES = 4096;

    private record Choice(BitSet members, BigDecimal sum) {}

    /**
     * Those that the statement includes, if it agrees once the rest are left out, and otherwise null.
     *
     * @param agreesWithout whether it agrees with the booked balance less this amount
     */
    @Nullable
    List<Accrued> paid(Predicate<BigDecimal> agreesWithout) {
        BigDecimal total = all.stream().map(Accrued::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
        List<Choice> choices = new ArrayList<>(List.of(new Choice(new BitSet(), BigDecimal.ZERO)));
        // The smallest choices come first, and each is tried both as the unpaid ones and as the paid ones.
        for (int i = 0; i < choices.size(); i++) {
            Choice choice = choices.get(i);
            boolean isUnpaid = agreesWithout.test(choice.sum);
            if (isUnpaid || agreesWithout.test(total.subtract(choice.sum))) {
                return IntStream.range(0, all.size())
                        .filter(index -> choice.members.get(index) != isUnpaid)
                        .mapToObj(all::get)
                        .toList();
            }
            for (int next = choice.members.length(); next < all.size() && choices.size() < MOST_CHOICES; next++) {
                BitSet members = (BitSet) choice.members.clone();
                members.set(next);
                choices.add(new Choice(members, choice.sum.add(all.get(next).amount())));
            }
        }
        return null;
    }

    /**
     * Whether a break may be a dividend netted with other differences, in either direction. One that is tiny beside each
     * dividend is not, as the other differences would then have had to match the dividend by chance.
     */
    boolean mayExplainPartOf(BigDecimal change) {
        return all.stream()
                .anyMatch(each -> change.abs()
                                .multiply(BigDecimal.TEN)
                                .compareTo(each.amount().abs())
                        >= 0);
    }
}
