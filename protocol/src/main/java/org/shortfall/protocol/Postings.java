package org.shortfall.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Limits;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;

/**
 * Fills, executions or opening positions, in columns.
 *
 * <p>A name is a reference. From zero up it is an id in a table that writer and reader share: a connection's dictionary
 * or a shard's names. Below zero it is one of the batch's own {@linkplain #literal literals}. The reader checks ids
 * against its table. An opening position has no source, sequence or time, and they read as zero.
 */
public final class Postings implements Body {
    public static final int MAX_ROWS = 8192;

    public enum Type {
        FILLS(NameSpace.ALL),
        EXECUTIONS(NameSpace.ALL),
        OPENING_POSITIONS(List.of(NameSpace.ACCOUNT, NameSpace.INSTRUMENT, NameSpace.BOOK));

        @SuppressWarnings("ImmutableEnumChecker")
        private final List<NameSpace> spaces;

        Type(List<NameSpace> spaces) {
            this.spaces = spaces;
        }

        /** The names that a row of this type has. */
        public List<NameSpace> spaces() {
            return spaces;
        }

        /** Whether its rows have a source, a price and a time. */
        public boolean isTrades() {
            return this != OPENING_POSITIONS;
        }
    }

    private static final int USUAL_HEADER_BYTES = 96;
    private static final int USUAL_ROW_BYTES = 14;
    private static final int SPACES = NameSpace.ALL.size();

    private Type type;
    private final List<String> literals = new ArrayList<>();
    final long[][] refs = new long[SPACES][];
    long[] sequences;
    long[] quantities;
    long[] prices;
    long[] timesNs;
    int size;
    /** Whether {@link #quantities} are millionths. They are whole until one is not. */
    boolean fractional;

    /** The opening positions that have a price. */
    final BitSet priced = new BitSet(0);

    final EarlierRows earlierRows = new EarlierRows();
    final SequenceCodec sequenceCodec = new SequenceCodec();
    private final ExecutionColumns executions;

    /** An empty batch, which grows past {@code capacity} if it must. */
    public Postings(Type type, int capacity) {
        this.type = type;
        executions = new ExecutionColumns(type == Type.EXECUTIONS ? capacity : 0);
        Arrays.setAll(refs, _ -> new long[capacity]);
        sequences = new long[capacity];
        quantities = new long[capacity];
        prices = new long[capacity];
        timesNs = new long[capacity];
    }

    private Postings(Postings shared) {
        type = shared.type;
        size = shared.size;
        fractional = shared.fractional;
        literals.addAll(shared.literals);
        priced.or(shared.priced);
        Arrays.setAll(refs, space -> Arrays.copyOf(shared.refs[space], size));
        executions = shared.executions;
        sequences = shared.sequences;
        quantities = shared.quantities;
        prices = shared.prices;
        timesNs = shared.timesNs;
    }

    /** The same rows for another thread, which may change their references and add literals. Nobody may then change any other column. */
    public Postings withOwnReferences() {
        executions.details().complete(size);
        return new Postings(this);
    }

    public int usualEncodedBytes() {
        return USUAL_HEADER_BYTES + USUAL_ROW_BYTES * size;
    }

    public Type type() {
        return type;
    }

    public int size() {
        return size;
    }

    @Override
    public int inputCount() {
        return size;
    }

    public int ref(NameSpace space, int row) {
        return (int) refs[space.index()][row];
    }

    public void setRef(NameSpace space, int row, int ref) {
        refs[space.index()][row] = ref;
    }

    public long sequence(int row) {
        return sequences[row];
    }

    /** Empty unless the rows are executions, which have no sequence. */
    public ExecutionColumns executions() {
        return executions;
    }

    public Quantity quantity(int row) {
        return new Quantity(millionths(row));
    }

    public long millionths(int row) {
        return fractional ? quantities[row] : quantities[row] * Quantity.ONE;
    }

    /** See {@link QuantityCode}. */
    public long quantityCode(int row) {
        return fractional ? QuantityCode.of(quantities[row]) : quantities[row];
    }

    /** The whole column, for a loop over many rows. It may be too long, and is not to be changed. So are the next two. */
    public long[] prices() {
        return prices;
    }

    public long[] timesNs() {
        return timesNs;
    }

    public long[] sequences() {
        return sequences;
    }

    public long price(int row) {
        return prices[row];
    }

    public @Nullable Long openingPrice(int row) {
        return priced.get(row) ? prices[row] : null;
    }

    public void setOpeningPrice(int row, long price) {
        priced.set(row);
        prices[row] = price;
    }

    public long timeNs(int row) {
        return timesNs[row];
    }

    /** The name behind a negative reference. All spaces share one list of literals. */
    public String literal(int ref) {
        return literals.get(~ref);
    }

    public int literalCount() {
        return literals.size();
    }

    /** Returns the name's reference: -1 for the first literal, then -2, and so on. It does not look for repeats. */
    public int addLiteral(String name) {
        literals.add(name);
        return -literals.size();
    }

