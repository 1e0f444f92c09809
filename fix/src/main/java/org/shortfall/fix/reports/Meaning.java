package org.shortfall.fix.reports;

import java.util.List;
import java.util.Map;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.UnknownTime;

/**
 * What a message says. It has notices, or a refusal with its doubts, or neither if it reports no trade.
 *
 * @param type its MsgType
 * @param givenId its ExecID or TradeReportID as sent, or empty
 * @param claims what it states of instruments that are not defined
 * @param refs the names that a refused bust or correction gives its trade
 * @param isTentative it is refused, or is in an undefined instrument, which a very recent definition might change
 */
record Meaning(
        String type,
        String givenId,
        List<Notice> notices,
        String refusal,
        List<UnbookedReport> doubts,
        Map<String, String> claims,
        List<String> refs,
        List<UnknownTime> unknownTimes,
        boolean isTentative) {}
