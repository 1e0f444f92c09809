package org.shortfall.ledger.doubts;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.model.Reason;
import org.shortfall.protocol.ByteReader;

/** The replicated doubts on instruments. Each instrument has at most one of each cause. */
public final class InstrumentDoubts implements Section {
    /** A doubt, with the position of the input that first raised it. */
    public record Open(int instrument, Reason reason, long position) {}

    /** @param latestNs when the latest trouble that it stands for arose, or zero if that is not kept */
    private record Entry(Open doubt, StoredReason stored, long latestNs) {}

    /** Every instrument has one from its definition until its feed first names it, so there may be millions for a while. */
    private final List<List<Entry>> byInstrument = new ArrayList<>();
    /** The same by cause. Every epoch asks about thousands of options after a crash. */
    private final Map<Reason.Cause, BitSet> byCause = new EnumMap<>(Reason.Cause.class);

    private final List<InstrumentReason> raised = new ArrayList<>();
    private final List<InstrumentReason> ended = new ArrayList<>();
    private @Nullable Map<Integer, List<Reason>> frozen;
    private int incompleteCount;

    public int incompleteCount() {
        return incompleteCount;
    }

    /**
     * Whether a doubt is only worth listing while it flags somebody. Every market has options that are marked at zero and
     * that nobody is short of, or that are seldom quoted. Every expiry has options in the money that nobody holds any more.
     */
    public static boolean isRoutine(Reason.Cause cause) {
        return cause.isOfShorts()
                || cause.isOfStressedHolders()
                || cause.isOfTiedOnly()
                || cause == Reason.Cause.QUIET_PRICE
                || cause == Reason.Cause.NO_EXPIRY
                || cause == Reason.Cause.SPAN_MISSING
                || cause == Reason.Cause.SPAN_OVERDUE
                || cause == Reason.Cause.SPAN_METHOD
                || cause == Reason.Cause.AWAITED_DELIVERY
                || cause == Reason.Cause.LAGGING_OPTION;
    }

    /** Whether the doubt counts toward the alert on incomplete values, which knows nothing of holders. */
    private static boolean isCounted(Reason.Cause cause) {
        return cause.flag() == Reason.Flag.INCOMPLETE && !isRoutine(cause);
    }

    public List<Open> all() {
        return entries().map(Entry::doubt).toList();
    }

    public List<Reason> of(int instrument) {
        List<Entry> doubts = on(instrument);
        return doubts.isEmpty()
                ? List.of()
                : doubts.stream().map(entry -> entry.doubt.reason).toList();
    }

    /** The reasons of every doubted instrument, in a map that never changes. */
    public Map<Integer, List<Reason>> frozen() {
        if (frozen == null) {
            Map<Integer, List<Reason>> copy = new HashMap<>();
            instruments().forEach(instrument -> copy.put(instrument, of(instrument)));
            frozen = copy;
        }
        return frozen;
    }

    public void raise(int instrument, StoredReason stored, long position) {
        Entry old = find(instrument, stored.cause());
        if (old == null || !stored.forms().contains(old.stored)) {
            Reason reason = stored.worded();
            Entry doubt = new Entry(
                    new Open(instrument, reason, old == null ? position : old.doubt.position),
                    stored,
                    old == null ? 0 : old.latestNs);
            end(instrument, reason.cause());
            set(instrument, Stream.concat(others(instrument, reason.cause()), Stream.of(doubt)));
            withCause(reason.cause()).set(instrument);
            incompleteCount += isCounted(reason.cause()) ? 1 : 0;
            raised.add(new InstrumentReason(instrument, reason));
        }
    }

    /** Notes that an open doubt stands for a trouble of this time too. */
    public void date(int instrument, Reason.Cause cause, long timeNs) {
        Entry old = find(instrument, cause);
        if (old != null && old.latestNs < timeNs) {
            set(
                    instrument,
                    Stream.concat(others(instrument, cause), Stream.of(new Entry(old.doubt, old.stored, timeNs))));
        }
    }

