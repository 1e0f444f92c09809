package org.shortfall.model.rows;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.AccountChange;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Decimals;
import org.shortfall.model.ExerciseStyle;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.RatesChange;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SettlementTime;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;

/** Turns a row of each kind into its input. */
final class Inputs {

    private static final List<String> POINTS = RowKind.SCENARIOS.required().subList(1, 1 + Scenarios.POINTS);

    private Inputs() {}

    static InstrumentChange instrument(Fields row) {
        Function<String, Long> rate = column -> row.rate(column, 0);
        Function<String, Long> money = column -> Decimals.of(column, row.money(column));
        return new InstrumentChange(
                row.name("instrument"),
                stated(row, "kind", column -> row.choice(column, Kind.values())),
                stated(row, "price", row::price),
                stated(row, "multiplier", row::multiplier),
                stated(row, "underlying", row::name),
                stated(row, "strike", row::price),
                row.dateOrNull("expiry"),
                stated(row, "contract_margin", money),
                new RatesChange(
                        stated(row, "long_rate", rate),
                        stated(row, "short_rate", rate),
                        stated(row, "option_rate", rate),
                        stated(row, "move_down", rate),
                        stated(row, "move_up", rate),
                        stated(row, "addon_rate", rate),
                        stated(row, "max_move", rate),
                        stated(row, "leverage", rate)),
                stated(row, "liquid_quantity", row::whole),
                stated(row, "currency", row::name),
                stated(row, "feed", row::name),
                stated(row, "deliverable", row::multiplier),
                new RiskTerms(
                        stated(row, "class", row::name),
                        stated(row, "group", row::name),
                        stated(row, "offset", rate),
                        stated(row, "spread_margin", money),
                        stated(row, "volatility", rate),
                        stated(row, "interest_rate", rate),
                        stated(row, "yield", rate),
                        stated(row, "settles", column -> row.choice(column, SettlementTime.values())),
                        stated(row, "style", column -> row.choice(column, ExerciseStyle.values())),
                        stated(row, "expires_at", row::timeNsOrNow),
                        stated(row, "max_quiet", column -> Decimals.of(column, row.count(column))),
                        stated(row, Fields.GOOD_UNTIL, row::timeNsOrNow),
                        stated(row, "span_series", row::name),
                        stated(row, "label", row::name)),
                row.statedAtNs());
    }

    static Scenarios scenarios(Fields row) {
        return new Scenarios(
                row.name("instrument"),
                POINTS.stream().map(row::price).toList(),
                stated(row, "underlying_price", row::price),
                row.statedAtNs());
    }

    static AccountChange account(Fields row) {
        return new AccountChange(
                row.name("account"),
                stated(row, "method", column -> row.choice(column, Method.values())),
                stated(row, "cash", row::amount),
                stated(row, "house_multiplier", column -> row.rate(column, 0)),
                row.statedAtNs(),
                stated(row, "schedule", row::name));
    }

    static OpeningPosition position(Fields row) {
        return new OpeningPosition(
                row.name("account"),
                row.name("book", ""),
                row.name("instrument"),
                row.quantity("quantity"),
                row.has("price") ? row.price("price") : null);
    }

    static Fill fill(Fields row) {
        return new Fill(
                row.name("source"),
                row.whole("sequence"),
                row.name("account"),
                row.name("book", ""),
                row.name("instrument"),
                row.quantity("quantity"),
                row.price("price"),
                row.timeNsOrNow("time"));
    }

    /** The shard dates one that has neither a time nor a date, as only it can tell a wire from an opening balance. */
    static CashMovement cash(Fields row) {
        long timeNs = row.timeNsOrNow("time");
        CashMovement cash = new CashMovement(
                row.name("source"),
                row.whole("sequence"),
                row.name("account"),
                row.amount("amount"),
                row.name("currency", Instrument.BASE_CURRENCY),
                row.has("time") || row.earliestNs() != 0 ? timeNs : 0,
                stated(row, "purpose", column -> row.choice(column, CashMovement.Purpose.values())));
        if (cash.purpose() == CashMovement.Purpose.DIVIDEND) {
            throw new InvalidInputException(CashMovement.PAYS_A_DIVIDEND);
        }
        // A file of unsigned amounts may mean this column as their side.
        boolean isPaidOut =
                cash.purpose() == CashMovement.Purpose.WITHDRAWAL || cash.purpose() == CashMovement.Purpose.FEE;
        if (isPaidOut && cash.amount().signum() > 0 && !row.has(Directions.COLUMN)) {
            throw new InvalidInputException(
                    "purpose '%s' does not set the sign: give the amount a minus, or for a refund the side credit"
                            .formatted(row.name("purpose")));
        }
        if (cash.purpose() == CashMovement.Purpose.DEPOSIT
                && row.name(Directions.COLUMN, "").equalsIgnoreCase("d")) {
            throw new InvalidInputException("side 'D' of a deposit could be either: write credit or debit");
        }
        return cash;
    }

    static Tick tick(Fields row) {
        long timeNs = row.timeNsOrNow("time");
        Tick tick =
                new Tick(row.name("instrument"), row.price("price"), timeNs, !row.has("time") && timeNs == row.nowNs());
        if (tick.timeNs() > row.nowNs()) {
            throw new InvalidInputException("time " + Times.toInstant(tick.timeNs()) + " is in the future");
        }
        return tick.goodUntil(row.goodUntilNs());
    }

    static <T> @Nullable T stated(Fields row, String column, Function<String, T> read) {
        return row.has(column) ? read.apply(column) : null;
    }
}
