package org.shortfall.consensus;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.SiteMessage.EntriesWanted;

/** Gets one batch of {@link StoredEntries} at a time, by asking the witnesses in turn. */
final class EntryFetch {
    private static final long PATIENCE_NS = 500 * AwakeClock.MS;

    /**
     * @param entries null if no witness gave any
     * @param earliestStart of the witnesses whose logs begin too late, or null if none has said so
     * @param haveAllAnswered whether no witness that was asked kept silent
     */
    record Result(@Nullable Append entries, @Nullable Snapshot earliestStart, boolean haveAllAnswered) {}

    private final Voter voter;
    /** The first has been asked. */
    private final Queue<Link> witnesses = new ArrayDeque<>();

    private @Nullable Consumer<Result> done;
    private @Nullable Snapshot earliestStart;
    private boolean haveAllAnswered;
    private long afterIndex;
    private long askedAt;
    private int lastSource = Sequencer.NOBODY;

    EntryFetch(Voter voter) {
        this.voter = voter;
    }

    boolean isBusy() {
        return done != null;
    }

    void begin(long after, Consumer<Result> whenDone) {
        Invariant.check(!isBusy(), "two batches of stored entries would be fetched at once");
        done = whenDone;
        afterIndex = after;
        earliestStart = null;
        haveAllAnswered = true;
        voter.links().stream()
                .filter(Link::servesStoredEntries)
                .sorted(Comparator.comparing((Link link) -> !link.inTouch())
                        .thenComparing(link -> link.peer() != lastSource)
                        .thenComparing(link -> Quorum.siteOf(link.peer()) != Quorum.siteOf(voter.self())))
                .forEach(witnesses::add);
        askNext();
    }

    void onStored(int from, Append entries) {
        if (entries.previous().index() == afterIndex) {
            lastSource = from;
            finish(entries);
        }
    }

    void onLogStart(int from, Snapshot start) {
        if (isBusy() && witnesses.element().peer() == from && start.index() > afterIndex) {
            if (earliestStart == null || start.index() < earliestStart.index()) {
                earliestStart = start;
            }
            witnesses.remove();
            askNext();
        }
    }

    void checkTimer() {
        if (isBusy() && voter.clock().since(askedAt) >= PATIENCE_NS) {
            haveAllAnswered = false;
            witnesses.remove();
            askNext();
        }
    }

    private void askNext() {
        if (witnesses.isEmpty()) {
            finish(null);
        } else {
            askedAt = voter.clock().now();
            witnesses.element().send(new EntriesWanted(afterIndex));
        }
    }

    private void finish(@Nullable Append entries) {
        Consumer<Result> waiting = done;
        done = null;
        witnesses.clear();
        if (waiting != null) {
            waiting.accept(new Result(entries, earliestStart, haveAllAnswered));
        }
    }
}
