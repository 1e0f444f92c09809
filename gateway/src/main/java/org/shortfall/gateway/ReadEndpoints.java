package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.shortfall.client.FirmDoubts;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallPage;
import org.shortfall.model.Answer;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.NameSearch;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Supposition;
import org.shortfall.protocol.service.SuspenseList;

/** The calls that read replicated state. */
final class ReadEndpoints {
    static final int MAX_COSTLY_CALLS = 4;
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 100_000;
    private static final int MAX_FIRM_LIMIT = 1_000_000;
    private static final int SHORT_PAGE = 1000;

    private final ShortfallClient client;
    private final int ownShard;
    private final Semaphore costlyCalls = new Semaphore(MAX_COSTLY_CALLS);
    private final Semaphore longPages = new Semaphore(MAX_COSTLY_CALLS, true);

    ReadEndpoints(ShortfallClient client, int ownShard) {
        this.client = client;
        this.ownShard = ownShard;
    }

    List<HttpRoute> routes() {
        return List.of(
                HttpRoute.get("/v1/accounts", paged(this::accountNames), "matching", "limit"),
                HttpRoute.get("/v1/accounts/{account}", this::account, "at").onConnectionThread(),
                HttpRoute.get("/v1/accounts/{account}/detail", paged(this::detail), "matching", "offset", "limit"),
                HttpRoute.get("/v1/accounts/{account}/why", call -> costly(() -> why(call)), "from", "to"),
                HttpRoute.read(HttpMethod.POST, "/v1/accounts/{account}/what-if", this::whatIf, "at"),
                HttpRoute.get(
                        "/v1/accounts/{account}/activity", call -> costly(() -> activity(call)), "from", "to", "limit"),
                HttpRoute.read(HttpMethod.POST, "/v1/stress", call -> costly(() -> stress(call)), "limit"),
                HttpRoute.get("/v1/instruments/{instrument}/exposure", call -> costly(() -> exposure(call)), "limit"),
                HttpRoute.get("/v1/actions", this::actions),
                HttpRoute.get("/v1/doubts", paged(this::doubts), "limit", "holders"),
                HttpRoute.get("/v1/suspense", paged(this::suspense), "limit"),
                HttpRoute.get("/v1/shortfalls", paged(this::shortfalls), "offset", "limit", "within"),
                HttpRoute.get("/v1/export", call -> costly(() -> export(call)), "at"),
                HttpRoute.get("/v1/instruments", call -> costly(() -> instruments(call))));
    }

