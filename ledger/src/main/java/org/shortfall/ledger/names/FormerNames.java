package org.shortfall.ledger.names;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;

/**
 * The spans of time that have ended, in each of which a name meant one instrument. After a split of 2 for 1 the old 300
 * call has the symbol of the old 150 call, so only an input's time says which it means. Any thread may read it.
 */
public final class FormerNames implements Section {
    /**
     * From the end of its previous span until {@code untilNs}, the spelling meant this instrument, defined or not.
     *
     * @param buyer the stock that it was merged into, or {@link Names#UNKNOWN} for an option
     * @param position where the journal ended the span, or zero if an input with no time is not to go by that
     * @param isKept the instrument kept its terms, so its earlier quotes still count
     * @param isRenamed the buyer is the same company, so the name is still one of its own
     */
    public record Former(
            int spelling, int instrument, long untilNs, int buyer, long position, boolean isKept, boolean isRenamed) {
        public Former(int spelling, int instrument, long untilNs, int buyer, long position) {
            this(spelling, instrument, untilNs, buyer, position, false, false);
        }

        /** Whether another company bought the stock. */
        public boolean isMerger() {
            return buyer != Names.UNKNOWN && !isRenamed;
        }

        /** Whether the names that followed it began only then. Before version 4 they held for all time. */
        boolean isWholeSpan() {
            return position != 0;
        }
    }

    private final List<Former> all = new ArrayList<>();
    private final Map<Integer, List<Former>> bySpelling = new ConcurrentHashMap<>();
    private final Map<Integer, List<Former>> byInstrument = new ConcurrentHashMap<>();
    private final NavigableMap<Long, List<Former>> boughtByTime = new ConcurrentSkipListMap<>();
    private final BitSet ofBoughtStocks = new BitSet();
    private final BitSet buyers = new BitSet();
    private volatile long latestNs = Long.MIN_VALUE;
    private Runnable onChanged = () -> {};

    void onChanged(Runnable listener) {
        onChanged = listener;
    }

    public boolean isEmpty() {
        return latestNs == Long.MIN_VALUE;
    }

    /** When the latest span ended. */
    public long latestNs() {
        return latestNs;
    }

    public void add(Former name) {
        all.add(name);
        ofBoughtStocks.set(name.spelling, name.isMerger());
        bySpelling.merge(name.spelling, List.of(name), FormerNames::join);
        byInstrument.merge(name.instrument, List.of(name), FormerNames::join);
        if (name.buyer != Names.UNKNOWN) {
            buyers.set(name.buyer);
            boughtByTime.merge(name.untilNs, List.of(name), FormerNames::join);
        }
        latestNs = Math.max(latestNs, name.untilNs);
        onChanged.run();
    }

    /** The spans that ended in a merger. On the apply thread. */
    public List<Former> mergers() {
        return all.stream().filter(Former::isMerger).toList();
    }

    /** The merger that ended this span has turned out to be a change of symbol. */
    public void markRenamed(Former old) {
        Former renamed =
                new Former(old.spelling, old.instrument, old.untilNs, old.buyer, old.position, old.isKept, true);
        UnaryOperator<List<Former>> mend = spans ->
                spans.stream().map(span -> span.equals(old) ? renamed : span).toList();
        Collections.replaceAll(all, old, renamed);
        bySpelling.computeIfPresent(old.spelling, (_, spans) -> mend.apply(spans));
        byInstrument.computeIfPresent(old.instrument, (_, spans) -> mend.apply(spans));
        boughtByTime.computeIfPresent(old.untilNs, (_, spans) -> mend.apply(spans));
        ofBoughtStocks.set(old.spelling, of(old.spelling).getLast().isMerger());
        onChanged.run();
    }

    /** Whether the spelling's last span ended in a merger. On the apply thread. */
    public boolean endsInMerger(int spelling) {
        return ofBoughtStocks.get(spelling);
    }

    /** On the apply thread. */
    public boolean isBuyer(int stock) {
        return buyers.get(stock);
    }

    /** The mergers through which the spelling had come to lead to a buyer by this time, oldest first. */
    public List<Former> mergersBefore(int spelling, long timeNs) {
        if (isEmpty()) {
            return List.of();
        }
        List<Former> spans = of(spelling);
        int from = 0;
        int to = 0;
        for (; to < spans.size() && spans.get(to).untilNs <= timeNs; to++) {
            from = spans.get(to).isMerger() ? from : to + 1;
        }
        return from == to ? List.of() : spans.subList(from, to);
    }

    /** Oldest first. */
    public List<Former> of(int spelling) {
        return bySpelling.getOrDefault(spelling, List.of());
    }

    /** Null if the spelling had its present meaning by then. A live fill stops at the first comparison. */
    @Nullable
    Former ofSpelling(int spelling, long timeNs) {
        return timeNs < latestNs ? at(of(spelling), timeNs) : null;
    }

    /** Null if the instrument has lost no name since. */
    public @Nullable Former ofInstrument(int instrument, long timeNs) {
        return timeNs < latestNs ? at(byInstrument.getOrDefault(instrument, List.of()), timeNs) : null;
    }

    /** The names of the stocks that still had shares of their own at this time, and now have a buyer. */
    public Stream<Former> boughtSince(long timeNs) {
        return boughtByTime.tailMap(timeNs, false).values().stream().flatMap(List::stream);
    }

    private static @Nullable Former at(List<Former> names, long timeNs) {
        for (Former name : names) {
            if (timeNs < name.untilNs) {
                return name;
            }
        }
        return null;
    }

    private static List<Former> join(List<Former> first, List<Former> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    @Override
    public Items freeze() {
        return Items.of(List.copyOf(all), (name, out) -> {
            out.varint(name.spelling).varint(name.instrument).i64(name.untilNs).signed(name.buyer);
            if (name.position != 0 || name.isRenamed) {
                out.varint(name.position).bool(name.isKept);
            }
            if (name.isRenamed) {
                out.bool(true);
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        add(new Former(
                (int) item.varint(),
                (int) item.varint(),
                item.i64(),
                (int) item.signed(),
                item.remaining() == 0 ? 0 : item.varint(),
                item.remaining() != 0 && item.bool(),
                item.remaining() != 0 && item.bool()));
    }
}
