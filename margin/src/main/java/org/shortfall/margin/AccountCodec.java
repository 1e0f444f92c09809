package org.shortfall.margin;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.shortfall.model.Method;

/**
 * An account as bytes. Equal accounts give equal bytes, whatever their histories.
 *
 * <pre>
 * account  = version, flags (1 portfolio, 2 incomplete, 4 past), count, balance..., count, lot..., [count, past...]
 * balance  = currency + 1, big
 * lot      = instrument less the one before, book x 2 + opened, zigzag quantity, [big, if the quantity is -2^63]
 * past     = instrument, book, split, big
 * big      = length, two's complement bytes
 * </pre>
 *
 * Every number is a base-128 varint.
 */
final class AccountCodec {
    private static final int VERSION = 1;
    private static final int PORTFOLIO = 1;
    private static final int INCOMPLETE = 2;
    private static final int PAST = 4;
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes = new byte[1024];
    private int length;
    private int lastInstrument;

    byte[] write(AccountState account) {
        length = 0;
        lastInstrument = 0;
        put(VERSION);
        put((account.method == Method.PORTFOLIO ? PORTFOLIO : 0)
                | (account.incomplete ? INCOMPLETE : 0)
                | (account.pastLots.all().isEmpty() ? 0 : PAST));
        List<Integer> currencies = account.currencies();
        put(currencies.size());
        for (int currency : currencies) {
            put(currency + 1L);
            putBig(account.cash(currency).amount());
        }
        put(account.lots.size());
        account.lots.forEachInOrder((instrument, book, opened, quantity) -> {
            put(instrument - lastInstrument);
            lastInstrument = instrument;
            put(2L * book + (opened ? 1 : 0));
            put(quantity << 1 ^ quantity >> 63);
            if (quantity == Lots.WIDE) {
                putBig(account.lots.exact(instrument, book, quantity));
            }
        });
        writePastLots(account.pastLots.all());
        return Arrays.copyOf(bytes, length);
    }

    private void writePastLots(Collection<PastLot> lots) {
        if (!lots.isEmpty()) {
            put(lots.size());
        }
        for (PastLot lot : lots) {
            put(lot.instrument());
            put(lot.book());
            put(lot.split());
            putBig(lot.quantity());
        }
    }

    static AccountState read(ByteBuffer in) {
        long version = get(in);
        if (version != VERSION) {
            throw new IllegalStateException("an account is stored in format " + version + ", not " + VERSION);
        }
        long flags = get(in);
        AccountState account = new AccountState((flags & PORTFOLIO) != 0 ? Method.PORTFOLIO : Method.RULES);
        account.incomplete = (flags & INCOMPLETE) != 0;
        for (long left = get(in); left > 0; left--) {
            account.cash(Math.toIntExact(get(in) - 1)).add(getBig(in));
        }
        readLots(in, account.lots);
        for (long left = (flags & PAST) == 0 ? 0 : get(in); left > 0; left--) {
            account.pastLots.put(new PastLot((int) get(in), (int) get(in), (int) get(in), getBig(in)));
        }
        return account;
    }

    private static void readLots(ByteBuffer in, Lots lots) {
        int instrument = 0;
        int count = Math.toIntExact(get(in));
        lots.makeRoomFor(Math.min(count, in.remaining()));
        for (int left = count; left > 0; left--) {
            instrument += Math.toIntExact(get(in));
            long bookAndOpened = get(in);
            int book = Math.toIntExact(bookAndOpened >>> 1);
            boolean opened = (bookAndOpened & 1) != 0;
            long zigzag = get(in);
            long quantity = zigzag >>> 1 ^ -(zigzag & 1);
            if (quantity == Lots.WIDE) {
                lots.set(instrument, book, opened, getBig(in));
            } else {
                lots.put(instrument, book, opened, quantity);
            }
        }
    }

    private void put(long value) {
        reserve(MAX_VARINT_BYTES);
        byte[] out = bytes;
        int at = length;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            out[at++] = (byte) (rest | 0x80);
        }
        out[at] = (byte) rest;
        length = at + 1;
    }

    private void putBig(BigInteger value) {
        byte[] digits = value.toByteArray();
        put(digits.length);
        reserve(digits.length);
        System.arraycopy(digits, 0, bytes, length, digits.length);
        length += digits.length;
    }

    private void reserve(int more) {
        if (length + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + more));
        }
    }

    private static long get(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private static BigInteger getBig(ByteBuffer in) {
        byte[] digits = new byte[Math.toIntExact(get(in))];
        in.get(digits);
        return new BigInteger(digits);
    }
}
