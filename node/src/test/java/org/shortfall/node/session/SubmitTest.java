package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.session.FakeCluster.ADMIN;
import static org.shortfall.node.session.FakeCluster.assertFails;
import static org.shortfall.node.session.FakeCluster.fill;
import static org.shortfall.testing.Waits.await;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.SettledRange;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Stated;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.Version;

@Tag("network")
class SubmitTest extends WithCluster {
    /** An upgraded node's gateways add such fields by themselves, and send them to the nodes of every shard. */
    @Test
    void aNodeOfTheLastReleaseIsSentAnInputWithoutItsDispensableFields() {
        cluster.node("a1").readsUpTo = Version.OLDEST_PEER;
        UnbookedReport report = new UnbookedReport("venue", null, "E1", "", null, "X", "it has no account");

        Ack ack = cluster.pinned()
                .submit(new SourceGap("venue", "gap", "no account", report))
                .join();

        assertThat(ack.outcome()).isEqualTo(Outcome.SAVED);
    }

    @Test
    void aChangeThatMeetsAStallOfItsShardIsStampedAfterAnEarlierOne() throws Exception {
        FakeNode home = cluster.node("a" + FirmOrder.DECIDING_SHARD);
        ShortfallClient second = cluster.pinned();
        second.submit(Instrument.stock("OTHER", 1)).join();
        cluster.pinned().submit(Instrument.stock("X", 1)).join();
        long earlierStamp = home.state.lastStamp;

        home.holding = true;
        CompletableFuture<Ack> change = second.submit(Stated.asEdit(Instrument.stock("X", 2)));
        Runnable stamps = home.heldReplies.take();
        home.holding = false;
        Thread.sleep(900);
        stamps.run();

        assertThat(change.join().outcome()).isEqualTo(Outcome.SAVED);
        assertThat(home.state.lastStamp).isGreaterThan(earlierStamp);
    }

    @Test
    void aChangeThatWasHeldUpIsNotDatedBeforeItsStartByItsStampsSlowReturn() throws Exception {
        FakeNode home = cluster.node("a" + FirmOrder.DECIDING_SHARD);
        ShortfallClient second = cluster.pinned();
        second.submit(Instrument.stock("OTHER", 1)).join();
        long earlierNs = System.nanoTime();
        cluster.pinned().submit(Instrument.stock("X", 1)).join();
        long earlierStamp = home.state.lastStamp;
        long sinceNs = System.nanoTime();
        Thread.sleep(600);

        home.holding = true;
        CompletableFuture<List<Ack>> change =
                second.submitAll(List.of(Stated.asEdit(Instrument.stock("X", 2))), () -> sinceNs);
        Runnable stamps = home.heldReplies.take();
        home.holding = false;
        Thread.sleep(200);
        stamps.run();

        assertThat(change.join()).extracting(Ack::outcome).containsExactly(Outcome.SAVED);
        long awakeMs = FakeCluster.msSince(earlierNs) - 600L - 200;
        assertThat(home.state.lastStamp - earlierStamp).isBetween(1L, awakeMs * 1_000_000);
    }

    @Test
    void mixedInputsReachTheirShardsIntactAndInOrder() {
        SplittableRandom random = new SplittableRandom(1);
        List<Input> inputs = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            String account = "Zürich " + random.nextInt(3000);
            inputs.add(
                    switch (random.nextInt(200)) {
                        case 0 -> Instrument.stock("S" + i, i);
                        case 1 -> new CashMovement("bank", i, account, BigDecimal.TEN, "USD");
                        case 2 -> new OpeningPosition(account, "book", "S" + i, i);
                        default -> fill(2L * i, account, random.nextInt(-500, 500));
                    });
        }
        ShortfallClient client =
                cluster.open(cluster.options(ADMIN).pinnedToSite().withMaxInFlight(3000));

