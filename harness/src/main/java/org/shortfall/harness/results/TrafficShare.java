package org.shortfall.harness.results;

import org.shortfall.cluster.ClusterConfig;
import org.shortfall.harness.workload.Source;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/** The share of one site's traffic that one load process sends: part {@code number}, from 1, of {@code parts}. */
public record TrafficShare(String site, int number, int parts) {
    public TrafficShare {
        Limits.whole("the number of parts", parts, 1, Source.VENUES);
        Limits.whole("the part", number, 1, parts);
    }

    /** Reads a part such as {@code 2/6}. */
    public static TrafficShare parse(String site, String text) {
        if (!text.matches("\\d{1,3}/\\d{1,3}")) {
            throw new InvalidInputException("part '" + text + "' is not of the form 2/6");
        }
        String[] halves = text.split("/", 2);
        return new TrafficShare(site, Integer.parseInt(halves[0]), Integer.parseInt(halves[1]));
    }

    /** Whether this part sends the venue or feed with that index. */
    public boolean takes(int index) {
        return index % parts == number - 1;
    }

    /** The first part also follows the shortfall stream, watches the site's nodes and measures the floor. */
    public boolean observes() {
        return number == 1;
    }

    /** The first part of the first site also sends what only one process may. */
    public boolean leads(ClusterConfig cluster) {
        return observes() && site.equals(cluster.sites().getFirst().name());
    }

    @Override
    public String toString() {
        return site + " " + number + "/" + parts;
    }
}
