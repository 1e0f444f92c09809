package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.Subject;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.StampRequest;

/** The stamp under which each {@link Subject} was last set, so that a call's late copy can't undo a later call. An open gap and a clearing house have one too. */
public final class Stamps implements Section {
    private static final Verdict OVERTAKEN = Verdict.refused(StampRequest.OVERTAKEN);
    private static final Verdict NOT_GIVEN = Verdict.refused("its stamp was not given by this shard");
    private static final int PAGE_IDS = 1024;

    /** In a snapshot, it stands where a page has the name of its aspect. */
    private static final String HOUSE = "HOUSE";

    private final NameTables names;

    /** By the id of the subject's name. */
    private final Map<Subject.Aspect, long[]> latest = new EnumMap<>(Subject.Aspect.class);

    /** When a gap last opened: the first stamp to be given since, and the time, for a dismissal that has another shard's stamp. */
    private record Opened(long stamp, long timeNs) {}

    private final Map<String, Opened> gaps = new TreeMap<>();

    /** By clearing house, the latest load that set or repeated its file. */
    private final Map<String, Long> spanLoads = new TreeMap<>();

    private long firstUnissued;

    public Stamps(NameTables names) {
        this.names = names;
    }

    /** Stamps rise whatever the nodes' clocks do. */
    public long issue(StampRequest request) {
        long first = Math.max(Math.max(1, firstUnissued), request.timeNs());
        firstUnissued = first + StampRequest.STAMPS;
        return first;
    }

    /** Applies an input unless its subject has been set under a greater stamp. One that changes nothing counts too. */
    public Verdict inOrder(Subject subject, long stamp, Supplier<Verdict> apply) {
        if (stamp >= firstUnissued) {
            return NOT_GIVEN;
        }
        int id = idOf(subject);
        if (id != Names.UNKNOWN && stamp < reaching(subject.aspect(), id)[id]) {
            return OVERTAKEN;
        }
        Verdict verdict = apply.get();
        id = idOf(subject);
        if (verdict.holds() && id != Names.UNKNOWN) {
            reaching(subject.aspect(), id)[id] = stamp;
        }
        return verdict;
    }

    /** Applies the last part of a SPAN file. Files are ordered by their own dates, but only a stamp orders the choices of a rate class. */
    public Verdict endSpanLoad(String house, boolean changesRateClass, long stamp, Supplier<Verdict> apply) {
        if (stamp >= firstUnissued) {
            return NOT_GIVEN;
        } else if (changesRateClass && stamp < spanLoads.getOrDefault(house, 0L)) {
            return Verdict.refused("a later load has chosen another rate class for " + house
                    + ": load this file again only if it is still wanted");
        }
        Verdict verdict = apply.get();
        if (verdict.holds()) {
            spanLoads.merge(house, stamp, Math::max);
        }
        return verdict;
    }

    /** A gap's name comes again, and a dismissal must end only what its operator can have seen. */
    public void gapOpened(String gap, long timeNs) {
        firstUnissued = Math.max(firstUnissued, timeNs);
        gaps.put(gap, new Opened(firstUnissued, timeNs));
    }

    public void gapClosed(String gap) {
        gaps.remove(gap);
    }

    public boolean hasOpenedSinceStamp(String gap, long stamp) {
        Opened opened = gaps.get(gap);
        return opened != null && stamp < opened.stamp;
    }

    /** An opening that is dated after {@code nowNs} had a wrong clock, which must not make its gap last. */
    public boolean hasOpenedBetween(String gap, long thenNs, long nowNs) {
        Opened opened = gaps.get(gap);
        return opened != null && thenNs < opened.timeNs && opened.timeNs <= nowNs;
    }

    private int idOf(Subject subject) {
        return (subject.aspect() == Subject.Aspect.ACCOUNT ? names.accounts() : names.instruments()).id(subject.name());
    }

    private long[] reaching(Subject.Aspect aspect, int id) {
        long[] stamps = latest.get(aspect);
        if (stamps == null || id >= stamps.length) {
            int length = Math.ceilDiv(id + id / 4 + 1, PAGE_IDS) * PAGE_IDS;
            stamps = stamps == null ? new long[length] : Arrays.copyOf(stamps, length);
            latest.put(aspect, stamps);
        }
        return stamps;
    }

    /** The first item is the counter with the gaps, and each other one a clearing house's stamp or a page that is not empty. */
    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> items = new ArrayList<>();
        long counter = firstUnissued;
        Map<String, Opened> open = new TreeMap<>(gaps);
        if (counter > 0 || !open.isEmpty()) {
            items.add(out -> {
                out.bool(false).i64(counter);
                open.forEach((gap, opened) -> out.string(gap).i64(opened.stamp).i64(opened.timeNs));
            });
        }
        spanLoads.forEach((house, stamp) ->
                items.add(out -> out.bool(true).string(HOUSE).string(house).i64(stamp)));
        latest.forEach((aspect, stamps) -> {
            for (int from = 0; from < stamps.length; from += PAGE_IDS) {
                int firstId = from;
                long[] page = Arrays.copyOfRange(stamps, from, from + PAGE_IDS);
                if (Arrays.stream(page).anyMatch(stamp -> stamp != 0)) {
                    items.add(out ->
                            out.bool(true).string(aspect.name()).varint(firstId).column(page, PAGE_IDS));
                }
            }
        });
        return Items.of(items, Consumer::accept);
    }

    @Override
    public void restore(ByteReader item) {
        if (!item.bool()) {
            firstUnissued = item.i64();
            while (item.remaining() > 0) {
                gaps.put(item.string(), new Opened(item.i64(), item.i64()));
            }
            return;
        }
        String kind = item.string();
        if (kind.equals(HOUSE)) {
            spanLoads.put(item.string(), item.i64());
            return;
        }
        Subject.Aspect aspect = Subject.Aspect.valueOf(kind);
        int firstId = (int) item.varint();
        long[] page = new long[PAGE_IDS];
        item.column(page, PAGE_IDS);
        System.arraycopy(page, 0, reaching(aspect, firstId), firstId, PAGE_IDS);
    }
}
