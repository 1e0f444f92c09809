package org.shortfall.harness.gateways;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.harness.gateways.HttpPoster.Reply;
import org.shortfall.harness.gateways.Outbox.Parcel;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;
import org.shortfall.model.Token;

/** Posts executions. A node answers one request of a connection at a time, so several connections take turns. */
final class HttpFills implements FillGateway {
    /** With these, a fill at the far site waits about 2 ms for a connection. */
    static final int CONNECTIONS = 16;

    private static final JsonFactory JSON = new JsonFactory();

    private final Outbox outbox = new Outbox();
    private final Consumer<String> onWrong;
    private final List<Thread> threads;

    HttpFills(List<HttpPoster> posters, Consumer<String> onWrong) {
        this.onWrong = onWrong;
        threads = posters.stream()
                .map(poster -> Sender.start("http-fills", () -> postAll(poster)))
                .toList();
    }

    @Override
    public void send(List<Execution> fills, Receipt receipt) {
        outbox.add(fills, receipt);
    }

    @Override
    public void close() {
        outbox.awaitAllSaved();
        threads.forEach(Thread::interrupt);
    }

    private void postAll(HttpPoster poster) throws InterruptedException {
        WireText text = new WireText(HttpPoster.TIME_PATTERN);
        StringBuilder body = new StringBuilder();
        try (poster) {
            while (true) {
                List<Parcel> parcels = outbox.take(Duration.ofDays(1));
                body.setLength(0);
                for (Parcel parcel : parcels) {
                    // A parcel's fills are all of one run, and so of one date.
                    String date = parcel.fills().getFirst().id().tradeDate().toString();
                    parcel.fills().forEach(fill -> write(fill, date, text, body.append(body.isEmpty() ? '[' : ',')));
                }
                Reply reply = poster.post(body.append(']'));
                for (; reply.status() == HttpPoster.TRY_AGAIN; reply = poster.post(body)) {
                    Thread.sleep(Sender.RETRY_PAUSE);
                }
                settle(parcels, reply);
            }
        }
    }

    private static void write(Execution fill, String date, WireText text, StringBuilder out) {
        ExecutionId id = fill.id();
        out.append("{\"source\":\"").append(id.source());
        out.append("\",\"trade_date\":\"").append(date);
        out.append("\",\"exec_id\":\"").append(id.execId());
        out.append("\",\"account\":\"").append(id.account());
        if (!fill.book().isEmpty()) {
            out.append("\",\"book\":\"").append(fill.book());
        }
        out.append(id.side() == Side.BUY ? "\",\"side\":\"buy" : "\",\"side\":\"sell");
        out.append("\",\"instrument\":\"").append(fill.instrument());
        out.append("\",\"quantity\":").append(fill.size());
        WireText.price(out.append(",\"price\":\""), fill.price());
        text.time(out.append("\",\"time\":\""), fill.timeNs()).append("Z\"}");
    }

    private void settle(List<Parcel> parcels, Reply reply) {
        List<Boolean> duplicates = new ArrayList<>();
        Token token = read(reply, duplicates);
        int rows = parcels.stream().mapToInt(parcel -> parcel.fills().size()).sum();
        if (reply.status() != HttpPoster.OK || token == null || duplicates.size() != rows) {
            onWrong.accept(rows + " executions were answered " + reply);
        }
        int row = 0;
        for (Parcel parcel : parcels) {
            int repeats = 0;
            for (int end = Math.min(duplicates.size(), row + parcel.fills().size()); row < end; row++) {
                repeats += duplicates.get(row) ? 1 : 0;
            }
            outbox.saved(parcel, repeats, token);
        }
    }

    /** Notes of each row whether it was a duplicate, and returns the token. */
    private @Nullable Token read(Reply reply, List<Boolean> duplicates) {
        Token token = null;
        try (JsonParser json = JSON.createParser(reply.body())) {
            for (JsonToken next = json.nextToken(); next != null; next = json.nextToken()) {
                if (next != JsonToken.VALUE_STRING) {
                    continue;
                }
                String value = json.getText();
                if ("token".equals(json.currentName())) {
                    token = Token.parse(value);
                } else if ("status".equals(json.currentName())) {
                    duplicates.add(value.equals("duplicate"));
                    if (!duplicates.getLast() && !value.equals("saved")) {
                        onWrong.accept("an input was answered " + value);
                    }
                }
            }
            return token;
        } catch (IOException _) {
            return null;
        }
    }
}
