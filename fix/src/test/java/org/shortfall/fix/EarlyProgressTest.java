package org.shortfall.fix;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Outcome;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.provision.Topologies;

class EarlyProgressTest {
    private final Timeline time = new Timeline(0);
    private final List<SessionProgress> sent = new ArrayList<>();
    private final List<SessionProgress> passed = new ArrayList<>();
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private Outcome outcome = Outcome.SAVED;
    private final EarlyProgress early;
    private final SimulatedNode node;
    private final Reporter reporter;

    EarlyProgressTest() {
        FixSession session = FixSession.of("venue", "4.4", "V");
        node = new SimulatedNode(
                VenueRun.CLUSTER.node("a1"),
                new SimulatedNode.Disk(session),
                session,
                Topologies.local(1, 20_000, false),
                cluster.shards,
                time);
        Shards.Sender passingFills = (_, body) -> {
            passed.add((SessionProgress) ((Records) body).inputs().getFirst());
            return completedFuture(new Receipt(0, new Outcome[] {Outcome.SAVED}, Map.of(), null, 0, 0));
        };
        Shards shards = new Shards(node.client(), passingFills, (_, body) -> {
            sent.add((SessionProgress) ((Records) body).inputs().getFirst());
            return completedFuture(new Receipt(0, new Outcome[] {outcome}, Map.of(), null, 0, 0));
        });
        reporter = new Reporter(session, "a1", shards, node);
        early = new EarlyProgress(reporter, node);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    /** Sends a batch that ends with a TestRequest. Its keys are null if it has a bust. */
    private Pipeline.Ahead send(long serial, @Nullable List<Long> keys) {
        Pipeline.Ahead ahead = new Pipeline.Ahead(
                new Status(
                        7,
                        serial,
                        SessionProgress.State.LOGGED_ON,
                        SessionBookmark.START,
                        List.of(),
                        0,
                        0,
                        OptionalLong.empty(),
                        1,
                        0),
                new CompletableFuture<>());
        Consumer<List<Long>> onNamed = early.beforeSaving(List.of(ahead), true);
        if (keys != null) {
            requireNonNull(onNamed).accept(keys);
        }
        early.afterSending(List.of(ahead));
        return ahead;
    }

    private Pipeline.Ahead sendLater(long serial, @Nullable List<Long> keys) {
        time.pass(Duration.ofMillis(10));
        return send(serial, keys);
    }

    @Test
    void aBookmarkNamesEveryUnsettledBatchAndServesTheRequestsBeforeIt() {
        Pipeline.Ahead first = send(1, List.of(11L));
        Pipeline.Ahead second = send(2, List.of(12L));
        assertThat(second.saved()).isNotDone();
        early.onSettled(List.of(first));
        sendLater(3, List.of(13L));

        assertThat(sent).extracting(SessionProgress::serial).containsExactly(1L, 3L);
        assertThat(sent.getLast().follows()).containsExactlyInAnyOrder(12L, 13L);
        assertThat(second.saved()).isDone();
    }

    @Test
    void onlyAnEarlyBookmarkWaitsBehindFills() {
        Status status = send(1, List.of(11L)).status();
        node.run(() -> {
            var _ = reporter.tell(status);
        });
        time.pass(Duration.ofSeconds(1));

        assertThat(sent).singleElement().matches(report -> report.follows() != null);
        assertThat(passed).singleElement().matches(report -> report.follows() == null);
    }

    @Test
    void noBookmarkPassesABatchThatIsUnnamedOrIsBeingSentAgain() {
        Pipeline.Ahead unnamed = send(1, null);
        Pipeline.Ahead failed = sendLater(2, List.of(12L));
        early.onSettled(List.of(unnamed));
        assertThat(early.beforeSaving(List.of(failed), true)).isNull();
        sendLater(3, List.of(13L));

        assertThat(sent).isEmpty();
    }

    @Test
    void oneThatTheShardRefusesAnswersNoRequest() {
        outcome = Outcome.REFUSED;

        assertThat(send(1, List.of(11L)).saved()).isNotDone();
        assertThat(sent).hasSize(1);
    }
}
