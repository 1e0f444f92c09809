package org.shortfall.fix.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.TradeColumns;
import org.shortfall.client.Utf8;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Validator;
import org.shortfall.protocol.FillDetails;

/**
 * A new trade that depends on no earlier report, and that one row of columns can carry whole.
 *
 * @param order empty if it names none
 * @param tradeId empty if it has none
 */
record PlainFill(Execution execution, String order, String tradeId, List<Charge> charges) {
    private static final int TRADE_ID_WORDS = OrderFill.ofTradeId("", "").length();

    /** Null if the message means anything else, or more. */
    static @Nullable PlainFill in(Meaning meaning, FixSession session) {
        if (meaning.notices().size() != 1
                || !(meaning.notices().getFirst() instanceof Notice.Traded traded)
                || !meaning.claims().isEmpty()
                || !meaning.unknownTimes().isEmpty()
                || !Spreads.leaveAlone(traded, session)) {
            return null;
        }
        Extras extras = meaning.extras().getFirst();
        Notice.Capture capture = traded.capture();
        PlainFill fill = new PlainFill(
                traded.execution(), traded.order(), capture == null ? "" : capture.tradeId(), extras.charges());
        boolean isPlain = extras.equals(Extras.of(extras.charges()))
                && (capture == null || capture.reportId().isEmpty())
                && (fill.order.isEmpty() ? !fill.hasDetails() : isPlainName(fill.order))
                && fill.charges.stream()
                        .allMatch(charge -> charge.amount().unscaledValue().bitLength() < Long.SIZE);
        return isPlain ? fill : null;
    }

    static boolean isPlainName(String name) {
        byte[] bytes = name.getBytes(UTF_8);
        return Validator.isPlainName(bytes, 0, bytes.length);
    }

    /** Whether a TradeID and an instrument's name of these lengths make a short enough alias. */
    static boolean aliasFits(int tradeIdLength, int instrumentLength) {
        return TRADE_ID_WORDS + tradeIdLength + instrumentLength <= Limits.MAX_NAME_LENGTH;
    }

    boolean hasDetails() {
        return !tradeId.isEmpty() || !charges.isEmpty();
    }

    /** Returns false, having added nothing, if one of its names can't be sent. */
    boolean addTo(TradeColumns rows) {
        ExecutionId id = execution.id();
        try {
            rows.addExecution(
                    id.source(),
                    id.tradeDate().toEpochDay(),
                    Utf8.of(id.execId()),
                    Utf8.of(id.account()),
                    id.side(),
                    Validator.name("book", execution.book()),
                    Utf8.of(execution.instrument()),
                    execution.exactSize().millionths(),
                    execution.price(),
                    execution.timeNs());
        } catch (InvalidInputException _) {
            return false;
        }
        int row = rows.size() - 1;
        if (execution.dateInferred()) {
            rows.setDateInferred();
        }
        if (!order.isEmpty()) {
            rows.setOrder(Utf8.of(order));
        }
        if (!tradeId.isEmpty()) {
            byte[] bytes = tradeId.getBytes(UTF_8);
            rows.details().setTradeId(row, bytes, 0, bytes.length);
        }
        for (Charge charge : charges) {
            rows.details()
                    .addCharge(
                            row, typeOf(charge), charge.amount().unscaledValue().longValueExact());
        }
        return true;
    }

    static FillDetails.ChargeType typeOf(Charge charge) {
        return new FillDetails.ChargeType(charge.kind(), charge.currency());
    }
}
