package org.shortfall.gateway;

import org.shortfall.model.Amendment;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Quantity;
import org.shortfall.model.Times;

/** Fills with text identities, busts and corrections, with the fields that they are sent with. */
final class ReportViews {
    private ReportViews() {}

    static JsonObject execution(Execution trade) {
        return identity(trade.id())
                .with("book", trade.book())
                .withAll(figures(trade.instrument(), trade.exactSize(), trade.price(), trade.timeNs()));
    }

    static JsonObject ofExecution(Amendment.OfExecution amendment) {
        JsonObject fields = identity(amendment.id()).with("ref_exec_id", amendment.refExecId());
        return amendment instanceof ExecutionCorrection change
                ? fields.withAll(figures(change.instrument(), change.exactSize(), change.price(), change.timeNs()))
                : fields;
    }

    static JsonObject ofFill(Amendment.OfFill amendment) {
        JsonObject fields = InputViews.fill(amendment.fill());
        fields.put("fill_source", fields.put("source", amendment.source()));
        fields.put("fill_sequence", fields.put("sequence", amendment.sequence()));
        fields.put("fill_time", fields.remove("time"));
        if (amendment instanceof FillCorrection change) {
            fields.with("new_quantity", change.exactQuantity()).withDecimal("new_price", change.price());
        }
        return fields;
    }

    private static JsonObject identity(ExecutionId id) {
        return Json.object("source", id.source())
                .with("trade_date", id.tradeDate())
                .with("exec_id", id.execId())
                .with("account", id.account())
                .with("side", id.side());
    }

    private static JsonObject figures(String instrument, Quantity size, long price, long timeNs) {
        return Json.object("instrument", instrument)
                .with("quantity", size)
                .withDecimal("price", price)
                .with("time", Times.toInstant(timeNs));
    }
}
