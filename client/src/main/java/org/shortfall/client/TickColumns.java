package org.shortfall.client;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.shortfall.model.Limits;
import org.shortfall.model.Tick;
import org.shortfall.model.Validator;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Texts;

/** A list of ticks for {@link ShortfallClient#publish}, which is to them what {@link TradeColumns} is to trades. */
public final class TickColumns extends AbstractList<Tick> implements RandomAccess {
    final Texts instruments;
    long[] prices;
    long[] timesNs;
    private boolean sealed;

    public TickColumns(int expectedRows) {
        instruments = new Texts(expectedRows);
        prices = new long[expectedRows];
        timesNs = new long[expectedRows];
    }

    /** The same ticks, to which no more can be added. */
    static TickColumns sealed(List<Tick> ticks) {
        TickColumns columns = ticks instanceof TickColumns given ? given : copyOf(ticks);
        columns.sealed = true;
        return columns;
    }

    private static TickColumns copyOf(List<Tick> ticks) {
        TickColumns columns = new TickColumns(ticks.size());
        for (Tick tick : ticks) {
            String instrument = Validator.unicode(NameSpace.INSTRUMENT.label(), tick.instrument());
            columns.addTick(Utf8.of(instrument), tick.price(), tick.timeNs());
        }
        return columns;
    }

    public void addTick(Utf8 instrument, long price, long timeNs) {
        if (sealed) {
            throw new IllegalStateException("the list has been published");
        }
        Utf8Names.check(NameSpace.INSTRUMENT.label(), instrument);
        int row = size();
        if (row == prices.length) {
            prices = Arrays.copyOf(prices, 2 * row + 1);
            timesNs = Arrays.copyOf(timesNs, prices.length);
        }
        prices[row] = Limits.price("price", price);
        timesNs[row] = Limits.whole("a tick's time", timeNs, 0, Long.MAX_VALUE);
        Utf8Names.add(instruments, instrument);
    }

    @Override
    public int size() {
        return instruments.size();
    }

    @Override
    public Tick get(int row) {
        return new Tick(instruments.get(Objects.checkIndex(row, size())), prices[row], timesNs[row]);
    }
}
