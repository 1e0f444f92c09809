package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.AnswerListener;
import org.shortfall.client.AnswerUpdate;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.Reason;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.ChangePage;
import org.shortfall.testing.Waits;

/** The subscription to answers, on two shards of real nodes. Each share that is bought adds 1 to its account's equity. */
@Timeout(300)
@Tag("network")
class AnswerSubscriptionTest {
    private static final AtomicLong SEQUENCE = new AtomicLong();

    private static HttpCluster cluster;
    private static ShortfallClient sender;

    private static final class Heard implements AnswerListener {
        final List<AnswerUpdate> updates = new CopyOnWriteArrayList<>();
        final CompletableFuture<ShortfallException> failure = new CompletableFuture<>();
        volatile CompletableFuture<?> ready = CompletableFuture.completedFuture(true);

        @Override
        public CompletionStage<?> onUpdate(AnswerUpdate update) {
            updates.add(update);
            return ready;
        }

        @Override
        public void onFailure(ShortfallException cause) {
            failure.complete(cause);
        }

        List<Answer> answers() {
            return updates.stream().flatMap(update -> update.answers().stream()).toList();
        }

        List<Integer> equitiesOf(String account) {
            return answers().stream()
                    .filter(answer -> answer.account().equals(account))
                    .map(answer -> answer.margin().equity().intValueExact())
                    .toList();
        }

        /** Waits until all that the sender has saved has been delivered. */
        Token catchUp() {
            Token saved = sender.token();
            Waits.await(() -> !updates.isEmpty()
                    && IntStream.of(1, 2)
                            .allMatch(shard -> updates.getLast().cursor().position(shard) >= saved.position(shard)));
            return updates.getLast().cursor();
        }
    }

    @BeforeAll
    static void start(@TempDir Path path) throws Exception {
        cluster = new HttpCluster(path, 2, false);
        sender = open("a", cluster.folder.adminToken());
        sender.submit(Instrument.stock("ELM", 10 * Decimals.ONE)).join();
    }

    @AfterAll
    static void stop() {
        sender.close();
        cluster.close();
    }

    @Test
    void aSubscriberAtAnotherSiteGetsOnlyTheAccountsThatTradeAsAReadGivesThem() {
        String first = cluster.nameIn(1, "first");
        String second = cluster.nameIn(2, "second");
        define(List.of(first, second, "idle"));
        try (ShortfallClient client = open("c", cluster.folder.adminToken())) {
            Heard heard = subscribe(client, sender.token());
            buy(first, 3);
            buy(second, 4);
            heard.catchUp();

            assertThat(heard.answers()).map(Answer::account).containsOnly(first, second);
            assertThat(heard.equitiesOf(first)).endsWith(3);
            for (Answer pushed : List.of(lastOf(heard, first), lastOf(heard, second))) {
                Answer read = client.read(pushed.account()).join().orElseThrow();
                assertThat(read.margin()).isEqualTo(pushed.margin());
                assertThat(read.tag().position())
                        .isGreaterThanOrEqualTo(pushed.tag().position());
                assertThat(pushed.stale()).as("no feed is running").isTrue();
            }
        }
    }

    @Test
    void aSlowSubscriberGetsEachAccountsLatestAnswerOnce() {
        define(List.of("slow"));
        try (ShortfallClient client = open("b", cluster.folder.adminToken())) {
            Heard heard = new Heard();
            heard.ready = new CompletableFuture<>();
            var _ = client.subscribeToAnswers(sender.token(), Consistency.SESSION, heard);
            Waits.await(() -> heard.updates.size() == 2);
            IntStream.range(0, 50).forEach(_ -> buy("slow", 1));
            client.observe(sender.token());

            heard.ready.complete(null);
            heard.catchUp();

            assertThat(heard.equitiesOf("slow")).containsExactly(50);
        }
    }

    @Test
    void aNewSubscriberGetsEveryAccountInPages() {
        List<String> many = IntStream.range(0, 5 * ChangePage.MOST_ACCOUNTS)
                .mapToObj(number -> "many-" + number)
                .toList();
        define(many);
        try (ShortfallClient client = open("b", cluster.folder.adminToken())) {
            Token nothing = client.token();
            client.observe(sender.token());
            Heard heard = subscribe(client, nothing);
            heard.catchUp();

            assertThat(heard.answers().stream()
                            .map(Answer::account)
                            .filter(name -> name.startsWith("many-"))
                            .sorted())
                    .isEqualTo(many.stream().sorted().toList());
            assertThat(heard.updates).allMatch(update -> update.answers().size() <= ChangePage.MOST_ACCOUNTS);
        }
    }

