package org.shortfall.ledger;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.margin.Market;
import org.shortfall.margin.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Tick;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/** Each instrument's definition and its latest mark. */
final class Instruments implements Section {
    private final Names names;
    private final Names feeds;
    private final Effects effects;
    private @Nullable Definition[] definitions = new Definition[0];
    private long[] marks = new long[0];
    private long[] timesNs = new long[0];
    private int count;
    /** The same array, written again after each change so that other threads see it. */
    private volatile @Nullable Definition[] published = definitions;

    Instruments(Names names, Names feeds, Effects effects) {
        this.names = names;
        this.feeds = feeds;
        this.effects = effects;
    }

    int count() {
        return count;
    }

    /** May be called from any thread. */
    @Nullable
    Instrument publishedTerms(int id) {
        Definition definition = find(published, id);
        return definition == null ? null : definition.given();
    }

    @Nullable
    Definition find(int id) {
        return find(definitions, id);
    }

    private static @Nullable Definition find(@Nullable Definition[] definitions, int id) {
        return id >= 0 && id < definitions.length ? definitions[id] : null;
    }

    boolean isListed(int id) {
        return find(id) != null;
    }

    int currencyId(String currency) {
        return currency.equals(Instrument.BASE_CURRENCY) ? Terms.USD : names.intern(currency);
    }

    boolean isCurrency(int id) {
        Definition definition = find(id);
        return id == Terms.USD || (definition != null && definition.terms().kind() == Kind.FX);
    }

    Verdict notACurrency(int id) {
        return Verdict.refused(names.name(id) + " is not a currency: its kind is not fx");
    }

    /** False for an undefined instrument, which may yet turn out to be a future. */
    boolean refusesPrice(int id, long price) {
        Definition definition = price < 0 ? find(id) : null;
        return definition != null && !definition.terms().kind().admitsPrice(price);
    }

    Verdict negativePrice(int id) {
        return Verdict.refused("the price is negative, and " + names.name(id) + " is not a future");
    }

    /** The opening price stands until the first tick, and also replaces a negative mark that a new kind can't have. */
    void define(int id, Instrument given) {
        Definition old = find(id);
        Definition definition = Definition.of(given, old == null ? List.of() : old.scenarios(), names, feeds);
        put(id, definition);
        if (old == null || timesNs[id] == Listing.NEVER_TICKED || refusesPrice(id, marks[id])) {
            marks[id] = given.price();
            timesNs[id] = Listing.NEVER_TICKED;
        }
        effects.listed(definition.listing(id, marks[id], timesNs[id]), definition.terms());
    }

    void setScenarios(int id, Definition old, List<Long> gains) {
        put(id, new Definition(old.given(), old.terms(), gains));
        effects.scenarios(id, gains);
    }

    private void put(int id, Definition definition) {
        if (id >= definitions.length) {
            int capacity = id + id / 4 + 16;
            definitions = Arrays.copyOf(definitions, capacity);
            marks = Arrays.copyOf(marks, capacity);
            timesNs = Arrays.copyOf(timesNs, capacity);
        }
        count += definitions[id] == null ? 1 : 0;
        definitions[id] = definition;
        published = definitions;
    }

    Verdict tick(Tick tick) {
        int id = names.id(tick.instrument());
        Definition definition = find(id);
        if (definition == null) {
            return Verdict.refused("instrument " + tick.instrument() + " is not defined");
        }
        if (refusesPrice(id, tick.price())) {
            return negativePrice(id);
        }
        if (tick.timeNs() < 0) {
            return Verdict.refused("the tick is dated before 1970");
        }
        if (!takeIfLatest(id, tick.price(), tick.timeNs())) {
            return Verdict.DUPLICATE;
        }
        effects.ticked(definition.listing(id, tick.price(), tick.timeNs()));
        return Verdict.SAVED;
    }

    /** A mark that the shard can't use is passed over, as an epoch has nobody to refuse it to. */
    void apply(Epoch epoch) {
        if (epoch.undateAfterNs() != Epoch.KEEP_DATES) {
            long afterNs = Math.max(0, epoch.undateAfterNs());
            Arrays.setAll(timesNs, id -> timesNs[id] > afterNs ? 0 : timesNs[id]);
        }
        Marks changed = epoch.marks();
        for (int row = 0; row < changed.size(); row++) {
            int id = changed.instrument(row);
            long price = changed.price(row);
            if (isListed(id) && !refusesPrice(id, price) && price >= -Limits.MAX_PRICE && price <= Limits.MAX_PRICE) {
                long before = marks[id];
                if (takeIfLatest(id, price, changed.timeNs(row)) && price != before) {
                    effects.mark(id, price);
                }
            }
        }
    }

    private boolean takeIfLatest(int id, long price, long timeNs) {
        if (!Tick.supersedes(timeNs, price, timesNs[id], marks[id])) {
            return false;
        }
        marks[id] = price;
        timesNs[id] = timeNs;
        return true;
    }

    /** Shares the arrays, so it holds only until the next input. */
    Market presentMarket() {
        return new FrozenMarket(definitions, marks, timesNs);
    }

    FrozenMarket frozenMarket() {
        return new FrozenMarket(definitions.clone(), marks.clone(), timesNs.clone());
    }

    @Override
    public Items freeze() {
        FrozenMarket market = frozenMarket();
        return new Items(market.size(), (out, id) -> {
            if (market.isListed(id)) {
                Listing listing = market.entry(id);
                out.varint(id).signed(listing.mark()).i64(listing.markTimeNs());
                market.definition(id).writeTo(out, names);
            }
        });
    }

    @Override
    public void restore(ByteReader item) {
        int id = (int) item.varint();
        long mark = item.signed();
        long timeNs = item.i64();
        Definition definition = Definition.read(id, item, names, feeds);
        put(id, definition);
        marks[id] = mark;
        timesNs[id] = timeNs;
        effects.listed(definition.listing(id, mark, timeNs), definition.terms());
        if (!definition.scenarios().isEmpty()) {
            effects.scenarios(id, definition.scenarios());
        }
    }
}
