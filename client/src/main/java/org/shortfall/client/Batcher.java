package org.shortfall.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OrderFill;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.Validator;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.wire.Wire;

/** Gathers one shard's inputs and reads into batches. A change of kind ends a batch, so that inputs keep their order. */
final class Batcher {
    static final int MAX_RECORDS = 256;

    private final Context context;
    private final ShardRouter router;
    private final SettledRanges settled;
    private final List<CarriedWaits> otherShards;
    private final Stamper stamper;
    private final Dictionary dictionary;

    private @Nullable Postings postings;
    private final List<Input> records = new ArrayList<>();
    private Waiters<Ack> acks = new Waiters<>(0);
    private boolean withAnswers;

    /** The call of all the gathered rows, unless they are of several. */
    private @Nullable Sending onlyCall;

    /** The calls of the gathered rows that have more than one. */
    private final List<Sending> lists = new ArrayList<>();

    /** Whether a gathered record sets a value, and so needs a stamp. */
    private boolean setsValues;

    /**
     * The lines in the gathered statement adjustments. No other kind of record can be long, so only these could take a
     * batch past its limit on bytes.
     */
    private int adjustedLines;

    private int expectedRows;
    private boolean sentInputs;

    private Waiters<Optional<Answer>> sessionReads = new Waiters<>(0);

    /** Reads whose tokens the node is known to have reached. They wait for nothing, so they can share the latest gate. */
    private Waiters<Optional<Answer>> reachedReads = new Waiters<>(0);

    private long reachedReadsPosition;
    private final Map<Gate, Waiters<Optional<Answer>>> gatedReads = new HashMap<>();

    Batcher(Context context, ShardRouter router, SettledRanges settled, List<CarriedWaits> otherShards) {
        this.otherShards = otherShards;
        stamper = new Stamper(context.loop(), router);
        this.context = context;
        this.router = router;
        this.settled = settled;
        dictionary = context.dictionary();
    }

    void submit(Input input, Sending sending, boolean needsStamp, boolean answer, Handler<Ack> handler, int index) {
        wantAnswers(answer);
        String account = input instanceof Input.ForAccount owned ? owned.account() : "";
        int number;
        try {
            number = account.isEmpty() ? NameNumbers.UNKNOWN : dictionary.accountNumber(account);
            switch (input) {
                case Fill fill -> add(fill, number);
                case Execution execution -> add(execution, "", number);
                case OrderFill fill -> add(fill.execution(), Validator.name("order", fill.order()), number);
                case OpeningPosition position -> add(position, number);
                default -> addRecord(input);
            }
        } catch (InvalidInputException e) {
            handler.onFailure(index, ShortfallException.invalid(e));
            return;
        }
        setsValues |= needsStamp;
        await(sending, handler, index, account, number);
    }

    void submit(
            TradeColumns rows,
            int row,
            int accountNumber,
            Sending sending,
            boolean answer,
            Handler<Ack> handler,
            int index) {
        wantAnswers(answer);
        try {
            add(rows, row, accountNumber);
        } catch (InvalidInputException e) {
            handler.onFailure(index, ShortfallException.invalid(e));
            return;
        }
        await(sending, handler, index, dictionary.name(NameSpace.ACCOUNT, accountNumber), accountNumber);
    }

    private void wantAnswers(boolean answer) {
        if (answer != withAnswers) {
            sendInputs();
            withAnswers = answer;
        }
    }

    private void await(Sending sending, Handler<Ack> handler, int index, String account, int number) {
        onlyCall = acks.size() == 0 || onlyCall == sending ? sending : null;
        if (sending.inputs > 1 && (lists.isEmpty() || lists.getLast() != sending)) {
            lists.add(sending);
        }
        acks.add(handler, index, account, number);
        if (acks.size() == (postings == null ? MAX_RECORDS : Wire.MAX_POSTINGS)
                || adjustedLines >= StatementAdjustment.MAX_LINES) {
            sendInputs();
        }
    }

    /** Call before a run of this many rows that has opening positions, so that a full batch does not part them. */
    void makeRoomFor(int rows) {
        if (acks.size() + rows > Wire.MAX_POSTINGS) {
            sendInputs();
        }
    }

