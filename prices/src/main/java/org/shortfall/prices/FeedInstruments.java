package org.shortfall.prices;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Object2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.protocol.FeedMessage.Ticks;

/** The defined instruments and their feeds, as far as the desk has heard from the ledger. */
final class FeedInstruments {
    static final int UNDEFINED = -1;

    final FeedAssignments assignments = new FeedAssignments();

    private final Object2IntHashMap<String> ids = new Object2IntHashMap<>(UNDEFINED);
    private final Object2IntHashMap<String> aliases = new Object2IntHashMap<>(UNDEFINED);
    private final Map<String, Integer> feeds = new TreeMap<>();
    private final BitSet mayBeNegative = new BitSet();
    private final BitSet currencies = new BitSet();

    /** The ids of names that mean another instrument. The bits spare every other tick a look-up. */
    private final BitSet redirected = new BitSet();

    private final Int2IntHashMap meanings = new Int2IntHashMap(Integer.MIN_VALUE);

    /** By id, the name that each instrument was first listed under. */
    private @Nullable String[] firstNames = {};

    /** Returns whether the name is new. */
    boolean define(int id, Instrument terms, int feed) {
        int oldFeed = assignments.feedOf(id);
        if (oldFeed != feed || !assignments.name(feed).equals(terms.feed())) {
            feeds.remove(assignments.name(feed), feed);
            assignments.assign(id, feed, terms.feed());
            if (oldFeed != FeedAssignments.NO_FEED && assignments.isEmpty(oldFeed)) {
                feeds.remove(assignments.name(oldFeed), oldFeed);
            }
            if (!terms.feed().equals(Instrument.MANUAL_FEED)) {
                feeds.put(terms.feed(), feed);
            }
        }
        mayBeNegative.set(id, terms.kind().admitsPrice(-1));
        currencies.set(id, terms.kind() == Kind.FX);
        if (id >= firstNames.length) {
            firstNames = Arrays.copyOf(firstNames, id + id / 4 + 16);
        }
        if (firstNames[id] == null) {
            firstNames[id] = terms.instrument();
        }
        return !terms.instrument().equals(Instrument.FORGOTTEN) && ids.put(terms.instrument(), id) == UNDEFINED;
    }

    /**
     * If the id has been another instrument's until now, drops that one's name and returns true. A snapshot can skip the
     * forgetting, so this goes by the name alone: a new symbol is always announced as an alias first.
     */
    boolean dropIfReplaced(int id, String name) {
        String old = id < firstNames.length ? firstNames[id] : null;
        if (old == null || old.equals(name) || id(name) == id) {
            return false;
        }
        if (ids.getValue(old) == id) {
            ids.removeKey(old);
        }
        firstNames[id] = null;
        return true;
    }

    void alias(int spelling, String name, int id) {
        aliases.put(name, id);
        if (!isDefined(id)) {
            // The name has been freed, so its next definition is a new instrument's.
            ids.removeKey(name);
        }
        redirected.set(spelling, spelling != id);
        meanings.put(spelling, id);
    }

    int meaning(int ref) {
        return ref >= 0 && redirected.get(ref) ? meanings.get(ref) : ref;
    }

    /** The same ticks, with each id of a name replaced by that of the instrument which the name means. */
    Ticks resolve(Ticks ticks) {
        if (!hasRedirected(ticks)) {
            return ticks;
        }
        int[] refs = new int[ticks.size()];
        Arrays.setAll(refs, row -> meaning(ticks.ref(row)));
        return ticks.withInstruments(refs, ticks.literals());
    }

    private boolean hasRedirected(Ticks ticks) {
        for (int row = 0; row < ticks.size() && !redirected.isEmpty(); row++) {
            if (meaning(ticks.ref(row)) != ticks.ref(row)) {
                return true;
            }
        }
        return false;
    }

    int id(String name) {
        int aliased = aliases.getValue(name);
        return aliased == UNDEFINED ? ids.getValue(name) : aliased;
    }

    int idOf(Ticks ticks, int row) {
        int ref = ticks.ref(row);
        return ref >= 0 ? ref : id(ticks.literal(ref));
    }

    boolean isDefined(int id) {
        return id != UNDEFINED && assignments.feedOf(id) != FeedAssignments.NO_FEED;
    }

    String feedNameOf(int id) {
        return assignments.name(assignments.feedOf(id));
    }

    boolean admits(int id, long price) {
        return price > 0 || (price == 0 ? !currencies.get(id) : mayBeNegative.get(id));
    }

    /** Slow: for refusals only. */
    String name(int id) {
        for (Map.Entry<String, Integer> entry : ids.entrySet()) {
            if (entry.getValue() == id) {
                return entry.getKey();
            }
        }
        return "a forgotten instrument";
    }

    /** Each feed that an instrument depends on, with its bit. */
    Map<String, Integer> feeds() {
        return feeds;
    }
}
