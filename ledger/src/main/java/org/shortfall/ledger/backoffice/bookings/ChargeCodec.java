package org.shortfall.ledger.backoffice.bookings;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.model.Charge;
import org.shortfall.model.Decimals;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Smile;

/** The stored form of the three notes that each charged fill leaves. The general encoding of notes costs several times the fill itself. */
final class ChargeCodec {
    /** No note in the general encoding, which version 5 uses, begins with this. */
    private static final int COMPACT = 0;

    // The bits of an order's first byte. Version 6 has only the first.
    private static final int HAS_FILLS = 1;
    private static final int HAS_NETS = 2;

    private static final OrderCharges.Form[] FORMS = OrderCharges.Form.values();

    private ChargeCodec() {}

    static ByteWriter write(Charges.Standing standing, ByteWriter out) {
        Rank rank = standing.rank();
        out.u8(COMPACT)
                .bool(standing.isPaid())
                .signed(rank.order())
                .varint(rank.depth())
                .string(rank.name());
        for (Charge charge : standing.charges()) {
            write(charge.amount(), out.string(charge.kind()).string(charge.currency()));
        }
        return out;
    }

    static Charges.Standing readStanding(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        if (in.u8() != COMPACT) {
            return Smile.decode(bytes, Charges.Standing.class);
        }
        boolean isPaid = in.bool();
        Rank rank = new Rank(in.signed(), (int) in.varint(), in.string());
        List<Charge> charges = new ArrayList<>();
        while (in.remaining() > 0) {
            charges.add(new Charge(in.string(), in.string(), readAmount(in)));
        }
        return new Charges.Standing(charges, rank, isPaid);
    }

    static ByteWriter write(OrderCharges.Order order, ByteWriter out) {
        out.u8((order.hasFills() ? HAS_FILLS : 0) | (order.hasNets() ? HAS_NETS : 0))
                .signed(order.chargedSummaries());
        order.bySort()
                .forEach((sort, booked) ->
                        write(booked.sum(), out.string(sort).u8(Arrays.binarySearch(FORMS, booked.form()))));
        return out;
    }

    static OrderCharges.Order readOrder(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int bits = in.u8();
        int chargedSummaries = (int) in.signed();
        SortedMap<String, OrderCharges.Booked> bySort = new TreeMap<>();
        while (in.remaining() > 0) {
            bySort.put(in.string(), new OrderCharges.Booked(in.choice("a form of charges", FORMS), readAmount(in)));
        }
        return new OrderCharges.Order(bySort, (bits & HAS_FILLS) != 0, chargedSummaries, (bits & HAS_NETS) != 0);
    }

    /** An order's id may be empty, and a note may not. */
    static ByteWriter writeOrderId(byte[] utf8, int from, int length, ByteWriter out) {
        return out.varint(length).raw(utf8, from, length);
    }

    static byte[] encodeOrderId(String order) {
        return new ByteWriter().string(order).toArray();
    }

    static String readOrderId(byte[] bytes) {
        return new ByteReader(bytes).string();
    }

    private static void write(BigDecimal amount, ByteWriter out) {
        out.bytes(amount.setScale(Decimals.PLACES).unscaledValue().toByteArray());
    }

    private static BigDecimal readAmount(ByteReader in) {
        return new BigDecimal(new BigInteger(in.bytes()), Decimals.PLACES);
    }
}