    public boolean hasArisenAfter(int instrument, Reason.Cause cause, long timeNs) {
        Entry doubt = find(instrument, cause);
        return doubt != null && doubt.latestNs > Math.max(0, timeNs);
    }

    /** Each keeps its position. */
    public void rename(int instrument, String symbol) {
        for (Entry doubt : on(instrument)) {
            raise(instrument, doubt.stored.withInstrument(symbol), doubt.doubt.position);
        }
    }

    public boolean end(int instrument, Reason.Cause cause) {
        Entry old = find(instrument, cause);
        if (old != null) {
            set(instrument, others(instrument, cause));
            withCause(cause).clear(instrument);
            incompleteCount -= isCounted(cause) ? 1 : 0;
            ended.add(new InstrumentReason(instrument, old.doubt.reason));
        }
        return old != null;
    }

    /** What a book must do to learn of the changes since the last call, or null if there were none. */
    public @Nullable BookEffect takeChanges() {
        if (raised.isEmpty() && ended.isEmpty()) {
            return null;
        }
        List<InstrumentReason> toRaise = List.copyOf(raised);
        List<InstrumentReason> toEnd = List.copyOf(ended);
        raised.clear();
        ended.clear();
        return new BookEffect.DoubtedMarks(toRaise, toEnd);
    }

    /** The detail of the instrument's doubt of this cause, or {@link Phrase#NONE} if it has no such doubt. */
    public Phrase detail(int instrument, Reason.Cause cause) {
        Entry doubt = find(instrument, cause);
        return doubt == null ? Phrase.NONE : doubt.stored.detail();
    }

    public boolean has(int instrument, Reason.Cause cause, Wording detail) {
        Entry doubt = find(instrument, cause);
        return doubt != null && doubt.stored.detail().wording() == detail;
    }

    public boolean has(int instrument, Reason.Cause cause) {
        return instrument >= 0 && withCause(cause).get(instrument);
    }

    private List<Entry> on(int instrument) {
        return instrument >= 0 && instrument < byInstrument.size() ? byInstrument.get(instrument) : List.of();
    }

    /** In ascending order. */
    private IntStream instruments() {
        BitSet doubted = new BitSet();
        byCause.values().forEach(doubted::or);
        return doubted.stream();
    }

    private Stream<Entry> entries() {
        return instruments().mapToObj(this::on).flatMap(List::stream);
    }

    private BitSet withCause(Reason.Cause cause) {
        return byCause.computeIfAbsent(cause, _ -> new BitSet());
    }

    private @Nullable Entry find(int instrument, Reason.Cause cause) {
        if (!has(instrument, cause)) {
            return null;
        }
        for (Entry doubt : on(instrument)) {
            if (doubt.stored.cause() == cause) {
                return doubt;
            }
        }
        return null;
    }

    private Stream<Entry> others(int instrument, Reason.Cause cause) {
        return on(instrument).stream().filter(doubt -> doubt.stored.cause() != cause);
    }

    private void set(int instrument, Stream<Entry> doubts) {
        List<Entry> sorted = doubts.sorted(Comparator.comparing(Entry::stored)).toList();
        while (byInstrument.size() <= instrument) {
            byInstrument.add(List.of());
        }
        byInstrument.set(instrument, List.copyOf(sorted));
        frozen = null;
    }

    @Override
    public Items freeze() {
        return Items.of(entries().toList(), (entry, out) -> {
            entry.stored.writeTo(out.varint(entry.doubt.instrument)).varint(entry.doubt.position);
            if (entry.latestNs != 0) {
                out.i64(entry.latestNs);
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        int instrument = (int) item.varint();
        StoredReason stored = StoredReason.read(item);
        raise(instrument, stored, item.varint());
        if (item.remaining() > 0) {
            date(instrument, stored.cause(), item.i64());
        }
    }
}
