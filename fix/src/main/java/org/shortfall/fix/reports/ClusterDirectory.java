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
final class ClusterDirectory {
    private static final long KEPT_NS = Duration.ofSeconds(10).toNanos();

    private final Function<Query<Catalogue>, Catalogue> cluster;
    private final Clock clock;
    /** By name, the reply that last told of it. */
    private final Map<String, Directory> replies = new HashMap<>();

    private final Set<String> fetched = new HashSet<>();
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
            replies.clear();
            whole = Optional.empty();
        }
        fetched.clear();
        used.clear();
        wholeIsFresh = false;
        wholeUsed = false;
    }

    Directory present() {
        return new View(Long.MAX_VALUE);
    }

    private final class View implements Directory {
        private final long timeNs;

        View(long timeNs) {
            this.timeNs = timeNs;
        }

        @Override
        public Directory at(long otherNs) {
            return new View(otherNs);
        }

        @Override
        public @Nullable Instrument find(String name) {
            used.add(name);
            return known(name);
        }

        @Override
        public @Nullable Instrument findLately(String name) {
            return replies.containsKey(name) && known(name) == null ? null : find(name);
        }

        private @Nullable Instrument known(String name) {
            Directory reply = replies.get(name);
            return reply == null ? null : reply.at(timeNs).find(name);
        }

        @Override
        public String symbolOf(String name) {
            return whole.map(all -> all.symbolOf(name)).orElse(name);
        }

        @Override
        public List<Instrument> contracts(long strike) {
            wholeUsed = true;
            return whole.map(all -> all.at(timeNs).contracts(strike)).orElse(List.of());
        }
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
                .filter(name -> !fetched.contains(name) && (!settled || !isDefined(name)))
                .toList();
        wholeUsed = false;
        if (!names.isEmpty()) {
            Directory found = directoryOf(new Query.Terms(names));
            names.forEach(name -> replies.put(name, found));
            fetched.addAll(names);
        } else if (needsWhole) {
            whole = Optional.of(directoryOf(new Query.Instruments()));
            wholeIsFresh = true;
        }
        return !names.isEmpty() || needsWhole;
    }

    private Directory directoryOf(Query<Catalogue> query) {
        return cluster.apply(query).directory();
    }

    private boolean isDefined(String name) {
        Directory reply = replies.get(name);
        return reply != null && reply.find(name) != null;
    }

    private boolean wasListed(String name) {
        return isDefined(name) || whole.map(all -> all.find(name)).isPresent();
    }
}
