package org.shortfall.gateway;

import static org.shortfall.gateway.PlainJson.require;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.TickColumns;
import org.shortfall.client.TradeColumns;
import org.shortfall.gateway.PlainJson.Field;
import org.shortfall.gateway.PlainJson.Shape;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Side;
import org.shortfall.model.rows.Directions;
import org.shortfall.model.rows.RowKind;

/**
 * Reads the bodies that come at high rates: fills, executions and a feed's messages. It gives what {@link JsonBody} would,
 * or null if the body has a fault, a row without a time, or anything unusual.
 */
final class PlainRows {
    private static final List<String> FILL_FIELDS = RowKind.FILLS.columns();
    private static final List<String> EXECUTION_FIELDS = RowKind.EXECUTIONS.columns();
    private static final int SHORT_TRADE_BYTES = 150;
    private static final int SHORT_TICK_BYTES = 64;

    /** Room is shared by all calls, so it is taken for many rows at once. */
    private static final int ROWS_AT_ONCE = 256;

    private final PlainJson json;
    private final PlainValues values;
    private final BodyRoom.Share room;
    private final OptionalLong agreedNs;
    private int rowsWithRoom;

    PlainRows(byte[] body, BodyRoom.Share room, OptionalLong agreedNs) {
        json = new PlainJson(body);
        values = new PlainValues(json);
        this.room = room;
        this.agreedNs = agreedNs;
    }

    @Nullable
    TradeColumns fills() {
        Shape shape = json.new Shape(FILL_FIELDS);
        Field sequence = shape.field("sequence");
        TradeFields row = new TradeFields(shape);
        return trades(
                shape,
                rows -> rows.addFill(
                        row.source.get(),
                        values.whole(sequence),
                        row.account,
                        row.book(),
                        row.instrument,
                        row.millionths(),
                        values.price(row.price),
                        values.timeNs(row.time)));
    }

    @Nullable
    TradeColumns executions() {
        Shape shape = json.new Shape(EXECUTION_FIELDS);
        Field execId = shape.field("exec_id");
        PlainValues.Repeated<Long> tradeDay = values.new Repeated<>(shape.field("trade_date"), this::tradeDay);
        TradeFields row = new TradeFields(shape);
        return trades(
                shape,
                rows -> rows.addExecution(
                        row.source.get(),
                        tradeDay.get(),
                        execId,
                        row.account,
                        row.side.get(),
                        row.book(),
                        row.instrument,
                        Math.abs(row.millionths()),
                        values.price(row.price),
                        values.timeNs(row.time)));
    }

    @Nullable
    FeedBody feedMessage() {
        Shape shape = json.new Shape(FeedBody.FIELDS);
        Field nested = shape.field("ticks");
        TickColumns ticks = new TickColumns(Math.min(JsonBody.MAX_ROWS, json.bytes.length / SHORT_TICK_BYTES));
        return orNull(() -> {
            json.object(shape, field -> field.equals(nested) && readTicks(ticks));
            Map<String, String> header = new HashMap<>();
            for (String name : FeedBody.FIELDS) {
                if (shape.field(name).isGiven()) {
                    header.put(name, values.text(shape.field(name)));
                }
            }
            return new FeedBody(new JsonRow(header, agreedNs), ticks);
        });
    }

    private boolean readTicks(TickColumns ticks) {
        Shape shape = json.new Shape(FeedBody.TICK_FIELDS);
        Field instrument = shape.field("instrument");
        Field price = shape.field("price");
        Field time = shape.field("time");
        rows(shape, () -> ticks.addTick(instrument, values.price(price), values.timeNs(time)));
        return true;
    }

    private @Nullable TradeColumns trades(Shape shape, Consumer<TradeColumns> addRow) {
        TradeColumns rows = new TradeColumns(Math.min(JsonBody.MAX_ROWS, json.bytes.length / SHORT_TRADE_BYTES));
        return orNull(() -> {
            rows(shape, () -> addRow.accept(rows));
            return rows;
        });
    }

    private void rows(Shape shape, Runnable take) {
        int count = 0;
        for (boolean more = json.openArray(); more; more = json.nextElement()) {
            require(++count <= JsonBody.MAX_ROWS);
            json.object(shape, _ -> false);
            take.run();
            if (count % ROWS_AT_ONCE == 0) {
                takeRoom(count);
            }
        }
        takeRoom(count);
    }

    private void takeRoom(int rows) {
        room.take((rows - rowsWithRoom) * JsonBody.BYTES_PER_ROW);
        rowsWithRoom = rows;
    }

    private <T> @Nullable T orNull(Supplier<T> reading) {
        try {
            T value = reading.get();
            json.requireEnd();
            return value;
        } catch (PlainJson.NotPlain | InvalidInputException _) {
            room.giveBack(rowsWithRoom * JsonBody.BYTES_PER_ROW);
            return null;
        }
    }

    private long tradeDay(String text) {
        LocalDate date = JsonRow.parseDate("trade_date", text);
        ExecutionId.requireNotFuture(date, agreedNs.orElseThrow(PlainJson.NotPlain::new));
        return date.toEpochDay();
    }

    private static Side side(String word) {
        int sign = Directions.QUANTITY.signOf(word);
        require(sign != 0);
        return sign > 0 ? Side.BUY : Side.SELL;
    }

    /** What fills and executions have in common. */
    private final class TradeFields {
        final PlainValues.Repeated<String> source;
        final PlainValues.Repeated<Side> side;
        final Field account;
        final PlainValues.Repeated<String> book;
        final Field instrument;
        final Field quantity;
        final Field price;
        final Field time;

        TradeFields(Shape shape) {
            source = values.new Repeated<>(shape.field("source"), Function.identity());
            side = values.new Repeated<>(shape.field(Directions.COLUMN), PlainRows::side);
            account = shape.field("account");
            book = values.new Repeated<>(shape.field("book"), Function.identity());
            instrument = shape.field("instrument");
            quantity = shape.field("quantity");
            price = shape.field("price");
            time = shape.field("time");
        }

        String book() {
            return book.isGiven() ? book.get() : "";
        }

        /** A side with a minus is left to {@link Directions}, unless it is plainly one sale. */
        long millionths() {
            long given = values.millionths(quantity);
            if (!side.isGiven()) {
                return given;
            }
            Side stated = side.get();
            require(given >= 0 || stated == Side.SELL);
            return stated.signed(Math.abs(given));
        }
    }
}
