package org.shortfall.client;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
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

    private static final BigDecimal CENT = new BigDecimal("0.01");

    private record Choice(BitSet members, BigDecimal sum) {}

    /**
     * @param paid those that the statement includes
     * @param rest what is left to book, as the custodian rounded each of those
     */
    record Match(List<Accrued> paid, BigDecimal rest) {
        /** Two that cancel out leave the same balance whether they have been paid or not. */
        List<Accrued> surelyPaid() {
            Set<BigDecimal> opposites = paid.stream()
                    .map(each -> each.amount().negate())
                    .filter(amount -> amount.signum() != 0)
                    .collect(Collectors.toCollection(TreeSet::new));
            return paid.stream()
                    .filter(each -> !opposites.contains(each.amount()))
                    .toList();
        }
    }

    /**
     * Null unless the statement agrees once some of them, or none, are left out.
     *
     * @param differences each way to take the stated balance less the booked one
     * @param rounding how large a difference is no break
     */
    @Nullable
    Match match(List<BigDecimal> differences, BigDecimal rounding) {
        Match exact = match(differences, rounding, BigDecimal.ZERO);
        return exact != null ? exact : match(differences, rounding, CENT);
    }

    private @Nullable Match match(List<BigDecimal> differences, BigDecimal rounding, BigDecimal forEachPaid) {
        BigDecimal total = all.stream().map(Accrued::amount).reduce(BigDecimal.ZERO, BigDecimal::add);
        List<Choice> choices = new ArrayList<>(List.of(new Choice(new BitSet(), BigDecimal.ZERO)));
        // The smallest choices come first, and each is tried both as the unpaid ones and as the paid ones.
        for (int i = 0; i < choices.size(); i++) {
            Choice choice = choices.get(i);
            for (boolean isUnpaid : List.of(true, false)) {
                int paid = isUnpaid ? all.size() - choice.members.cardinality() : choice.members.cardinality();
                // Even if none is paid, an earlier break may have been booked to a rounded balance.
                int rounded = all.isEmpty() ? 0 : Math.max(1, paid);
                BigDecimal allowed = rounding.add(forEachPaid.multiply(BigDecimal.valueOf(rounded)));
                for (BigDecimal difference : differences) {
                    BigDecimal rest = difference.add(isUnpaid ? choice.sum : total.subtract(choice.sum));
                    if (rest.abs().compareTo(allowed) <= 0) {
                        return new Match(
                                IntStream.range(0, all.size())
                                        .filter(index -> choice.members.get(index) != isUnpaid)
                                        .mapToObj(all::get)
                                        .toList(),
                                rest.abs().compareTo(rounding) <= 0 ? BigDecimal.ZERO : rest);
                    }
                }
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
     * Whether a break may be a dividend netted with other differences. One of under a hundredth of each is taken for interest or a
     * fee: an account that has those every day would otherwise never have a statement booked.
     */
    boolean mayExplainPartOf(BigDecimal change) {
        return all.stream()
                .anyMatch(each ->
                        change.abs().movePointRight(2).compareTo(each.amount().abs()) >= 0);
    }
}
