package org.shortfall.ledger.market;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.span.ClearingHouse;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.SpanPart;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanReading;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/** Each clearing house's SPAN file in force, and the parts of its next file that have arrived. */
public final class SpanFiles implements Section {
    private static final int MOST_HOUSES = 100;

    /** On the eve of a long weekend, a file may already bear the next business date. */
    private static final int MOST_DAYS_AHEAD = 4;

    private final SortedMap<String, ClearingHouse> inForce = new TreeMap<>();
    private final SortedMap<String, List<SpanPart>> arriving = new TreeMap<>();
    private final Runnable onNewFile;

    SpanFiles(Runnable onNewFile) {
        this.onNewFile = onNewFile;
    }

    /** The contracts of all the files that an instrument's terms describe. */
    public List<SpanContract> matching(String series, Terms terms) {
        return inForce.values().stream()
                .flatMap(house -> house.find(series, terms.kind(), terms.strike()).stream())
                .toList();
    }

    /** For each clearing house, which file is in force, and for which rate class. */
    public Map<String, String> readings() {
        Map<String, String> readings = new TreeMap<>();
        inForce.forEach((name, house) -> readings.put(
                name, house.header() + " " + rateClassOf(house.parts().getFirst())));
        return readings;
    }

    /** A file that is dated ahead would supersede every true one until its date has come. */
    public static void requireNotAhead(SpanHeader header, long nowNs) {
        if (nowNs > 0 && header.businessDate().toEpochDay() > JournalDays.dayAt(nowNs) + MOST_DAYS_AHEAD) {
            throw new InvalidInputException(header.describe() + " is dated in the future");
        }
    }

    public Verdict take(SpanPart part) {
        String name = part.header().clearingHouse();
        ClearingHouse standing = inForce.get(name);
        if (standing != null
                && SpanHeader.ORDER.compare(part.header(), standing.header()) <= 0
                && !isNewReading(part, standing)) {
            return judgeRepeat(part, standing);
        } else if (standing == null && !arriving.containsKey(name) && inForce.size() + arriving.size() >= MOST_HOUSES) {
            return Verdict.refused(name + " is past the limit of " + MOST_HOUSES + " clearing houses");
        }
        List<SpanPart> earlier = arriving.getOrDefault(name, List.of());
        if (has(earlier, part)) {
            return Verdict.DUPLICATE;
        } else if (part.index() > 0
                && (part.index() > earlier.size()
                        || !earlier.getFirst().header().equals(part.header())
                        || rateClassOf(earlier.getFirst()) != rateClassOf(part)
                        || earlier.getFirst().count() != part.count())) {
            return Verdict.refused("the start of " + part.header().describe()
                    + " is missing, as when two files are loaded at once: load it again");
        }
        add(part);
        return Verdict.SAVED;
    }

    /** The file in force may be loaded again for another rate class, or with the bases that it lacks. */
    private static boolean isNewReading(SpanPart part, ClearingHouse standing) {
        return part.reading() != null
                && part.header().equals(standing.header())
                && (standing.lacksBases() || rateClassOf(standing.parts().getFirst()) != rateClassOf(part));
    }

    /** Whether the part's clearing house has a file in force for another rate class. */
    public boolean changesRateClass(SpanPart part) {
        ClearingHouse standing = inForce.get(part.header().clearingHouse());
        return standing != null && rateClassOf(standing.parts().getFirst()) != rateClassOf(part);
    }

    private static int rateClassOf(SpanPart part) {
        SpanReading reading = part.reading();
        return reading == null ? SpanReading.MAINTENANCE : reading.rateClass();
    }

    private static Verdict judgeRepeat(SpanPart part, ClearingHouse standing) {
        SpanHeader header = standing.header();
        if (has(standing.parts(), part)) {
            return Verdict.DUPLICATE;
        }
        return SpanHeader.ORDER.compare(part.header(), header) < 0
                ? Verdict.superseded(
                        "the one in force is %s, valid through %s".formatted(header.describe(), header.validThrough()))
                : Verdict.refused(header.describe() + " is in force with other contents");
    }

    private static boolean has(List<SpanPart> parts, SpanPart part) {
        return part.index() < parts.size() && parts.get(part.index()).equals(part);
    }

    private void add(SpanPart part) {
        String name = part.header().clearingHouse();
        List<SpanPart> parts = arriving.computeIfAbsent(name, _ -> new ArrayList<>());
        parts.subList(part.index(), parts.size()).clear();
        parts.add(part);
        if (part.isLast()) {
            arriving.remove(name);
            inForce.put(name, new ClearingHouse(parts));
            onNewFile.run();
        }
    }

    @Override
    public Items freeze() {
        return Items.of(
                Stream.concat(inForce.values().stream().map(ClearingHouse::parts), arriving.values().stream())
                        .flatMap(List::stream)
                        .toList(),
                (part, out) -> out.bytes(Smile.encode(part)));
    }

    @Override
    public void restore(ByteReader item) {
        add((SpanPart) Smile.decode(item.bytes(), Input.class));
    }
}
