package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.session.FakeCluster.ADMIN;
import static org.shortfall.node.session.FakeCluster.assertFails;
import static org.shortfall.node.session.FakeCluster.fill;
import static org.shortfall.testing.Waits.await;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Ack;
import org.shortfall.client.Consistency;
import org.shortfall.client.Handler;
import org.shortfall.client.LoadNotices;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.client.StreamCursor;
import org.shortfall.client.StreamEvent;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.StreamSink;

/** A caller's inputs keep their order and their flags, whatever else the client is doing. */
@org.junit.jupiter.api.Tag("network")
class CallOrderTest extends WithCluster {
    @Test
    void aThreadsNextCallWaitsBehindItsListButAnotherThreadsDoesNot() throws Exception {
        ShortfallClient client = cluster.pinned();
        FakeNode deciding = cluster.node("a1");
        deciding.holding = true;

        CompletableFuture<?> list = client.submitAll(List.of(Instrument.stock("OAK", 1), fill(1, second, 1)));
        CompletableFuture<?> next = client.submit(fill(2, second, 1));
        CompletableFuture.supplyAsync(() -> client.submit(fill(3, second, 1)).join())
                .join();
        Runnable stamps = deciding.heldReplies.take();
        deciding.holding = false;
        stamps.run();

        CompletableFuture.allOf(list, next).join();
        assertThat(cluster.shard(2).saved())
                .containsExactly(fill(3, second, 1), fill(1, second, 1), fill(2, second, 1));
    }

    @Test
    void aHandlersLoadIsFlaggedUntilBeforeItsFirstAcknowledgement() {
        CompletableFuture<List<Input>> savedByThen = new CompletableFuture<>();

        cluster.pinned().submitAll(openings(first, 3000), false, new Handler<>() {
            @Override
            public void onResult(int index, Ack ack) {
                savedByThen.complete(cluster.shard(1).saved());
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                savedByThen.completeExceptionally(failure);
            }
        });

        assertThat(notices(savedByThen.join())).containsExactly("0 begun", "3001 ended");
    }

    @Test
    void openingsThatAnotherInputOrASmallWindowPartsAreFlagged() {
        List<Input> parted = new ArrayList<>(openings(first, 2));
        parted.add(1, fill(1, first, 1));
        cluster.pinned().submitAll(parted).join();
        cluster.open(cluster.options(ADMIN).pinnedToSite().withMaxInFlight(4))
                .submitAll(openings(second, 5))
                .join();

        assertThat(notices(cluster.shard(1).saved())).containsExactly("0 begun", "4 ended");
        assertThat(notices(cluster.shard(2).saved())).containsExactly("0 begun", "6 ended");
    }

    @Test
    void aCallInsideALoadOfSeveralDoesNotEndItsFlag() {
        LoadNotices load = new LoadNotices(cluster.pinned(), List.of(first));

        load.begin();
        cluster.pinned().submitAll(openings(first, 2000)).join();
        load.end();

        assertThat(notices(cluster.shard(1).saved())).containsExactly("0 begun", "2001 ended");
    }

    @Test
    void callsThatArriveTogetherEachKeepTheirOpeningsInOneBatch() {
        ShortfallClient client = cluster.pinned();

        // A stage of a future runs on the client's thread, which sends nothing until all four calls are made.
        client.submit(fill(1, first, 1)).join();
        cluster.node("a1").holding = true;
        CompletableFuture<?> calls = client.submit(fill(2, first, 1))
                .thenCompose(_ -> CompletableFuture.allOf(IntStream.range(0, 4)
                        .mapToObj(_ -> client.submitAll(openings(first, 600)))
                        .toArray(CompletableFuture<?>[]::new)));
        await(() -> !cluster.node("a1").heldReplies.isEmpty());
        cluster.node("a1").holding = false;
        cluster.node("a1").heldReplies.remove().run();

        calls.join();
        assertThat(cluster.node("a1").batchSizes).allMatch(size -> size == 1 || size == 600);
    }