    @Test
    void itGoesOnAtAnotherSiteAndResumesFromACursorAtARestartedNode() {
        String account = cluster.nameIn(2, "moving");
        define(List.of(account));
        Heard heard;
        Token cursor;
        try (ShortfallClient client = open("c", cluster.folder.adminToken())) {
            heard = subscribe(client, sender.token());
            buy(account, 1);
            heard.catchUp();
            cluster.stopNode("c2");
            buy(account, 1);
            cursor = heard.catchUp();
            assertThat(heard.equitiesOf(account)).isSorted().contains(1).endsWith(2);
        }
        assertThat(heard.failure.join()).hasMessageContaining("closed");

        buy(account, 1);
        cluster.startNode("c2");
        Waits.await(() -> cluster.get("c2", "/readyz").status() == 200);
        try (ShortfallClient client = open("c", cluster.folder.adminToken())) {
            Heard resumed = subscribe(client, cursor);
            resumed.catchUp();
            assertThat(resumed.equitiesOf(account)).isSorted().endsWith(3).doesNotContain(1);
        }
    }

    @Test
    void aScopedTokenGetsOnlyItsAccountsUntilItIsRevoked() throws Exception {
        define(List.of("own", "other"));
        String secret = cluster.save("/v1/tokens", "{'name':'scoped','roles':['read'],'accounts':['own']}")
                .get("secret")
                .asText();
        try (ShortfallClient client = open("b", secret)) {
            Heard heard = subscribe(client, client.token());
            buy("other", 1);
            buy("own", 2);
            heard.catchUp();
            assertThat(heard.answers()).map(Answer::account).containsOnly("own");
            assertThat(heard.equitiesOf("own")).endsWith(2);

            HttpCluster.patiently(() -> cluster.send(
                            cluster.request("a1", "/v1/tokens/scoped", "admin").DELETE()))
                    .ok();

            assertThat(heard.failure.join().reason()).isEqualTo(ShortfallException.Reason.FORBIDDEN);
        }
    }

    @Test
    void byHttpAScopedTokenResumesFromAReadTokenAndGetsWhatAReadGives() throws Exception {
        define(List.of("web-own", "web-idle", "hidden"));
        String secret = cluster.save("/v1/tokens", "{'name':'web','roles':['read'],'accounts':['web-*']}")
                .get("secret")
                .asText();
        String before = sender.token().toString();
        buy("hidden", 1);
        buy("web-own", 7);
        Waits.await(() -> cluster.send(cluster.request("b1", "/v1/accounts/web-own", secret))
                        .status()
                == 200);

        try (Events events = new Events(
                cluster, cluster.request("b1", "/v1/answers/stream", secret).header("Last-Event-ID", before))) {
            JsonNode data = Waits.await(
                    "an answer",
                    () -> events.next().data(),
                    it -> !it.get("accounts").isEmpty());
            JsonNode read = cluster.get(
                            "c1",
                            "/v1/accounts/web-own?after=" + data.get("token").asText())
                    .ok();

            assertThat(data.get("accounts")).hasSize(1);
            for (String field : List.of("account", "equity", "requirement", "shortfall", "incomplete", "stale")) {
                assertThat(data.at("/accounts/0/" + field)).isEqualTo(read.get(field));
            }
            assertThat(read.get("equity").asText()).isEqualTo("7.00");
        }
        cluster.get("a1", "/v1/answers/stream?last_event_id=x").isError(400, "malformed");
    }

    @Test
    void aShardThatIsDownMakesTheOthersUpdatesStale() {
        try (ShortfallClient client = open("b", cluster.folder.adminToken())) {
            Heard heard = subscribe(client, sender.token());
            heard.catchUp();
            List<String> nodes = List.of("a2", "b2", "c2");
            nodes.forEach(cluster::stopNode);
            try {
                Waits.await(() -> heard.updates.getLast().staleReasons().stream()
                        .anyMatch(reason -> reason.cause() == Reason.Cause.SHARD_SILENT
                                && reason.detail().equals("shard 2")));
            } finally {
                nodes.forEach(cluster::startNode);
                nodes.forEach(
                        node -> Waits.await(() -> cluster.get(node, "/readyz").status() == 200));
            }
            Waits.await(() -> heard.updates.getLast().staleReasons().isEmpty());
            assertThat(heard.failure).isNotDone();
        }
    }

    private static Answer lastOf(Heard heard, String account) {
        return heard.answers().reversed().stream()
                .filter(answer -> answer.account().equals(account))
                .findFirst()
                .orElseThrow();
    }

    private static Heard subscribe(ShortfallClient client, Token after) {
        Heard heard = new Heard();
        var _ = client.subscribeToAnswers(after, Consistency.SESSION, heard);
        return heard;
    }

    private static ShortfallClient open(String site, String apiToken) {
        return ShortfallClient.open(
                ClientOptions.of(cluster.folder, site, apiToken).withTimeout(Duration.ofMinutes(1)));
    }

    private static void define(List<String> accounts) {
        sender.submitAll(accounts.stream()
                        .map(name -> Account.complete(name, Method.RULES, BigDecimal.ZERO))
                        .toList())
                .join();
    }

    private static void buy(String account, long shares) {
        sender.submit(new Fill(
                        "desk",
                        SEQUENCE.incrementAndGet(),
                        account,
                        "",
                        "ELM",
                        shares,
                        9 * Decimals.ONE,
                        Clock.SYSTEM.wallNs()))
                .join();
    }
}
