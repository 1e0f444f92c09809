package org.shortfall.fix;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import quickfix.FieldConvertError;
import quickfix.FieldMap;
import quickfix.field.converter.UtcTimestampConverter;

/** Reads a message's fields. A refusal names the field and its tag. */
record Tags(FieldMap fields) {
    Optional<String> find(int tag) {
        return fields.getOptionalString(tag).filter(value -> !value.isEmpty());
    }

    /** Empty if the field is absent. */
    String text(int tag) {
        return find(tag).orElse("");
    }

    String required(String name, int tag) {
        return find(tag).orElseThrow(() -> new InvalidInputException(label(name, tag) + " is missing"));
    }

    long price(String name, int tag) {
        return Decimals.parse(label(name, tag), required(name, tag));
    }

    long whole(String name, int tag) {
        BigDecimal value = Decimals.parseNumber(label(name, tag), required(name, tag));
        try {
            return value.longValueExact();
        } catch (ArithmeticException e) {
            throw invalid(name, tag, "a whole number");
        }
    }

    Optional<LocalDate> date(String name, int tag) {
        try {
            return find(tag).map(text -> LocalDate.parse(text, DateTimeFormatter.BASIC_ISO_DATE));
        } catch (DateTimeParseException e) {
            throw invalid(name, tag, "a date such as 20270319");
        }
    }

    Optional<Instant> time(String name, int tag) {
        return find(tag).map(text -> {
            try {
                return UtcTimestampConverter.convertToLocalDateTime(text).toInstant(ZoneOffset.UTC);
            } catch (FieldConvertError e) {
                throw invalid(name, tag, "a time such as 20270319-14:30:00.250");
            }
        });
    }

    InvalidInputException invalid(String name, int tag, String expected) {
        return new InvalidInputException(label(name, tag) + " '" + text(tag) + "' is not " + expected);
    }

    private static String label(String name, int tag) {
        return name + " (" + tag + ")";
    }
}
