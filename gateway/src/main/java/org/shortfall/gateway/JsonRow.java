package org.shortfall.gateway;

import com.ethlo.time.ITU;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Times;
import org.shortfall.model.TradeDays;
import org.shortfall.model.Validator;
import org.shortfall.model.rows.Fields;

/** A JSON object's fields, as the text that was sent, so that no number passes through a double. */
record JsonRow(Map<String, String> texts, OptionalLong agreedNs) implements Fields {
    static long parseWhole(String what, String text) {
        try {
            return Decimals.parseNumber(what, text).longValueExact();
        } catch (ArithmeticException e) {
            throw new InvalidInputException(what + " '" + text + "' is not a whole number of at most 18 digits");
        }
    }

    @Override
    public boolean has(String column) {
        return !text(column).isEmpty();
    }

    @Override
    public String name(String column) {
        return Validator.name(column, required(column));
    }

    @Override
    public long whole(String column) {
        return parseWhole(column, required(column));
    }

    @Override
    public BigDecimal count(String column) {
        return money(column);
    }

    @Override
    public long price(String column) {
        return Decimals.parse(column, required(column));
    }

    @Override
    public long rate(String column, long otherwise) {
        return price(column, otherwise);
    }

    @Override
    public BigDecimal money(String column) {
        return Decimals.parseNumber(column, required(column));
    }

    @Override
    public @Nullable LocalDate dateOrNull(String column) {
        return has(column) ? parseDate(column, required(column)) : null;
    }

    @Override
    public long timeNsOrNoon(String column) {
        return required(column).contains(":") ? timeNs(column) : Fields.super.timeNsOrNoon(column);
    }

    @Override
    public long timeNsOrStart(String column) {
        OffsetDateTime start = startOfDateOrNull(column);
        return start == null ? timeNs(column) : Times.toNs(start.toInstant());
    }

    @Override
    public @Nullable LocalDate wholeDateOrNull(String column) {
        OffsetDateTime time = Objects.requireNonNullElseGet(
                startOfDateOrNull(column), () -> parseOffsetTime(column, required(column)));
        return time.toLocalTime().equals(LocalTime.MIDNIGHT) ? time.toLocalDate() : null;
    }

    /** A date alone means its end. */
    long cutOffNs(String column) {
        OffsetDateTime start = startOfDateOrNull(column);
        return Times.toNs(
                start == null
                        ? TradeDays.cutOffAt(
                                parseOffsetTime(column, required(column)).toZonedDateTime())
                        : TradeDays.cutOffOf(start.toLocalDate(), start.getOffset()));
    }

    /** Null if the column holds a time. A date is in UTC unless an offset follows it, as in 2027-03-19-04:00. */
    private @Nullable OffsetDateTime startOfDateOrNull(String column) {
        try {
            TemporalAccessor date = DateTimeFormatter.ISO_DATE.parse(required(column));
            return LocalDate.from(date)
                    .atStartOfDay()
                    .atOffset(Objects.requireNonNullElse(date.query(TemporalQueries.offset()), ZoneOffset.UTC));
        } catch (DateTimeParseException _) {
            return null;
        }
    }

    static LocalDate parseDate(String column, String text) {
        try {
            return LocalDate.parse(text);
        } catch (DateTimeParseException e) {
            throw new InvalidInputException(column + " '" + text + "' is not a date such as 2027-03-19");
        }
    }

    @Override
    public long timeNsOrNow(String column) {
        return has(column) ? timeNs(column) : nowNs();
    }

    @Override
    public long nowNs() {
        return agreedNs.orElseThrow(() -> HttpFailure.busy(
                "this input needs the present time, and no peer's clock has confirmed this node's: use another site"));
    }

    long timeNs(String column) {
        return parseTime(column, required(column));
    }

    static long parseTime(String column, String text) {
        return Times.toNs(parseOffsetTime(column, text).toInstant());
    }

    private static OffsetDateTime parseOffsetTime(String column, String text) {
        try {
            // RFC 3339 gives -00:00 to a time in UTC whose local offset is not known, which the parser refuses.
            return ITU.parseDateTime(text.endsWith("-00:00") ? text.replace("-00:00", "Z") : text);
        } catch (DateTimeException e) {
            throw new InvalidInputException(
                    column + " '" + text + "' is not an RFC 3339 time such as 2027-03-19T14:30:00.25Z");
        }
    }

    boolean flag(String column) {
        return switch (name(column, "false")) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new InvalidInputException(column + " must be true or false");
        };
    }

    private String required(String column) {
        if (!has(column)) {
            throw new InvalidInputException(column + " is missing");
        }
        return Limits.name(column, text(column));
    }

    /** Spaces around a value are dropped, as they are in a file, so that both name the same things. */
    private String text(String column) {
        return Validator.trimmed(texts.getOrDefault(column, ""));
    }
}
