package org.shortfall.margin.rules;

import static org.shortfall.margin.rules.FreeLongs.NONE;

import java.util.Arrays;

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
    private final OpenLegs legs;
    private final Matches matches;
    /** The matches as they stood at the start. Each joins its queue when the shorts reach its own. */
    private final IdList toQueue = new IdList();
    /** Both trees have a long's leaf at {@link #size} plus its place by expiry. */
    private int[] passed = {};

    private int[] ahead = {};
    private int[] tails = {};
    /** For each match, the next in its long's queue. */
    private int[] next = {};

    private int size;
    private int queued;
    private int passedLongs;
    /** That of the short which asked last. */
    private long rung;

    Narrowings(OpenLegs legs, Matches matches) {
        this.legs = legs;
        this.matches = matches;
    }

    /** Most ladders leave no short to ask, so the trees are built only when one does. */
    void clear() {
        size = 0;
    }

    private void start(Ladder ladder) {
        size = ladder.byRung.longs.size();
        if (tails.length < size) {
            passed = new int[2 * size];
            ahead = new int[2 * size];
            tails = new int[size];
        }
        Arrays.fill(passed, 0, 2 * size, NONE);
        Arrays.fill(ahead, 0, 2 * size, NONE);
        toQueue.clear();
        for (int at = 0; at < ladder.made.size(); at++) {
            toQueue.add(ladder.made.get(at));
        }
        matches.sort(toQueue, matches.sold, legs.rungs);
        queued = 0;
        passedLongs = 0;
    }

    /** {@link FreeLongs#NONE} if it would narrow none. Of equals it is the one that was made first. */
    int mostNarrowedBy(int sold, Ladder ladder) {
        if (size == 0) {
            start(ladder);
        }
        moveTo(legs.rungs[sold], ladder.byRung.longs);
        int best = NONE;
        int from = size + ladder.byExpiry.above(Long.MIN_VALUE, legs.expiries[sold]);
        for (int to = 2 * size; from < to; from = (from + 1) / 2, to /= 2) {
            if (from % 2 == 1) {
                best = better(best, better(passed[from], ahead[from]));
            }
            if (to % 2 == 1) {
                best = better(best, better(passed[to - 1], ahead[to - 1]));
            }
        }
        return best != NONE && narrowing(best) > 0 && legs.hasExpiry(sold) ? best : NONE;
    }

    /** Follows the short's taking over of some of the match that it was given, as the match that was made last. */
    void replaced(int match) {
        enqueue(matches.count() - 1);
        if (matches.units[match] == 0) {
            setHead(treeOf(matches.bought[match]), matches.bought[match], next[match]);
        }
    }

    private void moveTo(long newRung, IdList longs) {
        rung = newRung;
        for (; passedLongs < size && legs.rungs[longs.get(passedLongs)] <= rung; passedLongs++) {
            int bought = longs.get(passedLongs);
            setHead(passed, bought, ahead[size + legs.placesByExpiry[bought]]);
            setHead(ahead, bought, NONE);
        }
        for (; queued < toQueue.size() && legs.rungs[matches.sold[toQueue.get(queued)]] <= rung; queued++) {
            enqueue(toQueue.get(queued));
        }
    }

    private void enqueue(int match) {
        if (match >= next.length) {
            next = Arrays.copyOf(next, matches.sold.length);
        }
        int bought = matches.bought[match];
        int place = legs.placesByExpiry[bought];
        if (treeOf(bought)[size + place] == NONE) {
            setHead(treeOf(bought), bought, match);
        } else {
            next[tails[place]] = match;
        }
        next[match] = NONE;
        tails[place] = match;
    }

    private int[] treeOf(int bought) {
        return legs.placesByRung[bought] < passedLongs ? passed : ahead;
    }

    private void setHead(int[] tree, int bought, int head) {
        int node = size + legs.placesByExpiry[bought];
        tree[node] = head;
        for (node /= 2; node > 0; node /= 2) {
            tree[node] = better(tree[2 * node], tree[2 * node + 1]);
        }
    }

    private int better(int one, int other) {
        if (one == NONE || other == NONE) {
            return one == NONE ? other : one;
        }
        long lead = narrowing(one) - narrowing(other);
        return lead > 0 || (lead == 0 && one < other) ? one : other;
    }

    private long narrowing(int match) {
        return Math.min(legs.rungs[matches.bought[match]], rung) - legs.rungs[matches.sold[match]];
    }
}
