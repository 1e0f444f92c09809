package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Break;
import org.shortfall.client.Reconciler;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.Statement;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Role;
import org.shortfall.model.Times;
import org.shortfall.model.rows.Balances;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Query;

/** Exports of positions and cash, and statements to compare or to book. */
record StatementEndpoints(
        ShortfallClient ownSite,
        ShortfallClient anySite,
        ReadEndpoints reads,
        LongReplies longReplies,
        OptionNames options) {
    /** An export of up to this many packed bytes is a few megabytes of JSON, and is sent whole. */
    static final int SHORT_EXPORT_BYTES = 256 << 10;

    /** A break takes about 500 bytes until it is sent, so the four statements that may run at once take an eighth of the heap. */
    private static final long MOST_BREAKS = Runtime.getRuntime().maxMemory() >> 14;

    private static final List<String> FIELDS =
            List.of("positions", "cash", "as_of", "positions_only", "operator", "reason");

    /** A statement and the rest of its request. */
    private record Sent(Statement statement, Instant cutOff, JsonRow fields) {}

    List<HttpRoute> routes() {
        return List.of(
                export("/v1/export/positions", "positions", StatementViews.POSITION_FIELDS, StatementViews::positions),
                export("/v1/export/cash", "cash", StatementViews.CASH_FIELDS, StatementViews::cash),
                new HttpRoute(
                        HttpMethod.POST,
                        HttpRoute.split("/v1/reconcile"),
                        Role.READ,
                        Set.of("after"),
                        false,
                        this::compare),
                HttpRoute.post("/v1/reconcile/apply", Role.ADMIN, this::apply));
    }

    private HttpRoute export(
            String path,
            String name,
            List<String> fields,
            Function<AccountStatement, Stream<List<@Nullable Object>>> rows) {
        return HttpRoute.get(
                path,
                call -> reads.exporting(() -> call.view(ownSite)
                        .queryEveryShard(Query.Holdings.ALL, call.consistency())
                        .thenApply(seen -> {
                            // There may be millions, so each row is made only as it is encoded.
                            Object objects = Json.array(() -> StatementViews.accounts(seen.value())
                                    .flatMap(rows)
                                    .map(cells -> object(fields, cells)));
                            Object export = JsonViews.enveloped(
                                    seen, shards -> Json.object(name, objects).withAll(StatementViews.flags(shards)));
                            long packedBytes = seen.value().stream()
                                    .flatMap(shard -> shard.accounts().stream())
                                    .mapToLong(account -> account.bytes().length)
                                    .sum();
                            return packedBytes > SHORT_EXPORT_BYTES
                                    ? longReplies.of(export, call::requireAccess)
                                    : HttpReply.ok(export);
                        })));
    }

    private CompletableFuture<HttpReply> compare(HttpCall call) {
        Sent sent = read(call);
        return reads.costly(() -> CompletableFuture.supplyAsync(
                () -> reply(
                        call,
                        sent,
                        new Reconciler(call.view(ownSite), MOST_BREAKS, call.caller)
                                .compare(sent.statement, sent.cutOff)),
                Gateway.WORKERS));
    }

    private CompletableFuture<HttpReply> apply(HttpCall call) {
        Sent sent = read(call);
        String operator = call.holder().sign(sent.fields.name("operator"));
        String reason = sent.fields.name("reason");
        if (!sent.fields.has("as_of")) {
            throw new InvalidInputException(
                    "as_of is missing: with no cut-off, every trade since the statement would be undone");
        }
        if (sent.fields.flag("positions_only")) {
            sent.statement.positionsOnly();
        }
        return reads.costly(() -> CompletableFuture.supplyAsync(
                () -> reply(
                        call,
                        sent,
                        new Reconciler(anySite, MOST_BREAKS, call.caller)
                                .apply(sent.statement, sent.cutOff, operator, reason)),
                Gateway.WORKERS));
    }

    private static HttpReply reply(HttpCall call, Sent sent, Seen<List<Break>> breaks) {
        List<Object> objects = breaks.value().stream()
                .map(found -> object(StatementViews.BREAK_FIELDS, StatementViews.cells(found)))
                .toList();
        return HttpReply.ok(Json.object("as_of", sent.cutOff.toString())
                .with("breaks", objects)
                .with("held_back", Break.accountsOf(breaks.value(), Break::heldBack))
                .with("unpaid_dividends", Break.accountsOf(breaks.value(), Break::unpaidDividends))
                .with("stale", breaks.isBehind())
                .with("reasons", JsonViews.reasons(breaks.staleReasons()))
                .with("token", call.after().merge(breaks.token())));
    }

    /** The statement has books if any of its rows has that field, even empty. */
    private Sent read(HttpCall call) {

        List<OpeningPosition> positions = new ArrayList<>();
        List<Boolean> haveBooks = new ArrayList<>();
        Statement cash = Statement.withoutBooks();
        JsonBody.Reading<?> readPositions = body -> haveBooks.addAll(body.rows(RowKind.POSITIONS.columns(), row -> {
            positions.add((OpeningPosition) RowKind.POSITIONS.read(row));
            return row.texts().containsKey("book");
        }));
        JsonBody.Reading<?> readCash = body -> body.rows(
                Balances.LAYOUT.columns(),
                row -> cash.addCash(
                        row.name("account"), row.name("currency", Instrument.BASE_CURRENCY), row.money("amount")));
        JsonRow fields =
                JsonBody.read(call, body -> body.object(FIELDS, Map.of("positions", readPositions, "cash", readCash)));
        Statement statement = haveBooks.contains(true) ? Statement.withBooks() : Statement.withoutBooks();
        // The cut-off may come after the rows, and decides what their symbols mean.
        long cutOffNs = fields.has("as_of") ? fields.cutOffNs("as_of") : fields.nowNs();
        UnaryOperator<String> named = options.resolverAt(cutOffNs);
        positions.forEach(row -> statement.add(new OpeningPosition(
                row.account(), row.book(), named.apply(row.instrument()), row.exactQuantity(), row.price())));
        return new Sent(statement.addCashOf(cash), Times.toInstant(cutOffNs), fields);
    }

    private static Object object(List<String> fields, List<@Nullable Object> cells) {
        return Json.streamed(field -> {
            for (int i = 0; i < fields.size(); i++) {
                Object cell = cells.get(i);
                if (cell != null) {
                    field.add(fields.get(i), cell);
                }
            }
        });
    }
}