        assertThat(client.submitAll(inputs).join()).extracting(Ack::outcome).containsOnly(Outcome.SAVED);
        for (int shard : List.of(1, 2)) {
            assertThat(cluster.shard(shard).saved().stream()
                            .filter(input -> !(input instanceof LoadNotice))
                            .toList())
                    .isEqualTo(inputs.stream()
                            .filter(input -> shard
                                    == (input instanceof Input.ForAccount owned
                                            ? client.cluster().shardOf(owned.account())
                                            : FirmOrder.DECIDING_SHARD))
                            .toList());
        }
    }

    @Test
    void aStatementWithManyBreaksGoesInBatchesThatFitTheJournal() {
        List<StatementAdjustment> parts = IntStream.range(0, 70)
                .mapToObj(part -> new StatementAdjustment(
                        first,
                        1,
                        1,
                        1,
                        part,
                        part == 69,
                        IntStream.range(0, StatementAdjustment.MAX_LINES)
                                .mapToObj(line -> "%0128d".formatted(part * StatementAdjustment.MAX_LINES + line))
                                .map(name -> new StatementAdjustment.OfPosition(name, name, Quantity.of(1), 0))
                                .toList(),
                        List.of(),
                        "ann",
                        "Monday"))
                .toList();
        assertThat(cluster.pinned().submitAll(parts).join()).hasSameSizeAs(parts);
        assertThat(cluster.shard(1).saved()).isEqualTo(parts);
    }

    @Test
    void anAcknowledgementBringsItsOutcomeTokenAndAnswer() {
        ShortfallClient client = cluster.pinned();
        Ack saved = client.submitAndRead(fill(1, first, -5)).join();
        assertThat(saved.answer().account()).isEqualTo(first);
        assertThat(saved.answer().margin().shortfall()).isEqualTo("5.00");
        assertThat(saved.token()).isEqualTo(client.token());
        assertThat(saved.token().position(1)).isEqualTo(1);
        assertThat(client.submit(fill(1, first, -5)).join().outcome()).isEqualTo(Outcome.DUPLICATE);

        client.submit(new CloseSource("venue")).join();
        Ack refused = client.submit(fill(2, first, 1)).join();
        assertThat(refused.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(refused.reason()).isEqualTo("the source is closed");
    }

    @Test
    void aDuplicateThatCouldNotBeComparedSaysSo() {
        ShortfallClient client = cluster.pinned();
        client.submit(fill(1, first, 1)).join();
        assertThat(client.submit(fill(1, first, 1)).join().isUncompared()).isFalse();

        cluster.shard(1).hasLostOriginals = true;
        Ack ack = client.submit(fill(1, first, 1)).join();
        assertThat(ack.isUncompared()).isTrue();
        assertThat(ack.reason()).isEqualTo("could not compare");
    }

    @Test
    void aNumberThatGoesToASecondShardIsSettledThereFirst() {
        ShortfallClient client = cluster.pinned();
        client.submit(fill(1, first, 1)).join();
        client.submit(fill(1, second, 1)).join();
        assertThat(cluster.shard(2).saved()).containsExactly(new SettledRange("venue", 1, 1), fill(1, second, 1));
    }

    @Test
    void aDelayedAcknowledgementMakesItsAnswerStale() throws Exception {
        cluster.node("a1").holding = true;
        CompletableFuture<Ack> ack = cluster.pinned().submitAndRead(fill(1, first, 1));
        Runnable valuedAlready = cluster.node("a1").heldReplies.take();
        Thread.sleep(300);
        valuedAlready.run();
        assertThat(ack.join().answer().priceAgeMs()).isGreaterThan(300);
        assertThat(ack.join().answer().stale()).isTrue();
    }

    @Test
    void aLongWaitForTheCommitDoesNotAgeTheAnswer() throws Exception {
        long openedNs = System.nanoTime();
        ShortfallClient client = cluster.pinned();
        client.submit(fill(1, first, 1)).join();
        int clockErrorMs = FakeCluster.msSince(openedNs);
        cluster.node("a1").freeze();
        CompletableFuture<Ack> ack = client.submitAndRead(fill(2, first, 1));
        Thread.sleep(1000);
        long wokenNs = System.nanoTime();
        cluster.node("a1").wake();
        assertThat(ack.join().answer().priceAgeMs()).isLessThan(FakeCluster.msSince(wokenNs) + clockErrorMs);
    }

    @Test
    void aRevocationGoesToEveryShardAndWaitsForTheLast() throws Exception {
        ShortfallClient client = cluster.pinned();
        cluster.node("a2").holding = true;
        CompletableFuture<Ack> ack = client.submit(new RevokeToken("leaver"));
        await(() -> client.token().position(1) == 1);
        assertThat(ack).isNotDone();

        cluster.node("a2").heldReplies.take().run();
        assertThat(ack.join().token().position(2)).isEqualTo(1);
    }

    @Test
    void aFullWindowPushesBackAndLeavesReadsAlone() throws Exception {
        ShortfallClient client = cluster.open(
                cluster.options(ADMIN).pinnedToSite().withMaxInFlight(1).failingWhenFull());
        cluster.node("a1").holding = true;
        CompletableFuture<Ack> held = client.submit(fill(1, first, 1));
        assertFails(client.submit(fill(2, first, 1)), Reason.OVERLOADED, "limit of 1 inputs");
        assertThat(client.read(second).join()).isEmpty();

        cluster.node("a1").heldReplies.take().run();
        held.join();
        assertThat(client.submit(fill(3, second, 1)).join().outcome()).isEqualTo(Outcome.SAVED);
    }

    @Test
    void aNameThatIsNotUnicodeFailsAlone() {
        ShortfallClient client = cluster.pinned();
        String half = "A" + Character.MIN_HIGH_SURROGATE;
        CompletableFuture<Ack> bad = client.submit(fill(1, half, 1));
        CompletableFuture<Ack> good = client.submit(fill(2, first, 1));
        assertFails(bad, Reason.INVALID, "not valid Unicode");
        assertFails(client.submit(Account.complete(half, Method.RULES, BigDecimal.ONE)), Reason.INVALID, "urrogate");
        assertThat(good.join().outcome()).isEqualTo(Outcome.SAVED);
    }

    @Test
    void everyShardHearsOfTheAcknowledgedRange() {
        cluster.pinned()
                .submitAll(LongStream.range(0, 2048)
                        .mapToObj(i -> fill(i, "A" + i, 1))
                        .toList())
                .join();
        await(() -> settledNumbers(1) == 2048 && settledNumbers(2) == 2048);
    }

    @Test
    void closingFailsWhatIsUnanswered() throws Exception {
        ShortfallClient client = cluster.pinned();
        cluster.node("a1").holding = true;
        CompletableFuture<Ack> held = client.submit(fill(1, first, 1));
        cluster.node("a1").heldReplies.take();
        client.close();
        assertFails(held, Reason.UNAVAILABLE, "closed");
        assertFails(client.submit(fill(2, first, 1)), Reason.UNAVAILABLE, "closed");
    }

    private long settledNumbers(int shard) {
        return cluster.shard(shard).saved().stream()
                .mapToLong(input -> input instanceof SettledRange range ? range.last() - range.first() + 1 : 0)
                .sum();
    }
}
