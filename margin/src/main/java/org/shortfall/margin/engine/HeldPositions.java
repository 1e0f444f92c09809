package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Method;

/** What an account holds, as far as that decides which marks its value uses. */
interface HeldPositions {
    Method method();

    HouseSchedule schedule();

    /** Includes, perhaps twice, every instrument in which it has a net position. */
    int[] instruments();

    /** The sign of its net position. */
    int side(int instrument);

    /** The marks that the value uses beyond those of its positions, which are its currencies'. */
    IntStream otherMarks();

    /** For an account that the engine's nets do not cover. */
    static HeldPositions of(Holdings holdings, Instruments market) {
        Map<Integer, BigDecimal> net = new HashMap<>();
        holdings.lots().forEach(lot -> net.merge(lot.instrument(), lot.quantity(), BigDecimal::add));
        net.values().removeIf(quantity -> quantity.signum() == 0);
        return new HeldPositions() {
            @Override
            public Method method() {
                return holdings.method();
            }

            @Override
            public HouseSchedule schedule() {
                return market.schedule(holdings.schedule());
            }

            @Override
            public int[] instruments() {
                return net.keySet().stream().mapToInt(instrument -> instrument).toArray();
            }

            @Override
            public int side(int instrument) {
                return net.getOrDefault(instrument, BigDecimal.ZERO).signum();
            }

            @Override
            public IntStream otherMarks() {
                return IntStream.concat(
                                holdings.cash().keySet().stream().mapToInt(currency -> currency),
                                IntStream.of(instruments())
                                        .map(held -> market.terms(held).currency()))
                        .filter(currency -> currency != Terms.USD);
            }
        };
    }
}
