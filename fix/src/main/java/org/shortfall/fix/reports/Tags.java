package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import quickfix.FieldConvertError;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * A run of a message's fields, in the order sent. FIX gives a group's members tags of their own, so a field is found
 * wherever it stands, and no dictionary is needed to tell where a group ends. A refusal names the field and its tag.
 */
final class Tags {
    private static final char SOH = '\001';
    private static final int LONGEST_TAG = 9;

    /** Fields that may hold any byte. Each follows the field that gives its length. */
    private static final Set<Integer> DATA =
            Set.of(89, 91, 96, 213, 349, 351, 353, 355, 357, 359, 361, 363, 365, 446, 619, 622, 1185);

    private final int[] tags;
    private final String[] values;
    private final int from;
    private final int to;
    private final Optional<String> flaw;

    private Tags(int[] tags, String[] values, int from, int to, Optional<String> flaw) {
        this.tags = tags;
        this.values = values;
        this.from = from;
        this.to = to;
        this.flaw = flaw;
    }

    /** Reads all that can be read, so that even a malformed report may show whose it is. See {@link #requireWhole}. */
    static Tags parse(String text) {
        int most = 1 + (int) text.chars().filter(c -> c == SOH).count();
        int[] tags = new int[most];
        String[] values = new String[most];
        Optional<String> flaw = Optional.empty();
        int count = 0;
        for (int at = 0, end; at < text.length(); at = end + 1) {
            end = endOfField(text, at);
            int equals = text.indexOf('=', at, end);
            int tag = equals < 0 ? 0 : number(text, at, equals);
            if (tag <= 0) {
                flaw = Optional.of("what follows tag " + (count == 0 ? 0 : tags[count - 1]) + " is not a field");
                continue;
            }
            if (count > 0 && DATA.contains(tag)) {
                int length = number(values[count - 1], 0, values[count - 1].length());
                if (length > 0 && equals + 1 + length < text.length() && text.charAt(equals + 1 + length) == SOH) {
                    end = equals + 1 + length;
                } else if (tag == Field.XML_DATA.tag()) {
                    flaw = Optional.of("XmlDataLen (212) is not the length of " + Field.XML_DATA);
                }
            }
            tags[count] = tag;
            values[count++] = text.substring(equals + 1, end);
        }
        return new Tags(Arrays.copyOf(tags, count), values, 0, count, flaw);
    }

    void requireWhole() {
        if (flaw.isPresent()) {
            throw new InvalidInputException("the message can't be read to its end: " + flaw.get());
        }
    }

    /** Refuses a field that is given two values, since either could be meant. */
    Optional<String> find(Field field) {
        List<String> found = all(field);
        if (found.size() > 1) {
            throw new InvalidInputException("%s is both '%s' and '%s'".formatted(field, found.get(0), found.get(1)));
        }
        return found.isEmpty() ? Optional.empty() : Optional.of(found.getFirst());
    }

    /** The first of these fields that is present. */
    Optional<String> findAny(Field... fields) {
        return Arrays.stream(fields).flatMap(field -> find(field).stream()).findFirst();
    }

    Stream<String> every(Field field) {
        return IntStream.range(from, to)
                .filter(i -> tags[i] == field.tag() && !values[i].isEmpty())
                .mapToObj(i -> values[i]);
    }

    /** The field's first two distinct values. */
    List<String> all(Field field) {
        List<String> found = List.of();
        for (int i = from; i < to; i++) {
            if (tags[i] == field.tag() && !values[i].isEmpty() && !found.contains(values[i])) {
                if (!found.isEmpty()) {
                    return List.of(found.getFirst(), values[i]);
                }
                found = List.of(values[i]);
            }
        }
        return found;
    }

    boolean has(Field field) {
        return !all(field).isEmpty();
    }

    /** The field's first value, or nothing. It never refuses. */
    String first(Field field) {
        return all(field).stream().findFirst().orElse("");
    }

    /** Empty if the field is absent. */
    String text(Field field) {
        return find(field).orElse("");
    }

    String required(Field field) {
        return find(field).orElseThrow(() -> new InvalidInputException(field + " is missing"));
    }

    BigDecimal number(Field field) {
        String text = required(field);
        // An exponent is no part of FIX, and a huge one would make arithmetic slow.
        if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
            throw invalid(field, "a number");
        }
        return Decimals.parseNumber(field.toString(), text);
    }

    Optional<LocalDate> date(Field field) {
        try {
            return find(field).map(text -> LocalDate.parse(text, DateTimeFormatter.BASIC_ISO_DATE));
        } catch (DateTimeException e) {
            throw invalid(field, "a date such as 20270319");
        }
    }

    Optional<Instant> time(Field field) {
        return find(field).map(text -> {
            try {
                // FIX allows a leap second, which Java's times don't have.
                return UtcTimestampConverter.convertToLocalDateTime(text.replace("-23:59:60", "-23:59:59"))
                        .toInstant(ZoneOffset.UTC);
            } catch (FieldConvertError e) {
                throw invalid(field, "a time such as 20270319-14:30:00.250");
            }
        });
    }

    /** A repeating group's entries. Each begins with the same tag, and the last runs to the end of these fields. */
    List<Tags> group(Field count) {
        int first = indexOf(count) + 1;
        if (first > to || text(count).equals("0")) {
            return List.of();
        }
        List<Tags> entries = entriesFrom(first);
        if (entries.size() != number(text(count), 0, text(count).length())) {
            throw invalid(count, "the number of its entries, " + entries.size());
        }
        return entries;
    }

    /** The runs of fields that begin with this one, in whichever groups they stand. */
    List<Tags> from(Field first) {
        return entriesFrom(indexOf(first));
    }

    private List<Tags> entriesFrom(int first) {
        List<Tags> entries = new ArrayList<>();
        for (int start = first, next = first + 1; next <= to; next++) {
            if (next == to || tags[next] == tags[first]) {
                entries.add(new Tags(tags, values, start, next, flaw));
                start = next;
            }
        }
        return entries;
    }

    /** All of the message that these fields are in. */
    Tags message() {
        return new Tags(tags, values, 0, tags.length, flaw);
    }

    /** The fields before the first with this tag. */
    Tags before(Field field) {
        return new Tags(tags, values, from, indexOf(field), flaw);
    }

    InvalidInputException invalid(Field field, String expected) {
        return new InvalidInputException(field + " '" + first(field) + "' is not " + expected);
    }

    private int indexOf(Field field) {
        int at = from;
        while (at < to && tags[at] != field.tag()) {
            at++;
        }
        return at;
    }

    private static int endOfField(String text, int start) {
        int end = text.indexOf(SOH, start);
        return end < 0 ? text.length() : end;
    }

    /** Negative if it is not a count. */
    private static int number(String text, int start, int end) {
        try {
            return end - start > LONGEST_TAG ? -1 : Integer.parseInt(text, start, end, 10);
        } catch (NumberFormatException e) {
            return -1;
        }
    }
}
