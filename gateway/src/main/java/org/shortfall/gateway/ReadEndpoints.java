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
import org.shortfall.client.Consistency;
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

    private final ShortfallClient firmWide;
    private final int ownShard;
    private final Semaphore costlyCalls = new Semaphore(MAX_COSTLY_CALLS);
    private final Semaphore exports = new Semaphore(MAX_COSTLY_CALLS);
    private final Semaphore longPages = new Semaphore(MAX_COSTLY_CALLS, true);

    ReadEndpoints(ShortfallClient firmWide, int ownShard) {
        this.firmWide = firmWide;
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
                HttpRoute.get(
                        "/v1/instruments/{instrument}/exposure", call -> exporting(() -> exposure(call)), "limit"),
                HttpRoute.get("/v1/actions", this::actions),
                HttpRoute.get("/v1/doubts", paged(this::doubts), "limit", "holders"),
                HttpRoute.get("/v1/suspense", paged(this::suspense), "limit"),
                HttpRoute.get("/v1/shortfalls", paged(this::shortfalls), "offset", "limit", "within"),
                HttpRoute.get(
                        "/v1/export",
                        call -> call.parameter("at") == null
                                ? exporting(() -> export(call))
                                : costly(() -> export(call)),
                        "at"),
                HttpRoute.get("/v1/instruments", call -> exporting(() -> instruments(call))));
    }

    private CompletableFuture<HttpReply> accountNames(HttpCall call) {
        Query.AccountNames query = new Query.AccountNames(search(call), call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT));
        return call.view(firmWide)
                .queryEveryShard(query, call.consistency(), _ -> new NameSearch.Found(List.of(), 0))
                .thenApply(replying(found -> Json.fieldsOf(query.search().merge(found, query.limit()))));
    }

    private static NameSearch search(HttpCall call) {
        return new NameSearch(Objects.requireNonNullElse(call.parameter("matching"), ""));
    }

    private CompletableFuture<HttpReply> account(HttpCall call) {
        String account = call.named("account");
        if (call.parameter("at") != null) {
            return costly(() -> call.view(firmWide)
                    .past(call.consistency())
                    .read(account, call.moment("at"))
                    .thenApply(replying(JsonViews::answer)));
        }
        return call.view(firmWide)
                .read(account, call.consistency())
                .thenCompose(seen -> seen.value().isPresent()
                        ? CompletableFuture.completedFuture(answer(seen.map(Optional::get)))
                        : confirmAbsence(
                                call.view(firmWide), firmWide.cluster().shardOf(account), account, call.consistency()));
    }

    /** This is the hottest reply, so its fields are written with no map between. */
    private static HttpReply answer(Seen<Answer> seen) {
        return seen.isBehind()
                ? HttpReply.of(seen, JsonViews::answer)
                : HttpReply.written(
                        seen,
                        aged -> Json.streamed(field -> {
                            JsonViews.answer(aged.value(), field);
                            field.add("token", aged.token());
                        }));
    }

    private static String whyBehind(Seen<?> seen) {
        return seen.behind().values().stream().anyMatch(reason -> reason.cause() == Reason.Cause.RECOVERED)
                ? "its shard is being recovered from a loss"
                : "it is out of touch with its shard's leader";
    }

    /**
     * A read that finds nothing has no envelope, so a query that finds nothing is asked for one. The node may have caught up
     * between the two, so only a read from that envelope's position on shows that there is no such account.
     */
    static CompletableFuture<HttpReply> confirmAbsence(
            ShortfallClient view, int shard, String account, Consistency consistency) {
        return view.query(shard, new Query.Terms(List.of()), consistency).thenCompose(node -> {
            if (node.behind().values().stream().anyMatch(reason -> reason.cause() != Reason.Cause.SHARD_FULL)) {
                return CompletableFuture.completedFuture(
                        HttpFailure.busy("this node knows of no account " + account + ", but " + whyBehind(node))
                                .reply());
            }
            return view.read(account, Consistency.after(node.token()))
                    .thenApply(seen -> seen.value().isPresent()
                            ? answer(seen.map(Optional::get))
                            : new HttpFailure(HttpResponseStatus.NOT_FOUND, "there is no account " + account).reply());
        });
    }

    private CompletableFuture<HttpReply> detail(HttpCall call) {
        Query.Detail query = new Query.Detail(
                call.named("account"),
                search(call),
                call.whole("offset", 0, ShortfallPage.MAX_OFFSET_OR_LIMIT),
                call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT));
        return askAbout(call, query).thenApply(replying(detail -> {
            JsonObject fields = JsonViews.answer(detail.answer()).withAll(Json.fieldsOf(detail));
            fields.remove("answer");
            return fields;
        }));
    }

    private CompletableFuture<HttpReply> why(HttpCall call) {
        return call.view(firmWide)
                .past(call.consistency())
                .why(call.named("account"), call.moment("from"), call.momentOrNow("to"))
                .thenApply(replying(JsonViews::movement));
    }

    private CompletableFuture<HttpReply> activity(HttpCall call) {
        return call.view(firmWide)
                .past(call.consistency())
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
        Function<Seen<Forecast>, HttpReply> reply = replying(JsonViews::forecast);
        return call.parameter("at") == null
                ? askAbout(call, new Query.WhatIf(account, null, supposition)).thenApply(reply)
                : costly(() -> call.view(firmWide)
                        .past(call.consistency())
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
        return call.view(firmWide)
                .stress(
                        Decimals.toBigDecimal(shock.stockMove()),
                        prices,
                        call.whole("limit", DEFAULT_LIMIT, MAX_FIRM_LIMIT),
                        call.consistency())
                .thenApply(replying(FirmViews::stress));
    }

    private CompletableFuture<HttpReply> exposure(HttpCall call) {
        String instrument = call.named("instrument");
        return call.view(firmWide)
                .exposure(instrument, call.whole("limit", DEFAULT_LIMIT, MAX_FIRM_LIMIT), call.consistency())
                .thenApply(replying(exposure -> FirmViews.exposure(instrument, exposure)));
    }

    private CompletableFuture<HttpReply> suspense(HttpCall call) {
        return call.view(firmWide)
                .suspense(call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT), call.consistency())
                .thenApply(replying(shards -> {
                    List<Map<String, Object>> items = new ArrayList<>();
                    for (int shard = 1; shard <= shards.size(); shard++) {
                        for (SuspenseList.Item item : shards.get(shard - 1).items()) {
                            items.add(Json.object("shard", shard)
                                    .with("position", item.position())
                                    .with("waits_for", item.waitsFor())
                                    .with("type", Json.typeOf(item.input()))
                                    .with("input", item.input()));
                        }
                    }
                    return Json.object("items", items);
                }));
    }

    private CompletableFuture<HttpReply> shortfalls(HttpCall call) {
        int offset = call.whole("offset", 0, ShortfallPage.MAX_OFFSET_OR_LIMIT);
        return call.view(firmWide)
                .shortfallsWithin(
                        call.share("within"), offset, call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT), call.consistency())
                .thenApply(replying(page -> {
                    // Both lists are cut at the same offset.
                    int next = offset
                            + Math.max(page.accounts().size(), page.doubtful().size());
                    return JsonViews.shortfalls(page)
                            .with("next_offset", next < Math.max(page.total(), page.doubtfulTotal()) ? next : null);
                }));
    }

    private CompletableFuture<HttpReply> export(HttpCall call) {
        return (call.parameter("at") == null
                        ? call.view(firmWide).export(call.consistency())
                        : call.view(firmWide).past(call.consistency()).export(call.moment("at")))
                .thenApply(replying(shards -> JsonViews.list(ShortfallPage.joining(shards))));
    }

    private CompletableFuture<HttpReply> doubts(HttpCall call) {
        int limit = call.whole("limit", DEFAULT_LIMIT, MAX_LIMIT);
        int holders = call.whole("holders", DEFAULT_LIMIT, MAX_LIMIT);
        return call.view(firmWide)
                .doubts(limit, holders, call.consistency())
                .thenApply(replying(shards -> JsonViews.doubts(FirmDoubts.merge(shards, limit, holders))));
    }

    private CompletableFuture<HttpReply> actions(HttpCall call) {
        return call.view(firmWide).actions(call.consistency()).thenApply(replying(ActionViews::of));
    }

    private CompletableFuture<HttpReply> instruments(HttpCall call) {
        return call.view(firmWide)
                .query(ownShard, new Query.Instruments(), call.consistency())
                .thenApply(seen -> HttpReply.of(
                        seen,
                        catalogue -> Json.object("instruments", catalogue.instruments())
                                .with("tag", seen.tags().getFirst())));
    }

    private <R> CompletableFuture<Seen<R>> askAbout(HttpCall call, Query<R> query) {
        return call.view(firmWide).query(firmWide.cluster().shardOf(call.named("account")), query, call.consistency());
    }

    /** Calls that may return a long page wait their turn, each on its own thread, so that only a few take memory at once. */
    private HttpRoute.Endpoint paged(HttpRoute.Endpoint endpoint) {
        return call -> {
            if (!isLong(call)) {
                return endpoint.answer(call);
            }
            longPages.acquireUninterruptibly();
            return untilEncoded(longPages, () -> endpoint.answer(call));
        };
    }

    /** Every shard gives all the rows before a page too, as any of them may have the whole of it. */
    static boolean isLong(HttpCall call) {
        long rows =
                (long) call.whole("offset", 0, ShortfallPage.MAX_OFFSET_OR_LIMIT) + call.whole("limit", 0, MAX_LIMIT);
        return Math.max(rows, call.whole("holders", 0, MAX_LIMIT)) > SHORT_PAGE;
    }

    /** For calls that queue on a node's history thread, where each may take seconds even after its caller has given up. */
    CompletableFuture<HttpReply> costly(Supplier<CompletableFuture<HttpReply>> start) {
        return unlessBusy(costlyCalls, "stresses, statements or questions about the past", start);
    }

    /** For calls that read the whole book as it is now. They have their own turns, so that slow replays can't keep them out. */
    CompletableFuture<HttpReply> exporting(Supplier<CompletableFuture<HttpReply>> start) {
        return unlessBusy(exports, "exports", start);
    }

    private static CompletableFuture<HttpReply> unlessBusy(
            Semaphore turns, String calls, Supplier<CompletableFuture<HttpReply>> start) {
        if (!turns.tryAcquire()) {
            throw HttpFailure.busy("this node is already working on " + MAX_COSTLY_CALLS + " " + calls);
        }
        return untilEncoded(turns, start);
    }

    private static CompletableFuture<HttpReply> untilEncoded(
            Semaphore taken, Supplier<CompletableFuture<HttpReply>> start) {
        return CompletableFuture.completedFuture(start)
                .thenCompose(Supplier::get)
                .thenApplyAsync(HttpReply::encodedNow, Gateway.WORKERS)
                .whenComplete((_, _) -> taken.release());
    }

    private static <T> Function<Seen<T>, HttpReply> replying(Function<T, JsonObject> view) {
        return seen -> HttpReply.of(seen, view);
    }
}
