package org.shortfall.harness.gateways;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.shortfall.harness.gateways.Outbox.Parcel;

/** The reports that a session has sent and may be asked for again: those that are unsaved, and the latest that are saved. */
final class FixHistory {
    /** A node that has crashed asks from the number on its disk, which trails what it had confirmed by less than this. */
    private static final long KEPT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Reports with consecutive numbers. */
    record Sent(int first, Parcel parcel) {
        int end() {
            return first + parcel.fills().size();
        }
    }

    private record Saved(Sent sent, long atNs) {}

    private final Deque<Saved> saved = new ArrayDeque<>();
    private final Deque<Sent> unsaved = new ArrayDeque<>();

    synchronized void add(Sent sent) {
        unsaved.add(sent);
    }

    /** The node has saved all before this number. Returns what that adds. */
    synchronized List<Parcel> confirm(int number, long nowNs) {
        List<Parcel> parcels = new ArrayList<>();
        while (!unsaved.isEmpty() && unsaved.element().end() <= number) {
            saved.add(new Saved(unsaved.element(), nowNs));
            parcels.add(unsaved.remove().parcel);
        }
        while (!parcels.isEmpty() && nowNs - saved.element().atNs > KEPT_NS) {
            saved.remove();
        }
        return parcels;
    }

    /** Those that have this number or later ones, in order. */
    synchronized List<Sent> from(int number) {
        return Stream.concat(saved.stream().map(Saved::sent), unsaved.stream())
                .filter(sent -> sent.end() > number)
                .toList();
    }
}
