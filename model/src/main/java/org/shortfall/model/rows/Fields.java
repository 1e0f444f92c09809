package org.shortfall.model.rows;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.ActionDate;
import org.shortfall.model.Alias;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Quantity;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;
import org.shortfall.model.UnknownTime;

/** One row's values, by column name and type. A method that takes a default allows an absent or empty value. */
public interface Fields {
    String GOOD_UNTIL = "good_until";
    String EFFECTIVE = "effective";

    boolean has(String column);

    String name(String column);

    long whole(String column);

    /** A number of shares or of units, which may have decimals. */
    BigDecimal count(String column);

    long price(String column);

    long rate(String column, long otherwise);

    BigDecimal money(String column);

    @Nullable
    LocalDate dateOrNull(String column);

    long timeNsOrNow(String column);

    long nowNs();

    default long statedAtNs() {
        return has(Stated.COLUMN) ? Stated.requireTime(timeNsOrNow(Stated.COLUMN)) : Stated.UNDATED;
    }

    /** A column that holds a date or a time. A date alone means its noon, which lies between two days' cut-offs in most zones. */
    default long timeNsOrNoon(String column) {
        return Times.noonNs(Objects.requireNonNull(dateOrNull(column)), ZoneOffset.UTC);
    }

    /** A column that holds a date or a time. A date alone means its start, as for a corporate action. */
    default long timeNsOrStart(String column) {
        return timeNsOrNow(column);
    }

    /** Until when the row's price is vouched for, or zero if it does not say. */
    default long goodUntilNs() {
        return has(GOOD_UNTIL) ? timeNsOrNow(GOOD_UNTIL) : 0;
    }

    /** How early a row that has no time may be from: the start of its date, or else zero. */
    default long earliestNs() {
        LocalDate day = dateOrNull("trade_date");
        return day == null ? 0 : Times.toNs(day.atStartOfDay(ZoneOffset.UTC).toInstant());
    }

    /** The time of an execution that gives no time of day. */
    default long undatedReportNs(LocalDate tradeDate) {
        return Times.ofReportNs(tradeDate, ZoneOffset.UTC, nowNs());
    }

    /** The date in a column that holds a date alone, or that date's local midnight. It is null for any other time. */
    default @Nullable LocalDate wholeDateOrNull(String column) {
        return null;
    }

    /** What must go ahead of this row's input, to say where its time came from. */
    default Stream<Input> prefaces(Input input) {
        return switch (input) {
            case Dividend it -> actionDates("ex_time", it.exTimeNs(), it.instrument());
            case Split it -> actionDates(EFFECTIVE, it.effectiveNs(), it.instrument());
            case OptionAdjustment it -> actionDates(EFFECTIVE, it.effectiveNs(), it.instrument(), it.newSymbol());
            case SymbolChange it -> actionDates(EFFECTIVE, it.effectiveNs(), it.instrument(), it.newSymbol());
            case Alias it -> actionDates(EFFECTIVE, it.effectiveNs(), it.instrument(), it.alias());
            default -> unknownTime(input).stream().map(Input.class::cast);
        };
    }

    private Stream<Input> actionDates(String column, long startNs, @Nullable String... names) {
        LocalDate date = has(column) ? wholeDateOrNull(column) : null;
        return date == null
                ? Stream.empty()
                : Stream.of(names).filter(Objects::nonNull).map(name -> new ActionDate(name, date, startNs));
    }

    /** The preface of an input that was dated for want of a time. */
    default Optional<UnknownTime> unknownTime(Input input) {
        if (has("time")) {
            return Optional.empty();
        }
        return switch (input) {
            case Trade trade -> Optional.of(new UnknownTime(trade.account(), earliestNs(), trade.timeNs()));
            case Delivery delivery -> Optional.of(new UnknownTime(delivery.account(), earliestNs(), delivery.timeNs()));
            case CashMovement cash
            when cash.timeNs() != 0 -> Optional.of(new UnknownTime(cash.account(), earliestNs(), cash.timeNs()));
            default -> Optional.empty();
        };
    }

    /** Whether this row of accounts or positions says that its file or call is the last part of its account's opening. */
    default boolean completesOpening() {
        String word = name("complete", "false");
        return switch (word.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "y" -> true;
            case "false", "no", "n" -> false;
            default -> throw new InvalidInputException("complete '" + word + "' is not true or false");
        };
    }

    default String name(String column, String otherwise) {
        return has(column) ? name(column) : otherwise;
    }

    default long whole(String column, long otherwise) {
        return has(column) ? whole(column) : otherwise;
    }

    /** With the sign of the row's side, if it has one. */
    default Quantity quantity(String column) {
        return Quantity.of(column, Directions.QUANTITY.signed(this, column, count(column)));
    }

    /** Money that is credited, or debited if the row's side says so. */
    default BigDecimal amount(String column) {
        return Directions.CASH.signed(this, column, money(column));
    }

    default Multiplier multiplier(String column) {
        return Multiplier.of(column, count(column));
    }

    default long price(String column, long otherwise) {
        return has(column) ? price(column) : otherwise;
    }

    default <E extends Enum<E>> E choice(String column, E[] choices) {
        String text = name(column);
        for (E choice : choices) {
            if (choice.name().equalsIgnoreCase(text)) {
                return choice;
            }
        }
        String known = Arrays.stream(choices)
                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
        throw new InvalidInputException("%s '%s' is not one of %s".formatted(column, text, known));
    }
}
