package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.protocol.FeedOutcome.Status.ACCEPTED;
import static org.shortfall.protocol.FeedOutcome.Status.GAP;
import static org.shortfall.protocol.FeedOutcome.Status.REFUSED;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Answer;
import org.shortfall.model.FeedStatus;
import org.shortfall.model.Instrument;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.Marks;

class PriceDeskTest {
    private final FakeShard shard = new FakeShard(3);
    private final FakeSite leader = shard.site(A);
    private long sequence;

    @BeforeEach
    void defineInstruments() {
        shard.define(0, Instrument.stock("ACME", 50), 0);
        shard.define(1, Instrument.future("OIL", 10, 1_000, 7_500), 0);
        shard.time.runMs(100);
    }

    @Test
    void aFeedIsNotCompleteUntilAnImageAndAgainAfterAGap() {
        assertThat(publish(1, false).status()).isEqualTo(GAP);
        assertThat(leader.ageMs(0)).isEqualTo(Answer.UNKNOWN_AGE);
        assertThat(publish(2, true).status()).isEqualTo(ACCEPTED);
        assertThat(publish(3, false).status()).isEqualTo(ACCEPTED);
        assertThat(leader.ageMs(0)).isLessThan(30);
        assertThat(publish(5, false).cause()).contains("main", "send an image");
        assertThat(publish(4, false).status()).isEqualTo(GAP);
        assertThat(leader.status().feeds().getFirst().complete()).isFalse();
        assertThat(publish(1, true).status()).isEqualTo(ACCEPTED);
    }

    @Test
    void aRepeatIsAcceptedButAPublisherThatBeginsAgainNeedsAnImage() {
        publish(7, true);
        FeedMessage message = FeedMessage.whole("main", 8, false, now(), Ticks.NONE);
        assertThat(leader.publish(message).status()).isEqualTo(ACCEPTED);
        assertThat(leader.publish(message).status()).isEqualTo(ACCEPTED);
        shard.time.runMs(1);
        assertThat(publish(1, false).status()).isEqualTo(GAP);
    }

    @Test
    void aRefusedMessageChangesNothingNotEvenTheSequence() {
        publish(1, true);
        FeedOutcome future = publish(2, false, new Tick("OIL", 7, now()), new Tick("ACME", 7, now() + 11 * MS));
        FeedOutcome negative = publish(2, false, new Tick("OIL", 7, now()), new Tick("ACME", -1, now()));
        assertThat(future.cause()).contains("ACME", "11 ms in the future");
        assertThat(negative.cause()).contains("ACME", "only a future");
        assertThat(leader.publish(FeedMessage.whole("main", 2, false, now() + 11 * MS, Ticks.NONE))
                        .status())
                .isEqualTo(REFUSED);
        assertThat(leader.marks.get(1).price()).isEqualTo(10);
        assertThat(publish(2, false, new Tick("OIL", -37, now())).status()).isEqualTo(ACCEPTED);
        assertThat(leader.marks.get(1).price()).isEqualTo(-37);
        assertThatThrownBy(() -> leader.desk.freshness().requireNotFuture(new Tick("ACME", 1, now() + 11 * MS)))
                .hasMessageContaining("ACME");
    }

    @Test
    void aConflatedMessageLosesOnlyItsNegativeTick() {
        Ticks ticks = ticks(new Tick("ACME", 8, now() - MS), new Tick("ACME", -1, now()), new Tick("OIL", -37, now()));
        FeedOutcome outcome = leader.publish(new FeedMessage("main", 1, true, 0, true, now(), ticks, true));
        assertThat(outcome.status()).isEqualTo(ACCEPTED);
        assertThat(outcome.cause()).contains("ACME", "only a future");
        assertThat(publish(2, false).status()).isEqualTo(ACCEPTED);
        assertThat(leader.marks.get(0).price()).isEqualTo(8);
        assertThat(leader.marks.get(1).price()).isEqualTo(-37);
    }

    @Test
    void aLateTickLosesToANewerOneThatRepeatedTheOldPriceEvenAfterFailover() {
        publish(1, true, new Tick("ACME", 5, now() - 30 * MS));
        long lateNs = now();
        publish(2, false, new Tick("ACME", 5, now() + MS));
        shard.elect(B, 0);
        shard.site(B).publish(FeedMessage.whole("main", 1, true, now(), ticks(new Tick("ACME", 9, lateNs))));
        shard.time.runMs(200);
        assertThat(shard.site(B).marks.get(0).price()).isEqualTo(5);
    }

