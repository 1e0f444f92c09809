package org.shortfall.fix;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress.State;
import quickfix.field.ResetSeqNumFlag;

/**
 * A connection until its Logons are exchanged. The node's own Logon waits until the shards know of the connection, or a
 * site that goes dark just then would take reports that no other site knows to be missing. Its owner's lock guards it.
 */
final class Handshake {
    /** Longer than an election, and shorter than an engine waits for a Logon. */
    static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final long REPEAT_AFTER_NS = Duration.ofMillis(500).toNanos();
    private static final int MOST_HELD_CHARACTERS = 8 << 20;

    final FixConnection from;
    final long connection = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    final long cameNs;

    /** Lets the Logon through. */
    final Runnable proceed;

    /** What has come, from the counterparty's Logon on. Nothing acts on it until the engine has accepted that. */
    final List<FixEnvelope> held = new ArrayList<>();

    /** Whether a message that is too long came after those. */
    boolean endsTooLong;

    private final Reporter reporter;
    private final Scheduler scheduler;
    private final long lastLogonNs;
    private final long latestCredibleNs;
    private final CompletableFuture<Boolean> known = new CompletableFuture<>();
    private @Nullable CompletableFuture<Optional<CopyFinder.Copies>> copies;
    private @Nullable CompletableFuture<Optional<CopyFinder.Copies>> newer;
    private long serial;
    private long firstToldNs;
    private long toldNs;
    private long heldCharacters;

    /** @param lastLogonNs the {@link #logonSentNs} of this node's last connection */
    Handshake(FixConnection from, Runnable proceed, Reporter reporter, Scheduler scheduler, long lastLogonNs) {
        this.lastLogonNs = lastLogonNs;
        latestCredibleNs = scheduler.wallNs() + Duration.ofDays(1).toNanos();
        this.scheduler = scheduler;
        cameNs = scheduler.monotonicNs();
        this.from = from;
        this.proceed = proceed;
        this.reporter = reporter;
    }

    /** Returns false if there is no room. */
    boolean hold(FixEnvelope message) {
        held.add(message);
        heldCharacters += message.text().length();
        return heldCharacters <= MOST_HELD_CHARACTERS;
    }

    /** Called many times a second. {@code onNews} hears when it is worth calling at once. */
    void advance(Runnable onNews) {
        if (copies == null) {
            copies = reporter.copies(PATIENCE);
            Executor outsideLock = task -> scheduler.after(Duration.ZERO, task);
            var _ = copies.thenRunAsync(onNews, outsideLock);
            var _ = known.thenRunAsync(onNews, outsideLock);
            scheduler.after(PATIENCE, () -> known.complete(false));
        }
        long nowNs = scheduler.monotonicNs();
        lookAgain(nowNs);
        if (copies.getNow(Optional.empty()).isPresent() && (serial == 0 || nowNs - toldNs > REPEAT_AFTER_NS)) {
            firstToldNs = serial == 0 ? nowNs : firstToldNs;
            toldNs = nowNs;
            Reporter.Told told = tell(State.OPENING);
            // A shard that still answers this late shows that the trouble is the silent shard's, and not this site's.
            boolean isLate = nowNs - firstToldNs >= Reporter.SHARD_PATIENCE.toNanos();
            var _ = (isLate ? told.anywhere() : told.everywhere()).thenRun(() -> known.complete(true));
        }
    }

    /** A Logon that was dialled may wait for its answer while other nodes' connections come and go. */
    private void lookAgain(long nowNs) {
        if (newer != null && newer.isDone()) {
            copies = newer.join().isPresent() ? newer : copies;
            newer = null;
        }
        if (newer == null && held.isEmpty() && isKnown() && nowNs - toldNs > REPEAT_AFTER_NS) {
            newer = reporter.copies(PATIENCE);
        }
    }

    boolean isKnown() {
        return known.getNow(false);
    }

    boolean hasTimedOut() {
        return !known.getNow(true);
    }

    CopyFinder.Copies copies() {
        return requireNonNull(copies).join().orElseThrow();
    }

    long serial() {
        return serial;
    }

    /** Even a Logon that is never answered may be the only sign of a reset. Completes once no shard expects more of the connection. */
    CompletableFuture<?> abandon() {
        if (serial > 0) {
            return tell(State.ABANDONED).everywhere();
        }
        if (!held.isEmpty()) {
            var _ = tell(State.ABANDONED);
        }
        return CompletableFuture.completedFuture(true);
    }

    /** The counterparty has used the connection, so the next one must go on with its sequence. Completes as {@link #abandon} does. */
    CompletableFuture<?> drop() {
        return tell(State.DROPPED).everywhere();
    }

    /** Whether the Logon's number shows messages that no shard awaits, as when reports were queued after a Logout. */
    boolean showsUnseenMessages() {
        List<SessionCopy> others = others().toList();
        return logonNumber() > 1
                && serial > 0
                && others.stream()
                        .noneMatch(other -> other.isOpen()
                                || other.latest().bookmark().next() == logonNumber()
                                || other.latest().logonNumber() + 1 == logonNumber());
    }

    private Stream<SessionCopy> others() {
        return Stream.ofNullable(copies)
                .flatMap(asked -> asked.getNow(Optional.empty()).stream())
                .flatMap(answers -> answers.newest().stream())
                .filter(other -> other.latest().connection() != connection);
    }

    private Reporter.Told tell(State state) {
        return reporter.tell(new Status(
                connection,
                ++serial,
                state,
                SessionBookmark.START,
                List.of(),
                scheduler.monotonicNs(),
                cameNs,
                OptionalLong.empty(),
                logonNumber(),
                logonSentNs()));
    }

    /**
     * Orders the session's Logons, as a Lamport clock does. No Logon is answered until the journal holds it, so each is dated after
     * all that were answered before it, whatever the counterparty's clock says. SendingTime orders those that miss each other.
     */
    long logonSentNs() {
        if (held.isEmpty()) {
            return 0;
        }
        long sentNs = Math.min(held.getFirst().sentNs(), latestCredibleNs);
        return others().mapToLong(other -> other.latest().logonSentNs() + 1)
                .reduce(Math.max(lastLogonNs + 1, sentNs), Math::max);
    }

    /** Zero while a Logon that was dialled has no answer. */
    int logonNumber() {
        return held.isEmpty()
                ? 0
                : held.getFirst().flag(ResetSeqNumFlag.FIELD)
                        ? 1
                        : held.getFirst().number();
    }
}