    public void addFill(
            int source,
            long sequence,
            int account,
            int book,
            int instrument,
            Quantity quantity,
            long price,
            long timeNs) {
        addFillOfMillionths(source, sequence, account, book, instrument, quantity.millionths(), price, timeNs);
    }

    public void addFillOfMillionths(
            int source,
            long sequence,
            int account,
            int book,
            int instrument,
            long millionths,
            long price,
            long timeNs) {
        addFill(source, sequence, account, book, instrument, 0, price, timeNs);
        setLastQuantity(millionths);
    }

    /** The quantity has its side's sign. The caller then adds the row's texts to the {@link #executions}. */
    public void addExecution(
            int source,
            long tradeDay,
            int account,
            Side side,
            int book,
            int instrument,
            long millionths,
            long price,
            long timeNs) {
        addFillOfMillionths(source, 0, account, book, instrument, millionths, price, timeNs);
        executions.set(size - 1, tradeDay, side);
    }

    /** Adds a fill of a whole quantity. */
    public void addFill(
            int source, long sequence, int account, int book, int instrument, long quantity, long price, long timeNs) {
        int row = addRow(account, book, instrument, quantity);
        setRef(NameSpace.SOURCE, row, source);
        sequences[row] = sequence;
        prices[row] = price;
        timesNs[row] = timeNs;
    }

    public void addOpeningPosition(int account, int book, int instrument, Quantity quantity) {
        addRow(account, book, instrument, 0);
        setLastQuantity(quantity.millionths());
    }

    /** Adds an opening position of a whole quantity. */
    public void addOpeningPosition(int account, int book, int instrument, long quantity) {
        addRow(account, book, instrument, quantity);
    }

    /** A batch of the other rows, with only the literals that they use. */
    public Postings without(BitSet rows) {
        Postings some = new Postings(type, size);
        some.fractional = fractional;
        some.executions.setCataloguePosition(executions.cataloguePosition());
        for (int row = rows.nextClearBit(0); row < size; row = rows.nextClearBit(row + 1)) {
            int copy = some.size++;
            for (NameSpace space : type.spaces()) {
                int ref = ref(space, row);
                some.setRef(space, copy, ref < 0 ? some.addLiteral(literal(ref)) : ref);
            }
            some.sequences[copy] = sequences[row];
            some.quantities[copy] = quantities[row];
            some.prices[copy] = prices[row];
            some.timesNs[copy] = timesNs[row];
            some.priced.set(copy, priced.get(row));
            if (type == Type.EXECUTIONS) {
                some.executions.set(copy, executions.tradeDay(row), executions.isSell(row) ? Side.SELL : Side.BUY);
                some.executions.setDateInferred(copy, executions.isDateInferred(row));
                some.executions.execIds().add(executions.execIds(), row);
                some.executions.orders().add(executions.orders(), row);
                some.executions.details().copy(copy, executions.details(), row);
            }
        }
        return some;
    }

    public void clear() {
        size = 0;
        fractional = false;
        literals.clear();
        priced.clear();
        executions.clear();
    }

    @Override
    public void writeTo(ByteWriter out) {
        PostingsCodec.write(this, out);
    }

    @Override
    public byte[] encode() {
        ByteWriter out = new ByteWriter(usualEncodedBytes());
        writeTo(out);
        return out.toArray();
    }

    private int addRow(int account, int book, int instrument, long quantity) {
        if (size == quantities.length) {
            grow();
        }
        int row = size++;
        setRef(NameSpace.ACCOUNT, row, account);
        setRef(NameSpace.BOOK, row, book);
        setRef(NameSpace.INSTRUMENT, row, instrument);
        quantities[row] = fractional ? Quantity.of(quantity).millionths() : quantity;
        return row;
    }

    private void setLastQuantity(long millionths) {
        if (!fractional && millionths % Quantity.ONE != 0) {
            for (int row = 0; row < size; row++) {
                quantities[row] = millionths(row);
            }
            fractional = true;
        }
        quantities[size - 1] = fractional ? millionths : millionths / Quantity.ONE;
    }

    /** Makes room for a decoder, which sets every field of every row. */
    void reset(Type decoded, int rows) {
        type = decoded;
        clear();
        if (rows > quantities.length) {
            resize(rows);
        }
        size = rows;
    }

    private void grow() {
        Limits.whole("the number of rows in a batch", size + 1L, 0, MAX_ROWS);
        resize(Math.clamp(2L * size, 8, MAX_ROWS));
    }

    private void resize(int capacity) {
        Arrays.setAll(refs, space -> Arrays.copyOf(refs[space], capacity));
        sequences = Arrays.copyOf(sequences, capacity);
        quantities = Arrays.copyOf(quantities, capacity);
        prices = Arrays.copyOf(prices, capacity);
        timesNs = Arrays.copyOf(timesNs, capacity);
    }
}
