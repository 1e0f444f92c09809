package org.shortfall.fix.reports;

import java.util.List;
import java.util.stream.Stream;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Report;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.UnbookedReport;

/**
 * What to journal for a notice.
 *
 * @param reports the fills, busts and corrections, whose outcomes are the message's
 * @param notes what else is saved with them: doubts and aliases
 * @param refusal why the counterparty is sent a reject; otherwise empty
 */
record Step(List<? extends Input> reports, List<? extends Input> notes, String refusal) {
    static Step of(List<? extends Input> reports) {
        return new Step(reports, List.of(), "");
    }

    Step and(List<? extends Input> more) {
        return more.isEmpty()
                ? this
                : new Step(
                        reports,
                        Stream.<Input>concat(notes.stream(), more.stream()).toList(),
                        refusal);
    }

    static UnbookedReport unbooked(Report report, String cause) {
        ExecutionId id = (ExecutionId) report.id();
        String instrument = report instanceof Execution trade ? trade.instrument() : "";
        return new UnbookedReport(
                id.source(),
                id.tradeDate(),
                id.execId(),
                id.account(),
                id.side(),
                instrument,
                cause,
                report instanceof Execution trade && trade.exactSize().signum() != 0
                        ? ReportedFigures.of(instrument, trade)
                        : null);
    }
}
