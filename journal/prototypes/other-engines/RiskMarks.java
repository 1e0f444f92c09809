// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench -Ddesign=anchored [-Dbudget=400] [-DrestMs=250] [-Dwiden=1] [-DnoBank=true]
package org.shortfall.margin;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;

/**
 * The ledger's part of the proposed version 3. The bands are version 2's, but a family (a class, a group or a scan) is anchored
 * again as a whole, its bounces share one turn in each second, and an epoch anchors only so many instruments, in rotation.
 */
final class RiskMarks {
    /** Instruments for each millisecond of the journal's time. */
    private static final int BUDGET = Integer.getInteger("budget", 400);
    /** Whether unused budget is saved, up to every instrument once, so that a single jump of the whole market is never spread. */
    private static final boolean BANKS = !Boolean.getBoolean("noBank");
    private static final double WIDEN = Double.parseDouble(System.getProperty("widen", "1"));
    /** A family rests so long after each anchoring, unless an underlying has gone four times as far as its band allows. */
    private static final int REST_MS = Integer.getInteger("restMs", 250);
    private static final byte BOUNCED = 1, OUTDATED = 2, FAR = 4;

    /** What one epoch anchored. */
    record Anchored(int[] instruments, long[] marks, int[] options, RiskVector[] vectors) {}

    private final Layout layout;
    /** By slot: the lowest and the highest mark in its band, its bounce, and its live mark. */
    private final long[] bands;
    /** Each family's first slot, in an order that mixes popular families with others; and by slot, its place there. */
    private final int[] families, places;
    private final byte[] states;
    private final long[] restsUntil;
    private int cursor;
    private long credit;
    private final IntArrayList instruments = new IntArrayList(), options = new IntArrayList();
    private final long[] marks;
    private final RiskVector[] vectors;

    RiskMarks(Layout layout, Market opening) {
        this.layout = layout;
        bands = new long[4 * layout.count];
        marks = new long[layout.count];
        vectors = new RiskVector[layout.count];
        families = IntStream.range(0, layout.count).filter(slot -> layout.netFirst[slot] == slot && layout.netEnd[slot] > slot + 1).boxed()
                .sorted(Comparator.comparingLong(slot -> EngineBench.mix(slot + 1))).mapToInt(slot -> slot).toArray();
        places = new int[layout.count];
        Arrays.fill(places, families.length);
        states = new byte[families.length + 1];
        restsUntil = new long[families.length];
        for (int slot = 0; slot < layout.count; slot++) {
            bands[4 * slot + 3] = opening.listing(layout.instrument[slot]).mark();
        }
        for (int place = 0; place < families.length; place++) {
            Arrays.fill(places, families[place], layout.netEnd[families[place]], place);
            anchor(families[place]);
        }
    }

    Anchored next(int[] changed, long[] newMarks, long fromMs, long toMs) {
        instruments.clear();
        options.clear();
        for (int i = 0; i < changed.length; i++) {
            int slot = layout.info[Layout.INFO * changed[i]];
            bands[4 * slot + 3] = newMarks[i];
            if (isOutside(slot)) {
                long band = (bands[4 * slot + 1] - bands[4 * slot]) / 2, distance = Math.abs(newMarks[i] - bands[4 * slot] - band);
                boolean isFar = layout.head[slot] == slot && distance > Math.max(4 * band, 3 * Layout.CENT);
                states[places[slot]] |= isFar ? FAR : distance <= bands[4 * slot + 2] ? BOUNCED : OUTDATED;
            }
        }
        for (long ms = fromMs; ms < toMs; ms++) {
            for (int place = (int) (ms % 1_000); place < families.length; place += 1_000) {
                if (states[place] == BOUNCED) {
                    states[place] = IntStream.range(families[place], layout.netEnd[families[place]]).anyMatch(this::isOutside) ? OUTDATED : 0;
                }
            }
        }
        credit = Math.min(BANKS ? layout.count : 0, credit) + BUDGET * (toMs - fromMs);
        for (int seen = 0; seen < families.length && credit > 0; seen++, cursor = cursor + 1 == families.length ? 0 : cursor + 1) {
            if (states[cursor] >= FAR || states[cursor] >= OUTDATED && restsUntil[cursor] <= fromMs) {
                restsUntil[cursor] = fromMs + REST_MS;
                states[cursor] = 0;
                credit -= layout.netEnd[families[cursor]] - families[cursor];
                anchor(families[cursor]);
            }
        }
        return new Anchored(instruments.toIntArray(), Arrays.copyOf(marks, instruments.size()), options.toIntArray(), Arrays.copyOf(vectors, options.size()));
    }

    private boolean isOutside(int slot) {
        return bands[4 * slot + 3] < bands[4 * slot] || bands[4 * slot + 3] > bands[4 * slot + 1];
    }

    /** Every member's risk mark becomes its live mark. Only the options that have left a band are priced again. */
    private void anchor(int first) {
        boolean pricesAll = false;
        for (int slot = first; slot < layout.netEnd[first]; slot++) {
            int head = layout.head[slot];
            long mark = bands[4 * slot + 3];
            Terms terms = layout.terms[slot];
            marks[instruments.size()] = mark;
            instruments.addInt(layout.instrument[slot]);
            if (slot == head) {
                pricesAll = isOutside(slot);
                double move = terms.kind() == Kind.FUTURE ? (double) terms.contractMargin() / terms.wholeMultiplier()
                        : (double) mark * Math.min(terms.rates().moveDown(), terms.rates().moveUp()) / Decimals.ONE;
                if (pricesAll) {
                    setBand(slot, (long) (0.01 * move), (long) Math.min(2 * Layout.CENT, 0.04 * move));
                }
            } else if (pricesAll || isOutside(slot)) {
                Anchor anchor = new Anchor(terms, layout.terms[head], bands[4 * head + 3], mark, layout.today);
                setBand(slot, anchor.markBand(), anchor.bounce());
                vectors[options.size()] = new RiskVector.Modelled(anchor);
                options.addInt(layout.instrument[slot]);
            }
        }
    }

    private void setBand(int slot, long band, long bounce) {
        bands[4 * slot] = bands[4 * slot + 3] - (long) (WIDEN * band);
        bands[4 * slot + 1] = bands[4 * slot + 3] + (long) (WIDEN * band);
        bands[4 * slot + 2] = bounce;
    }
}
