package org.shortfall.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.TradeColumns;
import org.shortfall.model.naming.OsiNames;
import org.shortfall.model.naming.Symbols;
import org.shortfall.model.rows.Layout;

/** Applies {@link OsiNames} to a call's rows. The cluster is asked only about a symbol that this node has not seen defined. */
record OptionNames(ClusterDirectory directory) {
    private static final String INSTRUMENT = "instrument";

    /** It never waits, so a connection's thread may call it. */
    boolean anyUnknownIn(TradeColumns trades) {
        return trades.anyInstrument(Symbols.SHORTEST_OSI, this::isUnknown);
    }

    /** For the rows of a call that has just come. The result may wait for the cluster. */
    UnaryOperator<JsonRow> resolver(Layout kind) {
        long cameNs = System.nanoTime();
        return row -> {
            String name = OsiNames.areResolvedIn(kind) ? row.name(INSTRUMENT, "") : "";
            if (!isUnknown(name)) {
                return row;
            }
            long timeNs = Stream.of("fill_time", "time", "as_of")
                    .filter(row::has)
                    .findFirst()
                    .map(row::timeNs)
                    .orElse(Long.MAX_VALUE);
            Map<String, String> texts = new HashMap<>(row.texts());
            texts.put(INSTRUMENT, OsiNames.resolve(name, directory.asOf(cameNs).at(timeNs)));
            return new JsonRow(texts, row.agreedNs());
        };
    }

    private boolean isUnknown(String name) {
        return directory.lastKnown().find(name) == null && Symbols.isOsi(name);
    }
}