    @Test
    void aRefusalIsFinalOnlyOnceEveryCopyHasBeenRefused() throws Exception {
        ShortfallClient client = cluster.roamingFromHomeAlone();
        client.submit(new CloseSource("venue")).join();
        FakeNode home = cluster.node("a1");
        home.holding = true;
        CompletableFuture<Ack> ack = client.submit(fill(1, first, 1));
        home.heldReplies.take();
        home.freeze();
        cluster.node("b1").start();

        assertFails(ack, ShortfallException.Reason.UNAVAILABLE, "another copy may be saved");
        home.stop();
        assertThat(client.submit(fill(1, first, 1)).join().outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void anExportsEarlyPartAgesWhileAnotherShardIsAwaited() throws Exception {
        ShortfallClient client = cluster.pinned();
        client.submit(fill(1, first, 1)).join();
        cluster.node("a2").holding = true;
        cluster.node("a2").agesOnRelease = true;

        CompletableFuture<Seen<List<Listing>>> export = client.export(Consistency.SESSION);
        Runnable late = cluster.node("a2").heldReplies.take();
        Thread.sleep(400);
        late.run();

        assertThat(export.join().value().getFirst().answers().getFirst().stale())
                .isTrue();
    }

    @Test
    void anUpdateIsDueByTheFigureOfAFlagEventToo() throws Exception {
        ShortfallClient client = cluster.pinned();
        CompletableFuture<List<Answer>> updated = new CompletableFuture<>();
        var _ = client.subscribe(
                StreamCursor.start(client.cluster()), Consistency.SESSION, new BigDecimal("0.1"), event -> {
                    if (event instanceof StreamEvent.Changed changed
                            && !changed.updated().isEmpty()) {
                        updated.complete(changed.updated());
                    }
                });
        StreamSink sink = cluster.node("a1").followers.take().sink();
        IntFunction<Tag> at = epoch -> new Tag(1, epoch, epoch);

        sink.onList(at.apply(1), List.of(FakeShard.answer(first, -10_000, at.apply(1))), List.of(), System.nanoTime());
        sink.onChanges(
                at.apply(2), List.of(), List.of(FakeShard.answer(first, -10_900, at.apply(2))), System.nanoTime());
        sink.onShortfalls(at.apply(3), List.of(FakeShard.answer(first, -9_100, at.apply(3))), System.nanoTime());

        assertThat(updated.join().getFirst().margin().shortfall()).isEqualTo("9100.00");
    }

    @Test
    void laterFillsDoNotPassOneThatANodeHasDeclined() {
        FakeNode home = cluster.node("a1");
        ShortfallClient client = cluster.pinned();
        client.submit(fill(0, first, 1)).join();
        home.declinesOnce = true;

        List<CompletableFuture<Ack>> calls = new ArrayList<>();
        for (int number = 1; number <= 50; number++) {
            calls.add(client.submit(fill(number, first, 1)));
            LockSupport.parkNanos(1_000_000);
        }

        calls.forEach(CompletableFuture::join);
        assertThat(home.declines).hasValue(1);
        assertThat(cluster.shard(1).saved())
                .filteredOn(Fill.class::isInstance)
                .containsExactlyElementsOf(IntStream.rangeClosed(0, 50)
                        .mapToObj(number -> fill(number, first, 1))
                        .toList());
    }

    @Test
    void aTokenWithAnUnconfirmedShardCostsOneCheckWithItsLeader() {
        ShortfallClient client = cluster.pinned();
        Token saved = client.submit(fill(1, first, 1)).join().token();

        client.observe(Token.parse(saved.unconfirmed(1).toString()).merge(saved));
        client.read(first).join();
        client.read(first).join();

        assertThat(cluster.node("a1").gates)
                .extracting(Gate::mode)
                .containsExactly(Gate.Mode.CONFIRMED, Gate.Mode.AFTER);
    }

    @Test
    void aNameThatAnEarlierReleaseSavedCanBeRead() {
        String old = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "ELM\u00a0FUND" + i)
                .filter(name -> cluster.folder.config().shardOf(name) == 1)
                .findFirst()
                .orElseThrow();
        cluster.shard(1).apply(new Records(1, List.of(fill(1, old, 5))), false);

        assertThat(cluster.pinned().read(old).join().orElseThrow().margin().equity())
                .isEqualTo("5.00");
    }

    private static List<Input> openings(String account, int count) {
        return IntStream.range(0, count)
                .<Input>mapToObj(i -> new OpeningPosition(account, "", "S" + i, 1))
                .toList();
    }

    private static List<String> notices(List<Input> saved) {
        return IntStream.range(0, saved.size())
                .filter(at -> saved.get(at) instanceof LoadNotice)
                .mapToObj(at -> at + (((LoadNotice) saved.get(at)).ended() ? " ended" : " begun"))
                .toList();
    }

    @Test
    void aBustHoldsBackOnlyItsOwnAccountsInputs() throws Exception {
        ShortfallClient client = cluster.pinned();
        FakeNode stalled = cluster.node("a2");
        Input bust = new FillBust("venue", 2, fill(1, second, 1));
        for (boolean isOneList : List.of(true, false)) {
            BigDecimal cash = isOneList ? BigDecimal.ONE : BigDecimal.TEN;
            Input ofOther = Account.complete(first, Method.RULES, cash);
            Input ofSame = Account.complete(second, Method.RULES, cash);
            stalled.holding = true;
            CompletableFuture<?> all = isOneList
                    ? client.submitAll(List.of(bust, ofOther, ofSame))
                    : CompletableFuture.allOf(client.submit(bust), client.submit(ofOther), client.submit(ofSame));
            Runnable acknowledgement = stalled.heldReplies.take();

            await(() -> cluster.shard(1).saved().contains(ofOther));
            assertThat(cluster.shard(2).saved()).doesNotContain(ofSame);

            stalled.holding = false;
            acknowledgement.run();
            all.join();
            stalled.heldReplies.clear();
            assertThat(cluster.shard(2).saved()).contains(ofSame);
        }
    }

    @Test
    void whatMayDependOnABustWaitsForItsAcknowledgementThoughThereIsOneShard(@TempDir Path folder) throws Exception {
        try (FakeCluster single = new FakeCluster(folder, 1)) {
            ShortfallClient client = single.pinned();
            FakeNode node = single.node("a1");
            Input bust = new FillBust("venue", 2, fill(1, first, 1));
            for (boolean isOneList : List.of(true, false)) {
                Input close = new CloseSource("list " + isOneList);
                node.holding = true;
                CompletableFuture<?> both = isOneList
                        ? client.submitAll(List.of(bust, close))
                        : CompletableFuture.allOf(client.submit(bust), client.submit(close));
                Runnable acknowledgement = node.heldReplies.take();
                node.holding = false;
                // Another thread's fill follows whatever has been sent.
                CompletableFuture.runAsync(
                                () -> client.submit(fill(3, first, 1)).join())
                        .join();
                assertThat(single.shard(1).saved()).doesNotContain(close);

                acknowledgement.run();
                both.join();
                assertThat(single.shard(1).saved()).contains(close);
            }
        }
    }
}
