package org.shortfall.fix;

import java.util.List;
import java.util.Map;
import org.shortfall.fix.ModelTrades.Report;

/** What a venue has really done, and its reports of that. */
interface VenueTrades {
    Report next();

    /** The reports that it still owes of what it has done. They count as given. */
    List<Report> rest();

    /** Whether a report's meaning follows from itself, so that it can be given again as a new message, or out of turn. */
    boolean reportsStandAlone();

    /** Its cash and each holding, where that is not zero. */
    Map<String, Long> figures(String account);

    /** Whether the manual says that its reports flag the account, even when all have come. */
    boolean mayFlag(String account);
}
