package org.shortfall.ledger;

import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.PackedMargins;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;

/**
 * What a pass found in all workers, at one tag. It is packed, as objects that the stream's history kept would lengthen
 * every collection's pause. Sorting can take many milliseconds, so its first reader does it.
 */
final class Findings extends AbstractList<TaggedValuation> implements RandomAccess {
    private static final int FEEDS = 0;
    private static final int ID = 1;
    private static final int NOTES = 2;

    /** Each orders accounts alike on every replica. */
    enum Order {
        BY_ID,
        WORST_FIRST
    }

    /** One worker's part, filled on its executor. */
    private static final class Part {
        final PackedMargins margins = new PackedMargins(0, NOTES);
        int capacity;
        int size;
        int inShortfall;
        int incomplete;
        List<Reason> staleMarksInUse = List.of();
        long feedsInUse;
    }

    private final Names names;
    private final Tag tag;
    private final Order order;
    private final Part[] parts;
    private final Part[] flaggedParts;

    /** The findings in order. Each is encoded as its row times the number of parts, plus the index of its part. */
    private volatile int @Nullable [] sortedPlaces;

    Findings(Names names, Tag tag, Order order, int workers) {
        this(names, tag, order, new Part[workers], new Part[workers]);
        Arrays.setAll(parts, _ -> new Part());
        Arrays.setAll(flaggedParts, _ -> new Part());
    }

    private Findings(Names names, Tag tag, Order order, Part[] parts, Part[] flaggedParts) {
        this.names = names;
        this.tag = tag;
        this.order = order;
        this.parts = parts;
        this.flaggedParts = flaggedParts;
    }

    Book.Listener listenerFor(int index) {
        Part part = parts[index];
        return new Book.Listener() {
            @Override
            public void valued(int account, org.shortfall.margin.rules.Valuation value) {
                add(part, account, value);
            }

            @Override
            public void flagged(int account, org.shortfall.margin.rules.Valuation value) {
                add(flaggedParts[index], account, value);
            }

            @Override
            public void staleMarksInUse(List<Reason> reasons) {
                part.staleMarksInUse = Reason.join(part.staleMarksInUse, reasons);
            }

            @Override
            public void incomplete(int accounts) {
                part.incomplete += accounts;
            }

            @Override
            public void feedsInUse(long feeds) {
                part.feedsInUse |= feeds;
            }
        };
    }

    /** The accounts that were found only because of their flags. */
    Findings flagged() {
        return new Findings(names, tag, order, flaggedParts, flaggedParts);
    }

    int incomplete() {
        return Arrays.stream(parts).mapToInt(part -> part.incomplete).sum();
    }

    long feedsInUse() {
        return Arrays.stream(parts).mapToLong(part -> part.feedsInUse).reduce(0, (some, more) -> some | more);
    }

    List<Reason> staleMarksInUse() {
        List<Reason> reasons = new ArrayList<>();
        for (Part part : parts) {
            reasons.addAll(part.staleMarksInUse);
        }
        return reasons.isEmpty() ? List.of() : Reason.summary(reasons.stream());
    }

    private static void add(Part part, int account, org.shortfall.margin.rules.Valuation value) {
        if (part.size == part.capacity) {
            part.capacity += Math.max(16, part.capacity / 2);
            part.margins.resize(part.capacity);
        }
        part.margins.set(part.size, value.margin());
        part.margins.setStaleReasons(part.size, value.staleReasons());
        part.margins.setNote(part.size, FEEDS, value.feedMask());
        part.margins.setNote(part.size++, ID, account);
        part.inShortfall += value.margin().inShortfall() ? 1 : 0;
    }

    int inShortfall() {
        int count = 0;
        for (Part part : parts) {
            count += part.inShortfall;
        }
        return count;
    }

    @Override
    public int size() {
        int count = 0;
        for (Part part : parts) {
            count += part.size;
        }
        return count;
    }

    @Override
    public TaggedValuation get(int index) {
        int[] places = sortedPlaces;
        if (places == null) {
            places = order == Order.BY_ID ? placesById() : placesWorstFirst();
            sortedPlaces = places;
        }
        return at(places[index]);
    }

    private TaggedValuation at(int place) {
        PackedMargins margins = parts[place % parts.length].margins;
        int row = place / parts.length;
        return new TaggedValuation(
                names.name(idAt(place)), margins.get(row), margins.note(row, FEEDS), tag, margins.staleReasons(row));
    }

    private int idAt(int place) {
        return (int) parts[place % parts.length].margins.note(place / parts.length, ID);
    }

    private IntStream places() {
        return IntStream.range(0, parts.length)
                .flatMap(part -> IntStream.range(0, parts[part].size).map(row -> row * parts.length + part));
    }

    private int[] placesById() {
        return places().mapToLong(place -> (long) idAt(place) << Integer.SIZE | place)
                .sorted()
                .mapToInt(key -> (int) key)
                .toArray();
    }

    private int[] placesWorstFirst() {
        record Key(BigDecimal excess, String account, int place) {}
        return places().mapToObj(place -> {
                    TaggedValuation value = at(place);
                    return new Key(value.margin().excess(), value.account(), place);
                })
                .sorted(Comparator.comparing(Key::excess).thenComparing(Key::account))
                .mapToInt(Key::place)
                .toArray();
    }
}
