package org.shortfall.cli;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.naming.Directory;
import org.shortfall.protocol.service.Catalogue;
import org.shortfall.protocol.service.Query;

/** The instruments that a file is checked against. A token that may not read gets only those that it names. */
record ClusterInstruments(ShortfallClient cluster) {
    /** Nothing if the token may not list them. */
    Optional<Catalogue> all() {
        try {
            return Optional.of(ask(new Query.Instruments()));
        } catch (CompletionException e) {
            if (!ShortfallException.is(ShortfallException.Reason.FORBIDDEN, e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    Catalogue named(List<String> names) {
        return ask(new Query.Terms(names));
    }

    Directory directory() {
        Map<String, Directory> asked = new ConcurrentHashMap<>();
        return all().<Directory>map(Catalogue::directory)
                .orElseGet(() -> new ByName(
                        name -> asked.computeIfAbsent(
                                name, _ -> named(List.of(name)).directory()),
                        Long.MAX_VALUE));
    }

    private Catalogue ask(Query<Catalogue> query) {
        return cluster.query(1, query, Consistency.CONFIRMED).join().value();
    }

    private record ByName(Function<String, Directory> ofName, long timeNs) implements Directory {
        @Override
        public @Nullable Instrument find(String name) {
            return ofName.apply(name).at(timeNs).find(name);
        }

        @Override
        public List<Instrument> contracts(long strike) {
            throw new InvalidInputException(
                    "a contract that is described, and not named, can be found only with a token that has the role read");
        }

        @Override
        public Directory at(long otherNs) {
            return new ByName(ofName, otherNs);
        }
    }
}
