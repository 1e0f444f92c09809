package org.shortfall.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OpeningPosition;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.wire.Wire;

/** Gathers one shard's inputs and reads into batches. A change of kind ends a batch, so that inputs keep their order. */
final class Batcher {
    private static final int MAX_RECORDS = 256;
    private static final int FIRST_CAPACITY = 8;

    private final Context context;
    private final Lane lane;
    private final SettledRanges settled;

    private @Nullable Postings postings;
    private final List<Input> records = new ArrayList<>();
    private Waiters<Ack> acks = new Waiters<>();
    private boolean withAnswers;
    private int expectedRows = FIRST_CAPACITY;

    private Waiters<Optional<Answer>> sessionReads = new Waiters<>();
    private final Map<Gate, Waiters<Optional<Answer>>> gatedReads = new HashMap<>();

    Batcher(Context context, Lane lane, SettledRanges settled) {
        this.context = context;
        this.lane = lane;
        this.settled = settled;
    }

    void submit(Input input, boolean answer, Handler<Ack> handler, int index) {
        if (answer != withAnswers) {
            sendInputs();
            withAnswers = answer;
        }
        try {
            switch (input) {
                case Fill fill -> add(fill);
                case OpeningPosition position -> add(position);
                default -> addRecord(input);
            }
        } catch (InvalidInputException e) {
            handler.onFailure(index, ShortfallException.invalid(e));
            return;
        }
        acks.add(handler, index, input instanceof Input.ForAccount owned ? owned.account() : "");
        if (acks.size() == (postings == null ? MAX_RECORDS : Wire.MAX_POSTINGS)) {
            sendInputs();
        }
    }

    /** A node refuses a batch of records whole, so two callers never share one. */
    void endOfCaller() {
        if (!records.isEmpty()) {
            sendInputs();
        }
    }

    void readInSession(String account, Handler<Optional<Answer>> handler, int index) {
        sessionReads.add(handler, index, account);
        if (sessionReads.size() == Wire.MAX_NAMES_IN_FRAME) {
            sendSessionReads();
        }
    }

    void read(String account, Gate gate, Handler<Optional<Answer>> handler) {
        Waiters<Optional<Answer>> reads = gatedReads.computeIfAbsent(gate, _ -> new Waiters<>());
        reads.add(handler, 0, account);
        if (reads.size() == Wire.MAX_NAMES_IN_FRAME) {
            sendGatedReads();
        }
    }

    void sendAll() {
        sendInputs();
        sendSessionReads();
        sendGatedReads();
    }

    private void add(Fill fill) {
        Postings batch = postings(Postings.Type.FILLS);
        batch.addFill(
                ref(batch, NameSpace.SOURCE, fill.source()),
                fill.sequence(),
                ref(batch, NameSpace.ACCOUNT, fill.account()),
                ref(batch, NameSpace.BOOK, fill.book()),
                ref(batch, NameSpace.INSTRUMENT, fill.instrument()),
                fill.quantity(),
                fill.price(),
                fill.timeNs());
    }

    private void add(OpeningPosition position) {
        Postings batch = postings(Postings.Type.OPENING_POSITIONS);
        batch.addOpeningPosition(
                ref(batch, NameSpace.ACCOUNT, position.account()),
                ref(batch, NameSpace.BOOK, position.book()),
                ref(batch, NameSpace.INSTRUMENT, position.instrument()),
                position.quantity());
    }

    private void addRecord(Input input) {
        if (postings != null) {
            sendInputs();
        }
        records.add(input);
    }

    private Postings postings(Postings.Type type) {
        if (postings == null || postings.type() != type) {
            sendInputs();
            postings = new Postings(type, expectedRows);
        }
        return postings;
    }

    private int ref(Postings batch, NameSpace space, String name) {
        int ref = lane.dictionary().ref(space, name);
        return ref == Dictionary.FULL ? batch.addLiteral(name) : ref;
    }

    private void sendInputs() {
        Postings batch = postings;
        postings = null;
        if (acks.size() > 0) {
            Body body = batch != null
                    ? batch
                    : new Records(ThreadLocalRandom.current().nextLong(), records);
            Call call = new SubmitCall(context, lane, settled, body, withAnswers, acks);
            expectedRows = Math.max(FIRST_CAPACITY, acks.size());
            records.clear();
            acks = new Waiters<>();
            lane.start(call);
        }
    }

    private void sendSessionReads() {
        if (sessionReads.size() > 0) {
            Gate gate = Consistency.SESSION.gate(context.token().position(lane.shard()));
            lane.start(new ReadCall(context, lane, gate, true, sessionReads));
            sessionReads = new Waiters<>();
        }
    }

    private void sendGatedReads() {
        if (!gatedReads.isEmpty()) {
            gatedReads.forEach((gate, reads) -> lane.start(new ReadCall(context, lane, gate, false, reads)));
            gatedReads.clear();
        }
    }
}
