package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.client.StreamCursor;
import org.shortfall.client.StreamEvent;
import org.shortfall.client.Subscription;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Tag;

@org.junit.jupiter.api.Tag("network")
class StreamTest extends WithCluster {
    private final BlockingQueue<StreamEvent> events = new LinkedBlockingQueue<>();

    @Test
    void theStreamResumesAtAnotherSiteWithNothingRepeated() throws Exception {
        cluster.node("b1").stop();
        cluster.node("c1").stop();
        cluster.roaming().subscribe(events::add);
        FakeNode.Follower home = cluster.node("a1").followers.take();
        assertThat(home.afterEpoch()).isEmpty();
        home.sink().onList(tag(1, 4), answers(1, 4), List.of(), System.nanoTime());
        home.sink().onChanges(tag(1, 5), answers(1, 5), List.of(), System.nanoTime());
        assertThat(next(StreamEvent.Listed.class).tag()).isEqualTo(tag(1, 4));
        assertThat(next(StreamEvent.Changed.class).tag()).isEqualTo(tag(1, 5));

        cluster.node("a1").stop();
        cluster.node("b1").start();
        FakeNode.Follower away = cluster.node("b1").followers.take();
        assertThat(away.afterEpoch()).hasValue(5);
        away.sink().onChanges(tag(1, 5), answers(1, 5), List.of(), System.nanoTime());
        away.sink().onChanges(tag(1, 9), answers(1, 9), List.of(), System.nanoTime());
        StreamEvent.Changed changed = next(StreamEvent.Changed.class);
        assertThat(changed.tag()).isEqualTo(tag(1, 9));
        assertThat(changed.token().position(1)).isEqualTo(tag(1, 9).position());
    }

    @Test
    void aCursorResumesInAnotherClientAndAGapBringsTheListAgain() throws Exception {
        Subscription earlier = cluster.pinned().subscribe(events::add);
        FakeNode.Follower follower = cluster.node("a1").followers.take();
        follower.sink().onList(tag(1, 0), List.of(), List.of(), System.nanoTime());
        String cursor = next(StreamEvent.Listed.class).cursor().toString();
        earlier.close();
        follower.cancelled().join();

        ShortfallClient client = cluster.pinned();
        client.subscribe(StreamCursor.parse(client.cluster(), cursor), Consistency.CONFIRMED, events::add);
        follower = cluster.node("a1").followers.take();
        assertThat(follower.afterEpoch()).hasValue(0);
        follower.sink().onGap("too old");
        assertThat(next(StreamEvent.Gap.class).reason()).isEqualTo("too old");
        assertThat(cluster.node("a1").followers.take().afterEpoch()).isEmpty();
    }

    @Test
    void anOldChangeAfterAResumeDoesNotConfirmAShard() throws Exception {
        ShortfallClient client = cluster.pinned();
        Subscription earlier = client.subscribe(events::add);
        cluster.node("a1").followers.take().sink().onList(tag(1, 2), List.of(), List.of(), System.nanoTime());
        StreamCursor cursor = next(StreamEvent.Listed.class).cursor();
        earlier.close();
        client.observe(client.token().unconfirmed(1));
        client.subscribe(cursor, Consistency.SESSION, events::add);
        var resumed = cluster.node("a1").followers.take().sink();

        resumed.onChanges(tag(1, 3), answers(1, 3), List.of(), System.nanoTime());
        assertThat(next(StreamEvent.Changed.class).token().isUnconfirmed(1)).isTrue();

        resumed.onGap("too slow");
        next(StreamEvent.Gap.class);
        cluster.node("a1").followers.take().sink().onList(tag(1, 9), List.of(), List.of(), System.nanoTime());
        assertThat(next(StreamEvent.Listed.class).token().isUnconfirmed(1)).isFalse();
    }

    @Test
    void aResumeWithALaterTokenGivesAGapAndNoOlderAnswer() throws Exception {
        ShortfallClient client = cluster.pinned();
        StreamCursor cursor = cursorAtEpoch(client, 2);
        client.subscribe(cursor, Consistency.after(client.token().including(tag(1, 5))), events::add);
        FakeNode.Follower resumed = cluster.node("a1").followers.take();

        resumed.sink().onChanges(tag(1, 4), answers(1, 4), List.of(), System.nanoTime());
        resumed.sink().onChanges(tag(1, 6), answers(1, 6), List.of(), System.nanoTime());

        assertThat(next(StreamEvent.Gap.class).reason()).contains("token");
        resumed.cancelled().join();
        FakeNode.Follower anew = cluster.node("a1").followers.take();
        assertThat(anew.afterEpoch()).isEmpty();
        anew.sink().onList(tag(1, 7), answers(1, 7), List.of(), System.nanoTime());
        assertThat(next(StreamEvent.Listed.class).tag()).isEqualTo(tag(1, 7));
    }

