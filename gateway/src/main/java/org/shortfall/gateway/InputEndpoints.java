package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Ack;
import org.shortfall.client.ListChecks;
import org.shortfall.client.ScheduleUpload;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.TradeColumns;
import org.shortfall.client.span.SpanReader;
import org.shortfall.model.CloseSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Grant;
import org.shortfall.model.Holder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Role;
import org.shortfall.model.Schedule;
import org.shortfall.model.Stated;
import org.shortfall.model.Tick;
import org.shortfall.model.Token;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.rows.ScheduleRows;
import org.shortfall.model.span.SpanFile;
import org.shortfall.model.span.SpanReading;
import org.shortfall.protocol.FeedOutcome;

/**
 * The calls that change something. Each reads its whole body before it sends any of it.
 *
 * @param trades for inputs, which any site can save
 * @param admin the same, for those that need {@link Role#ADMIN}
 * @param ownSite for feeds, whose messages are about one site
 * @param lackOfRoom says why this node has no room for some inputs
 */
record InputEndpoints(
        InputClients trades,
        InputClients admin,
        ShortfallClient ownSite,
        AckTokens tokens,
        OptionNames options,
        Function<List<Input>, Optional<String>> lackOfRoom) {
    private static final String AS_OF = "as_of";
    private static final String VALID_THROUGH = "valid_through";
    private static final String RATE_CLASS = "rate_class";

    List<HttpRoute> routes() {
        return List.of(
                HttpRoute.post("/v1/prices", Role.PRICES, this::publish).onConnectionThread(),
                rows("/v1/fills", Role.FILLS, RowKind.FILLS).onConnectionThread(),
                rows("/v1/busts", Role.FILLS, RowKind.BUSTS),
                rows("/v1/corrections", Role.FILLS, RowKind.CORRECTIONS),
                rows("/v1/executions", Role.FILLS, RowKind.EXECUTIONS).onConnectionThread(),
                rows("/v1/execution-busts", Role.FILLS, RowKind.EXECUTION_BUSTS),
                rows("/v1/execution-corrections", Role.FILLS, RowKind.EXECUTION_CORRECTIONS),
                rows("/v1/cash", Role.FILLS, RowKind.CASH),
                rows("/v1/marks", Role.PRICES, RowKind.PRICES),
                openings("/v1/accounts", RowKind.ACCOUNTS),
                openings("/v1/positions", RowKind.POSITIONS),
                rows("/v1/instruments", Role.ADMIN, RowKind.INSTRUMENTS),
                rows("/v1/splits", Role.ADMIN, RowKind.SPLITS),
                rows("/v1/adjustments", Role.ADMIN, RowKind.ADJUSTMENTS),
                rows("/v1/symbol-changes", Role.ADMIN, RowKind.SYMBOL_CHANGES),
                rows("/v1/aliases", Role.ADMIN, RowKind.ALIASES),
                rows("/v1/dividends", Role.ADMIN, RowKind.DIVIDENDS),
                rows("/v1/exercises", Role.FILLS, RowKind.EXERCISES),
                rows("/v1/assignments", Role.FILLS, RowKind.ASSIGNMENTS),
                rows("/v1/expiries", Role.ADMIN, RowKind.EXPIRIES),
                rows("/v1/overrides", Role.ADMIN, RowKind.OVERRIDES),
                rows("/v1/releases", Role.ADMIN, RowKind.RELEASES),
                rows("/v1/unbooked-reports", Role.FILLS, RowKind.UNBOOKED_REPORTS),
                rows("/v1/dismissals", Role.ADMIN, RowKind.DISMISSALS),
                rows("/v1/bookings", Role.ADMIN, RowKind.BOOKINGS),
                rows("/v1/confirmations", Role.ADMIN, RowKind.CONFIRMATIONS),
                rows("/v1/scenarios", Role.ADMIN, RowKind.SCENARIOS),
                HttpRoute.post("/v1/schedules", Role.ADMIN, this::schedules),
                new HttpRoute(
                        HttpMethod.POST,
                        HttpRoute.split("/v1/span"),
                        Role.ADMIN,
                        Set.of("after", VALID_THROUGH, RATE_CLASS),
                        false,
                        this::span),
                HttpRoute.post(
                        "/v1/sources/{source}/close",
                        Role.FILLS,
                        call -> submit(trades, call, List.of(new CloseSource(call.named("source"))))));
    }

    private HttpRoute rows(String path, Role role, RowKind kind) {
        InputClients clients = role == Role.ADMIN ? admin : trades;
        return HttpRoute.post(path, role, call -> {
            byte[] bytes = call.takeBody();
            TradeColumns plain = switch (kind) {
                case FILLS -> plainRows(bytes, call).fills();
                case EXECUTIONS -> plainRows(bytes, call).executions();
                default -> null;
            };
            if (plain != null && !options.anyUnknownIn(plain)) {
                return submit(clients, call, plain);
            } else if (plain != null) {
                call.room.giveBack(plain.size() * JsonBody.BYTES_PER_ROW);
            }
            // Reading a name may wait for the cluster, which a connection's thread must not.
            return CompletableFuture.completedFuture(bytes)
                    .thenComposeAsync(body -> readAndSend(clients, call, kind, body), Gateway.WORKERS);
        });
    }

    private CompletableFuture<HttpReply> readAndSend(InputClients clients, HttpCall call, RowKind kind, byte[] bytes) {
        UnaryOperator<JsonRow> named = options.resolver(kind);
        Set<Input> prefaces = new LinkedHashSet<>();
        List<Input> inputs = JsonBody.read(
                bytes,
                call.room,
                call.agreedNs(),
                body -> body.rows(kind.columns(), row -> {
                    Input input = kind.read(named.apply(row));
                    row.prefaces(input).forEach(prefaces::add);
                    return input;
                }));
        if (prefaces.isEmpty()) {
            return submit(clients, call, inputs);
        }
        require(call.holder().refusalOf(inputs));
        // A row must never be booked without its preface, so those are saved first.
        ListChecks.requireSendable(inputs);
        requireRoom(inputs);
        return reply(
                call,
                send(clients, call, List.copyOf(prefaces))
                        .thenComposeAsync(_ -> sendRest(clients, call, inputs), Gateway.WORKERS));
    }

    /**
     * A row may give its account's cut-off. Those are set first, and an account whose cut-off is refused gets no row. A row may also
     * say that this call completes its account's opening.
     */
    private HttpRoute openings(String path, RowKind kind) {
        List<String> fields =
                Stream.concat(kind.columns().stream(), Stream.of(AS_OF)).toList();
        return HttpRoute.post(path, Role.ADMIN, call -> {
            Map<String, CutOff> cutOffs = new LinkedHashMap<>();
            Set<String> undated = new LinkedHashSet<>();
            Set<String> completed = new LinkedHashSet<>();
            UnaryOperator<JsonRow> named = options.resolver(kind);
            List<Input> inputs = JsonBody.read(
                    call,
                    body -> body.rows(fields, row -> {
                        if (row.has(AS_OF)) {
                            CutOff cutOff = CutOff.ofOpening(row.name("account"), row.cutOffNs(AS_OF), kind);
                            if (!cutOffs.computeIfAbsent(cutOff.account(), _ -> cutOff)
                                    .equals(cutOff)) {
                                throw new InvalidInputException(
                                        "as_of differs from that of an earlier row of the account");
                            }
                        } else if (kind == RowKind.POSITIONS) {
                            undated.add(row.name("account"));
                        }
                        if (row.completesOpening()) {
                            completed.add(row.name("account"));
                        }
                        return kind.read(named.apply(row));
                    }));
            undated.removeAll(cutOffs.keySet());
            if (cutOffs.isEmpty() && undated.isEmpty() && completed.isEmpty()) {
                return submit(admin, call, inputs);
            }
            ListChecks.requireSendable(inputs);
            requireRoom(inputs);
            List<Input.ForAccount> first = Stream.<Input.ForAccount>concat(
                            cutOffs.values().stream(), undated.stream().map(UnknownTime::ofPositions))
                    .toList();
            CompletableFuture<List<Ack>> sent = first.isEmpty()
                    ? send(admin, call, inputs)
                    : send(admin, call, List.copyOf(first))
                            .thenComposeAsync(acks -> sendAfterCutOffs(call, first, acks, inputs), Gateway.WORKERS);
            return reply(
                    call, sent.thenComposeAsync(acks -> endOpenings(call, completed, inputs, acks), Gateway.WORKERS));
        });
    }

    /** An account that lacks one of its rows is not complete. The acknowledgements come back with a token that covers the ends too. */
    private CompletableFuture<List<Ack>> endOpenings(
            HttpCall call, Set<String> completed, List<Input> inputs, List<Ack> acks) {
        for (int row = 0; row < acks.size(); row++) {
            if (acks.get(row).isLacking()) {
                completed.remove(((Input.ForAccount) inputs.get(row)).account());
            }
        }
        if (completed.isEmpty()) {
            return CompletableFuture.completedFuture(acks);
        }
        return send(
                        admin,
                        call,
                        completed.stream().<Input>map(LoadNotice::endOfOpening).toList())
                .thenApply(ends -> {
                    Token after = AckReplies.tokenOf(ends, call.emptyToken());
                    return acks.stream()
                            .map(ack -> new Ack(
                                    ack.outcome(), ack.reason(), ack.token().merge(after), ack.answer(), ack.resent()))
                            .toList();
                });
    }

    private CompletableFuture<List<Ack>> sendAfterCutOffs(
            HttpCall call, List<Input.ForAccount> cutOffs, List<Ack> acks, List<Input> inputs) {
        Map<String, Ack> refused = new HashMap<>();
        for (int i = 0; i < acks.size(); i++) {
            if (acks.get(i).outcome() == Outcome.REFUSED) {
                refused.put(cutOffs.get(i).account(), acks.get(i));
            }
        }
        if (refused.size() == acks.size()) {
            acks.getFirst().requireNotRefused();
        }
        Function<Input, @Nullable Ack> refusalOf = input -> refused.get(((Input.ForAccount) input).account());
        return sendRest(
                        admin,
                        call,
                        inputs.stream()
                                .filter(input -> refusalOf.apply(input) == null)
                                .toList())
                .thenApply(sent -> {
                    Iterator<Ack> next = sent.iterator();
                    return inputs.stream()
                            .map(input -> Objects.requireNonNullElseGet(refusalOf.apply(input), next::next))
                            .toList();
                });
    }

    /** For the rows of a call that has already saved something, and so can no longer be answered 400. */
    private static CompletableFuture<List<Ack>> sendRest(InputClients clients, HttpCall call, List<Input> inputs) {
        return send(clients, call, inputs)
                .exceptionallyCompose(failure -> ShortfallException.is(ShortfallException.Reason.INVALID, failure)
                        ? CompletableFuture.completedFuture(Collections.nCopies(
                                inputs.size(),
                                Ack.refused(
                                        String.valueOf(HttpFailure.of(failure).getMessage()), call.emptyToken())))
                        : CompletableFuture.failedFuture(failure));
    }

    /** A small archive can unpack to millions of contracts, so what the reader keeps counts against the room for bodies. */
    private CompletableFuture<HttpReply> span(HttpCall call) {
        String rateClass = call.parameter(RATE_CLASS);
        if (rateClass != null && !rateClass.matches("[0-9]{1,9}")) {
            throw new InvalidInputException(RATE_CLASS + " is not a whole number");
        }
        SpanFile file;
        try {
            file = SpanReader.read(
                    new ByteArrayInputStream(call.takeBody()),
                    rateClass == null ? SpanReading.MAINTENANCE : Integer.parseInt(rateClass),
                    call.room::take);
            String date = call.parameter(VALID_THROUGH);
            file = date == null ? file : file.validThrough(LocalDate.parse(date));
        } catch (DateTimeParseException _) {
            throw new InvalidInputException(VALID_THROUGH + " is not a date such as 2027-01-19");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<Input> parts = List.copyOf(file.parts());
        requireRoom(parts);
        return reply(call, admin.forCall(parts).loadSpan(file, call.caller).thenApply(List::of));
    }

    private CompletableFuture<HttpReply> schedules(HttpCall call) {
        ScheduleRows rows = new ScheduleRows();
        List<String> names = JsonBody.read(call, body -> body.rows(ScheduleRows.LAYOUT.columns(), rows::add));
        List<Schedule> schedules = rows.schedules();
        requireRoom(List.copyOf(schedules));
        return reply(
                call,
                CompletableFuture.supplyAsync(
                        () -> byRow(names, ScheduleUpload.send(schedules, some -> send(admin, call, some))),
                        Gateway.WORKERS));
    }

    /** Gives each row the outcome of its schedule. The schedules are in the order of their first rows. */
    private static List<Ack> byRow(List<String> scheduleNames, List<Ack> ofSchedules) {
        Iterator<Ack> next = ofSchedules.iterator();
        Map<String, Ack> byName = new HashMap<>();
        return scheduleNames.stream()
                .map(name -> byName.computeIfAbsent(name, _ -> next.next()))
                .toList();
    }

    private void requireRoom(List<Input> inputs) {
        lackOfRoom.apply(inputs).ifPresent(reason -> {
            throw HttpFailure.busy(reason);
        });
    }

    private CompletableFuture<HttpReply> submit(InputClients clients, HttpCall call, List<Input> inputs) {
        Holder holder = call.holder();
        boolean arePlain = inputs instanceof TradeColumns;
        if (!arePlain || holder.isBoundToSources()) {
            require(holder.refusalOf(inputs));
        }
        requireRoom(inputs);
        return reply(
                call,
                send(
                        clients,
                        call,
                        arePlain ? inputs : inputs.stream().map(holder::signed).toList()));
    }

    private static void require(Grant.@Nullable Refusal refusal) {
        if (refusal != null) {
            throw HttpFailure.of(refusal);
        }
    }

    private CompletableFuture<HttpReply> reply(HttpCall call, CompletableFuture<List<Ack>> sent) {
        Function<Token, CompletableFuture<Token>> covering = tokens.covering(call.after());
        return sent.thenCompose(acks -> covering.apply(AckReplies.tokenOf(acks, call.emptyToken()))
                .thenApply(token -> AckReplies.of(acks, token)));
    }

    private static CompletableFuture<List<Ack>> send(InputClients clients, HttpCall call, List<Input> rows) {
        List<Input> inputs = rows instanceof TradeColumns ? rows : Stated.asRows(rows);
        ShortfallClient client = clients.forCall(inputs);
        // Of two such inputs the later time wins, so one that waited would undo a later call.
        return !(inputs instanceof TradeColumns)
                        && inputs.stream()
                                .anyMatch(input -> input instanceof Tick || input instanceof PriceConfirmation)
                ? call.caller
                        .requireJustSent()
                        .toCompletableFuture()
                        .thenComposeAsync(_ -> client.submitAll(inputs, call.caller), Gateway.WORKERS)
                : client.submitAll(inputs, call.caller);
    }

    private static PlainRows plainRows(byte[] body, HttpCall call) {
        return new PlainRows(body, call.room, call.agreedNs());
    }

    private CompletableFuture<HttpReply> publish(HttpCall call) {
        Token after = call.after();
        byte[] bytes = call.takeBody();
        FeedBody plain = plainRows(bytes, call).feedMessage();
        FeedBody body = plain != null ? plain : JsonBody.read(bytes, call.room, call.agreedNs(), FeedBody::read);
        JsonRow message = body.header();
        String feed = message.name("feed", Instrument.MAIN_FEED);
        Holder holder = call.holder();
        require(holder.refusalOfFeed(feed));
        return ownSite.publish(
                        feed,
                        message.whole("sequence"),
                        message.flag("image"),
                        message.timeNs("time"),
                        body.ticks(),
                        holder.scope())
                .thenApply(outcome -> replyTo(outcome, after));
    }

    private static HttpReply replyTo(FeedOutcome outcome, Token after) {
        return switch (outcome.status()) {
            case ACCEPTED ->
                HttpReply.ok(Json.object("status", outcome.status()).with("token", after));
            case GAP -> new HttpFailure(HttpResponseStatus.CONFLICT, outcome.cause()).reply();
            case REFUSED -> HttpFailure.ofRefused(outcome).reply();
        };
    }
}
