package org.shortfall.model.naming;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;

/** A list of instruments, read as of one time. It never changes, and any thread may read it. */
public final class ListedDirectory implements Directory {
    private final Map<String, Instrument> byName;
    private final Map<String, String> aliases;

    /** Each option under every strike that it has had, and the futures under 0. */
    private final Map<Long, List<Instrument>> byStrike;

    /** A strike may have thousands of options, so they are sorted by root when it is first searched. */
    private final Map<Long, Map<String, List<Instrument>>> byRoot;

    /** Each name's, earliest first. */
    private final Map<String, List<PastMeaning>> past;

    /** The list as of each span of time in which no name changed its meaning, by the span's last nanosecond. */
    private final NavigableMap<Long, ListedDirectory> spans;

    private final long timeNs;

    private ListedDirectory(
            Map<String, Instrument> byName,
            Map<String, String> aliases,
            Map<Long, List<Instrument>> byStrike,
            Map<String, List<PastMeaning>> past) {
        this.byName = byName;
        this.aliases = aliases;
        this.byStrike = byStrike;
        this.past = past;
        byRoot = new ConcurrentHashMap<>();
        timeNs = Long.MAX_VALUE;
        spans = new TreeMap<>(Map.of(timeNs, this));
        past.values().stream()
                .flatMap(List::stream)
                .forEach(each -> spans.computeIfAbsent(each.untilNs() - 1, last -> new ListedDirectory(this, last)));
    }

    private ListedDirectory(ListedDirectory present, long timeNs) {
        byName = present.byName;
        aliases = present.aliases;
        byStrike = present.byStrike;
        past = present.past;
        byRoot = present.byRoot;
        spans = present.spans;
        this.timeNs = timeNs;
    }

    static ListedDirectory of(Collection<Instrument> instruments, Map<String, String> aliases, List<PastMeaning> past) {
        Map<String, Instrument> byName = HashMap.newHashMap(instruments.size());
        instruments.forEach(each -> byName.put(each.instrument(), each));
        Stream<Instrument> former = past.stream()
                .flatMap(each -> Stream.ofNullable(each.terms()))
                .distinct()
                .filter(each -> !each.equals(byName.get(each.instrument())));
        return new ListedDirectory(
                byName,
                aliases,
                byStrike(Stream.concat(byName.values().stream(), former)),
                past.stream().collect(groupingBy(PastMeaning::name)));
    }

    private static Map<Long, List<Instrument>> byStrike(Stream<Instrument> instruments) {
        return instruments
                .filter(each -> Description.CONTRACTS.contains(each.kind()))
                .collect(groupingBy(each -> each.kind().isOption() ? each.strike() : 0));
    }

    /** The present list after these definitions, of instruments that have no past. It is this one if they change nothing. */
    public ListedDirectory with(List<Instrument> defined) {
        List<Instrument> changed = defined.stream()
                .filter(each -> !each.equals(byName.get(each.instrument())))
                .toList();
        if (changed.isEmpty()) {
            return this;
        }
        Map<String, Instrument> names = new HashMap<>(byName);
        Map<Long, List<Instrument>> strikes = new HashMap<>(byStrike);
        byStrike(changed.stream().flatMap(each -> Stream.ofNullable(byName.get(each.instrument()))))
                .forEach((strike, replaced) -> strikes.put(
                        strike,
                        strikes.getOrDefault(strike, List.of()).stream()
                                .filter(each -> !replaced.contains(each))
                                .toList()));
        byStrike(changed.stream())
                .forEach((strike, added) -> strikes.merge(
                        strike,
                        added,
                        (old, _) -> Stream.concat(old.stream(), added.stream()).toList()));
        changed.forEach(each -> names.put(each.instrument(), each));
        ListedDirectory next = new ListedDirectory(names, aliases, strikes, past);
        byRoot.forEach((strike, sorted) -> {
            if (Objects.equals(strikes.get(strike), byStrike.get(strike))) {
                next.byRoot.put(strike, sorted);
            }
        });
        return next;
    }

    /** Times with no change between them give the same object. */
    @Override
    public Directory at(long otherNs) {
        return spans.ceilingEntry(otherNs).getValue();
    }

    @Override
    public @Nullable Instrument find(String name) {
        for (PastMeaning meaning : past.getOrDefault(name, List.of())) {
            if (timeNs < meaning.untilNs()) {
                return meaning.terms();
            }
        }
        return byName.get(aliases.getOrDefault(name, name));
    }

    @Override
    public List<Instrument> contracts(long strike) {
        return ofThisTime(byStrike.getOrDefault(strike, List.of()));
    }

    @Override
    public List<Instrument> options(long strike, List<String> roots) {
        Map<String, List<Instrument>> sorted =
                byStrike.containsKey(strike) ? byRoot.computeIfAbsent(strike, this::sortByRoot) : Map.of();
        return ofThisTime(roots.stream()
                .distinct()
                .flatMap(root -> sorted.getOrDefault(root, List.of()).stream())
                .distinct()
                .toList());
    }

    private Map<String, List<Instrument>> sortByRoot(long strike) {
        Map<String, List<Instrument>> sorted = new HashMap<>();
        for (Instrument option : byStrike.getOrDefault(strike, List.of())) {
            if (option.kind().isOption()) {
                OptionSearch.possibleRoots(option)
                        .distinct()
                        .forEach(root -> sorted.computeIfAbsent(root, _ -> new ArrayList<>(2))
                                .add(option));
            }
        }
        return sorted;
    }

    private List<Instrument> ofThisTime(List<Instrument> ever) {
        return past.isEmpty()
                ? ever
                : ever.stream()
                        .filter(each -> !past.containsKey(each.instrument()) || each.equals(find(each.instrument())))
                        .toList();
    }
}