    @Test
    void anIdsNextOwnerGetsNoTickOfItsLast() {
        FakeSite follower = shard.site(B);
        follower.publish(FeedMessage.whole("main", 1, true, now(), ticks(new Tick("OIL", 77, now()))));
        shard.define(1, Instrument.stock(Instrument.FORGOTTEN, 0), 0);
        shard.define(1, Instrument.stock("HEIR", 5), 0);
        shard.time.runMs(500);
        publish(1, true, new Tick("OIL", 78, now()));
        assertThat(shard.epochs())
                .allSatisfy(epoch -> assertThat(epoch.marks().size()).isZero());
        assertThat(leader.status().heldTicks()).isOne();

        publish(2, false, new Tick("HEIR", 6, now() - 10_000 * MS));
        assertThat(follower.marks.get(1).price()).isEqualTo(6);
    }

    @Test
    void aFeedThatNoInstrumentNamesGoesOnceItIsSilent() {
        leader.publish(FeedMessage.whole("mian", 1, true, now(), Ticks.NONE));
        publish(1, true);
        assertThat(leader.status().feeds()).hasSize(2);
        shard.time.runMs(FeedIntake.UNUSED_FEED_NS / MS);
        assertThat(leader.status().feeds()).extracting(FeedStatus::feed).containsExactly("main");
    }

    @Test
    void noEpochIsCutUntilSomethingHappens() {
        int before = shard.epochs().size();
        shard.time.runMs(500);
        assertThat(shard.epochs()).hasSize(before);
        shard.journal("a fill");
        shard.time.runMs(500);
        assertThat(shard.epochs()).hasSize(before + 1);
    }

    @Test
    void anIdleShardSeldomPingsAndItsNextPricesAreFreshEverywhere() {
        shard.time.runMs(1_500);
        int before = shard.messagesSent;
        shard.time.runMs(1_000);
        assertThat(shard.messagesSent - before)
                .as("two pings and two pongs, each way")
                .isEqualTo(3 * 2 * 4);

        publish(1, true);
        shard.time.runMs(20);
        assertThat(shard.sites).allMatch(site -> site.ageMs(0) < 60);
    }

    @Test
    void ticksFromBeforeAndDuringAnElectionAreInTheWinnersFirstEpoch() {
        FakeSite winner = shard.site(B);
        winner.publish(FeedMessage.whole("main", 1, true, now(), ticks(new Tick("ACME", 7, now()))));
        winner.desk.leadership(1, PriceDesk.NO_LEADER);
        winner.publish(FeedMessage.whole("main", 2, false, now(), ticks(new Tick("OIL", 8, now()))));
        int before = shard.epochs().size();
        shard.elect(B, 0);
        shard.time.runMs(10);

        Epoch first = shard.epochs().get(before);
        assertThat(List.of(first.marks().price(0), first.marks().price(1))).containsExactly(7L, 8L);
        assertThat(first.watermarks()).hasSize(1);
    }

    @Test
    void anAnswerIsAsOldAsItsOwnEpoch() {
        publish(1, true);
        long earlier = leader.epoch;
        shard.time.runMs(300);
        publish(2, false);
        assertThat(leader.desk.freshness().ageMs(earlier, 1)).isGreaterThan(300);
        assertThat(leader.desk.freshness().ageMs(leader.epoch, 1)).isLessThan(30);
        assertThat(leader.desk.freshness().ageMs(leader.epoch, 1L << 63)).isEqualTo(Answer.UNKNOWN_AGE);
    }

    @Test
    void aLargeCutIsSplitWithTheWatermarkInTheLastEpoch() {
        int count = Marks.MAX_SIZE + 10;
        IntStream.range(2, count).forEach(id -> shard.define(id, Instrument.stock("S" + id, 1), 0));
        shard.time.runMs(100);
        shard.journal("a fill, whose epoch starts the interval");
        shard.time.runMs(1);
        imageOf(leader, count);
        shard.time.runMs(20);
        // The rest of so many mentions follow in epochs of their own.
        List<Epoch> epochs = shard.epochs().reversed().stream()
                .dropWhile(epoch -> epoch.marks().size() == 0)
                .toList();
        assertThat(epochs.get(1).marks().size()).isEqualTo(Marks.MAX_SIZE);
        assertThat(epochs.get(1).watermarks()).isEmpty();
        assertThat(epochs.get(0).marks().size()).isEqualTo(8);
        assertThat(epochs.get(0).watermarks()).hasSize(1);
    }

    @Test
    void aSiteThatIsCatchingUpStopsRelayingAWideBookAndResumesOnceItHas() {
        int count = DeskState.MOST_SENT_BLINDLY + 10;
        IntStream.range(2, count).forEach(id -> shard.define(id, Instrument.stock("S" + id, 1), 0));
        shard.time.runMs(100);
        FakeSite behind = shard.site(B);
        behind.outOfTouch = true;
        behind.dark = true;
        behind.desk.leadership(1, PriceDesk.NO_LEADER);
        shard.time.runMs(10);
        behind.desk.leadership(1, A);
        imageOf(behind, count);
        shard.time.runMs(60);
        behind.dark = false;
        long relayed = behind.status().relayedMarks();

        shard.time.runMs(200);
        assertThat(behind.status().relayedMarks()).isEqualTo(relayed);

        behind.outOfTouch = false;
        shard.time.runMs(30);
        assertThat(leader.marks.get(count - 1).price()).isEqualTo(2);
        assertThat(leader.ageMs(0)).isLessThan(Answer.UNKNOWN_AGE);
    }

