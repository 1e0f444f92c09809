package org.shortfall.margin.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.ListedMarket;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;

/** A copy of a few instruments of a book's market. The book's thread fills it, and any thread may then read it. */
final class MarketExcerpt implements ListedMarket {
    private record Copied(MarkedTerms listing, @Nullable RiskVector vector, List<Reason> doubts, boolean canValue) {}

    private final Map<Integer, Copied> copied = new HashMap<>();
    private final Map<Integer, Membership> groups = new HashMap<>();
    private final Version version;
    private final int today;
    private final Map<String, HouseSchedule> schedules;

    MarketExcerpt(Market source) {
        version = source.version();
        today = source.today();
        schedules = source.schedules();
    }

    /** Copies the instrument, if it is defined, with its underlying and its currency. */
    void add(int instrument, Instruments source) {
        if (!source.isDefined(instrument) || isListed(instrument)) {
            return;
        }
        MarkedTerms listing = source.listing(instrument);
        boolean canValue = source.isResolved(instrument);
        RiskVector vector = canValue && listing.terms().kind().isOption() ? source.vector(instrument) : null;
        copied.put(instrument, new Copied(listing, vector, source.doubts(instrument), canValue));
        if (canValue) {
            groups.computeIfAbsent(source.classOf(instrument), source::groupOf);
        }
        add(listing.terms().underlying(), source);
        add(listing.terms().currency(), source);
    }

    @Override
    public boolean isListed(int instrument) {
        return copied.containsKey(instrument);
    }

    @Override
    public boolean canValue(int instrument) {
        return isListed(instrument) && get(instrument).canValue;
    }

    @Override
    public MarkedTerms listing(int instrument) {
        return get(instrument).listing;
    }

    @Override
    public RiskVector vector(int option) {
        return Objects.requireNonNull(get(option).vector);
    }

    @Override
    public List<Reason> doubts(int instrument) {
        return isListed(instrument) ? get(instrument).doubts : List.of();
    }

    @Override
    public @Nullable Membership groupOf(int riskClass) {
        return groups.get(riskClass);
    }

    @Override
    public Version version() {
        return version;
    }

    @Override
    public int today() {
        return today;
    }

    private Copied get(int instrument) {
        return Objects.requireNonNull(copied.get(instrument), "the excerpt lacks an instrument");
    }

    @Override
    public Map<String, HouseSchedule> schedules() {
        return schedules;
    }
}
