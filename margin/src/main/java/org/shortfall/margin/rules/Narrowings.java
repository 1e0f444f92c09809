package org.shortfall.margin.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Ladder.Match;

/**
 * Finds the match of a {@link Ladder} that a short would narrow most by taking its own short's place. The shorts must
 * ask dearest first.
 *
 * <p>A match is narrowed by the distance from its own short to the new one, or to its long if that is nearer. So of one
 * long's matches the best is that with the dearest short, and each long has a queue in that order. The heads of the
 * queues are in two trees by expiry: one for the longs that the asking shorts have passed, and one for the others.
 * Within a tree the order of any two matches stays the same as the shorts go by.
 */
final class Narrowings {
    private static final Comparator<Match> DEAREST_SHORT_FIRST =
            (one, other) -> Long.compare(one.sold.rung, other.sold.rung);

    /** The matches as they stood at the start. Each joins its queue when the shorts reach its own. */
    private final List<Match> toQueue = new ArrayList<>();

    /** Both trees have a long's leaf at {@link #size} plus its place by expiry. */
    private @Nullable Match[] passed = {};

    private @Nullable Match[] ahead = {};
    private @Nullable Match[] tails = {};
    private int size;
    private int queued;
    private int passedLongs;

    /** That of the short which asked last. */
    private long rung;

    /** Most ladders leave no short to ask, so the trees are built only when one does. */
    void clear() {
        size = 0;
    }

    private void start(Ladder ladder) {
        size = ladder.byRung.legs.size();
        if (tails.length < size) {
            passed = new Match[2 * size];
            ahead = new Match[2 * size];
            tails = new Match[size];
        }
        Arrays.fill(passed, 0, 2 * size, null);
        Arrays.fill(ahead, 0, 2 * size, null);
        toQueue.clear();
        for (int at = 0; at < ladder.matches.size(); at++) {
            toQueue.add(ladder.matches.get(at));
        }
        toQueue.sort(DEAREST_SHORT_FIRST);
        queued = 0;
        passedLongs = 0;
    }

    /** Null if it would narrow none. Of equals it is the one that was made first. */
    @Nullable
    Match mostNarrowedBy(OpenLeg sold, Ladder ladder) {
        if (size == 0) {
            start(ladder);
        }
        moveTo(sold.rung, ladder.byRung.legs);
        Match best = null;
        int from = size + ladder.byExpiry.above(Long.MIN_VALUE, sold.expiry);
        for (int to = 2 * size; from < to; from = (from + 1) / 2, to /= 2) {
            if (from % 2 == 1) {
                best = better(best, better(passed[from], ahead[from]));
            }
            if (to % 2 == 1) {
                best = better(best, better(passed[to - 1], ahead[to - 1]));
            }
        }
        return best != null && narrowing(best) > 0 && sold.hasExpiry() ? best : null;
    }

    /** Follows the short's taking over of some of the match that it was given, as the match {@code made}. */
    void replaced(Match match, Match made) {
        enqueue(made);
        if (match.units == 0) {
            setHead(treeOf(match.bought), match.bought, match.next);
        }
    }

    private void moveTo(long newRung, List<OpenLeg> longs) {
        rung = newRung;
        for (; passedLongs < size && longs.get(passedLongs).rung <= rung; passedLongs++) {
            OpenLeg bought = longs.get(passedLongs);
            setHead(passed, bought, ahead[size + bought.placeByExpiry]);
            setHead(ahead, bought, null);
        }
        for (; queued < toQueue.size() && toQueue.get(queued).sold.rung <= rung; queued++) {
            enqueue(toQueue.get(queued));
        }
    }

    private void enqueue(Match match) {
        int place = match.bought.placeByExpiry;
        Match tail = tails[place];
        if (tail == null || treeOf(match.bought)[size + place] == null) {
            setHead(treeOf(match.bought), match.bought, match);
        } else {
            tail.next = match;
        }
        match.next = null;
        tails[place] = match;
    }

    private @Nullable Match[] treeOf(OpenLeg bought) {
        return bought.placeByRung < passedLongs ? passed : ahead;
    }

    private void setHead(@Nullable Match[] tree, OpenLeg bought, @Nullable Match head) {
        int node = size + bought.placeByExpiry;
        tree[node] = head;
        for (node /= 2; node > 0; node /= 2) {
            tree[node] = better(tree[2 * node], tree[2 * node + 1]);
        }
    }

    private @Nullable Match better(@Nullable Match one, @Nullable Match other) {
        if (one == null || other == null) {
            return one == null ? other : one;
        }
        long lead = narrowing(one) - narrowing(other);
        return lead > 0 || (lead == 0 && one.number < other.number) ? one : other;
    }

    private long narrowing(Match match) {
        return Math.min(match.bought.rung, rung) - match.sold.rung;
    }
}
