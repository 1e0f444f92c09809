package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.node.session.FakeCluster.assertFails;
import static org.shortfall.node.session.FakeCluster.fill;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.client.Consistency;
import org.shortfall.client.Handler;
import org.shortfall.client.NodeReport;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.client.ShortfallPage;
import org.shortfall.model.Answer;
import org.shortfall.model.Fill;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;

@Tag("network")
class ReadTest extends WithCluster {
    @Test
    void theFirstReadConfirmsAndLaterOnesFollowTheToken() {
        cluster.pinned().submit(fill(1, first, 1)).join();
        ShortfallClient client = cluster.pinned();
        client.query(1, new Query.AsOf(List.of()), Consistency.STALE_OK).join();
        client.read(first, Consistency.STALE_OK).join();
        client.read(first).join();
        client.read(first).join();
        client.submit(fill(2, first, 1)).join();
        client.read(first).join();
        client.read(first, Consistency.CONFIRMED).join();

        assertThat(cluster.node("a1").gates)
                .containsExactly(Gate.STALE_OK, Gate.CONFIRMED, Gate.after(1), Gate.after(2), Gate.CONFIRMED);
    }

    /** There are more reasons than a connection keeps, so they are numbered afresh several times. */
    @Test
    void eachAnswerHasItsOwnReasonsHoweverManyTheConnectionHasCarried() {
        ShortfallClient client = cluster.pinned();
        for (int batch = 0; batch < 60; batch++) {
            List<Fill> fills = IntStream.range(1_000 * batch, 1_000 * (batch + 1))
                    .mapToObj(number -> fill(number + 1, "flagged" + number % 7_000, 1))
                    .toList();

            assertThat(fills.stream().map(client::submitAndRead).toList())
                    .extracting(ack ->
                            Objects.requireNonNull(ack.join().answer()).margin().reasons())
                    .isEqualTo(fills.stream()
                            .map(fill -> FakeShard.reasonsOf(fill.account()))
                            .toList());
        }
    }

    @Test
    void aSessionReadFollowsAReadThatAllowedAStaleAnswer() {
        ShortfallClient client = cluster.pinned();
        client.submit(fill(1, first, 1)).join();
        cluster.pinned().submit(fill(2, first, 1)).join();
        client.read(first, Consistency.STALE_OK).join();
        client.read(first).join();

        assertThat(cluster.node("a1").gates).containsExactly(Gate.STALE_OK, Gate.after(2));
    }

    @Test
    void aTokensFirstPositionCoversAnEarlierReadThatAllowedAStaleAnswer() throws Exception {
        ShortfallClient client = cluster.pinned();
        FakeNode node = cluster.node("a1");
        cluster.pinned().submit(fill(1, first, 1)).join();
        node.holding = true;
        var overtaken = client.read(first, Consistency.CONFIRMED);
        Runnable oldReply = node.heldReplies.take();
        node.holding = false;
        cluster.pinned().submit(fill(2, first, 1)).join();
        client.read(first, Consistency.STALE_OK).join();
        oldReply.run();
        overtaken.join();
        client.read(first).join();

        assertThat(node.gates).containsExactly(Gate.CONFIRMED, Gate.STALE_OK, Gate.after(2));
    }

