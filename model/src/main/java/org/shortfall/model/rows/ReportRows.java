package org.shortfall.model.rows;

import java.time.LocalDate;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Side;

/** Turns rows into fills with text identities, busts and corrections. */
final class ReportRows {
    private ReportRows() {}

    static Execution execution(Fields row) {
        ExecutionId id = id(row);
        long timeNs = row.has("time") ? row.timeNsOrNow("time") : row.undatedReportNs(id.tradeDate());
        return new Execution(
                id,
                row.name("book", ""),
                row.name("instrument"),
                row.quantity("quantity").abs(),
                row.price("price"),
                timeNs);
    }

    static ExecutionBust executionBust(Fields row) {
        return new ExecutionBust(id(row), row.name("ref_exec_id"), madeNs(row));
    }

    static ExecutionCorrection executionCorrection(Fields row) {
        return new ExecutionCorrection(
                id(row),
                row.name("ref_exec_id"),
                row.name("instrument", ""),
                row.quantity("quantity").abs(),
                row.price("price"),
                row.timeNsOrNow("time"),
                madeNs(row) == 0);
    }

    static FillBust bust(Fields row) {
        return new FillBust(row.name("source"), row.whole("sequence"), restated(row), madeNs(row));
    }

    static FillCorrection correction(Fields row) {
        return new FillCorrection(
                row.name("source"),
                row.whole("sequence"),
                restated(row),
                row.quantity("new_quantity"),
                row.price("new_price"),
                madeNs(row));
    }

    /** A date alone can't be placed against a cut-off of that day, and may be the trade's. So it counts as no time. */
    private static long madeNs(Fields row) {
        return row.has("time") ? row.timeNsOrNow("time") : 0;
    }

    private static ExecutionId id(Fields row) {
        LocalDate tradeDate = row.dateOrNull("trade_date");
        if (tradeDate == null) {
            throw new InvalidInputException("trade_date is missing");
        }
        ExecutionId id = new ExecutionId(
                row.name("source"),
                tradeDate,
                row.name("exec_id"),
                row.name("account"),
                Directions.QUANTITY.signOf(row) > 0 ? Side.BUY : Side.SELL);
        id.requireNotFuture(row.nowNs());
        return id;
    }

    /** The time has no default here: "now" could fall on the other side of a split from the fill. */
    private static Fill restated(Fields row) {
        if (!row.has("fill_time")) {
            throw new InvalidInputException("fill_time is missing");
        }
        return new Fill(
                row.name("fill_source", row.name("source")),
                row.whole("fill_sequence"),
                row.name("account"),
                row.name("book", ""),
                row.name("instrument"),
                row.quantity("quantity"),
                row.price("price"),
                row.timeNsOrNow("fill_time"));
    }
}
