package org.shortfall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.model.Answer;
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
    /** By shard. Only a subscription with {@link Consistency#SESSION} is kept in order with the client's reads. */
    private final List<StreamOrder> orders;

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
            Function<String, CompletableFuture<Optional<Answer>>> read,
            StreamListener listener) {
        this.updates = updates;
        timesNs = new long[context.cluster().shardCount()];
        this.context = context;
        this.dispatcher = dispatcher;
        this.consistency = consistency;
        this.listener = listener;
        cursor = from;
        if (consistency.equals(Consistency.SESSION)) {
            context.listed().startNoting();
        }
        token = context.floor(consistency);
        orders = dispatcher.routers().stream()
                .map(_ -> new StreamOrder(context, read, this::onCorrected))
                .toList();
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
    void onList(Listing list, long agedNs) {
        if (list.reasons().stream().noneMatch(reason -> reason.cause() == Reason.Cause.OUT_OF_TOUCH)) {
            token = token.confirmed(list.tag().shard());
        }
        advance(list.tag());
        orderOf(list.tag()).reset();
        List<Answer> accounts = inOrder(list.tag(), list.answers(), agedNs);
        List<Answer> doubtful = inOrder(list.tag(), list.doubtful(), agedNs);
        if (!orderOf(list.tag()).isInStep()) {
            Map<Boolean, List<Answer>> byShortfall = Stream.concat(accounts.stream(), doubtful.stream())
                    .filter(answer ->
                            answer.margin().inShortfall() || answer.margin().incomplete())
                    .collect(Collectors.partitioningBy(answer -> answer.margin().inShortfall()));
            accounts = byShortfall.getOrDefault(true, List.of());
            doubtful = byShortfall.getOrDefault(false, List.of());
        }
        var _ = cover(list.tag(), List.of(accounts, doubtful));
        emit(new StreamEvent.Listed(list.tag(), accounts, resumeCursor(), token, doubtful));
    }

    void onChanges(Listing changes, long agedNs) {
        Tag tag = changes.tag();
        advance(tag);
        List<Boolean> wereShort =
                changes.doubtful().stream().map(orderOf(tag)::isKnownAsShort).toList();
        List<Answer> crossed = inOrder(tag, changes.answers(), agedNs);
        List<Answer> others = inOrder(tag, changes.doubtful(), agedNs);
        // What the node sends as a change of a flag is a crossing for a subscriber that a read has put out of step.
        List<Answer> alsoCrossed = new ArrayList<>();
        List<Answer> flagged = new ArrayList<>();
        for (int row = 0; row < others.size(); row++) {
            Answer answer = others.get(row);
            (answer.margin().inShortfall() == wereShort.get(row) ? flagged : alsoCrossed).add(answer);
        }
        if (!alsoCrossed.isEmpty()) {
            crossed = Stream.concat(crossed.stream(), alsoCrossed.stream()).toList();
        }
        emitChanged(tag, crossed, flagged, List.of());
    }

    void onUpdates(Listing updated, long agedNs) {
        Tag tag = updated.tag();
        advance(tag);
        emitChanged(
                tag,
                List.of(),
                List.of(),
                consistency.isSession() ? orderOf(tag).updatesInOrder(updated.answers(), agedNs) : updated.answers());
    }

    private void onCorrected(Answer before, Answer now) {
        boolean hasCrossed = before.margin().inShortfall() != now.margin().inShortfall();
        emitChanged(now.tag(), hasCrossed ? List.of(now) : List.of(), hasCrossed ? List.of() : List.of(now), List.of());
    }

    private void emitChanged(Tag tag, List<Answer> crossed, List<Answer> flagged, List<Answer> updated) {
        Tag newest = cover(tag, List.of(crossed, flagged, updated));
        emit(new StreamEvent.Changed(newest, crossed, resumeCursor(), token, flagged, updated));
    }

    private List<Answer> inOrder(Tag tag, List<Answer> answers, long agedNs) {
        return consistency.isSession() ? orderOf(tag).inOrder(answers, agedNs) : answers;
    }

    private StreamOrder orderOf(Tag tag) {
        return orders.get(tag.shard() - 1);
    }

    /** Extends the token to answers that are later than their event, and returns the newest tag. */
    private Tag cover(Tag event, List<List<Answer>> answers) {
        Tag newest = answers.stream()
                .flatMap(List::stream)
                .map(Answer::tag)
                .reduce(event, (one, other) -> other.position() > one.position() ? other : one);
        token = token.including(newest);
        return newest;
    }

    /** Another subscription would not know which accounts this one has yet to correct, so it starts from their shards' lists. */
    private StreamCursor resumeCursor() {
        StreamCursor resume = cursor;
        for (int shard = 1; shard <= orders.size(); shard++) {
            resume = orders.get(shard - 1).isInStep() ? resume : resume.beforeList(shard);
        }
        return resume;
    }

    /** Passing a heartbeat on as soon as every shard has given one keeps its age low. */
    void onHeartbeat(Tag tag) {
        advance(tag);
        orderOf(tag).onProgress(tag);
        if (shards.stream().allMatch(shard -> shard.heardSince(heartbeatNs))) {
            sendHeartbeat();
        }
    }

    void onGap(int shard, String reason) {
        cursor = cursor.beforeList(shard);
        orders.get(shard - 1).reset();
        emit(new StreamEvent.Gap(shard, reason, resumeCursor(), token));
    }

    void end(ShortfallException cause) {
        emit(new StreamEvent.Ended(cause, resumeCursor(), token));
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
                resumeCursor(),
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
