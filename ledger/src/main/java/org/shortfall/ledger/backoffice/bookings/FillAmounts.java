package org.shortfall.ledger.backoffice.bookings;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.shortfall.model.Quantity;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** Some fills' number, their total quantity and their quantity in each instrument. An amount is negative while a summary lacks it. */
final class FillAmounts {
    /** No instrument can have these names. */
    private static final String NUMBER = "\0";

    private static final String TOTAL = "";

    /** This bounds the work for each fill of a basket. To forget a spare amount can only raise a flag. */
    private static final int MOST_AMOUNTS = 66;

    private final SequencedMap<String, Long> amounts = new LinkedHashMap<>();

    /**
     * @param instrument empty if it is not known
     * @param sign 1 for a fill that has come, and -1 for one that is due
     */
    FillAmounts add(String instrument, Quantity size, int sign) {
        add(NUMBER, sign);
        return addQuantity(instrument, size, sign);
    }

    /** The same for a change to a fill that is counted already. */
    FillAmounts addQuantity(String instrument, Quantity size, int sign) {
        add(TOTAL, sign * size.millionths());
        if (!instrument.isEmpty()) {
            add(instrument, sign * size.millionths());
        }
        return this;
    }

    void addAll(FillAmounts others) {
        others.amounts.forEach(this::add);
    }

    FillAmounts negated() {
        FillAmounts negated = new FillAmounts();
        amounts.forEach((measure, amount) -> negated.add(measure, -amount));
        return negated;
    }

    /** A sum that would overflow stays as it was, and so keeps its sign. */
    private void add(String measure, long amount) {
        long before = amounts.getOrDefault(measure, 0L);
        long after = before + amount;
        if (after == 0) {
            amounts.remove(measure);
        } else if ((after < before) == (amount < 0)) {
            amounts.putLast(measure, after);
        }
    }

    boolean isShort() {
        return amounts.values().stream().anyMatch(amount -> amount < 0);
    }

    boolean isEmpty() {
        return amounts.isEmpty();
    }

    /** Takes what it lacks from these, and returns whether they had any of that. */
    boolean takeFrom(FillAmounts spare) {
        boolean hasTaken = false;
        for (String measure : List.copyOf(amounts.keySet())) {
            long taken = Math.min(-amounts.getOrDefault(measure, 0L), spare.amounts.getOrDefault(measure, 0L));
            if (taken > 0) {
                add(measure, taken);
                spare.add(measure, -taken);
                hasTaken = true;
            }
        }
        return hasTaken;
    }

    /** It leaves out the oldest spare amounts if there are too many. */
    ByteWriter writeTo(ByteWriter out) {
        List<String> forgotten = amounts.keySet().stream()
                .filter(measure -> amounts.getOrDefault(measure, 0L) > 0)
                .limit(Math.max(0, amounts.size() - MOST_AMOUNTS))
                .toList();
        forgotten.forEach(amounts::remove);
        out.varint(amounts.size());
        amounts.forEach((measure, amount) -> out.string(measure).signed(amount));
        return out;
    }

    static FillAmounts read(ByteReader in) {
        FillAmounts read = new FillAmounts();
        for (long left = in.varint(); left > 0; left--) {
            read.amounts.put(in.string(), in.signed());
        }
        return read;
    }
}
