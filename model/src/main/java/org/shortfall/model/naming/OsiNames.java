package org.shortfall.model.naming;

import java.util.Set;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;

/** Reads an OSI symbol in a file or an HTTP call as a FIX report's is read: padded or not, it finds the option with its terms. */
public final class OsiNames {
    /** Their rows give instruments their names, so each name there is meant exactly as it is written. */
    private static final Set<Layout> NAMING =
            Set.of(RowKind.INSTRUMENTS, RowKind.ALIASES, RowKind.SYMBOL_CHANGES, RowKind.ADJUSTMENTS);

    private OsiNames() {}

    public static boolean areResolvedIn(Layout kind) {
        return !NAMING.contains(kind);
    }

    /** The name under which the option is defined. A name that fits no one option is kept, so its trade waits in suspense. */
    public static String resolve(String name, Directory directory) {
        if (directory.find(name) != null) {
            return name;
        }
        try {
            return new Description(name, name, Description.ANY, null, 0).identify(directory);
        } catch (InvalidInputException fitsSeveralOrCannotBeSearched) {
            return name;
        }
    }
}
