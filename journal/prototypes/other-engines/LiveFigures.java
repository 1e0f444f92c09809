// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench -Ddesign=anchored
package org.shortfall.margin;

import java.util.Arrays;
import org.shortfall.model.Kind;

/** Works out, once for all workers, what a unit of each changed instrument is worth and is charged before any netting. */
final class LiveFigures {
    /** A move is the list to walk, and its new figures: value; charge by rules, long and short; by portfolio, long and short. */
    static final int FIGURES = 5, WIDTH = 1 + FIGURES;
    private static final long LAG_ALLOWED = 2_000_000;

    private final Layout layout;
    /** By slot: mark, value, strike (negative for a put), and a short's maintenance at the risk marks. */
    private final long[] rows;
    private final long[] due;
    private final boolean[] hasLoan;
    private final long[] moves;

    LiveFigures(Layout layout, Market opening) {
        this.layout = layout;
        rows = new long[4 * layout.count];
        due = new long[layout.count / 64 + 1];
        hasLoan = new boolean[layout.count];
        moves = new long[2 * WIDTH * layout.count];
        for (int slot = 0; slot < layout.count; slot++) {
            Terms terms = layout.terms[slot];
            rows[4 * slot] = opening.listing(layout.instrument[slot]).mark();
            rows[4 * slot + 2] = terms.kind() == Kind.CALL ? terms.strike() : -terms.strike();
            hasLoan[slot] = Maintenance.hasLoanValue(terms, layout.loanHorizon);
            due[slot >> 6] |= 1L << slot;
        }
    }

    /** Shorts' charges are negated, so that signed units multiply them. */
    long[] next(int[] changed, long[] marks, Sheet risk) {
        for (int i = 0; i < changed.length; i++) {
            int slot = layout.info[Layout.INFO * changed[i]];
            if (rows[4 * slot] != marks[i]) {
                rows[4 * slot] = marks[i];
                due[slot >> 6] |= 1L << slot;
            }
        }
        for (int family = 0; family < risk.changedFamilies; family++) {
            for (int slot = risk.families[family] >> 1, last = Math.min(layout.firstScan, layout.netEnd[slot]); slot < last; slot++) {
                if (layout.head[slot] == slot) {
                    continue;
                }
                long naked = risk.rules[Sheet.FIGURES * slot] - risk.rules[Sheet.FIGURES * slot + 2];
                due[slot >> 6] |= naked != rows[4 * slot + 3] ? 1L << slot : 0;
                rows[4 * slot + 3] = naked;
            }
        }
        int end = 0;
        for (int word = 0; word < due.length; word++) {
            for (; due[word] != 0; due[word] &= due[word] - 1) {
                int slot = word * 64 + Long.numberOfTrailingZeros(due[word]), head = layout.head[slot];
                long mark = rows[4 * slot], lag = Rules.share(LAG_ALLOWED, rows[4 * head]);
                for (int option = slot + 1, last = slot == head ? layout.headEnd[slot] : 0; option < last; option++) {
                    if (value(option, mark, lag) != rows[4 * option + 1]) {
                        due[option >> 6] |= 1L << option;
                    }
                }
                long value = rows[4 * slot + 1] = slot == head ? mark : value(slot, rows[4 * head], lag);
                if (slot >= layout.firstScan) {
                    end = put(end, slot, value * layout.terms[slot].wholeMultiplier(), 0, 0, 0, 0);
                } else if (slot != head) {
                    end = put(end, slot, value, value + (hasLoan[slot] ? Maintenance.ofLoan(value) : 0), value - rows[4 * slot + 3], 0, 0);
                } else {
                    Terms terms = layout.terms[slot];
                    end = put(end, slot, mark, Rules.longCharge(terms, mark), -Rules.shortCharge(terms, mark),
                            -Rules.stockGain(terms.rates(), mark, 0), -Rules.stockGain(terms.rates(), mark, 9));
                    if (layout.liquid[slot] < Integer.MAX_VALUE) {
                        long addon = Rules.concentrationCharge(terms, mark);
                        end = put(end, layout.count + slot, 0, addon, 0, addon, 0);
                    }
                }
            }
        }
        return Arrays.copyOf(moves, end);
    }

    private long value(int option, long underlying, long lag) {
        long strike = rows[4 * option + 2];
        return Math.max(rows[4 * option], underlying * (strike >> 63 | 1) - strike - lag);
    }

    private int put(int at, int list, long value, long rulesLong, long rulesShort, long portfolioLong, long portfolioShort) {
        moves[at] = list;
        moves[at + 1] = value;
        moves[at + 2] = rulesLong;
        moves[at + 3] = rulesShort;
        moves[at + 4] = portfolioLong;
        moves[at + 5] = portfolioShort;
        return at + WIDTH;
    }
}