    /** A batch of records has one stamp, so two callers never share one. */
    void endOfCaller() {
        if (!records.isEmpty()) {
            sendInputs();
        }
    }

    /** Whether no batch is being gathered, waiting or in flight. */
    boolean isIdle() {
        return postings == null && stamper.isEmpty() && !router.isBusy();
    }

    void close(ShortfallException failure) {
        stamper.close(failure);
        router.close(failure);
    }

    void readInSession(String account, Handler<Optional<Answer>> handler, int index) {
        addRead(sessionReads, account, handler, index);
        if (sessionReads.size() == Wire.MAX_NAMES_IN_FRAME) {
            sendSessionReads();
        }
    }

    void read(String account, Gate gate, Handler<Optional<Answer>> handler) {
        NodeLink link = router.choice().current();
        boolean reached = gate.mode() == Gate.Mode.AFTER && link != null && link.hasReached(gate.position());
        if (reached) {
            reachedReadsPosition = Math.max(reachedReadsPosition, gate.position());
        }
        Waiters<Optional<Answer>> reads =
                reached ? reachedReads : gatedReads.computeIfAbsent(gate, _ -> new Waiters<>(0));
        addRead(reads, account, handler, 0);
        if (reads.size() == Wire.MAX_NAMES_IN_FRAME) {
            sendGatedReads();
        }
    }

    /** Returns whether any inputs have been sent since the last call. */
    boolean sendAll() {
        sendInputs();
        sendSessionReads();
        sendGatedReads();
        boolean sent = sentInputs;
        sentInputs = false;
        return sent;
    }

    private void addRead(
            Waiters<Optional<Answer>> reads, String account, Handler<Optional<Answer>> handler, int index) {
        try {
            reads.add(handler, index, account, dictionary.find(NameSpace.ACCOUNT, account));
        } catch (InvalidInputException e) {
            handler.onFailure(index, ShortfallException.invalid(e));
        }
    }

    private void add(Fill fill, int accountNumber) {
        Postings batch = postings(Postings.Type.FILLS);
        batch.addFill(
                ref(batch, NameSpace.SOURCE, fill.source()),
                fill.sequence(),
                accountRef(batch, accountNumber),
                ref(batch, NameSpace.BOOK, fill.book()),
                ref(batch, NameSpace.INSTRUMENT, fill.instrument()),
                fill.exactQuantity(),
                fill.price(),
                fill.timeNs());
    }

    private void add(Execution execution, String order, int accountNumber) {
        ExecutionId id = execution.id();
        Validator.name("exec_id", id.execId());
        long tradeDay = id.tradeDate().toEpochDay();
        Postings batch = postings(Postings.Type.EXECUTIONS);
        batch.addExecution(
                ref(batch, NameSpace.SOURCE, id.source()),
                tradeDay,
                accountRef(batch, accountNumber),
                id.side(),
                ref(batch, NameSpace.BOOK, execution.book()),
                ref(batch, NameSpace.INSTRUMENT, execution.instrument()),
                id.side().signed(execution.exactSize().millionths()),
                execution.price(),
                execution.timeNs());
        batch.executions().setDateInferred(batch.size() - 1, execution.dateInferred());
        batch.executions().execIds().add(id.execId());
        batch.executions().orders().add(order);
    }

    private void add(TradeColumns rows, int row, int accountNumber) {
        long sequence = rows.sequences[row];
        Postings batch = rows.isExecution(row)
                ? postings(Postings.Type.EXECUTIONS, rows.cataloguePosition(router.shard()), rows.batchName())
                : postings(Postings.Type.FILLS);
        int source = ref(batch, NameSpace.SOURCE, rows.sources[row]);
        int account = accountRef(batch, accountNumber);
        int book = ref(batch, NameSpace.BOOK, rows.books[row]);
        int ref = dictionary.instrumentRef(rows.instruments, row);
        int instrument = ref == Dictionary.FULL ? batch.addLiteral(rows.instruments.get(row)) : ref;
        long millionths = rows.millionths[row];
        long price = rows.prices[row];
        long timeNs = rows.timesNs[row];
        if (rows.isExecution(row)) {
            batch.addExecution(source, sequence, account, rows.side(row), book, instrument, millionths, price, timeNs);
            batch.executions().setDateInferred(batch.size() - 1, rows.inferredDates.get(row));
            batch.executions().execIds().add(rows.execIds, row);
            batch.executions().orders().add(rows.orders, row);
            batch.executions().details().copy(batch.size() - 1, rows.details(), row);
        } else {
            batch.addFillOfMillionths(source, sequence, account, book, instrument, millionths, price, timeNs);
        }
    }

