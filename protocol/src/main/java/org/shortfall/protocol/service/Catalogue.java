package org.shortfall.protocol.service;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.model.Instrument;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.ListedDirectory;
import org.shortfall.model.naming.PastMeaning;

/**
 * A shard's instruments.
 *
 * @param aliases the symbol that each other name stands for
 * @param past what options' names meant before splits and adjustments, each name's earliest first
 */
public record Catalogue(List<Instrument> instruments, Map<String, String> aliases, List<PastMeaning> past) {
    public Catalogue(List<Instrument> instruments, Map<String, String> aliases) {
        this(instruments, aliases, List.of());
    }

    public Catalogue(List<Instrument> instruments) {
        this(instruments, Map.of());
    }

    public ListedDirectory directory() {
        return Directory.of(instruments, aliases, past);
    }

    /** The instruments, and each again under each of its aliases. */
    public List<Instrument> underEveryName() {
        if (aliases.isEmpty()) {
            return instruments;
        }
        Map<String, Instrument> bySymbol =
                instruments.stream().collect(Collectors.toMap(Instrument::instrument, Function.identity()));
        Stream<Instrument> again = aliases.entrySet().stream()
                .filter(alias -> bySymbol.containsKey(alias.getValue()))
                .map(alias ->
                        Objects.requireNonNull(bySymbol.get(alias.getValue())).named(alias.getKey()));
        return Stream.concat(instruments.stream(), again).toList();
    }
}