    private CompletableFuture<HttpReply> accountNames(HttpCall call) {
        Query.AccountNames query = new Query.AccountNames(search(call), call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT));
        List<Reason> missing = new ArrayList<>();
        return client.queryEveryShard(query, call.consistency(), none -> {
                    missing.addAll(none.reasons());
                    return new NameSearch.Found(List.of(), 0);
                })
                .thenApply(replying(found -> Json.fieldsOf(query.search().merge(found, query.limit()))
                        .with("reasons", JsonViews.reasons(missing))));
    }

    private static NameSearch search(HttpCall call) {
        return new NameSearch(Objects.requireNonNullElse(call.parameter("matching"), ""));
    }

    private CompletableFuture<HttpReply> account(HttpCall call) {
        String account = call.named("account");
        if (call.parameter("at") != null) {
            return costly(() -> client.past(call.consistency())
                    .read(account, call.moment("at"))
                    .thenApply(seen -> answer(account, seen.map(Optional::of))));
        }
        return client.read(account, call.consistency()).thenApply(seen -> answer(account, seen));
    }

    private static HttpReply answer(String account, Seen<Optional<Answer>> seen) {
        if (seen.value().isEmpty()) {
            return new HttpFailure(HttpResponseStatus.NOT_FOUND, "there is no account " + account).reply();
        }
        return HttpReply.aging(ms -> Json.streamed(field -> {
            JsonViews.answer(seen.value().get().agedBy(ms), field);
            field.add("token", seen.token());
        }));
    }

    private CompletableFuture<HttpReply> detail(HttpCall call) {
        Query.Detail query = new Query.Detail(
                call.named("account"),
                search(call),
                call.whole("offset", 0, ShortfallPage.MAX_OFFSET_OR_LIMIT),
                call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT));
        return askAbout(call, query)
                .thenApply(seen -> HttpReply.aging(ms -> {
                    JsonObject fields =
                            JsonViews.answer(seen.value().answer().agedBy(ms)).withAll(Json.fieldsOf(seen.value()));
                    fields.remove("answer");
                    return fields.with("token", seen.token());
                }));
    }

    private CompletableFuture<HttpReply> why(HttpCall call) {
        return client.past(call.consistency())
                .why(call.named("account"), call.moment("from"), call.momentOrNow("to"))
                .thenApply(replying(JsonViews::movement));
    }

    private CompletableFuture<HttpReply> activity(HttpCall call) {
        return client.past(call.consistency())
                .activity(
                        call.named("account"),
                        call.moment("from"),
                        call.momentOrNow("to"),
                        call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT))
                .thenApply(replying(JsonViews::activity));
    }

    private CompletableFuture<HttpReply> whatIf(HttpCall call) {
        String account = call.named("account");
        Supposition supposition = SuppositionBody.read(call);
        Function<Seen<Forecast>, HttpReply> reply = seen ->
                HttpReply.aging(ms -> Json.fieldsOf(seen.value().agedBy(ms)).with("token", seen.token()));
        return call.parameter("at") == null
                ? askAbout(call, new Query.WhatIf(account, null, supposition)).thenApply(reply)
                : costly(() -> client.past(call.consistency())
                        .whatIf(account, call.moment("at"), supposition)
                        .thenApply(reply));
    }

    private CompletableFuture<HttpReply> stress(HttpCall call) {
        Supposition shock = SuppositionBody.read(call);
        if (!shock.fills().isEmpty() || !shock.cash().isEmpty()) {
            throw new InvalidInputException("a stress takes only stock_move and prices");
        }
        Map<String, BigDecimal> prices = new HashMap<>();
        shock.prices().forEach((instrument, price) -> prices.put(instrument, Decimals.toBigDecimal(price)));
        return client.stress(
                        Decimals.toBigDecimal(shock.stockMove()),
                        prices,
                        call.whole("limit", DEFAULT_LIMIT, MAX_FIRM_LIMIT),
                        call.consistency())
                .thenApply(seen -> HttpReply.aging(ms -> FirmViews.stress(seen, ms)));
    }

    private CompletableFuture<HttpReply> exposure(HttpCall call) {
        String instrument = call.named("instrument");
        return client.exposure(instrument, call.whole("limit", DEFAULT_LIMIT, MAX_FIRM_LIMIT), call.consistency())
                .thenApply(seen -> HttpReply.aging(ms -> FirmViews.exposure(instrument, seen, ms)));
    }

    private CompletableFuture<HttpReply> suspense(HttpCall call) {
        Query.Suspense query = new Query.Suspense(call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT));
        return client.queryEveryShard(query, call.consistency()).thenApply(seen -> {
            List<Map<String, Object>> items = new ArrayList<>();
            for (int shard = 1; shard <= seen.value().size(); shard++) {
                for (SuspenseList.Item item : seen.value().get(shard - 1).items()) {
                    items.add(Json.object("shard", shard)
                            .with("position", item.position())
                            .with("waits_for", item.waitsFor())
                            .with("type", Json.typeOf(item.input()))
                            .with("input", item.input()));
                }
            }
            return HttpReply.ok(Json.object("items", items).with("token", seen.token()));
        });
    }

    private CompletableFuture<HttpReply> shortfalls(HttpCall call) {
        int offset = call.whole("offset", 0, ShortfallPage.MAX_OFFSET_OR_LIMIT);
        return client.shortfallsWithin(
                        call.share("within"), offset, call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT), call.consistency())
                .thenApply(seen -> HttpReply.aging(ms -> {
                    int next = offset + seen.value().accounts().size();
                    return JsonViews.shortfalls(seen.value(), ms)
                            .with("next_offset", next < seen.value().total() ? next : null)
                            .with("token", seen.token());
                }));
    }

    private CompletableFuture<HttpReply> export(HttpCall call) {
        return (call.parameter("at") == null
                        ? client.export(call.consistency())
                        : client.past(call.consistency()).export(call.moment("at")))
                .thenApply(seen -> HttpReply.aging(ms ->
                        JsonViews.list(ShortfallPage.joining(seen.value()), ms).with("token", seen.token())));
    }

    private CompletableFuture<HttpReply> doubts(HttpCall call) {
        int holders = call.whole("holders", DEFAULT_LIMIT, MAX_LIMIT);
        return client.doubts(call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT), holders, call.consistency())
                .thenApply(replying(shards -> JsonViews.doubts(FirmDoubts.merge(shards, holders))));
    }

    private CompletableFuture<HttpReply> actions(HttpCall call) {
        return client.queryEveryShard(new Query.Actions(), call.consistency()).thenApply(replying(ActionViews::of));
    }

    private CompletableFuture<HttpReply> instruments(HttpCall call) {
        return client.query(ownShard, new Query.Instruments(), call.consistency())
                .thenApply(replying(catalogue -> Json.object("instruments", catalogue.instruments())));
    }

    private <R> CompletableFuture<Seen<R>> askAbout(HttpCall call, Query<R> query) {
        return client.query(client.cluster().shardOf(call.named("account")), query, call.consistency());
    }

    /** Calls that may return a long page wait their turn, each on its own thread, so that only a few take memory at once. */
    private HttpRoute.Endpoint paged(HttpRoute.Endpoint endpoint) {
        return call -> {
            if (Math.max(call.whole("limit", 0, MAX_LIMIT), call.whole("holders", 0, MAX_LIMIT)) <= SHORT_PAGE) {
                return endpoint.answer(call);
            }
            longPages.acquireUninterruptibly();
            return untilEncoded(longPages, () -> endpoint.answer(call));
        };
    }

    /** These read the whole book or the disk. Each keeps its turn until its reply is encoded. */
    CompletableFuture<HttpReply> costly(Supplier<CompletableFuture<HttpReply>> start) {
        if (!costlyCalls.tryAcquire()) {
            throw HttpFailure.busy("this node is already working on " + MAX_COSTLY_CALLS + " exports or audits");
        }
        return untilEncoded(costlyCalls, start);
    }

    private static CompletableFuture<HttpReply> untilEncoded(
            Semaphore taken, Supplier<CompletableFuture<HttpReply>> start) {
        return CompletableFuture.completedFuture(start)
                .thenCompose(Supplier::get)
                .thenApplyAsync(HttpReply::encodedNow, Gateway.WORKERS)
                .whenComplete((_, _) -> taken.release());
    }

    private static <T> Function<Seen<T>, HttpReply> replying(Function<T, JsonObject> view) {
        return seen -> HttpReply.ok(view.apply(seen.value()).with("token", seen.token()));
    }
}
