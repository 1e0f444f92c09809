package org.shortfall.model.naming;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;

/**
 * A list of instruments, read as of one time.
 *
 * @param byStrike each option under every strike that it has had, and the futures under 0
 * @param past each name's, earliest first
 */
record ListedDirectory(
        Map<String, Instrument> byName,
        Map<String, String> aliases,
        Map<Long, List<Instrument>> byStrike,
        Map<String, List<PastMeaning>> past,
        long timeNs)
        implements Directory {

    static Directory of(Collection<Instrument> instruments, Map<String, String> aliases, List<PastMeaning> past) {
        Map<String, Instrument> byName = new HashMap<>();
        instruments.forEach(each -> byName.put(each.instrument(), each));
        Map<Long, List<Instrument>> byStrike = Stream.concat(
                        byName.values().stream(), past.stream().flatMap(each -> Stream.ofNullable(each.terms())))
                .filter(each -> Description.CONTRACTS.contains(each.kind()))
                .distinct()
                .collect(groupingBy(each -> each.kind().isOption() ? each.strike() : 0));
        return new ListedDirectory(
                byName, aliases, byStrike, past.stream().collect(groupingBy(PastMeaning::name)), Long.MAX_VALUE);
    }

    @Override
    public Directory at(long otherNs) {
        return new ListedDirectory(byName, aliases, byStrike, past, otherNs);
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
        List<Instrument> ever = byStrike.getOrDefault(strike, List.of());
        return past.isEmpty()
                ? ever
                : ever.stream()
                        .filter(each -> !past.containsKey(each.instrument()) || each.equals(find(each.instrument())))
                        .toList();
    }
}
