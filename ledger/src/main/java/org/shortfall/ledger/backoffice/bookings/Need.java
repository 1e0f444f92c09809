package org.shortfall.ledger.backoffice.bookings;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.ReportId;
import org.shortfall.protocol.NameSpace;

/** What an input in suspense waits for: a definition, a holding, or the report that it busts or corrects. */
public record Need(NameSpace space, int id, @Nullable ReportId report) implements Comparable<Need> {
    private static final Comparator<Need> ORDER =
            Comparator.comparing(Need::space).thenComparingInt(Need::id).thenComparing(Need::report, ReportId.ORDER);

    Need(NameSpace space, int id) {
        this(space, id, null);
    }

    static Need report(ReportId report) {
        return new Need(NameSpace.SOURCE, 0, report);
    }

    public static Need account(int id) {
        return new Need(NameSpace.ACCOUNT, id);
    }

    /** That the account is found to hold what a delivery is for. */
    public static Need holding(int account) {
        return new Need(NameSpace.BOOK, account);
    }

    boolean isHolding() {
        return space == NameSpace.BOOK;
    }

    public static Need instrument(int id) {
        return new Need(NameSpace.INSTRUMENT, id);
    }

    @Override
    public int compareTo(Need other) {
        return ORDER.compare(this, other);
    }
}