    @Test
    void aCallersTokenGatesItsReadAndComesBackMerged() {
        ShortfallClient client = cluster.pinned();
        Token saved = client.submit(fill(1, second, 1)).join().token();
        client.submit(fill(2, first, 1)).join();

        Token after = client.read(first, Consistency.after(saved)).join().token();
        assertThat(cluster.node("a1").gates).containsExactly(Gate.CONFIRMED);
        assertThat(after).isEqualTo(saved.including(1, 1));
        client.read(second, Consistency.after(Token.parse(after.toString()))).join();
        assertThat(cluster.node("a2").gates).containsExactly(Gate.after(1));

        assertThatThrownBy(() -> client.read(first, Consistency.after(Token.empty("another", 2))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("another cluster");
    }

    @Test
    void tokensThatTheNodeHasReachedShareAFrameAndOneFromAheadGoesAlone() {
        ShortfallClient client = cluster.pinned();
        Token empty = client.token();
        client.submitAll(List.of(fill(1, first, 1), fill(2, first, 1), fill(3, first, 1)))
                .join();
        client.read(first).join();
        FakeNode node = cluster.node("a1");
        node.gates.clear();

        // A handler runs on the client's thread, so these reads all arrive together.
        CompletableFuture<List<CompletableFuture<?>>> reads = new CompletableFuture<>();
        client.readAll(List.of(first), new Handler<>() {
            @Override
            public void onResult(int index, Optional<Answer> answer) {
                reads.complete(LongStream.of(1, 99, 2)
                        .<CompletableFuture<?>>mapToObj(
                                at -> client.read(first, Consistency.after(empty.including(1, at))))
                        .toList());
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                reads.completeExceptionally(failure);
            }
        });
        reads.join().forEach(CompletableFuture::join);

        assertThat(node.gates).contains(Gate.after(99), Gate.after(2)).doesNotContain(Gate.after(1));
    }

    @Test
    void anOvertakenReadDoesNotGoBack() throws Exception {
        ShortfallClient client = cluster.pinned();
        FakeNode node = cluster.node("a1");
        client.submit(fill(1, first, 1)).join();
        node.holding = true;
        var overtaken = client.read(first);
        Runnable oldReply = node.heldReplies.take();
        node.holding = false;
        Answer newer = client.submitAndRead(fill(2, first, 1)).join().answer();
        Thread.sleep(300);
        oldReply.run();

        Answer late = overtaken.join().orElseThrow();
        assertThat(late.tag()).isEqualTo(newer.tag());
        assertThat(late.margin()).isEqualTo(newer.margin());
        assertThat(late.stale()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIfAConfirmedReadOrAListOvertookIt(boolean isList) throws Exception {
        ShortfallClient client = cluster.pinned();
        FakeNode node = cluster.node("a1");
        client.submit(fill(1, first, 1)).join();
        node.holding = true;
        var overtaken = client.read(first);
        Runnable oldReply = node.heldReplies.take();
        node.holding = false;
        cluster.pinned().submit(fill(2, first, 1)).join();
        Answer newer = isList
                ? client.export(Consistency.CONFIRMED)
                        .join()
                        .value()
                        .getFirst()
                        .answers()
                        .getFirst()
                : client.read(first, Consistency.CONFIRMED).join().value().orElseThrow();
        oldReply.run();

        assertThat(overtaken.join().orElseThrow().tag()).isEqualTo(newer.tag());
    }

    @Test
    void onlyAccountsThatExistAreReadByReference() {
        cluster.pinned().submit(fill(1, first, 7)).join();
        ShortfallClient client = cluster.pinned();
        String nobody = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "nobody-" + i)
                .filter(name -> client.cluster().shardOf(name) == 1)
                .findFirst()
                .orElseThrow();

        for (int round = 0; round < 3; round++) {
            assertThat(client.read(nobody).join()).isEmpty();
            Answer answer = client.read(first).join().orElseThrow();
            assertThat(answer.account()).isEqualTo(first);
            assertThat(answer.margin().equity()).isEqualTo("7.00");
        }

        assertThat(cluster.node("a1").literalsRead).containsExactly(nobody, first, nobody, nobody);
    }

    @Test
    void halfASurrogatePairIsNotReadAsAnotherAccount() {
        ShortfallClient client = cluster.pinned();
        client.submit(fill(1, "A?", 1)).join();

        assertFails(client.read("A\ud800"), Reason.INVALID, "not valid Unicode");
    }

    @Test
    void aReadOrListThatWaitedForALeaderIsFresh() throws Exception {
        long openedNs = System.nanoTime();
        ShortfallClient client = cluster.pinned();
        client.submit(fill(1, first, 1)).join();
        int clockErrorMs = FakeCluster.msSince(openedNs);
        FakeNode node = cluster.node("a1");
        node.holding = true;
        node.agesOnRelease = true;
        var read = client.read(first, Consistency.CONFIRMED);
        var list = client.query(1, new Query.Export(), Consistency.CONFIRMED);
        List<Runnable> replies = List.of(node.heldReplies.take(), node.heldReplies.take());
        Thread.sleep(300L + clockErrorMs);
        node.holding = false;
        long releasedNs = System.nanoTime();
        replies.forEach(Runnable::run);

        Answer answer = read.join().value().orElseThrow();
        Listing listing = list.join().value();
        int wayBackMs = FakeCluster.msSince(releasedNs) + clockErrorMs;
        assertThat(answer.priceAgeMs()).isLessThan(wayBackMs);
        assertThat(listing.priceAgeMs()).isLessThan(wayBackMs);
        assertThat(answer.stale()).isEqualTo(answer.priceAgeMs() > Limits.FRESH_MS);
        assertThat(listing.stale()).isEqualTo(listing.priceAgeMs() > Limits.FRESH_MS);
        assertThat(node.gates).containsExactly(Gate.CONFIRMED);
    }

    @Test
    void aSlowReadIsStale() throws Exception {
        ShortfallClient client = cluster.pinned();
        client.submit(fill(1, first, 1)).join();
        cluster.node("a1").holding = true;
        var read = client.read(first);
        var export = client.export(Consistency.SESSION);
        List<Runnable> replies = List.of(
                cluster.node("a1").heldReplies.take(),
                cluster.node("a1").heldReplies.take());
        Thread.sleep(300);
        replies.forEach(Runnable::run);

        assertThat(read.join().orElseThrow().stale()).isTrue();
        assertThat(export.join().value().getFirst().answers().getFirst().stale())
                .isTrue();
    }

    @Test
    void longListsArriveWholeAndShortfallsAreMergedWorstFirst() {
        ShortfallClient client = cluster.pinned();
        client.submitAll(LongStream.range(0, 40_000)
                        .mapToObj(i -> fill(2 * i, "a rather long name " + i, i - 100))
                        .toList())
                .join();

        Seen<List<Listing>> export = client.export(Consistency.SESSION).join();
        assertThat(export.value().stream().mapToInt(it -> it.answers().size()).sum())
                .isEqualTo(40_000);
        assertThat(export.token()).isEqualTo(client.token());

        ShortfallPage page =
                client.shortfalls(10, 3, Consistency.CONFIRMED).join().value();
        assertThat(page.total()).isEqualTo(100);
        assertThat(page.accounts())
                .extracting(answer -> answer.margin().shortfall().intValue())
                .containsExactly(90, 89, 88);
    }

    @Test
    void statusNamesTheNodesThatAreDown() {
        cluster.node("b2").stop();
        List<NodeReport> reports = cluster.pinned().status().join();
        assertThat(reports).hasSize(6);
        for (NodeReport report : reports) {
            if (report.node().name().equals("b2")) {
                assertThat(report.problem()).contains("can't reach b2");
            } else {
                assertThat(report.status().name()).isEqualTo(report.node().name());
            }
        }
    }

    @Test
    void aNodesRefusalEndsAQuery() {
        assertFails(
                cluster.roaming().query(1, new Query.Detail("nobody", 1), Consistency.SESSION),
                Reason.NOT_FOUND,
                "no such thing");
    }
}
