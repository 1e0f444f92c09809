package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.client.Ack;
import org.shortfall.client.Caller;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Side;
import org.shortfall.testing.Waits;

/** Whatever the route or the form of the call, a failure as invalid or overloaded has changed nothing. */
@Tag("network")
class OutcomesTest {
    private static final AtomicLong LAST_NUMBER = new AtomicLong();
    private static final String FILL =
            "{'source':'s','sequence':%d,'account':'%s','instrument':'%s','quantity':1,'price':'100'%s}";

    private static HttpCluster cluster;
    private static ClientOptions options;
    private static ShortfallClient client;

    /** Gives each input's outcome or failure. If a whole call fails, every input has that failure. */
    interface Form {
        List<String> submit(ShortfallClient client, List<Input> inputs);
    }

    @BeforeAll
    static void start(@TempDir Path path) throws Exception {
        cluster = new HttpCluster(path, 2, false);
        options = ClientOptions.of(cluster.folder, "a", cluster.folder.adminToken())
                .pinnedToSite()
                .withTimeout(Duration.ofSeconds(60));
        client = ShortfallClient.open(options);
        cluster.save("/v1/instruments", "[%s,%s]".formatted(stock("ELM"), stock("OAK")));
        cluster.save("/v1/fills", "[" + FILL.formatted(next(), account(1), "OAK", "") + "]");
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    static Stream<Named<Form>> forms() {
        return Stream.of(
                Named.of("a future", (client, inputs) -> ends(client.submitAll(inputs), inputs)),
                Named.of("a server's caller", (client, inputs) -> ends(client.submitAll(inputs, Caller.now()), inputs)),
                Named.of("a handler", (client, inputs) -> byHandler(client, inputs, false)),
                Named.of("a handler with answers", (client, inputs) -> byHandler(client, inputs, true)),
                Named.of("one by one", (client, inputs) -> oneByOne(inputs, client::submit)),
                Named.of(
                        "one by one with answers",
                        (client, inputs) -> oneByOne(
                                inputs,
                                input -> input instanceof Input.ForAccount owned
                                        ? client.submitAndRead(owned)
                                        : client.submit(input))));
    }

    @ParameterizedTest
    @MethodSource("forms")
    void aBadNameFailsNoFillThatIsBooked(Form form) throws Exception {
        String account = account(1);

        List<String> ends = form.submit(client, List.of(fill(account), fill("B ")));

        assertThat(ends.getLast()).isEqualTo("INVALID");
        assertThat(holding(account)).isEqualTo(Collections.frequency(ends, "SAVED"));
    }

    @ParameterizedTest
    @MethodSource("forms")
    void aFullWindowFailsNoFillThatIsBooked(Form form) throws Exception {
        String account = account(2);
        List<Input> fills = Stream.generate(() -> fill(account)).limit(5000).toList();
        try (ShortfallClient narrow =
                ShortfallClient.open(options.withMaxInFlight(2048).failingWhenFull())) {
            List<String> ends = form.submit(narrow, fills);
            // Whatever was sent is booked before this client's next fill to the shard.
            String other = account(2);
            Waits.await(() -> oneByOne(List.of(fill(other)), narrow::submit).contains("SAVED"));

            assertThat(ends).isSubsetOf("SAVED", "OVERLOADED", "UNAVAILABLE");
            assertThat(holding(account))
                    .isBetween(
                            Collections.frequency(ends, "SAVED"),
                            fills.size() - Collections.frequency(ends, "OVERLOADED"));
        }
    }

    @ParameterizedTest
    @MethodSource("forms")
    void onlyTheExecutionThatANodeTurnsDownIsLeftOut(Form form) throws Exception {
        List<String> accounts = List.of(account(1), account(2));
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        List<Input> inputs = IntStream.range(0, 100)
                .<Input>mapToObj(row -> new Execution(
                        new ExecutionId(
                                "copy",
                                today.plusDays(row == 41 ? 30 : 0),
                                "E" + next(),
                                accounts.get(row % 2),
                                Side.BUY),
                        "",
                        "ELM",
                        Quantity.of(1),
                        100 * Decimals.ONE,
                        Clock.SYSTEM.wallNs()))
                .toList();

        List<String> ends = form.submit(client, inputs);

        assertThat(ends.get(41)).isIn("REFUSED", "INVALID");
        assertThat(Collections.frequency(ends, "SAVED")).isEqualTo(99);
        assertThat(List.of(holding(accounts.getFirst()), holding(accounts.getLast())))
                .containsExactly(50, 49);
    }

    @ParameterizedTest
    @MethodSource("forms")
    void onlyTheTermsThatAShardObjectsToAreLeftOutOfALongList(Form form) {
        List<Input> inputs = new ArrayList<>();
        IntStream.range(0, 300)
                .forEach(_ -> inputs.add(Instrument.stock("N" + next(), 1).withFeed("manual")));
        inputs.set(
                280,
                Instrument.stock("OAK", 100 * Decimals.ONE).withFeed("manual").withMultiplier(Multiplier.parse("10")));

        List<String> ends = form.submit(client, inputs);

        assertThat(ends.get(280)).isIn("REFUSED", "INVALID");
        assertThat(Collections.frequency(ends, "SAVED")).isEqualTo(299);
    }

    @Test
    void aLongCallWithOneRefusedRowMarksItAndAShortOneChangesNothing() throws Exception {
        String objectionable = "{'instrument':'OAK','multiplier':10}";
        cluster.post("a1", "/v1/instruments", "[%s,%s]".formatted(stock("SHORT"), objectionable))
                .isError(400, "OAK is held");
        assertThat(cluster.get("a1", "/v1/instruments").text()).doesNotContain("SHORT");

        String rows =
                IntStream.range(0, 299).mapToObj(row -> stock("LONG" + row)).collect(Collectors.joining(","));
        HttpCluster.Result reply = cluster.post("a1", "/v1/instruments", "[%s,%s]".formatted(rows, objectionable));

        reply.isError(422, "row 300: OAK is held");
        assertThat(reply.json().findValuesAsText("status").subList(0, 299)).containsOnly("saved");
    }

    @Test
    void aRefusedRowLetsNoLaterRowPassTheRestOfItsBatch() throws Exception {
        String between = IntStream.range(0, 297)
                .mapToObj(
                        row -> row < 240 && row % 4 == 0 ? "{'instrument':'OAK','multiplier':10}" : stock("MID" + row))
                .collect(Collectors.joining(","));

        HttpCluster.Result reply = cluster.post(
                "a1",
                "/v1/instruments",
                "[%s,%s,{'instrument':'FIRST','long_rate':'0.9','stated_at':'%s'}]"
                        .formatted(stock("FIRST"), between, Instant.now()));

        List<String> statuses = reply.json().findValuesAsText("status");
        assertThat(Collections.frequency(statuses, "refused")).isEqualTo(60);
        assertThat(statuses.getLast()).isEqualTo("saved");
    }

    @Test
    void anAccountsExecutionsKeepTheirOrderPastOneThatANodeTurnsDown() throws Exception {
        String account = account(1);
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        List<Input> inputs = IntStream.range(0, 3000)
                .<Input>mapToObj(row -> new Execution(
                        new ExecutionId("copy", today.plusDays(row == 1 ? 30 : 0), "E" + next(), account, Side.BUY),
                        "",
                        "ELM",
                        Quantity.of(1),
                        100 * Decimals.ONE,
                        Clock.SYSTEM.wallNs()))
                .toList();

        List<Ack> acks = client.submitAll(inputs).join();

        assertThat(acks.get(1).reason()).contains(today.plusDays(30).toString());
        assertThat(acks.stream()
                        .filter(ack -> ack.outcome() == Outcome.SAVED)
                        .map(ack -> ack.token().position(1)))
                .hasSize(2999)
                .isSorted();
    }

    @Test
    void aRefusedCutOffCostsOnlyItsOwnAccountsRows() throws Exception {
        String row = "{'account':'%s','instrument':'ELM','quantity':5,'as_of':'%s'}";
        String good = account(1);
        String mistyped = account(2);
        String bad = row.formatted(mistyped, Instant.now().plusSeconds(86_400));
        cluster.post("a1", "/v1/positions", "[" + bad + "]").isError(400, "in the future");

        HttpCluster.Result reply = cluster.post(
                "a1",
                "/v1/positions",
                "[%s,%s]".formatted(row.formatted(good, Instant.now().minusSeconds(600)), bad));

        reply.isError(422, "row 2: the cut-off");
        assertThat(reply.json().findValuesAsText("status")).containsExactly("saved", "refused");
        assertThat(List.of(holding(good), holding(mistyped))).containsExactly(5, 0);
    }

    @Test
    void twoRowsForOnePositionRefuseTheCallEvenIfTheyAreEqual() throws Exception {
        String account = account(1);
        for (String cutOff : List.of("", ",'as_of':'" + Instant.now() + "'")) {
            String row = "{'account':'%s','instrument':'ELM','quantity':5%s}".formatted(account, cutOff);

            cluster.post("a1", "/v1/positions", "[%s,%s]".formatted(row, row)).isError(400, "two rows for ELM");
        }
        assertThat(holding(account)).isZero();
    }

    @Test
    void aRefusedFeedMessageOfManyPartsChangesNoPriceAndUsesNoNumber() throws Exception {
        cluster.save("/v1/instruments", "[{'instrument':'FED','kind':'stock','price':'100','feed':'long'}]");
        String holder = account(2);
        cluster.save("/v1/fills", "[" + FILL.formatted(next(), holder, "FED", "") + "]");
        publish(1, "100", "100").ok();

        publish(2, "90", "-1").isError(400, "only a future may be negative");

        publish(2, "101", "100").ok();
        Waits.await(() ->
                cluster.read("/v1/accounts/" + holder).get("equity").asText().equals("1.00"));
    }

    @Test
    void withOneShardAFillWaitsForTheTermsBeforeItInItsList(@TempDir Path path) throws Exception {
        try (HttpCluster one = new HttpCluster(path, 1, false);
                ShortfallClient own =
                        ShortfallClient.open(ClientOptions.of(one.folder, "a", one.folder.adminToken()))) {
            one.save("/v1/instruments", "[" + stock("ELM") + "]");
            one.save("/v1/accounts", "[{'account':'A'}]");

            own.submitAll(List.of(
                            Instrument.stock("ELM", 100 * Decimals.ONE)
                                    .withFeed("manual")
                                    .withRisk(RiskTerms.ofGoodUntil(Long.MAX_VALUE))
                                    .withMultiplier(Multiplier.parse("10"))
                                    .statedAt(Instant.now()),
                            fill("A")))
                    .join();

            JsonNode answer = one.getUnstalled("a1", "/v1/accounts/A");
            assertThat(answer.get("requirement").asText()).isEqualTo("250.00");
            assertThat(answer.get("reasons")).isEmpty();
        }
    }

    /** Each call is good but for its read token, or for its last row. */
    @Test
    void noRouteSavesAnythingOfACallThatItAnswersWith400() throws Exception {
        String account = account(1);
        String undated = "[{'source':'bank','sequence':%d,'account':'%s','amount':'5'}".formatted(next(), account);
        String opening =
                "[{'account':'%s','instrument':'ELM','quantity':5,'as_of':'%s'}".formatted(account, Instant.now());
        Map<String, String> goodRows = Map.of(
                "/v1/cash",
                undated,
                "/v1/positions",
                opening,
                "/v1/fills",
                "[" + FILL.formatted(next(), account, "ELM", ""));
        List<String> paths = cluster.gateways.get("a1").routes().stream()
                .filter(route -> route.method().name().equals("POST"))
                .map(route -> route.path().replaceAll("\\{\\w+}", account))
                .toList();
        assertThat(paths).hasSizeGreaterThan(30).containsAll(goodRows.keySet());
        long before = inputsSaved();

        for (String path : paths) {
            String good = goodRows.getOrDefault(path, "[{}");
            cluster.post("a1", path + "?after=nonsense", good + "]").isError(400, "");
            if (!path.endsWith("/close")) {
                cluster.post("a1", path, good + ",{'nonsense':1}]").isError(400, "");
            }
        }

        assertThat(inputsSaved()).isEqualTo(before);
    }

    /** A position counts epochs too. Settled ranges are sent by the clock, so this waits for those that are due. */
    private static long inputsSaved() throws Exception {
        Thread.sleep(2500);
        long inputs = 0;
        for (JsonNode tag : cluster.read("/v1/export").get("tags")) {
            inputs += tag.get("position").asLong() - tag.get("epoch").asLong();
        }
        return inputs;
    }

    private static HttpCluster.Result publish(int sequence, String first, String last) throws Exception {
        Instant now = Instant.now();
        String ticks = IntStream.range(0, 5000)
                .mapToObj(row -> "{'instrument':'%s','price':'%s','time':'%s'}"
                        .formatted(
                                row == 0 ? "FED" : row == 4999 ? "ELM" : "U" + row,
                                row == 0 ? first : last.equals("-1") && row < 4999 ? "1" : last,
                                now))
                .collect(Collectors.joining(","));
        return cluster.post(
                "a1",
                "/v1/prices",
                "{'feed':'long','sequence':%d,'image':%b,'time':'%s','ticks':[%s]}"
                        .formatted(sequence, sequence == 1, now, ticks));
    }

    private static List<String> ends(CompletableFuture<List<Ack>> call, List<Input> inputs) {
        return call.handle((acks, failure) -> failure == null
                        ? acks.stream().map(ack -> ack.outcome().name()).toList()
                        : Collections.nCopies(inputs.size(), reasonOf(failure)))
                .join();
    }

    private static List<String> oneByOne(List<Input> inputs, Function<Input, CompletableFuture<Ack>> submit) {
        List<CompletableFuture<String>> calls = inputs.stream()
                .map(input -> submit.apply(input)
                        .handle((ack, failure) ->
                                failure == null ? ack.outcome().name() : reasonOf(failure)))
                .toList();
        return calls.stream().map(CompletableFuture::join).toList();
    }

    private static List<String> byHandler(ShortfallClient client, List<Input> inputs, boolean withAnswers) {
        List<CompletableFuture<String>> ends =
                inputs.stream().map(_ -> new CompletableFuture<String>()).toList();
        client.submitAll(inputs, withAnswers, new Handler<>() {
            @Override
            public void onResult(int index, Ack ack) {
                ends.get(index).complete(ack.outcome().name());
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                ends.get(index).complete(reasonOf(failure));
            }
        });
        return ends.stream().map(CompletableFuture::join).toList();
    }

    private static String reasonOf(Throwable failure) {
        return ((ShortfallException) (failure instanceof CompletionException ? failure.getCause() : failure))
                .reason()
                .name();
    }

    private static int holding(String account) throws Exception {
        JsonNode positions = cluster.read("/v1/accounts/" + account + "/detail").get("positions");
        return positions.isEmpty()
                ? 0
                : new BigDecimal(positions.get(0).get("quantity").asText()).intValueExact();
    }

    private static Input fill(String account) {
        return new Fill("java", next(), account, "", "ELM", 1, 100 * Decimals.ONE, Clock.SYSTEM.wallNs());
    }

    private static String stock(String name) {
        return "{'instrument':'%s','kind':'stock','price':'100','feed':'manual'}".formatted(name);
    }

    /** A new account. */
    private static String account(int shard) throws Exception {
        String name = cluster.nameIn(shard, "A" + next() + "-");
        cluster.save("/v1/accounts", "[{'account':'%s'}]".formatted(name));
        return name;
    }

    private static long next() {
        return LAST_NUMBER.incrementAndGet();
    }
}