    @Test
    void aResumeWithALaterTokenGoesOnIfNoChangeCameBeforeIt() throws Exception {
        ShortfallClient client = cluster.pinned();
        StreamCursor cursor = cursorAtEpoch(client, 2);
        client.subscribe(cursor, Consistency.after(client.token().including(tag(1, 5))), events::add);

        cluster.node("a1").followers.take().sink().onChanges(tag(1, 5), answers(1, 5), List.of(), System.nanoTime());

        assertThat(next(StreamEvent.Changed.class).tag()).isEqualTo(tag(1, 5));
    }

    @Test
    void aResumeWithNoTokenOfItsOwnMissesNothing() throws Exception {
        ShortfallClient client = cluster.pinned();
        StreamCursor cursor = cursorAtEpoch(client, 2);
        client.observe(client.token().including(tag(1, 5)));
        client.subscribe(cursor, Consistency.SESSION, events::add);

        cluster.node("a1").followers.take().sink().onChanges(tag(1, 4), answers(1, 4), List.of(), System.nanoTime());

        assertThat(next(StreamEvent.Changed.class).tag()).isEqualTo(tag(1, 4));
    }

    @Test
    void anEventIsNoOlderThanARead() throws Exception {
        ShortfallClient client = cluster.pinned();
        client.subscribe(events::add);
        var sink = cluster.node("a1").followers.take().sink();
        sink.onList(new Tag(1, 0, 0), List.of(), List.of(), System.nanoTime());
        next(StreamEvent.Listed.class);
        client.submit(FakeCluster.fill(1, first, 1)).join();
        Tag crossed = new Tag(1, cluster.shard(1).tag().position(), 1);
        client.submit(FakeCluster.fill(2, first, 1)).join();
        Tag read = client.read(first).join().orElseThrow().tag();

        sink.onChanges(crossed, List.of(FakeShard.answer(first, -1, crossed)), List.of(), System.nanoTime());

        assertThat(next(StreamEvent.Changed.class).tag().position()).isGreaterThanOrEqualTo(read.position());
    }

    @Test
    void aReadThatTakesAnEventsPlaceIsStaleOnceItsPricesAreOld() throws Exception {
        ShortfallClient client = cluster.pinned();
        client.subscribe(events::add);
        var sink = cluster.node("a1").followers.take().sink();
        client.submit(FakeCluster.fill(1, first, -5)).join();
        client.read(first).join();
        Thread.sleep(Limits.FRESH_MS + 50);
        Tag listed = new Tag(1, 0, 0);

        sink.onList(listed, List.of(FakeShard.answer(first, -1, listed)), List.of(), System.nanoTime());

        Answer given = next(StreamEvent.Listed.class).accounts().getFirst();
        assertThat(given.priceAgeMs()).isGreaterThan(Limits.FRESH_MS);
        assertThat(given.stale()).isTrue();
    }

    @Test
    void aListGivesTheLaterAnswerOfAnAccountThatWasReadMeanwhile() throws Exception {
        ShortfallClient client = cluster.pinned();
        client.subscribe(events::add);
        var sink = cluster.node("a1").followers.take().sink();
        client.submit(FakeCluster.fill(1, first, -5)).join();
        Tag read = client.read(first).join().orElseThrow().tag();
        Tag listed = new Tag(1, 0, 0);

        sink.onList(listed, List.of(FakeShard.answer(first, -1, listed)), List.of(), System.nanoTime());

        assertThat(next(StreamEvent.Listed.class).accounts()).map(Answer::tag).containsExactly(read);
    }

    /** The node saw the account short at both epochs, so it sends no second event. */
    @Test
    void aShortfallThatALaterReadHidIsReportedWhenItReturns() throws Exception {
        ShortfallClient client = cluster.pinned();
        client.subscribe(events::add);
        var sink = cluster.node("a1").followers.take().sink();
        sink.onList(new Tag(1, 0, 0), List.of(), List.of(), System.nanoTime());
        next(StreamEvent.Listed.class);
        client.submit(FakeCluster.fill(1, first, -1)).join();
        Tag crossed = new Tag(1, cluster.shard(1).tag().position(), 1);
        client.submit(FakeCluster.fill(2, first, 2)).join();
        client.read(first).join();
        sink.onChanges(crossed, List.of(FakeShard.answer(first, -1, crossed)), List.of(), System.nanoTime());
        StreamEvent.Changed hidden = next(StreamEvent.Changed.class);
        assertThat(hidden.accounts())
                .singleElement()
                .matches(answer -> !answer.margin().inShortfall());
        assertThat(hidden.cursor()).isEqualTo(StreamCursor.start(client.cluster()));

        cluster.pinned().submit(FakeCluster.fill(3, first, -5)).join();
        sink.onHeartbeat(new Tag(1, cluster.shard(1).tag().position(), 2), 1, List.of(), System.nanoTime());

        StreamEvent.Changed returned = next(StreamEvent.Changed.class);
        assertThat(returned.accounts())
                .singleElement()
                .matches(answer -> answer.margin().inShortfall());
        assertThat(returned.cursor()).isNotEqualTo(hidden.cursor());
    }

