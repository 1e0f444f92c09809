package org.shortfall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One subscription: it joins the shards' streams, and keeps the cursor and the token that cover them all. */
final class ClusterStream implements Dispatcher.Standing {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterStream.class);

    /** With the wait for the next tick, at most 50 ms. */
    private static final long HEARTBEAT_NS = MILLISECONDS.toNanos(45);

    private final Context context;
    private final Dispatcher dispatcher;
    private final Consistency consistency;
    private final StreamListener listener;
    private final long updates;
    private final long[] timesNs;
    private final List<ShardStream> shards;
    private StreamCursor cursor;
    private Token token;
    private long heartbeatNs = System.nanoTime();
    private boolean stopped;

    ClusterStream(
            Context context,
            Dispatcher dispatcher,
            StreamCursor from,
            Consistency consistency,
            long updates,
            StreamListener listener) {
        this.updates = updates;
        timesNs = new long[context.cluster().shardCount()];
        this.context = context;
        this.dispatcher = dispatcher;
        this.consistency = consistency;
        this.listener = listener;
        cursor = from;
        token = context.floor(consistency);
        shards = dispatcher.routers().stream()
                .map(router -> new ShardStream(this, router))
                .toList();
    }

    void start() {
        dispatcher.add(this);
        tick(System.nanoTime());
    }

    void stop() {
        stopped = true;
        dispatcher.remove(this);
        shards.forEach(ShardStream::stop);
    }

    @Override
    public void tick(long nowNs) {
        shards.forEach(shard -> shard.follow(nowNs));
        if (nowNs - heartbeatNs >= HEARTBEAT_NS) {
            sendHeartbeat();
        }
    }

    @Override
    public void onClientClosed() {
        end(ShortfallException.closed());
    }

    StreamCursor cursor() {
        return cursor;
    }

    long updates() {
        return updates;
    }

    /** Whether the subscriber asked for nothing so old. */
    boolean isTooOld(Tag tag) {
        return tag.position() < consistency.givenPosition(tag.shard());
    }

    Gate gate(int shard) {
        return consistency.gate(token, shard);
    }

    /** Only a list is sure to be from after the node's check with its leader. A resumed stream begins with older events. */
    void onList(Listing list) {
        token = token.confirmed(list.tag().shard());
        advance(list.tag());
        emit(new StreamEvent.Listed(list.tag(), list.answers(), cursor, token, list.doubtful()));
    }

    void onChanges(Listing changes) {
        advance(changes.tag());
        emit(new StreamEvent.Changed(changes.tag(), changes.answers(), cursor, token, changes.doubtful()));
    }

    void onUpdates(Listing updated) {
        advance(updated.tag());
        emit(new StreamEvent.Changed(updated.tag(), List.of(), cursor, token, List.of(), updated.answers()));
    }

    /** Passing a heartbeat on as soon as every shard has given one keeps its age low. */
    void onHeartbeat(Tag tag) {
        advance(tag);
        if (shards.stream().allMatch(shard -> shard.heardSince(heartbeatNs))) {
            sendHeartbeat();
        }
    }

    void onGap(int shard, String reason) {
        cursor = cursor.beforeList(shard);
        emit(new StreamEvent.Gap(shard, reason, cursor, token));
    }

    void end(ShortfallException cause) {
        emit(new StreamEvent.Ended(cause, cursor, token));
        stop();
    }

    private void advance(Tag tag) {
        cursor = cursor.after(tag.shard(), tag.epoch());
        token = token.including(tag);
        timesNs[tag.shard() - 1] = tag.timeNs();
        context.saw(tag.shard(), consistency.gate(context.emptyToken(), tag.shard()), tag.position());
    }

    private void sendHeartbeat() {
        heartbeatNs = System.nanoTime();
        int ageMs = shards.stream()
                .mapToInt(shard -> shard.priceAgeMs(heartbeatNs))
                .max()
                .orElseThrow();
        List<Reason> reasons =
                Reason.summary(shards.stream().flatMap(shard -> shard.staleReasons(heartbeatNs).stream()));
        emit(new StreamEvent.Heartbeat(
                ageMs,
                !reasons.isEmpty(),
                cursor,
                token,
                reasons,
                Arrays.stream(timesNs).min().orElseThrow()));
    }

    private void emit(StreamEvent event) {
        try {
            if (!stopped) {
                listener.onEvent(event);
            }
        } catch (RuntimeException e) {
            LOG.error("Ending a subscription whose listener threw", e);
            stop();
        }
    }
}
