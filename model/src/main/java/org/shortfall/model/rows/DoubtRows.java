package org.shortfall.model.rows;

import java.util.stream.Stream;
import org.shortfall.model.Booking;
import org.shortfall.model.Dismissal;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Side;
import org.shortfall.model.Stated;
import org.shortfall.model.TermsDismissal;
import org.shortfall.model.UnbookedReport;

/** Turns a row that opens or ends a doubt into its input. */
final class DoubtRows {
    private DoubtRows() {}

    static UnbookedReport unbooked(Fields row) {
        return new UnbookedReport(
                row.name("source"),
                row.dateOrNull("trade_date"),
                row.name("exec_id", ""),
                row.name("account", ""),
                row.has("side") ? row.choice("side", Side.values()) : null,
                row.name("instrument", ""),
                row.name("cause"));
    }

    static Booking booking(Fields row) {
        return new Booking(row.name("account"), row.whole("position"), row.name("operator"), row.name("reason"));
    }

    static Input dismissal(Fields row) {
        if (Stream.of("position", "terms", "scenarios", "gap").filter(row::has).count() != 1
                || (row.has("account") && !row.has("position"))) {
            throw new InvalidInputException(
                    "a dismissal names either an account and a position, or terms, or scenarios, or a gap");
        }
        if (row.has("position")) {
            return new Dismissal(
                    row.name("account", ""), row.whole("position"), row.name("operator"), row.name("reason"));
        }
        if (row.has("gap")) {
            // A proxy may hold a request for any time, and a gap's name is used again.
            if (!row.has(Stated.COLUMN)) {
                throw new InvalidInputException(
                        "stated_at is missing: give the time at which you saw the gap, so that a later one stays open");
            }
            return new GapDismissal(
                    row.name("gap"),
                    row.name("operator"),
                    row.name("reason"),
                    null,
                    Stated.requireNotAhead(row.statedAtNs(), row.nowNs()));
        }
        boolean ofScenarios = row.has("scenarios");
        return new TermsDismissal(
                row.name(ofScenarios ? "scenarios" : "terms"), ofScenarios, row.name("operator"), row.name("reason"));
    }
}