    @Test
    void soIsOneThatReturnsWithAChangeOfItsFlag() throws Exception {
        ShortfallClient client = cluster.pinned();
        client.subscribe(events::add);
        var sink = cluster.node("a1").followers.take().sink();
        client.submit(FakeCluster.fill(1, first, 2)).join();
        client.read(first).join();
        Tag listed = new Tag(1, 0, 0);
        sink.onList(listed, List.of(FakeShard.answer(first, -1, listed)), List.of(), System.nanoTime());
        assertThat(next(StreamEvent.Listed.class).accounts()).isEmpty();

        Tag later = new Tag(1, 9, 1);
        sink.onChanges(later, List.of(), List.of(FakeShard.answer(first, -1, later)), System.nanoTime());

        StreamEvent.Changed returned = next(StreamEvent.Changed.class);
        assertThat(returned.accounts()).map(Answer::tag).containsExactly(later);
        assertThat(returned.flagged()).isEmpty();
    }

    private StreamCursor cursorAtEpoch(ShortfallClient client, long epoch) throws InterruptedException {
        try (Subscription _ = client.subscribe(events::add)) {
            cluster.node("a1").followers.take().sink().onList(tag(1, epoch), List.of(), List.of(), System.nanoTime());
            return next(StreamEvent.Listed.class).cursor();
        }
    }

    @Test
    void heartbeatsAreFreshOnlyWhileEveryShardSpeaks() throws Exception {
        cluster.pinned().subscribe(events::add);
        var one = cluster.node("a1").followers.take().sink();
        var two = cluster.node("a2").followers.take().sink();
        assertThat(next(StreamEvent.Heartbeat.class).stale()).isTrue();
        one.onList(tag(1, 1), List.of(), List.of(), System.nanoTime());
        two.onList(tag(2, 1), List.of(), List.of(), System.nanoTime());
        do {
            one.onHeartbeat(tag(1, 1), 1, List.of(), System.nanoTime());
            two.onHeartbeat(tag(2, 1), 1, List.of(), System.nanoTime());
        } while (next(StreamEvent.Heartbeat.class).stale());

        StreamEvent.Heartbeat heartbeat;
        do {
            one.onHeartbeat(tag(1, 1), 1, List.of(), System.nanoTime());
            heartbeat = next(StreamEvent.Heartbeat.class);
        } while (!heartbeat.stale());
        assertThat(heartbeat.priceAgeMs()).isGreaterThan(250);
    }

    @Test
    void aDelayedEventIsStale() throws Exception {
        cluster.pinned().subscribe(events::add);
        long longAgoNs = System.nanoTime() - Duration.ofMillis(300).toNanos();
        cluster.node("a1").followers.take().sink().onList(tag(1, 1), answers(1, 1), List.of(), longAgoNs);
        assertThat(next(StreamEvent.Listed.class).accounts().getFirst().stale()).isTrue();
    }

    @Test
    void aSubscriberThatStopsReadingIsCutOffAndResumesWithNothingMissed() throws Exception {
        CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
        cluster.pinned().subscribe(event -> {
            if (event instanceof StreamEvent.Listed) {
                unblocked.join();
            }
            events.add(event);
        });
        FakeNode.Follower follower = cluster.node("a1").followers.take();
        follower.sink().onList(tag(1, 0), List.of(), List.of(), System.nanoTime());
        List<Answer> many = Collections.nCopies(10_000, FakeShard.answer("A".repeat(100), -1, tag(1, 1)));
        for (long epoch = 1; !follower.cancelled().isDone(); epoch++) {
            follower.sink().onChanges(tag(1, epoch), many, List.of(), System.nanoTime());
            Thread.sleep(1);
        }
        unblocked.complete(true);

        long resumedAfter = cluster.node("a1").followers.take().afterEpoch().orElseThrow();
        assertThat(events.stream()
                        .filter(StreamEvent.Changed.class::isInstance)
                        .map(event -> ((StreamEvent.Changed) event).tag().epoch()))
                .isEqualTo(LongStream.rangeClosed(1, resumedAfter).boxed().toList());
    }

    @Test
    void revokingTheTokenEndsTheStream() throws Exception {
        cluster.pinned().subscribe(events::add);
        FakeNode.Follower follower = cluster.node("a1").followers.take();
        cluster.roles.clear();
        follower.sink().onList(tag(1, 1), answers(1, 1), List.of(), System.nanoTime());
        assertThat(next(StreamEvent.Ended.class).cause().reason()).isEqualTo(Reason.FORBIDDEN);
        follower.cancelled().join();
    }

    /** Passes over heartbeats, unless one is wanted, in which case it passes over all else. */
    private <T extends StreamEvent> T next(Class<T> type) throws InterruptedException {
        StreamEvent event = events.take();
        while ((event instanceof StreamEvent.Heartbeat) != (type == StreamEvent.Heartbeat.class)) {
            event = events.take();
        }
        return type.cast(event);
    }

    private static Tag tag(int shard, long epoch) {
        return new Tag(shard, 100 + epoch, epoch);
    }

    private List<Answer> answers(int shard, long epoch) {
        return List.of(FakeShard.answer(first, -1, tag(shard, epoch)));
    }
}
