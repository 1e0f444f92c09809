package org.shortfall.harness.history.clients;

import static org.shortfall.harness.history.judge.TickScript.MS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.shortfall.client.Consistency;
import org.shortfall.client.FeedPublisher;
import org.shortfall.harness.history.judge.Judge;
import org.shortfall.harness.history.judge.Probe;
import org.shortfall.harness.history.judge.ProbeFill;
import org.shortfall.harness.history.judge.TickScript;
import org.shortfall.model.Answer;
import org.shortfall.model.Token;

/**
 * Measures one site's outages. Without waiting for replies, it keeps sending each shard a repeat of a fill, which is
 * committed like any other, and a read on the steady feed, which it also publishes.
 */
final class Pulse implements Runnable {
    private static final long PERIOD_NS = 10 * MS;

    private final Scene scene;
    private final JavaDoor door;
    private final FeedPublisher feed;
    private final Consistency local;
    private long publishedNs;

    Pulse(Scene scene, JavaDoor pinned, Token opened) {
        this.scene = scene;
        door = pinned;
        feed = pinned.client()
                .feed(TickScript.feedName(TickScript.STEADY_FEED), FeedPublisher.DEFAULT_FLUSH_INTERVAL, scene.clock());
        local = Consistency.after(opened);
    }

    @Override
    public void run() {
        long nowNs = scene.nowNs();
        publish(nowNs);
        for (Probe probe : scene.book().pulsing()) {
            submit(probe, nowNs);
            read(probe, nowNs);
        }
        scene.clock().sleepUntil(nowNs + PERIOD_NS);
    }

    private void publish(long upToNs) {
        scene.judge().onFeedSent(TickScript.STEADY_FEED, upToNs);
        if (publishedNs <= 0 && upToNs > 0) {
            feed.tick(scene.market().tally());
            scene.market().image(TickScript.STEADY_FEED, upToNs).forEach(feed::tick);
        }
        scene.market().ticks(TickScript.STEADY_FEED, publishedNs, upToNs).forEach(feed::tick);
        feed.completeTo(scene.market().wallNs(upToNs));
        publishedNs = upToNs;
    }

    private void submit(Probe probe, long startNs) {
        Judge.Sending sending = scene.judge().onSent(new ProbeFill(probe, 0, false));
        then(door.client().submit(scene.book().toTrade(sending.fill())), ack -> {
            scene.availability().onAcknowledged(door.home(), probe.shard(), startNs, scene.nowNs());
            scene.minority().onMajorityReached(door.home(), startNs, scene.nowNs());
            scene.judge().onAcknowledged(sending, ack, scene.where(door));
        });
    }

    private void read(Probe probe, long startNs) {
        then(
                door.client().read(probe.name(), local),
                seen -> seen.value()
                        .ifPresentOrElse(
                                answer -> see(probe, answer, startNs), () -> scene.onMissing(probe.name(), door)));
    }

    private void see(Probe probe, Answer answer, long startNs) {
        var _ = scene.judge().onAnswer(probe, answer, Judge.Floor.NONE, door.freshAtNs(startNs), scene.where(door));
        if (!answer.stale()) {
            scene.availability().onFresh(door.home(), probe.shard(), startNs, scene.nowNs());
        }
    }

    private <T> void then(CompletableFuture<T> call, Consumer<T> onResult) {
        var _ = call.thenAccept(onResult).exceptionally(failure -> {
            scene.onFailure(failure, door);
            return null;
        });
    }
}
