package org.shortfall.margin.accounts;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Accrual;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;

/**
 * An account as bytes. Equal accounts give equal bytes, whatever their histories.
 *
 * <pre>
 * account  = version, flags (1 portfolio, 2 incomplete, 4 past, 8 fractions, 16 provenance, 32 house, 64 accruals,
 *            128 ties), [house multiplier], [schedule], count, balance..., count, lot..., [count, past...], [provenance], [count, accrual...],
 *            [count, tie...]
 * tie      = instrument, cause
 * accrual  = ex time, instrument, big with all the decimals of cash
 * balance  = currency + 1, big
 * lot      = instrument less the one before, book x 2 + opened, zigzag quantity, [big, if the quantity is -2^63]
 * doubt    = cause as text, instrument, name, time, position, [input]. With flag 256, a count and these follow the cash
 * taken    = position, currency + 1, ex time, instrument. With flag 512, a count and these come last
 * past     = instrument, book, split, big
 * provenance = count, fingerprint less the one before..., count, (instrument, book, zigzag price)...,
 *            count, (instrument, book, big in millionths)...
 * big      = length, two's complement bytes
 * </pre>
 *
 * Every number is a base-128 varint. Cash counts hundred-millionths, and quantities are whole. In an account with
 * fractions, each big has all the decimals that it could have, and a lot's book and flag are doubled again, plus one if
 * its quantity is in millionths.
 */
public final class AccountCodec {
    private static final int VERSION = 1;
    private static final int DOUBTS = 256;
    private static final int TAKEN_BREAKS = 512;
    private static final int PORTFOLIO = 1;
    private static final int INCOMPLETE = 2;
    private static final int PAST = 4;
    private static final int FRACTIONS = 8;
    private static final int PROVENANCE = 16;
    private static final int SCHEDULE = 1024;
    private static final int HOUSE = 32;
    private static final int ACCRUALS = 64;
    private static final int TIES = 128;
    private static final int MAX_VARINT_BYTES = 10;
    /** In each byte of a varint, the bit that says that another follows. */
    private static final long MORE = 0x8080808080808080L;

    private static final List<Reason.Cause> CAUSES = List.of(Reason.Cause.values());
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes = new byte[1024];
    private long[] order = {};
    private int length;
    private int lastInstrument;

    public byte[] write(AccountState account) {
        length = 0;
        lastInstrument = 0;
        boolean fractions = hasFractions(account);
        put(VERSION);
        put((account.method == Method.PORTFOLIO ? PORTFOLIO : 0)
                | (account.incomplete ? INCOMPLETE : 0)
                | (account.houseMultiplier == Decimals.ONE ? 0 : HOUSE)
                | (account.provenance().doubts().isEmpty() ? 0 : DOUBTS)
                | (account.provenance().takenBreaks.isEmpty() ? 0 : TAKEN_BREAKS)
                | (account.schedule == null ? 0 : SCHEDULE)
                | (fractions ? FRACTIONS : 0)
                | (account.provenance().isEmptyButForAccruals() ? 0 : PROVENANCE)
                | (account.provenance().accruals.isEmpty() ? 0 : ACCRUALS)
                | (account.ties().isEmpty() ? 0 : TIES)
                | (account.provenance().pastLots.isEmpty() ? 0 : PAST));
        if (account.houseMultiplier != Decimals.ONE) {
            put(account.houseMultiplier);
        }
        if (account.schedule != null) {
            putBytes(account.schedule.getBytes(StandardCharsets.UTF_8));
        }
        List<Integer> currencies = account.currencies();
        put(currencies.size());
        for (int currency : currencies) {
            put(currency + 1L);
            putBig(account.cash(currency).amount(), cashPlaces(fractions));
        }
        write(account.provenance().doubts());
        put(account.lots.size());
        if (order.length <= account.lots.size()) {
            order = new long[2 * account.lots.size() + 1];
        }
        account.lots.forEachInOrder(order, (instrument, book, opened, quantity) -> {
            put(instrument - lastInstrument);
            lastInstrument = instrument;
            long bookAndOpened = 2L * book + (opened ? 1 : 0);
            boolean inMillionths = quantity != Lots.WIDE && quantity % Quantity.ONE != 0;
            put(fractions ? 2 * bookAndOpened + (inMillionths ? 1 : 0) : bookAndOpened);
            if (quantity == Lots.WIDE) {
                putWide(account.lots.exact(instrument, book, quantity), fractions);
            } else {
                putZigzag(inMillionths ? quantity : quantity / Quantity.ONE);
            }
        });
        writePastLots(account.provenance().pastLots.all(), fractions);
        if (!account.provenance().isEmptyButForAccruals()) {
            write(account.provenance());
        }
        if (!account.provenance().accruals.isEmpty()) {
            put(account.provenance().accruals.size());
            account.provenance().accruals.forEach((accrual, amount) -> {
                put(accrual.exTimeNs());
                put(accrual.instrument());
                putBig(amount, Balance.PLACES);
            });
        }
        if (!account.ties().isEmpty()) {
            put(account.ties().size());
            account.ties().forEach(tie -> {
                put(tie.instrument());
                put(CAUSES.indexOf(tie.cause()));
            });
        }
        writeTakenBreaks(account.provenance().takenBreaks);
        return Arrays.copyOf(bytes, length);
    }

