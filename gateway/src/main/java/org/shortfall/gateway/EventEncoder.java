package org.shortfall.gateway;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;
import org.shortfall.client.StreamEvent;
import org.shortfall.model.Times;

/** Writes one subscriber's stream as server-sent events. */
final class EventEncoder {
    private final EventId id;
    private final OutputStream out;
    private final long startedNs = System.nanoTime();
    private long heartbeatTimeNs;

    EventEncoder(EventId id, OutputStream out) {
        this.out = out;
        this.id = id;
    }

    static byte[] error(String message) {
        return ("event: error\ndata: " + new String(Json.encode(Json.object("error", message)), StandardCharsets.UTF_8)
                        + "\n\n")
                .getBytes(StandardCharsets.UTF_8);
    }

    /** The time that the event has waited counts toward its ages. */
    void encode(StreamEvent event, AnswerTexts answers, LongSupplier waitedMs) throws IOException {
        switch (event) {
            case StreamEvent.Listed listed -> writeList(listed, answers, waitedMs);
            case StreamEvent.Changed changed
            when !changed.updated().isEmpty() -> {
                id.moveTo(event.cursor());
                byte[] ending = ending(event);
                for (int row = 0; row < answers.size(); row++) {
                    begin("update");
                    answers.writeOpen(row, waitedMs.getAsLong(), out);
                    out.write(ending);
                }
            }
            case StreamEvent.Changed changed -> writeChanges(changed, answers, waitedMs);
            case StreamEvent.Heartbeat beat -> {
                heartbeatTimeNs = beat.timeNs();
                id.moveTo(event.cursor());
                write(
                        "heartbeat",
                        JsonViews.age(beat.priceAgeMs() + waitedMs.getAsLong(), beat.stale(), beat.reasons())
                                .with("sent_ms", HttpReply.msSince(startedNs)),
                        event);
            }
            case StreamEvent.Gap gap -> {
                id.finished(gap.shard(), event.cursor());
                write("gap", Json.object("shard", gap.shard()).with("reason", gap.reason()), event);
            }
            case StreamEvent.Ended ended -> throw HttpFailure.of(ended.cause());
        }
    }

    private void writeList(StreamEvent.Listed list, AnswerTexts answers, LongSupplier waitedMs) throws IOException {
        id.finished(list.tag().shard(), list.cursor());
        begin("list");
        writeOpen(JsonViews.tag(list.tag()));
        writeArray("accounts", answers, 0, list.accounts().size(), waitedMs);
        writeArray("doubtful", answers, list.accounts().size(), answers.size(), waitedMs);
        out.write(ending(list));
    }

    private void writeArray(String name, AnswerTexts answers, int from, int to, LongSupplier waitedMs)
            throws IOException {
        out.write(utf8(",\"" + name + "\":["));
        for (int row = from; row < to; row++) {
            if (row > from) {
                out.write(',');
            }
            answers.writeOpen(row, waitedMs.getAsLong(), out);
            out.write('}');
        }
        out.write(']');
    }

    private void writeChanges(StreamEvent.Changed changed, AnswerTexts answers, LongSupplier waitedMs)
            throws IOException {
        byte[] ending = ending(changed);
        int shard = changed.tag().shard();
        int crossings = changed.accounts().size();
        int rows = answers.size();
        for (int row = id.changesSent(shard); row < rows; row++) {
            if (row == rows - 1) {
                id.finished(shard, changed.cursor());
            } else {
                id.sentOneMore(shard);
            }
            String crossing = answers.answer(row).margin().inShortfall() ? "enter" : "leave";
            begin(row < crossings ? crossing : "flag");
            answers.writeOpen(row, waitedMs.getAsLong(), out);
            out.write(ending);
        }
        id.finished(shard, changed.cursor());
    }

    private void write(String type, JsonObject data, StreamEvent event) throws IOException {
        begin(type);
        writeOpen(data);
        out.write(ending(event));
    }

    private void begin(String type) throws IOException {
        out.write(utf8("id: " + id + "\nevent: " + type + "\ndata: "));
    }

    /** All but the closing brace. */
    private void writeOpen(JsonObject data) throws IOException {
        data.computeIfAbsent("time", _ -> Times.format(heartbeatTimeNs));
        byte[] json = Json.encode(data);
        out.write(json, 0, json.length - 1);
    }

    private static byte[] ending(StreamEvent event) {
        return utf8(",\"token\":" + new String(Json.encode(event.token()), StandardCharsets.UTF_8) + "}\n\n");
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
