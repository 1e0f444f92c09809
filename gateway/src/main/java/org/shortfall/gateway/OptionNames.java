package org.shortfall.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.TradeColumns;
import org.shortfall.model.naming.Directory;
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
            long timeNs =
                    row.has("time") ? row.timeNs("time") : row.has("as_of") ? row.cutOffNs("as_of") : Long.MAX_VALUE;
            Directory all = directory.asOf(cameNs);
            OsiNames.requireOneMeaning(kind, row, all, names -> OsiNames.resolve(name, names));
            Directory then = Objects.requireNonNullElseGet(OsiNames.ofItsTime(kind, row, all), () -> all.at(timeNs));
            Map<String, String> texts = new HashMap<>(row.texts());
            texts.put(INSTRUMENT, OsiNames.resolve(name, then));
            return new JsonRow(texts, row.agreedNs());
        };
    }

    /** The same for the names in a statement of this cut-off. */
    UnaryOperator<String> resolverAt(long cutOffNs) {
        long cameNs = System.nanoTime();
        return name ->
                isUnknown(name) ? OsiNames.resolve(name, directory.asOf(cameNs).at(cutOffNs)) : name;
    }

    private boolean isUnknown(String name) {
        return directory.lastKnown().find(name) == null && Symbols.isOsi(name);
    }
}
