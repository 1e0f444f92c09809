package org.shortfall.harness.verify;

import java.util.HashMap;
import java.util.Map;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Sample;
import org.shortfall.harness.results.Wrongs;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

/** Compares the answers that different sites gave for the same account and tag. */
public record EqualTags(long compared, Wrongs wrongs) {
    private record Key(String account, Tag tag) {}

    public static EqualTags among(Results results) {
        Map<Key, Margin> ofEarlierSites = new HashMap<>();
        Wrongs wrongs = new Wrongs();
        long compared = 0;
        for (Meter site : results.sites().values()) {
            for (Sample sample : site.samples()) {
                Margin other = ofEarlierSites.get(new Key(sample.account(), sample.tag()));
                compared += other == null ? 0 : 1;
                if (other != null && !other.equals(sample.margin())) {
                    wrongs.add("one site answered " + sample + " and another " + other);
                }
            }
            site.samples()
                    .forEach(sample -> ofEarlierSites.put(new Key(sample.account(), sample.tag()), sample.margin()));
        }
        return new EqualTags(compared, wrongs);
    }
}
