package org.shortfall.model.naming;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;

/** The defined instruments. */
public interface Directory {
    /** By any of its names. */
    @Nullable
    Instrument find(String name);

    /** The present symbol of whatever a name means, for comparing it with those of {@link #contracts}. */
    default String symbolOf(String name) {
        Instrument named = find(name);
        return named == null ? name : named.instrument();
    }

    /** The options with this strike, or for 0 the futures. */
    List<Instrument> contracts(long strike);

    /** At least those options with this strike that have one of these roots or underlyings. */
    default List<Instrument> options(long strike, List<String> roots) {
        return contracts(strike);
    }

    /** The names and terms as they stood at an input's own time. */
    Directory at(long timeNs);

    static Directory of(Collection<Instrument> instruments) {
        return of(instruments, Map.of());
    }

    /**
     * Of two with one name, the later stands.
     *
     * @param aliases the symbol that each other name stands for
     */
    static Directory of(Collection<Instrument> instruments, Map<String, String> aliases) {
        return of(instruments, aliases, List.of());
    }

    static ListedDirectory of(Collection<Instrument> instruments, Map<String, String> aliases, List<PastMeaning> past) {
        return ListedDirectory.of(instruments, aliases, past);
    }
}