    private void add(OpeningPosition position, int accountNumber) {
        Postings batch = postings(Postings.Type.OPENING_POSITIONS);
        batch.addOpeningPosition(
                accountRef(batch, accountNumber),
                ref(batch, NameSpace.BOOK, position.book()),
                ref(batch, NameSpace.INSTRUMENT, position.instrument()),
                position.exactQuantity());
        Long price = position.price();
        if (price != null) {
            batch.setOpeningPrice(batch.size() - 1, price);
        }
    }

    private void addRecord(Input input) {
        Validator.names(input);
        if (postings != null) {
            sendInputs();
        }
        records.add(input);
        if (input instanceof StatementAdjustment adjustment) {
            adjustedLines += adjustment.lineCount();
        }
    }

    private Postings postings(Postings.Type type) {
        return postings(type, 0, 0);
    }

    private Postings postings(Postings.Type type, long cataloguePosition, long batchName) {
        if (postings == null
                || postings.type() != type
                || postings.executions().cataloguePosition() != cataloguePosition
                || postings.executions().batchName() != batchName) {
            sendInputs();
            postings = new Postings(type, expectedRows);
            postings.executions().setCataloguePosition(cataloguePosition);
            postings.executions().setBatchName(batchName);
        }
        return postings;
    }

    private int accountRef(Postings batch, int number) {
        int ref = dictionary.refOf(NameSpace.ACCOUNT, number);
        return ref == Dictionary.FULL ? batch.addLiteral(dictionary.name(NameSpace.ACCOUNT, number)) : ref;
    }

    private int ref(Postings batch, NameSpace space, String name) {
        int ref = dictionary.ref(space, name);
        return ref == Dictionary.FULL ? batch.addLiteral(name) : ref;
    }

    private void sendInputs() {
        Postings batch = postings;
        postings = null;

        if (acks.size() > 0) {
            List<Input> inputs = List.copyOf(records);
            Waiters<Ack> waiters = acks;
            boolean answers = withAnswers;
            Sending stampedBy = setsValues ? onlyCall : null;
            boolean isWholeCall = onlyCall != null && onlyCall.inputs == acks.size();
            List<Sending> partOf = List.copyOf(lists);
            lists.clear();
            onlyCall = null;
            setsValues = false;
            expectedRows = withRoomToSpare(acks.size());
            sentInputs = true;
            records.clear();
            adjustedLines = 0;
            acks = new Waiters<>(expectedRows);
            stamper.start(stampedBy, waiters, stamp -> {
                Body body = batch != null
                        ? batch
                        : new Records(ThreadLocalRandom.current().nextLong(), stamp, false, inputs);
                Call call = new SubmitCall(context, router, settled, otherShards, body, answers, waiters, isWholeCall);
                call.lists = partOf;
                return call;
            });
        }
    }

    private void sendSessionReads() {
        if (sessionReads.size() > 0) {
            Gate gate = Consistency.SESSION.gate(context.token(), router.shard());
            router.start(new ReadCall(context, router, gate, true, sessionReads));
            sessionReads = new Waiters<>(withRoomToSpare(sessionReads.size()));
        }
    }

    private void sendGatedReads() {
        if (reachedReads.size() > 0) {
            router.start(new ReadCall(context, router, Gate.after(reachedReadsPosition), false, reachedReads));
            reachedReads = new Waiters<>(withRoomToSpare(reachedReads.size()));
            reachedReadsPosition = 0;
        }
        if (!gatedReads.isEmpty()) {
            gatedReads.forEach((gate, reads) -> {
                if (reads.size() > 0) {
                    router.start(new ReadCall(context, router, gate, false, reads));
                }
            });
            gatedReads.clear();
        }
    }

    /** The next batch is likely to be about as long as the last. */
    private static int withRoomToSpare(int rows) {
        return Math.min(Wire.MAX_POSTINGS, rows + rows / 2);
    }
}
