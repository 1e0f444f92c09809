package org.shortfall.gateway;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.shortfall.client.StreamEvent;
import org.shortfall.model.Answer;
import org.shortfall.model.Times;

/** Writes one subscriber's stream as server-sent events. */
final class EventEncoder {
    private final EventId id;
    private final OutputStream out;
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
    void encode(StreamEvent event, LongSupplier waitedMs) throws IOException {
        switch (event) {
            case StreamEvent.Listed listed -> {
                id.finished(listed.tag().shard(), event.cursor());
                JsonObject data = JsonViews.tag(listed.tag())
                        .with("accounts", agedAsWritten(listed.accounts(), waitedMs))
                        .with("doubtful", agedAsWritten(listed.doubtful(), waitedMs));
                write("list", data, event);
            }
            case StreamEvent.Changed changed
            when !changed.updated().isEmpty() -> {
                id.moveTo(event.cursor());
                for (Answer answer : changed.updated()) {
                    write("update", JsonViews.answer(answer.agedBy(waitedMs.getAsLong())), event);
                }
            }
            case StreamEvent.Changed changed -> writeChanges(changed, waitedMs);
            case StreamEvent.Heartbeat beat -> {
                heartbeatTimeNs = beat.timeNs();
                id.moveTo(event.cursor());
                write(
                        "heartbeat",
                        JsonViews.age(beat.priceAgeMs() + waitedMs.getAsLong(), beat.stale(), beat.reasons()),
                        event);
            }
            case StreamEvent.Gap gap -> {
                id.finished(gap.shard(), event.cursor());
                write("gap", Json.object("shard", gap.shard()).with("reason", gap.reason()), event);
            }
            case StreamEvent.Ended ended -> throw HttpFailure.of(ended.cause());
        }
    }

    /** A copy of a long list for each subscriber would undo the sharing of it. */
    private static Iterator<Answer> agedAsWritten(List<Answer> answers, LongSupplier waitedMs) {
        return answers.stream()
                .map(answer -> answer.agedBy(waitedMs.getAsLong()))
                .iterator();
    }

    private void writeChanges(StreamEvent.Changed changed, LongSupplier waitedMs) throws IOException {
        int shard = changed.tag().shard();
        int crossings = changed.accounts().size();
        int rows = crossings + changed.flagged().size();
        for (int row = id.changesSent(shard); row < rows; row++) {
            if (row == rows - 1) {
                id.finished(shard, changed.cursor());
            } else {
                id.sentOneMore(shard);
            }
            Answer answer = (row < crossings
                            ? changed.accounts().get(row)
                            : changed.flagged().get(row - crossings))
                    .agedBy(waitedMs.getAsLong());
            String crossing = answer.margin().inShortfall() ? "enter" : "leave";
            write(row < crossings ? crossing : "flag", JsonViews.answer(answer), changed);
        }
        id.finished(shard, changed.cursor());
    }

    private void write(String type, Map<String, Object> data, StreamEvent event) throws IOException {
        data.computeIfAbsent("time", _ -> Times.format(heartbeatTimeNs));
        data.put("token", event.token());
        out.write(("id: " + id + "\nevent: " + type + "\ndata: ").getBytes(StandardCharsets.UTF_8));
        Json.MAPPER.writeValue(out, data);
        out.write('\n');
        out.write('\n');
    }
}
