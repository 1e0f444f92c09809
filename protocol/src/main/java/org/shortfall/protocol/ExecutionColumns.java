package org.shortfall.protocol;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.OrderFill;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Side;
import org.shortfall.model.Version;

/** What {@link Postings} of executions have in place of sequence numbers. */
public final class ExecutionColumns {
    public static final String WRONG_SIGN = "a quantity's sign is not that of its side";

    /** A client's batches are each encoded about once, so the thread keeps the working space. */
    private static final ThreadLocal<TextCodec> CODECS = ThreadLocal.withInitial(TextCodec::new);

    // The bits of a row's flags.
    private static final long SELL = 1;
    private static final long DATE_INFERRED = 2;

    private final Texts execIds;
    private final Texts orders;
    private long[] tradeDays;
    private long[] flags;
    private final FillDetails details = new FillDetails();
    private long cataloguePosition;
    private long batchName;

    ExecutionColumns(int capacity) {
        execIds = new Texts(capacity);
        orders = new Texts(capacity);
        tradeDays = new long[capacity];
        flags = new long[capacity];
    }

    /** Whoever adds a row to the postings adds its text here. */
    public Texts execIds() {
        return execIds;
    }

    /** The same. A row's is empty unless it is an {@link OrderFill}. */
    public Texts orders() {
        return orders;
    }

    public FillDetails details() {
        return details;
    }

    /**
     * The journal position as of which a gateway had the instruments when it read these rows, or zero if the leader confirmed them.
     * The shard refuses every row with {@link OrderFill#INSTRUMENTS_CHANGED} if they have changed since.
     */
    public long cataloguePosition() {
        return cataloguePosition;
    }

    public void setCataloguePosition(long position) {
        cataloguePosition = position;
    }

    /** A random number by which a session's progress report may refer to these rows, or zero. */
    public long batchName() {
        return batchName;
    }

    public void setBatchName(long name) {
        batchName = name;
    }

    /** It includes the number of rows, so that no part of a batch can pass for the whole. */
    public static long keyOfBatch(long name, int rows) {
        return name + rows;
    }

    /** Whether they need {@link RuleChange#DROP_COPIES_IN_COLUMNS}. */
    public boolean areOfDropCopy() {
        return cataloguePosition != 0 || batchName != 0 || !details.isEmpty();
    }

    /** In days since 1970. */
    public long tradeDay(int row) {
        return tradeDays[row];
    }

    public LocalDate latestTradeDate() {
        long latest = 0;
        for (int row = 0; row < execIds.size(); row++) {
            latest = Math.max(latest, tradeDays[row]);
        }
        return LocalDate.ofEpochDay(latest);
    }

    public boolean isSell(int row) {
        return (flags[row] & SELL) != 0;
    }

    /** See {@link Execution#dateInferred}. */
    public boolean isDateInferred(int row) {
        return (flags[row] & DATE_INFERRED) != 0;
    }

    public void setDateInferred(int row, boolean isInferred) {
        flags[row] = (flags[row] & SELL) | (isInferred ? DATE_INFERRED : 0);
    }

    /** Leaves out what a node or a journal of this version can't read, and has no use for. */
    public void fitTo(Version version) {
        if (!version.has(RuleChange.TRADES_GO_BY_THEIR_DATES)) {
            IntStream.range(0, execIds.size()).forEach(row -> setDateInferred(row, false));
        }
    }

    public ExecutionId id(int row, String source, String account) {
        return new ExecutionId(
                source,
                LocalDate.ofEpochDay(tradeDays[row]),
                execIds.get(row),
                account,
                isSell(row) ? Side.SELL : Side.BUY);
    }

    void set(int row, long tradeDay, Side side) {
        makeRoom(row + 1);
        tradeDays[row] = tradeDay;
        flags[row] = side == Side.SELL ? SELL : 0;
    }

    void clear() {
        execIds.clear();
        orders.clear();
        details.clear();
        cataloguePosition = 0;
        batchName = 0;
    }

    void write(Postings postings, ByteWriter out) {
        int[] earlier = postings.earlierRows.of(postings);
        TextCodec codec = CODECS.get();
        codec.write(execIds, earlier, out.column(tradeDays, postings.size).column(flags, postings.size));
        out.bool(!orders.isBlank());
        if (!orders.isBlank()) {
            codec.write(orders, earlier, out);
        }
        if (areOfDropCopy()) {
            out.varint(cataloguePosition).varint(batchName).bool(!details.isEmpty());
        }
        if (!details.isEmpty()) {
            details.write(postings.size, codec, earlier, out);
        }
    }

    void read(Postings postings, boolean isOfDropCopy, ByteReader in) {
        int rows = postings.size;
        int[] earlier = postings.earlierRows.of(postings);
        TextCodec codec = CODECS.get();
        makeRoom(rows);
        in.column(tradeDays, rows);
        in.column(flags, rows);
        codec.read(execIds, rows, earlier, Limits.MAX_NAME_LENGTH, in);
        if (in.bool()) {
            codec.read(orders, rows, earlier, OrderFill.MAX_ORDER_LENGTH, in);
        }
        if (isOfDropCopy) {
            cataloguePosition = in.varint();
            batchName = in.varint();
            if (in.bool()) {
                details.read(rows, codec, earlier, in);
            }
        }
        while (orders.size() < rows) {
            orders.addRow(0);
        }
        for (int row = 0; row < rows; row++) {
            ExecutionId.requireTradeDay(tradeDays[row]);
            if (execIds.length(row) == 0) {
                throw new InvalidInputException("exec_id is empty");
            }
            if (isSell(row) ? postings.quantities[row] > 0 : postings.quantities[row] < 0) {
                throw new InvalidInputException(WRONG_SIGN);
            }
        }
    }

    private void makeRoom(int rows) {
        if (rows > tradeDays.length) {
            tradeDays = Arrays.copyOf(tradeDays, Math.max(rows, 2 * tradeDays.length));
            flags = Arrays.copyOf(flags, tradeDays.length);
        }
    }
}
