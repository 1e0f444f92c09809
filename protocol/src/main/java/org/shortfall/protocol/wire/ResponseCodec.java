package org.shortfall.protocol.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tag;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.ChangePage;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Receipt;

/** A response is its id, a code and its fields. */
@SuppressWarnings("EnumOrdinal")
public final class ResponseCodec {
    private static final int FAILED = 1;
    private static final int PONG = 2;
    private static final int PART = 3;
    private static final int ACKED = 4;
    private static final int ANSWERED = 5;
    private static final int PUBLISHED = 6;
    private static final int RESULT = 7;
    private static final int LISTED = 8;
    private static final int STREAMED = 9;
    private static final int STREAM_GAP = 10;
    private static final int REASONS_RENUMBERED = 11;
    private static final int CHANGED = 12;

    private static final int HEADER_BYTES = 64;
    private static final int USUAL_ROW_BYTES = 14;

    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final Failure.Cause[] CAUSES = Failure.Cause.values();
    private static final FeedOutcome.Status[] STATUSES = FeedOutcome.Status.values();
    private static final Response.Event[] EVENTS = Response.Event.values();

    private ResponseCodec() {}

    public static byte[] encode(Response response) {
        return encode(response, new ReasonLists());
    }

    /** The reasons of an acknowledgement or a read go on from the numbers given so far. */
    public static byte[] encode(Response response, ReasonLists numbered) {
        ByteWriter out = new ByteWriter(HEADER_BYTES + USUAL_ROW_BYTES * rowsOf(response)).varint(response.id());
        switch (response) {
            case Response.Failed(long _, Failure failure) ->
                out.u8(FAILED).u8(failure.cause().ordinal()).string(failure.message());
            case Response.Pong pong ->
                out.u8(PONG)
                        .i64(pong.clientNs())
                        .i64(pong.nodeNs())
                        .bool(pong.serving())
                        .varint(pong.generation());
            case Response.Part part -> out.u8(PART).bool(part.last()).bytes(part.bytes());
            case Response.Acked acked -> writeReceipt(acked.receipt(), numbered, out.u8(ACKED));
            case Response.Answered answered -> {
                AnswersCodec.writeUnnamed(answered.answers(), numbered, out.u8(ANSWERED));
                out.i64(answered.agedAtNs());
            }
            case Response.Changed(long _, ChangePage page, long agedAtNs) ->
                writePage(page, out.u8(CHANGED).i64(agedAtNs));
            case Response.Published(long _, FeedOutcome outcome) ->
                out.u8(PUBLISHED).u8(outcome.status().ordinal()).string(outcome.cause());
            case Response.Result result ->
                writeEnvelope(
                        result.envelope(), out.u8(RESULT).bytes(result.smile()).i64(result.agedAtNs()));
            case Response.Listed listed -> {
                AnswersCodec.writeListing(listed.listing(), out.u8(LISTED));
                writeEnvelope(listed.envelope(), out.i64(listed.agedAtNs()));
            }
            case Response.Streamed streamed -> {
                AnswersCodec.writeListing(
                        streamed.listing(), out.u8(STREAMED).u8(streamed.event().ordinal()));
                out.i64(streamed.agedAtNs());
            }
            case Response.ReasonsRenumbered _ -> out.u8(REASONS_RENUMBERED);
            case Response.StreamGap gap -> out.u8(STREAM_GAP).string(gap.reason());
        }
        return out.toArray();
    }

    /** {@code shard} is the sending node's, which tags leave out. */
    public static Response read(int shard, ByteReader in) {
        return read(shard, new ReasonLists(), in);
    }

    public static Response read(int shard, ReasonLists numbered, ByteReader in) {
        long id = in.varint();
        int code = in.u8();
        Response response = switch (code) {
            case FAILED -> new Response.Failed(id, new Failure(in.choice("a failure's cause", CAUSES), in.string()));
            case PONG -> new Response.Pong(in.i64(), in.i64(), in.bool(), in.count("a generation", Integer.MAX_VALUE));
            case PART -> new Response.Part(in.bool(), in.bytes());
            case ACKED -> new Response.Acked(id, readReceipt(shard, numbered, in));
            case ANSWERED -> new Response.Answered(id, AnswersCodec.readUnnamed(shard, numbered, in), in.i64());
            case CHANGED -> {
                long agedAtNs = in.i64();
                yield new Response.Changed(id, readPage(shard, in), agedAtNs);
            }
            case PUBLISHED ->
                new Response.Published(id, new FeedOutcome(in.choice("a feed's status", STATUSES), in.string()));
            case RESULT -> new Response.Result(id, in.bytes(), in.i64(), readEnvelope(shard, in));
            case LISTED ->
                new Response.Listed(id, AnswersCodec.readListing(shard, in), in.i64(), readEnvelope(shard, in));
            case STREAMED ->
                new Response.Streamed(id, in.choice("an event", EVENTS), AnswersCodec.readListing(shard, in), in.i64());
            case REASONS_RENUMBERED -> new Response.ReasonsRenumbered();
            case STREAM_GAP -> new Response.StreamGap(id, in.string());
            default -> throw new InvalidInputException("a response has the unknown code " + code);
        };
        in.expectEnd();
        return response;
    }

