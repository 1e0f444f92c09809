package org.shortfall.ledger.legacy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.shortfall.ledger.effects.Payment;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.Decimals;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * In version 5: a summary of the cash that may pay a dividend, and is no longer compared one by one. Of an account's amounts between two powers
 * of two it keeps the least and the greatest, both with the latest time. Cash passes for a dividend over a wider range than
 * that, so whatever one of the amounts might pay, one of those two might.
 */
public final class OldPayments implements Section {
    private static final Comparator<Payment> BY_AMOUNT = Comparator.comparing(Payment::amount);

    private final ByAccount<List<Payment>> accounts = new ByAccount<>(OldPayments::write, OldPayments::read);

    /** Cash that is dated ahead counts as of now, or its date would hide the others'. */
    public void add(Payment cash, long nowNs) {
        List<Payment> kept = new ArrayList<>();
        List<Payment> alike = new ArrayList<>(List.of(at(Math.min(cash.timeNs(), nowNs), cash)));
        of(cash.account()).forEach(old -> (areAlike(old, cash) ? alike : kept).add(old));
        long latestNs = alike.stream().mapToLong(Payment::timeNs).max().orElseThrow();
        alike.sort(BY_AMOUNT);
        kept.add(at(latestNs, alike.getFirst()));
        if (BY_AMOUNT.compare(alike.getFirst(), alike.getLast()) != 0) {
            kept.add(at(latestNs, alike.getLast()));
        }
        accounts.put(cash.account(), List.copyOf(kept));
    }

    public List<Payment> of(int account) {
        return Objects.requireNonNullElse(accounts.get(account), List.of());
    }

    public Stream<Payment> since(long timeNs) {
        return accounts.toList().stream()
                .flatMap(all -> all == null ? Stream.empty() : all.stream())
                .filter(cash -> cash.timeNs() >= timeNs);
    }

    private static boolean areAlike(Payment one, Payment other) {
        return one.currency() == other.currency()
                && one.isStated() == other.isStated()
                && one.amount().signum() == other.amount().signum()
                && units(one).bitLength() == units(other).bitLength();
    }

    private static BigInteger units(Payment cash) {
        return cash.amount().setScale(Decimals.PLACES).unscaledValue();
    }

    private static Payment at(long timeNs, Payment cash) {
        return new Payment(cash.account(), cash.currency(), cash.amount(), timeNs, cash.isStated());
    }

    private static void write(List<Payment> all, ByteWriter out) {
        out.varint(all.getFirst().account()).varint(all.size());
        all.forEach(cash -> out.signed(cash.currency())
                .bytes(units(cash).toByteArray())
                .i64(cash.timeNs())
                .bool(cash.isStated()));
    }

    private static List<Payment> read(ByteReader in) {
        int account = (int) in.varint();
        return Stream.generate(() -> new Payment(
                        account,
                        (int) in.signed(),
                        new BigDecimal(new BigInteger(in.bytes()), Decimals.PLACES),
                        in.i64(),
                        in.bool()))
                .limit(in.varint())
                .toList();
    }

    @Override
    public Items freeze() {
        return accounts.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        accounts.restore(item);
    }
}
