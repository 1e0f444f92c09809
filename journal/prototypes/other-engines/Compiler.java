// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench
package org.shortfall.margin;

import static org.shortfall.margin.Evaluator.*;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.shortfall.model.Kind;

/** Turns the strategies of one net under method rules into operations for an Evaluator. */
final class Compiler {
    private final Layout layout;
    long[] words = new long[64];

    Compiler(Layout layout) {
        this.layout = layout;
    }

    /** For one underlying's legs, by the engine's own Pairing. It writes to `words` from `count` on, and returns the new count. */
    int compile(long[] legs, int from, int to, int liquid, int count) {
        int head = layout.head[slot(legs[from])];
        long stock = slot(legs[from]) == head ? units(legs[from]) : 0;
        if (Math.abs(stock) > liquid) {
            count = emit(count, operation(head, 0, 0, CONCENTRATION), Math.abs(stock) - liquid);
        }
        if (to - from < 2) {
            return count;
        }
        List<Pairing.HeldOption> options = new ArrayList<>(to - from);
        int[] slots = new int[to - from];
        for (int at = from; at < to; at++) {
            if (slot(legs[at]) != head && units(legs[at]) != 0) {
                slots[options.size()] = slot(legs[at]);
                options.add(new Pairing.HeldOption(layout.terms[slot(legs[at])], units(legs[at])));
            }
        }
        for (Strategy strategy : Pairing.of(stock, options, layout.today)) {
            if (strategy instanceof Strategy.Combination each) {
                int call = each.call() < 0 ? head : slots[each.call()], put = each.put() < 0 ? head : slots[each.put()];
                count = emit(count, operation(head, call, put, each.shape().ordinal()), each.units());
            } else if (strategy instanceof Strategy.Spread spread) {
                long loss = 0, widths = 0;
                for (Strategy.Cover cover : spread.covers()) {
                    loss += cover.units() * cover.lossAtWorst();
                    widths += cover.units() * cover.width();
                }
                for (Strategy.Cover cover : spread.covers()) {
                    int sold = slots[cover.shortLeg()];
                    count = emit(count, operation(head, sold, slots[cover.longLeg()], loss >= widths ? LONE_COVER : COVER),
                            layout.terms[sold].kind() == Kind.CALL ? cover.units() : -cover.units());
                }
                count = loss >= widths ? count : emit(count, operation(head, 0, 0, END_OF_SPREAD), loss);
            }
        }
        return count;
    }

    private int emit(int count, long operation, long units) {
        words = count < words.length ? words : Arrays.copyOf(words, 2 * count);
        words[count] = operation;
        words[count + 1] = units;
        return count + 2;
    }
}