    /** A page may be long and go in parts, which other frames pass. So it does not share their numbering of reasons. */
    private static void writePage(ChangePage page, ByteWriter out) {
        AnswersCodec.writeUnnamed(page.answers(), new ReasonLists(), out);
        for (int row = 0; row < page.answers().size(); row++) {
            out.string(page.answers().has(row) ? page.accounts().get(row) : "");
        }
        writeEnvelope(page.envelope(), out.varint(page.nextAccount()));
    }

    private static ChangePage readPage(int shard, ByteReader in) {
        AnswerRows answers = AnswersCodec.readUnnamed(shard, new ReasonLists(), in);
        List<String> accounts = new ArrayList<>(answers.size());
        while (accounts.size() < answers.size()) {
            accounts.add(in.string());
        }
        int next = in.count("an account's id", Integer.MAX_VALUE);
        return new ChangePage(accounts, answers, next, Objects.requireNonNull(readEnvelope(shard, in)));
    }

    private static void writeEnvelope(@Nullable Envelope envelope, ByteWriter out) {
        out.bool(envelope != null);
        if (envelope != null) {
            Tag tag = envelope.tag();
            out.varint(tag.position())
                    .varint(tag.epoch())
                    .i64(tag.timeNs())
                    .bool(envelope.isOutOfTouch())
                    .bool(envelope.isRecovering())
                    .bool(envelope.isFull());
        }
    }

    private static @Nullable Envelope readEnvelope(int shard, ByteReader in) {
        return in.bool()
                ? new Envelope(new Tag(shard, in.varint(), in.varint(), in.i64()), in.bool(), in.bool(), in.bool())
                : null;
    }

    private static int rowsOf(Response response) {
        return switch (response) {
            case Response.Answered answered -> answered.answers().size();
            case Response.Changed changed -> 2 * changed.page().answers().size();
            case Response.Listed listed -> 2 * listed.listing().answers().size();
            case Response.Acked(long _, Receipt receipt) when receipt.answers() != null -> receipt.outcomes().length;
            default -> 0;
        };
    }

    private static void writeReceipt(Receipt receipt, ReasonLists numbered, ByteWriter out) {
        writeOutcomes(receipt.outcomes(), out.varint(receipt.position()));
        out.varint(receipt.reasons().size());
        new TreeMap<>(receipt.reasons())
                .forEach((row, reason) -> out.varint(row).string(reason));
        var answers = receipt.answers();
        out.bool(answers != null);
        if (answers != null) {
            AnswersCodec.writeUnnamed(answers, numbered, out);
        }
        out.i64(receipt.agedAtNs()).varint(receipt.number());
    }

    /** Nearly always they are all the same, and equal values pack to the same bytes however many they are. */
    private static void writeOutcomes(Outcome[] outcomes, ByteWriter out) {
        int same = 0;
        while (same < outcomes.length && outcomes[same] == outcomes[0]) {
            same++;
        }
        long[] codes = new long[same == outcomes.length ? Math.min(same, 1) : outcomes.length];
        Arrays.setAll(codes, row -> outcomes[row].ordinal());
        out.varint(outcomes.length).column(codes, codes.length);
    }

    private static Receipt readReceipt(int shard, ReasonLists numbered, ByteReader in) {
        long position = in.varint();
        long[] codes = new long[in.count("the number of outcomes", Postings.MAX_ROWS)];
        in.column(codes, codes.length);
        Outcome[] outcomes = new Outcome[codes.length];
        Arrays.setAll(outcomes, row -> OUTCOMES[(int) codes[row]]);
        Map<Integer, String> reasons = new HashMap<>();
        for (int left = in.count("the number of reasons", codes.length); left > 0; left--) {
            reasons.put(in.count("a row with a reason", codes.length), in.string());
        }
        return new Receipt(
                position,
                outcomes,
                reasons,
                in.bool() ? AnswersCodec.readUnnamed(shard, numbered, in) : null,
                in.i64(),
                in.varint());
    }
}
