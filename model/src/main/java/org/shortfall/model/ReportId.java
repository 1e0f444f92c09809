package org.shortfall.model;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The identity of a trade, or of a bust or correction of one. */
public sealed interface ReportId permits NumberedId, ExecutionId {
    /** Senders can give any number of ids one hash, and a hash map stays quick only if its keys have an order. Null comes first. */
    Comparator<@Nullable ReportId> ORDER = Comparator.nullsFirst((one, other) -> switch (one) {
        case NumberedId number -> other instanceof NumberedId second ? number.compareTo(second) : -1;
        case ExecutionId text -> other instanceof ExecutionId second ? text.compareTo(second) : 1;
    });

    String source();
}
