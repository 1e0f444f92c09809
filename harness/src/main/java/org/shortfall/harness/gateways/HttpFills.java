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
        WireText body = new WireText(HttpPoster.TIME_PATTERN);
        try (poster) {
            poster.connect();
            while (true) {
                List<Parcel> parcels = outbox.take(Duration.ofDays(1));
                body.clear();
                for (Parcel parcel : parcels) {
                    // A parcel's fills are all of one run, and so of one date.
                    String date = parcel.fills().getFirst().id().tradeDate().toString();
                    parcel.fills().forEach(fill -> write(fill, date, body.add(body.length() == 0 ? '[' : ',')));
                }
                Reply reply = poster.post(body.add(']'));
                for (; reply.status() == HttpPoster.TRY_AGAIN; reply = poster.post(body)) {
                    Thread.sleep(Sender.RETRY_PAUSE);
                }
                settle(parcels, reply);
            }
        }
    }

    private static void write(Execution fill, String date, WireText out) {
        ExecutionId id = fill.id();
        out.add("{\"source\":\"").add(id.source());
        out.add("\",\"trade_date\":\"").add(date);
        out.add("\",\"exec_id\":\"").add(id.execId());
        out.add("\",\"account\":\"").add(id.account());
        if (!fill.book().isEmpty()) {
            out.add("\",\"book\":\"").add(fill.book());
        }
        out.add(id.side() == Side.BUY ? "\",\"side\":\"buy" : "\",\"side\":\"sell");
        out.add("\",\"instrument\":\"").add(fill.instrument());
        out.add("\",\"quantity\":").whole(fill.size());
        out.add(",\"price\":\"").price(fill.price());
        out.add("\",\"time\":\"").time(fill.timeNs()).add("Z\"}");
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