    @Test
    void busyFeedsShareOneEpochEachWithItsOwnWatermark() {
        int each = 1_000;
        leader.epochWorkNs = 6 * MS;
        for (int id = 2; id < 2 + 2 * each; id++) {
            shard.define(id, FakeFeed.stock("S" + id, "feed" + (1 + id % 2)), 1 + id % 2);
        }
        shard.time.runMs(100);
        shard.journal("a fill, whose epoch starts the interval");
        shard.time.runMs(1);
        for (int feed = 1; feed <= 2; feed++) {
            int first = 1 + feed;
            Ticks ticks = ticks(IntStream.range(0, each)
                    .mapToObj(i -> new Tick("S" + (first + 2 * i), 2, now()))
                    .toArray(Tick[]::new));
            leader.publish(FeedMessage.whole("feed" + feed, 1, true, now(), ticks));
        }
        shard.time.runMs(30);
        Epoch epoch = shard.epochs().getLast();
        assertThat(epoch.marks().size()).isEqualTo(2 * each);
        assertThat(epoch.watermarks()).map(watermark -> watermark.feed()).containsExactlyInAnyOrder(1, 2);
        assertThat(List.of(leader.ageMs(1), leader.ageMs(2))).allMatch(ageMs -> ageMs < 60);
    }

    @Test
    void aDefinitionAfterHeldTicksOverflowedCallsForAnImage() {
        imageOf(leader, FeedIntake.MAX_HELD_TICKS + 10);
        shard.time.runMs(20);
        assertThat(leader.status().heldTicks()).isEqualTo(FeedIntake.MAX_HELD_TICKS);
        assertThat(leader.ageMs(0)).isLessThan(50);
        shard.define(2, Instrument.stock("S" + (FeedIntake.MAX_HELD_TICKS + 9), 1), 0);
        shard.time.runMs(20);
        assertThat(leader.holdersAgeMs(2)).isEqualTo(Answer.UNKNOWN_AGE);
        assertThat(publish(2, false).status()).isEqualTo(GAP);
    }

    @Test
    void epochsLengthenWithTheirWorkAndStopWhenSweepsOrCommitsPileUp() {
        shard.time.every(MS, () -> leader.publish(FeedMessage.whole("main", ++sequence, true, now(), Ticks.NONE)));
        leader.epochWorkNs = 20 * MS;
        leader.unsweptEpochs = 2;
        shard.time.runMs(1_000);
        assertThat(shard.site(B).status().epochIntervalUs()).isBetween(39_990L, 40_000L);
        leader.unsweptEpochs = 3;
        shard.time.runMs(10);
        long epoch = leader.epoch;
        shard.time.runMs(500);
        assertThat(leader.epoch).isEqualTo(epoch);
        leader.epochWorkNs = 0;
        leader.unsweptEpochs = 0;
        shard.time.runMs(1_200);
        assertThat(leader.status().epochIntervalUs()).isEqualTo(5_000);
        shard.commitsStalled = true;
        shard.time.runMs(5_000);
        assertThat(shard.uncommittedCount()).isBetween(20, 29);
        int uncommitted = shard.uncommittedCount();
        shard.time.runMs(55_000);
        assertThat(shard.uncommittedCount()).isBetween(uncommitted, 40);
    }

    /** Ticks for S2 and on, in parts. */
    private void imageOf(FakeSite site, int count) {
        for (int from = 2, part = 0; from < count; from += Ticks.MAX_SIZE, part++) {
            int to = Math.min(count, from + Ticks.MAX_SIZE);
            Ticks ticks = new Ticks(
                    IntStream.range(from, to).toArray(),
                    List.of(),
                    IntStream.range(from, to).mapToLong(_ -> 2).toArray(),
                    IntStream.range(from, to).mapToLong(_ -> now()).toArray());
            assertThat(site.publish(new FeedMessage("main", 1, true, part, to == count, now(), ticks)))
                    .isEqualTo(FeedOutcome.ACCEPTED);
        }
    }

    private FeedOutcome publish(long number, boolean image, Tick... ticks) {
        FeedOutcome outcome = leader.publish(FeedMessage.whole("main", number, image, now(), ticks(ticks)));
        shard.time.runMs(10);
        return outcome;
    }

    private static Ticks ticks(Tick... ticks) {
        List<Tick> all = List.of(ticks);
        return new Ticks(
                IntStream.range(0, ticks.length).map(row -> ~row).toArray(),
                all.stream().map(Tick::instrument).toList(),
                all.stream().mapToLong(Tick::price).toArray(),
                all.stream().mapToLong(Tick::timeNs).toArray());
    }

    private long now() {
        return shard.time.nowNs;
    }
}
