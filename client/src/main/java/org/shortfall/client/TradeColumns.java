package org.shortfall.client;

import java.time.LocalDate;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;
import org.shortfall.model.Token;
import org.shortfall.protocol.ExecutionColumns;
import org.shortfall.protocol.FillDetails;
import org.shortfall.protocol.Texts;

/**
 * A list of fills and executions that has no object for each, for a caller that reads them from bytes. The client sends it
 * without a copy, so no row can be added once it has been submitted. A row that breaks a limit is refused with an
 * {@link InvalidInputException}, and leaves the list as it was.
 */
public final class TradeColumns extends AbstractList<Input> implements RandomAccess {
    private static final int LEAST_CAPACITY = 8;
    private static final byte[] NO_TEXT = {};

    final Texts execIds;
    final Texts orders;
    final Texts accounts;
    final Texts instruments;
    String[] sources;
    String[] books;

    /** An execution's is its trade date, in days since 1970. */
    long[] sequences;

    boolean[] sells;
    long[] millionths;
    long[] prices;
    long[] timesNs;
    final BitSet inferredDates = new BitSet();
    private final FillDetails details = new FillDetails();
    private @Nullable Token catalogue;
    private long batchName;
    private int size;
    private boolean sealed;

    public TradeColumns(int expectedRows) {
        int capacity = Math.max(LEAST_CAPACITY, expectedRows);
        execIds = new Texts(capacity);
        orders = new Texts(capacity);
        sources = new String[capacity];
        accounts = new Texts(capacity);
        books = new String[capacity];
        instruments = new Texts(capacity);
        sequences = new long[capacity];
        sells = new boolean[capacity];
        millionths = new long[capacity];
        prices = new long[capacity];
        timesNs = new long[capacity];
    }

    /** Adds a {@link Fill}. Its quantity is in millionths, and negative for a sale. */
    public void addFill(
            String source,
            long sequence,
            Utf8 account,
            String book,
            Utf8 instrument,
            long quantity,
            long price,
            long timeNs) {
        addRow(source, Limits.sequence(sequence), account, book, instrument, Quantity.check(quantity), price, timeNs);
        execIds.add(NO_TEXT, 0, 0);
    }

    /**
     * Adds an {@link Execution}.
     *
     * @param tradeDay as {@link LocalDate#toEpochDay} gives it
     * @param tradeSize in millionths, and never negative
     */
    public void addExecution(
            String source,
            long tradeDay,
            Utf8 execId,
            Utf8 account,
            Side side,
            String book,
            Utf8 instrument,
            long tradeSize,
            long price,
            long timeNs) {
        Utf8Names.check("exec_id", execId);
        long quantity = side.signed(Quantity.checkUnsigned(tradeSize));
        addRow(source, ExecutionId.requireTradeDay(tradeDay), account, book, instrument, quantity, price, timeNs);
        sells[size - 1] = side == Side.SELL;
        Utf8Names.add(execIds, execId);
    }

    /** Makes the execution that was added last an {@link OrderFill}. */
    public void setOrder(Utf8 order) {
        requireLastIsExecution();
        Utf8Names.check("order", order);
        if (order.length() > OrderFill.MAX_ORDER_LENGTH) {
            OrderFill.requireOrder(Utf8Names.decode("order", order));
        }
        orders.replaceLast(order.bytes(), order.from(), order.length());
    }

    /** Sets {@link Execution#dateInferred} for the execution that was added last. */
    public void setDateInferred() {
        requireLastIsExecution();
        inferredDates.set(size - 1);
    }

    private void requireLastIsExecution() {
        if (sealed || size == 0 || !isExecution(size - 1)) {
            throw new IllegalStateException("no execution has just been added");
        }
    }

    /** For the FIX gateway: the rows' TradeIDs and charges. They are sent with the list, but {@link #get} leaves them out. */
    public FillDetails details() {
        return details;
    }

    /** For the FIX gateway: each shard must refuse its rows if its instruments have changed since its position in the token. */
    public void requireCatalogueAsOf(Token token) {
        catalogue = token;
    }

    /** For the FIX gateway, once all rows are added. Returns the key under which a shard remembers that it has taken them all. */
    public long name() {
        batchName = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        return ExecutionColumns.keyOfBatch(batchName, size);
    }

    long batchName() {
        return batchName;
    }

    /** See {@link org.shortfall.protocol.ExecutionColumns#cataloguePosition}. */
    public long cataloguePosition(int shard) {
        return catalogue == null ? 0 : Math.max(1, catalogue.position(shard));
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Input get(int row) {
        Quantity quantity = new Quantity(millionths[Objects.checkIndex(row, size)]);
        if (!isExecution(row)) {
            return new Fill(
                    sources[row],
                    sequences[row],
                    accounts.get(row),
                    books[row],
                    instruments.get(row),
                    quantity,
                    prices[row],
                    timesNs[row]);
        }
        ExecutionId id = new ExecutionId(
                sources[row], LocalDate.ofEpochDay(sequences[row]), execIds.get(row), accounts.get(row), side(row));
        Execution execution = new Execution(
                id,
                books[row],
                instruments.get(row),
                quantity.abs(),
                prices[row],
                timesNs[row],
                inferredDates.get(row));
        return orders.length(row) == 0 ? execution : new OrderFill(execution, orders.get(row));
    }

    /** Whether the instrument of any row has a name of at least so many bytes that passes the test. */
    public boolean anyInstrument(int leastLength, Predicate<String> test) {
        for (int row = 0; row < size; row++) {
            if (instruments.length(row) >= leastLength && test.test(instruments.get(row))) {
                return true;
            }
        }
        return false;
    }

    boolean isExecution(int row) {
        return execIds.length(row) > 0;
    }

    Side side(int row) {
        return sells[row] ? Side.SELL : Side.BUY;
    }

    void seal() {
        sealed = true;
    }

    private void addRow(
            String source,
            long sequence,
            Utf8 account,
            String book,
            Utf8 instrument,
            long quantity,
            long price,
            long timeNs) {
        if (sealed) {
            throw new IllegalStateException("the list has been submitted");
        }
        if (size == sources.length) {
            grow(2 * size);
        }
        sources[size] = Limits.name("source", source);
        Utf8Names.check("account", account);
        books[size] = Limits.optionalName("book", book);
        Utf8Names.check("instrument", instrument);
        prices[size] = Limits.price("price", price);
        sequences[size] = sequence;
        millionths[size] = quantity;
        timesNs[size++] = timeNs;
        Utf8Names.add(accounts, account);
        Utf8Names.add(instruments, instrument);
        orders.add(NO_TEXT, 0, 0);
    }

    private void grow(int capacity) {
        sources = Arrays.copyOf(sources, capacity);
        books = Arrays.copyOf(books, capacity);
        sequences = Arrays.copyOf(sequences, capacity);
        sells = Arrays.copyOf(sells, capacity);
        millionths = Arrays.copyOf(millionths, capacity);
        prices = Arrays.copyOf(prices, capacity);
        timesNs = Arrays.copyOf(timesNs, capacity);
    }
}