    private void writeTakenBreaks(List<TakenBreak> breaks) {
        if (!breaks.isEmpty()) {
            put(breaks.size());
        }
        for (TakenBreak taken : breaks) {
            put(taken.position());
            put(taken.currency() + 1L);
            put(taken.dividend().exTimeNs());
            put(taken.dividend().instrument());
        }
    }

    private void write(List<NotedDoubt> doubts) {
        if (!doubts.isEmpty()) {
            put(doubts.size());
        }
        for (NotedDoubt doubt : doubts) {
            putBytes(doubt.cause().label().getBytes(StandardCharsets.UTF_8));
            put(doubt.instrument());
            putBytes(doubt.name().getBytes(StandardCharsets.UTF_8));
            put(doubt.timeNs());
            put(doubt.position());
            if (NotedDoubt.namesAnInput(doubt.cause())) {
                putBytes(doubt.input().getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    private void write(Provenance provenance) {
        int[] fingerprints = provenance.openings.inOrder();
        put(fingerprints.length);
        long last = Integer.MIN_VALUE;
        for (int fingerprint : fingerprints) {
            put(fingerprint - last);
            last = fingerprint;
        }
        write(provenance.carriedAt, this::putZigzag);
        write(provenance.settled, quantity -> putBig(quantity, Quantity.PLACES));
    }

    private <T> void write(Map<Provenance.Key, T> byLot, Consumer<T> writer) {
        put(byLot.size());
        byLot.forEach((lot, value) -> {
            put(lot.instrument());
            put(lot.book());
            writer.accept(value);
        });
    }

    private static void read(ByteBuffer in, Provenance provenance) {
        long fingerprint = Integer.MIN_VALUE;
        int count = Math.toIntExact(get(in));
        provenance.openings.makeRoomFor(Math.min(count, in.remaining()));
        for (int left = count; left > 0; left--) {
            fingerprint += get(in);
            provenance.openings.add((int) fingerprint);
        }
        for (long left = get(in); left > 0; left--) {
            provenance.carriedAtToChange().put(new Provenance.Key((int) get(in), (int) get(in)), getZigzag(in));
        }
        for (long left = get(in); left > 0; left--) {
            provenance
                    .settledToChange()
                    .put(new Provenance.Key((int) get(in), (int) get(in)), getBig(in, Quantity.PLACES));
        }
    }

    private static long getZigzag(ByteBuffer in) {
        long zigzag = get(in);
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    private static boolean hasFractions(AccountState account) {
        for (int currency : account.currencies()) {
            if (account.cash(currency).amount().scale() > Decimals.PLACES) {
                return true;
            }
        }
        return account.lots.hasFractions()
                || account.provenance().pastLots.all().stream()
                        .anyMatch(lot -> lot.quantity().scale() > 0);
    }

    private static int cashPlaces(boolean fractions) {
        return fractions ? Balance.PLACES : Decimals.PLACES;
    }

    private static int quantityPlaces(boolean fractions) {
        return fractions ? Quantity.PLACES : 0;
    }

    /** Too many millionths for a long may still be a whole number that fits one. */
    private void putWide(BigDecimal quantity, boolean fractions) {
        boolean fits = quantity.scale() == 0 && quantity.toBigInteger().bitLength() < Long.SIZE;
        long whole = fits ? quantity.longValue() : Lots.WIDE;
        putZigzag(whole);
        if (whole == Lots.WIDE) {
            putBig(quantity, quantityPlaces(fractions));
        }
    }

    private void putZigzag(long value) {
        put(value << 1 ^ value >> 63);
    }

    private void writePastLots(Collection<PastLot> lots, boolean fractions) {
        if (!lots.isEmpty()) {
            put(lots.size());
        }
        for (PastLot lot : lots) {
            put(lot.instrument());
            put(lot.book());
            put(lot.split());
            putBig(lot.quantity(), quantityPlaces(fractions));
        }
    }

    public static AccountState read(ByteBuffer in) {
        long version = get(in);
        if (version != VERSION) {
            throw new IllegalStateException("an account is stored in format " + version + ", not " + VERSION);
        }
        long flags = get(in);
        boolean fractions = (flags & FRACTIONS) != 0;
        AccountState account = new AccountState((flags & PORTFOLIO) != 0 ? Method.PORTFOLIO : Method.RULES);
        account.incomplete = (flags & INCOMPLETE) != 0;
        account.houseMultiplier = (flags & HOUSE) == 0 ? Decimals.ONE : get(in);
        if ((flags & SCHEDULE) != 0) {
            account.schedule = getText(in);
        }
        for (long left = get(in); left > 0; left--) {
            account.cash(Math.toIntExact(get(in) - 1)).add(getBig(in, cashPlaces(fractions)));
        }
        for (long left = (flags & DOUBTS) == 0 ? 0 : get(in); left > 0; left--) {
            Reason.Cause cause = Reason.Cause.named(getText(in));
            account.provenanceToChange()
                    .raise(new NotedDoubt(
                            cause,
                            (int) get(in),
                            getText(in),
                            get(in),
                            get(in),
                            NotedDoubt.namesAnInput(cause) ? getText(in) : ""));
        }
        readLots(in, account.lots, fractions);
        for (long left = (flags & PAST) == 0 ? 0 : get(in); left > 0; left--) {
            account.provenanceToChange()
                    .pastLots
                    .put(new PastLot(
                            (int) get(in), (int) get(in), (int) get(in), getBig(in, quantityPlaces(fractions))));
        }
        if ((flags & PROVENANCE) != 0) {
            read(in, account.provenanceToChange());
        }
        for (long left = (flags & ACCRUALS) == 0 ? 0 : get(in); left > 0; left--) {
            account.provenanceToChange()
                    .accrualsToChange()
                    .put(new Accrual(get(in), (int) get(in)), getBig(in, Balance.PLACES));
        }
        for (long left = (flags & TIES) == 0 ? 0 : get(in); left > 0; left--) {
            account.tiesToChange().add(new Tie((int) get(in), CAUSES.get((int) get(in))));
        }
        if ((flags & TAKEN_BREAKS) != 0) {
            account.provenanceToChange().takenBreaks = readTakenBreaks(in);
        }
        return account;
    }

    private static List<TakenBreak> readTakenBreaks(ByteBuffer in) {
        List<TakenBreak> breaks = new ArrayList<>();
        for (long left = get(in); left > 0; left--) {
            breaks.add(new TakenBreak(get(in), Math.toIntExact(get(in) - 1), new Accrual(get(in), (int) get(in))));
        }
        return List.copyOf(breaks);
    }

    private static void readLots(ByteBuffer in, Lots lots, boolean fractions) {
        int instrument = 0;
        int count = Math.toIntExact(get(in));
        lots.makeRoomFor(Math.min(count, in.remaining()));
        for (int left = count; left > 0; left--) {
            instrument += Math.toIntExact(get(in));
            long head = get(in);
            boolean inMillionths = fractions && (head & 1) != 0;
            long bookAndOpened = fractions ? head >>> 1 : head;
            int book = Math.toIntExact(bookAndOpened >>> 1);
            boolean opened = (bookAndOpened & 1) != 0;
            long quantity = getZigzag(in);
            if (quantity == Lots.WIDE) {
                lots.set(instrument, book, opened, getBig(in, quantityPlaces(fractions)));
            } else if (inMillionths || Math.abs(quantity) <= Long.MAX_VALUE / Quantity.ONE) {
                lots.put(instrument, book, opened, inMillionths ? quantity : quantity * Quantity.ONE);
            } else {
                lots.set(instrument, book, opened, BigDecimal.valueOf(quantity));
            }
        }
    }

    private void put(long value) {
        reserve(MAX_VARINT_BYTES);
        byte[] out = bytes;
        int at = length;
        if (value >>> (7 * Long.BYTES) == 0) {
            // Lengths come in no order, so this takes no branch on one.
            int last = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
            LONGS.set(out, at, Long.expand(value, ~MORE) | (MORE & ((1L << (Byte.SIZE * last)) - 1)));
            length = at + last + 1;
            return;
        }
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            out[at++] = (byte) (rest | 0x80);
        }
        out[at] = (byte) rest;
        length = at + 1;
    }

    private void putBig(BigDecimal value, int places) {
        putBytes(value.setScale(places).unscaledValue().toByteArray());
    }

    private void putBytes(byte[] digits) {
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

    private static BigDecimal getBig(ByteBuffer in, int places) {
        return new BigDecimal(new BigInteger(getBytes(in)), places);
    }

    private static String getText(ByteBuffer in) {
        return new String(getBytes(in), StandardCharsets.UTF_8);
    }

    private static byte[] getBytes(ByteBuffer in) {
        byte[] read = new byte[Math.toIntExact(get(in))];
        in.get(read);
        return read;
    }
}
