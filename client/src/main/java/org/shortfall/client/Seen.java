package org.shortfall.client;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.shortfall.model.Activity;
import org.shortfall.model.Answer;
import org.shortfall.model.Movement;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Valued;

/**
 * A value in its envelope. An answer in the value has its own age and flags too.
 *
 * @param token covers both the value and the token that it was read after
 * @param tags how far each shard that answered had come
 * @param behind by shard, why the value may lack some or all of what that shard has saved
 * @param agedAtNs by {@link System#nanoTime}, when the ages in the value were right
 */
public record Seen<T>(T value, Token token, List<Tag> tags, SortedMap<Integer, Reason> behind, long agedAtNs) {
    private static final long QUICK_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** For a value that has just come, from no shard that is known to be behind. */
    public Seen(T value, Token token) {
        this(value, token, List.of(), Collections.emptySortedMap(), System.nanoTime());
    }

    /** For a value that has just come from one node. */
    static <T> Seen<T> of(T value, Token floor, Envelope envelope) {
        int shard = envelope.tag().shard();
        SortedMap<Integer, Reason> behind = new TreeMap<>();
        // A loss of touch passes by itself, so it must not hide a recovery, which needs an operator.
        if (envelope.isRecovering()) {
            behind.put(shard, Reason.of(Reason.Cause.RECOVERED).withDetail("shard " + shard));
        } else if (envelope.isOutOfTouch()) {
            behind.put(shard, Reason.of(Reason.Cause.OUT_OF_TOUCH).withDetail("shard " + shard));
        } else if (envelope.isFull()) {
            behind.put(shard, Reason.of(Reason.Cause.SHARD_FULL).withDetail("shard " + shard));
        }
        return new Seen<>(
                value,
                (envelope.isOutOfTouch() ? floor : floor.confirmed(shard)).including(envelope.tag()),
                List.of(envelope.tag()),
                behind,
                System.nanoTime());
    }

    /** Whether a shard is missing from the value, is being recovered, is full, or spoke through a node that is out of touch. The value is then stale. */
    public boolean isBehind() {
        return !behind.isEmpty();
    }

    /** Why the reply is stale, whatever the answers in it say. An explanation is replayed, and holds no answer to say so. */
    public List<Reason> staleReasons() {
        Stream<Reason> ofValue = value instanceof Movement || value instanceof Activity
                ? Stream.of(Reason.of(Reason.Cause.PAST))
                : Stream.empty();
        return Stream.concat(ofValue, behind.values().stream()).toList();
    }

    public <U> Seen<U> map(Function<T, U> change) {
        return new Seen<>(change.apply(value), token, tags, behind, agedAtNs);
    }

    /** How much older the value's prices have grown since their ages were right. */
    public long waitedMs() {
        return Call.toMs(System.nanoTime() - agedAtNs);
    }

    /**
     * Makes something of the value, such as its text, with ages that still hold once that is made. Where that takes longer than
     * was allowed for, it is made again.
     */
    public <W> W written(Function<Seen<T>, W> write) {
        long allowedNs = 0;
        for (int attempt = 1; ; attempt++) {
            long startNs = System.nanoTime();
            long ageMs = Math.max(0, Call.toMs(startNs + allowedNs - agedAtNs));
            W made = write.apply(agedBy(ageMs));
            if (waitedMs() <= ageMs) {
                return made;
            }
            // A first try is often slow only because its code had yet to be loaded.
            long tookNs = System.nanoTime() - startNs;
            allowedNs = attempt == 1 && tookNs < QUICK_NS
                    ? Math.min(tookNs, TimeUnit.MILLISECONDS.toNanos(1))
                    : tookNs + attempt * tookNs / 4;
        }
    }

    /** The same value, with the ages that it has now. */
    public Seen<T> now() {
        return agedBy(Math.max(0, waitedMs()));
    }

    Seen<T> valuedAt(long timeNs) {
        return new Seen<>(value, token, tags, behind, timeNs);
    }

    private Seen<T> agedBy(long elapsedMs) {
        @SuppressWarnings("unchecked") // Each case gives back the type that it took.
        T older = (T) aged(value, elapsedMs);
        return new Seen<>(older, token, tags, behind, agedAtNs + TimeUnit.MILLISECONDS.toNanos(elapsedMs));
    }

    /** For a value that was asked for with what an earlier one said. */
    Seen<T> after(Seen<?> earlier) {
        SortedMap<Integer, Reason> both = new TreeMap<>(earlier.behind);
        both.putAll(behind);
        return new Seen<>(value, token.merge(earlier.token), tags, both, agedAtNs);
    }

    private static Object aged(Object value, long elapsedMs) {
        return switch (value) {
            case Answer answer -> answer.agedBy(elapsedMs);
            case Valued valued -> valued.agedBy(elapsedMs);
            case ShortfallPage page -> page.agedBy(elapsedMs);
            case FirmStress stress -> stress.agedBy(elapsedMs);
            case FirmExposure exposure -> exposure.agedBy(elapsedMs);
            case Optional<?> found -> found.map(each -> aged(each, elapsedMs));
            case List<?> parts ->
                parts.stream().map(each -> aged(each, elapsedMs)).toList();
            default -> value;
        };
    }
}
