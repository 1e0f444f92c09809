package org.shortfall.protocol.service;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Accrual;
import org.shortfall.model.Added;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The positions and cash of a shard's accounts, at one position. There may be millions, so each account stays packed
 * until it is {@linkplain #open opened}. As in a custodian's statement, cash leaves out the dividends whose pay dates are after the cut-off.
 *
 * @param instruments by id
 * @param books by id
 * @param aliases the present names of instruments, by their other names
 */
public record Inventory(
        Tag tag, List<Article> instruments, List<String> books, Map<String, String> aliases, List<Packed> accounts)
        implements Valued {
    /** What a statement may say of an instrument. */
    public enum Use {
        UNDEFINED,
        HELD,
        CURRENCY,
        /** It had been turned into cash by the cut-off. */
        SETTLED,
        /** It had expired by the cut-off, and it has been settled since. So a statement may have it as cash. */
        EXPIRED,
        /** It may have turned into cash or shares by the cut-off, or else have left the account for nothing. */
        ENDING,
        /** It has bought or been bought since the cut-off, so a break in it can't be booked. */
        MERGED
    }

    /** An instrument. A currency has {@code cashPerUnit}: what one of it is as cash. */
    public record Article(
            String name,
            Use use,
            @Nullable Future future,
            @Nullable Multiplier cashPerUnit) {}

    /** What it takes to state a future at a price. */
    public record Future(String currency, Multiplier multiplier, long mark) {
        public BigDecimal notional(BigDecimal quantity, long price) {
            return quantity.multiply(multiplier.toBigDecimal()).multiply(Decimals.toBigDecimal(price));
        }
    }

    /**
     * One account.
     *
     * @param cutOffNs that of the account's latest statement, or zero
     * @param halfLoaded the shard must hear of a statement even if it agrees, as that ends the opening or a doubt
     * @param inexact a merger or a change of terms since the cut-off may have left a difference
     * @param amendments those that were taken out, as they came after the cut-off
     * @param dividends those that a statement of this cut-off may or may not include, as they have no pay date
     * @param doubts why its answer at this tag is incomplete. Null if it is not: see {@link #reasons}
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Packed(
            String account,
            long cutOffNs,
            boolean halfLoaded,
            boolean inexact,
            List<Amendment> amendments,
            List<Accrued> dividends,
            byte[] bytes,
            @Added(since = Version.V7) @Nullable List<Reason> doubts) {
        /** Why these positions and cash may not be the account's own at the cut-off. */
        public List<Reason> reasons() {
            return Reason.join(
                    inexact ? List.of(Reason.of(Reason.Cause.INEXACT_PAST)) : List.of(),
                    doubts == null ? List.of() : doubts);
        }

        public void unpackInto(Lines lines) {
            for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
                int kind = in.u8();
                if (kind == Packer.CASH) {
                    lines.cash((int) in.signed(), number(in));
                } else {
                    lines.position(
                            (int) in.varint(),
                            (int) in.varint(),
                            number(in),
                            kind == Packer.FUTURE ? in.signed() : null);
                }
            }
        }

        /** A statement's cash has no date, so what the account held before its latest is no longer known. */
        public void requireNoStatementAfter(long timeNs) {
            if (cutOffNs > timeNs) {
                throw new InvalidInputException(
                        "account %s has had a later statement, as of %s".formatted(account, Times.toInstant(cutOffNs)));
            }
        }
    }

    /** What a dividend added to an account's cash. */
    public record Accrued(Accrual accrual, String currency, BigDecimal amount) {}

    /**
     * What a bust or correction of a trade from before the cut-off added to an account.
     *
     * @param quantity in the shares of the cut-off
     * @param cash for a future it is the whole notional
     */
    public record Amendment(String book, String instrument, BigDecimal quantity, String currency, BigDecimal cash) {}

    /** Takes an account's cash and positions, by the ids of their currencies, books and instruments. */
    public interface Lines {
        /** The ledger's own balance, from which each future's cost was taken. A currency below zero is USD. */
        void cash(int currency, BigDecimal amount);

        void position(int book, int instrument, BigDecimal quantity, @Nullable Long carriedAt);
    }

    /** Packs one account after another. */
    public static final class Packer implements Lines {
        private static final int CASH = 0;
        private static final int POSITION = 1;
        private static final int FUTURE = 2;

        private final ByteWriter out = new ByteWriter();

        @Override
        public void cash(int currency, BigDecimal amount) {
            write(amount, out.u8(CASH).signed(currency));
        }

        @Override
        public void position(int book, int instrument, BigDecimal quantity, @Nullable Long carriedAt) {
            write(
                    quantity,
                    out.u8(carriedAt == null ? POSITION : FUTURE).varint(book).varint(instrument));
            if (carriedAt != null) {
                out.signed(carriedAt);
            }
        }

        public byte[] take() {
            byte[] bytes = out.toArray();
            out.clear();
            return bytes;
        }

        private static void write(BigDecimal number, ByteWriter out) {
            out.signed(number.scale()).bytes(number.unscaledValue().toByteArray());
        }
    }

    public AccountStatement open(Packed account) {
        List<AccountStatement.Line> positions = new ArrayList<>();
        SortedMap<String, BigDecimal> cash = new TreeMap<>(Map.of(Instrument.BASE_CURRENCY, BigDecimal.ZERO));
        account.unpackInto(new Lines() {
            @Override
            public void cash(int currency, BigDecimal amount) {
                cash.merge(
                        currency < 0 ? Instrument.BASE_CURRENCY : instruments.get(currency).name,
                        amount,
                        BigDecimal::add);
            }

            @Override
            public void position(int book, int instrument, BigDecimal quantity, @Nullable Long price) {
                Article article = instruments.get(instrument);
                positions.add(new AccountStatement.Line(books.get(book), article.name, quantity, price));
                if (price != null && article.future != null) {
                    cash.merge(article.future.currency, article.future.notional(quantity, price), BigDecimal::add);
                }
            }
        });
        return new AccountStatement(account.account, positions, cash);
    }

    @Override
    public Inventory agedBy(long elapsedMs) {
        return this;
    }

    private static BigDecimal number(ByteReader in) {
        int scale = (int) in.signed();
        return new BigDecimal(new BigInteger(in.bytes()), scale);
    }
}
