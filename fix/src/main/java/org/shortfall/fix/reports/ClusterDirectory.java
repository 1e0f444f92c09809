package org.shortfall.fix.reports;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Clock;
import org.shortfall.model.Instrument;
import org.shortfall.model.naming.Directory;
import org.shortfall.protocol.service.Catalogue;
import org.shortfall.protocol.service.Query;

/**
 * The cluster's instruments, for reading a batch of reports. A look-up never waits: what it lacks is noted, fetched for
 * the whole batch in one call, and the batch is read again. Only definitions outlive a batch, never their absence.
 */
final class ClusterDirectory implements Directory {
    private static final long KEPT_NS = Duration.ofSeconds(10).toNanos();

    private final Function<Query<Catalogue>, Catalogue> cluster;
    private final Clock clock;
    private final Map<String, Instrument> defined = new HashMap<>();
    private final Set<String> fetched = new HashSet<>();
    private final Set<String> fetchedLately = new HashSet<>();
    private final Set<String> used = new HashSet<>();
    private Optional<Directory> whole = Optional.empty();
    private boolean wholeIsFresh;
    private boolean wholeUsed;
    private long sinceNs;

    ClusterDirectory(Function<Query<Catalogue>, Catalogue> cluster, Clock clock) {
        this.cluster = cluster;
        this.clock = clock;
        sinceNs = clock.monotonicNs();
    }

    void beginBatch() {
        if (clock.monotonicNs() - sinceNs > KEPT_NS) {
            sinceNs = clock.monotonicNs();
            defined.clear();
            fetchedLately.clear();
            whole = Optional.empty();
        }
        fetched.clear();
        used.clear();
        wholeIsFresh = false;
        wholeUsed = false;
    }

    @Override
    public @Nullable Instrument find(String name) {
        used.add(name);
        return defined.get(name);
    }

    @Override
    public @Nullable Instrument findLately(String name) {
        return fetchedLately.contains(name) && !defined.containsKey(name) ? null : find(name);
    }

    @Override
    public String symbolOf(String name) {
        return whole.map(all -> all.symbolOf(name)).orElse(name);
    }

    @Override
    public List<Instrument> contracts(long strike) {
        wholeUsed = true;
        return whole.map(all -> all.contracts(strike)).orElse(List.of());
    }

    /**
     * Returns whether the batch must be read again. Names come first, since the usual ones make a search needless.
     *
     * @param settled no report was refused. None is refused on what an earlier batch fetched
     * @param booked the instruments that the reports were found to be in
     */
    boolean refresh(boolean settled, Stream<String> booked) {
        boolean needsWhole = wholeUsed && !wholeIsFresh && !(settled && booked.allMatch(this::wasListed));
        List<String> names = used.stream()
                .filter(name -> !fetched.contains(name) && (!settled || !defined.containsKey(name)))
                .toList();
        wholeUsed = false;
        if (!names.isEmpty()) {
            Directory found = directoryOf(new Query.Terms(names));
            names.forEach(name -> defined.compute(name, (_, _) -> found.find(name)));
            fetched.addAll(names);
            fetchedLately.addAll(names);
        } else if (needsWhole) {
            whole = Optional.of(directoryOf(new Query.Instruments()));
            wholeIsFresh = true;
        }
        return !names.isEmpty() || needsWhole;
    }

    private Directory directoryOf(Query<Catalogue> query) {
        Catalogue catalogue = cluster.apply(query);
        return Directory.of(catalogue.instruments(), catalogue.aliases());
    }

    private boolean wasListed(String name) {
        return defined.containsKey(name) || whole.map(all -> all.find(name)).isPresent();
    }
}
