package org.shortfall.ledger.backoffice.splits;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.Dividend;
import org.shortfall.model.Input;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Split;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/**
 * The latest actions that were refused because their name meant no instrument. A split often comes with a change of symbol, and
 * under the new one, so the name may yet turn out to mean something that is held.
 */
public final class NamelessActions implements Section {
    /** A vendor's file may list the whole market. */
    private static final int MOST_NAMES = 1 << 14;

    private static final int MOST_OF_A_NAME = 4;

    private record Refused(Input action, long arrivedNs) {}

    /** Oldest first. */
    private final SequencedMap<String, List<Refused>> byName = new LinkedHashMap<>();

    void add(String name, Input action, long nowNs) {
        List<Refused> kept = new ArrayList<>(byName.getOrDefault(name, List.of()));
        kept.removeIf(old -> isResent(old.action, action));
        kept.add(new Refused(action, nowNs));
        byName.putLast(name, List.copyOf(kept.subList(Math.max(0, kept.size() - MOST_OF_A_NAME), kept.size())));
        if (byName.size() > MOST_NAMES) {
            byName.pollFirstEntry();
        }
    }

    private static boolean isResent(Input old, Input action) {
        if (old instanceof Split one && action instanceof Split other) {
            return one.source().equals(other.source()) && one.sequence() == other.sequence();
        } else if (old instanceof OptionAdjustment one && action instanceof OptionAdjustment other) {
            return other.repeats(one);
        }
        return old.equals(action);
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    /** Takes out the name's. An older one is more likely to be of another company that had the name. */
    Stream<Input> take(String name, long nowNs) {
        return Objects.requireNonNullElse(byName.remove(name), List.<Refused>of()).stream()
                .filter(each -> Math.max(each.arrivedNs, timeOf(each.action)) >= nowNs - Splits.TWINS_APART_NS)
                .map(Refused::action);
    }

    /** Zero if it bears none. */
    static long timeOf(Input action) {
        return switch (action) {
            case Split split -> split.effectiveNs();
            case Dividend dividend -> dividend.exTimeNs();
            case OptionAdjustment adjustment -> adjustment.effectiveNs();
            default -> 0;
        };
    }

    @Override
    public Items freeze() {
        return Items.of(
                byName.entrySet().stream()
                        .flatMap(all -> all.getValue().stream().map(each -> Map.entry(all.getKey(), each)))
                        .toList(),
                (each, out) -> out.string(each.getKey())
                        .bytes(Smile.encode(each.getValue().action))
                        .i64(each.getValue().arrivedNs));
    }

    @Override
    public void restore(ByteReader item) {
        add(item.string(), Smile.decode(item.bytes(), Input.class), item.i64());
    }
}
