package org.shortfall.fix.reports;

import java.util.List;

/** What a report does to the books. Both versions' spellings are accepted in either. */
enum Event {
    TRADE,
    BUST,
    CORRECTION,

    /** It reports no trade, and states the charges of all its order's fills. */
    ORDER_TOTAL,
    NONE;

    static Event ofExecutionReport(Tags report) {
        Event event = switch (report.text(Field.EXEC_TRANS_TYPE)) {
            case "", "0" -> ofExecType(report);
            case "1" -> BUST;
            case "2" -> CORRECTION;
            case "3" -> NONE;
            default -> throw report.invalid(Field.EXEC_TRANS_TYPE, "0, 1, 2 or 3");
        };
        return event == NONE && ChargeFields.statesAnAmount(report) && sumsUpItsOrder(report) ? ORDER_TOTAL : event;
    }

    /** FIX has ExecType B for this. Brokers also use the report that ends or restates an order, while others only repeat its terms. */
    private static boolean sumsUpItsOrder(Tags report) {
        String status = report.text(Field.ORD_STATUS);
        return status.equals("B")
                || switch (report.text(Field.EXEC_TYPE)) {
                    case "B" -> true;
                    case "3", "4", "C", "D" -> report.states(Field.CUM_QTY);
                    case "I" ->
                        report.states(Field.CUM_QTY)
                                && List.of("2", "3", "4", "C").contains(status);
                    default -> false;
                };
    }

    private static Event ofExecType(Tags report) {
        return switch (report.required(Field.EXEC_TYPE)) {
            case "1", "2", "F" -> TRADE;
            case "H" -> BUST;
            case "G" -> CORRECTION;
            case "0", "3", "4", "5", "6", "7", "8", "9", "A", "B", "C", "D", "E", "I" -> NONE;
            // FIX 5.0 adds these for an order that is triggered, locked or released, and venues send them in 4.x too.
            case "L", "M", "N" -> NONE;
            default -> throw report.invalid(Field.EXEC_TYPE, "one that FIX 4.2 or 4.4 defines");
        };
    }

    /** Venues say it in any of three fields, and leave the others at new, so the gravest word stands. */
    static Event ofTradeCapture(Tags report) {
        Event byTransaction = switch (report.text(Field.TRADE_REPORT_TRANS_TYPE)) {
            case "", "0", "N" -> TRADE;
            case "1", "4", "5", "C" -> BUST;
            case "2", "R" -> CORRECTION;
            default -> throw report.invalid(Field.TRADE_REPORT_TRANS_TYPE, "new, cancel, replace or reverse");
        };
        Event byType = switch (report.text(Field.TRADE_REPORT_TYPE)) {
            case "", "0", "2" -> TRADE;
            case "6", "7" -> BUST;
            case "4", "5" -> CORRECTION;
            case "1" -> NONE;
            default -> throw report.invalid(Field.TRADE_REPORT_TYPE, "a trade, its cancel or its correction");
        };
        Event byExecution = switch (report.text(Field.EXEC_TYPE)) {
            case "", "0", "1", "2", "F", "I" -> TRADE;
            case "4", "H" -> BUST;
            case "5", "G" -> CORRECTION;
            case "8" -> NONE;
            default -> throw report.invalid(Field.EXEC_TYPE, "a trade, its cancel or its correction");
        };
        return switch (report.text(Field.TRD_RPT_STATUS)) {
            case "", "0" -> byTransaction.orGraver(byType).orGraver(byExecution);
            case "1" -> NONE;
            default -> throw report.invalid(Field.TRD_RPT_STATUS, "accepted or rejected");
        };
    }

    private Event orGraver(Event other) {
        if (this == NONE || other == NONE) {
            return NONE;
        }
        return this == BUST || other == TRADE ? this : other;
    }
}
