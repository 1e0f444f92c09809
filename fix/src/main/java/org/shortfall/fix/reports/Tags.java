package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import quickfix.FieldConvertError;

/**
 * A run of a message's fields, in the order sent. FIX gives a group's members tags of their own, so a field is found
 * wherever it stands, and no dictionary is needed to tell where a group ends. A refusal names the field and its tag.
 */
final class Tags {
    private static final Pattern NOTHING = Pattern.compile("[-0. ]*");

    private final FieldTable fields;
    private final int from;
    private final int to;

    private Tags(FieldTable fields, int from, int to) {
        this.fields = fields;
        this.from = from;
        this.to = to;
    }

    /** Reads all that can be read, so that even a malformed report may show whose it is. See {@link #requireWhole}. */
    static Tags parse(String text) {
        return parse(text, new FieldTable());
    }

    /** The same, in a table that is used again. The result is good until the table's next use. */
    static Tags parse(String text, FieldTable table) {
        table.read(text);
        return of(table);
    }

    private static Tags of(FieldTable fields) {
        return new Tags(fields, 0, fields.count());
    }

    void requireWhole() {
        if (fields.flaw() != null) {
            throw new InvalidInputException("the message can't be read to its end: " + fields.flaw());
        }
    }

    /** Refuses a field that is given two values, since either could be meant. */
    Optional<String> find(Field field) {
        String value = text(field);
        return value.isEmpty() ? Optional.empty() : Optional.of(value);
    }

    /** The first of these fields that is present. */
    Optional<String> findAny(Field... wanted) {
        return Arrays.stream(wanted).flatMap(field -> find(field).stream()).findFirst();
    }

    Stream<String> every(Field field) {
        return IntStream.iterate(
                        fields.next(field.tag(), from, to), at -> at >= 0, at -> fields.next(field.tag(), at + 1, to))
                .mapToObj(at -> field.read(fields.value(at)));
    }

    boolean has(Field field) {
        return fields.next(field.tag(), from, to) >= 0;
    }

    /** Whether it has a value other than zero, which senders that fill every field give for none. It never refuses. */
    boolean states(Field field) {
        return has(field)
                && every(field).anyMatch(value -> !NOTHING.matcher(value).matches());
    }

    /** The field's first value, or nothing. It never refuses. */
    String first(Field field) {
        int at = fields.next(field.tag(), from, to);
        return at < 0 ? "" : field.read(fields.value(at));
    }

    /** Empty if the field is absent. */
    String text(Field field) {
        int at = fields.next(field.tag(), from, to);
        if (at < 0) {
            return "";
        }
        String value = field.read(fields.value(at));
        if (fields.mayRepeat(field.tag())) {
            requireOnly(field, value, at);
        }
        return value;
    }

    private void requireOnly(Field field, String value, int first) {
        for (int at = first; at >= 0; at = fields.next(field.tag(), at + 1, to)) {
            if (at != first && !field.read(fields.value(at)).equals(value)) {
                throw new InvalidInputException("%s is both '%s' and '%s'".formatted(field, value, fields.value(at)));
            }
        }
    }

    String required(Field field) {
        String value = text(field);
        if (value.isEmpty()) {
            throw new InvalidInputException(field + " is missing");
        }
        return value;
    }

    /** The text of the fields with these tags, as they were sent. */
    String only(IntPredicate tags) {
        return fields.only(tags, from, to);
    }

    /** A copy in which each value of these fields is changed. */
    Tags with(Map<Field, UnaryOperator<String>> changes) {
        Map<Integer, UnaryOperator<String>> byTag = new HashMap<>();
        changes.forEach((field, change) -> byTag.put(field.tag(), change));
        StringBuilder text = new StringBuilder();
        for (int place = from; place < to; place++) {
            int tag = fields.tag(place);
            UnaryOperator<String> change = byTag.get(tag);
            text.append(
                    change == null || fields.value(place).isBlank()
                            ? fields.only(_ -> true, place, place + 1)
                            : tag + "=" + change.apply(fields.value(place)) + '\001');
        }
        return parse(text.toString());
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
            return find(field).map(FixTimes::date);
        } catch (DateTimeException e) {
            throw invalid(field, "a date such as 20270319");
        }
    }

    Optional<Instant> time(Field field) {
        String text = text(field);
        try {
            return text.isEmpty() ? Optional.empty() : Optional.of(FixTimes.time(text));
        } catch (FieldConvertError e) {
            throw invalid(field, "a time such as 20270319-14:30:00.250");
        }
    }

    /**
     * A repeating group's entries. Each begins with the same tag, and the last runs to the end of these fields. FIX has that
     * be {@code leader}. Where it is another, an entry with no leader may have left its own in the entry before.
     */
    List<Tags> group(Field count, Field leader) {
        int first = indexOf(count) + 1;
        if (first > to || text(count).equals("0")) {
            return List.of();
        }
        List<Tags> entries = entriesFrom(first);
        if (entries.size() != FieldTable.count(text(count))) {
            throw invalid(count, "the number of its entries, " + entries.size());
        }
        long led = entries.stream().filter(entry -> entry.has(leader)).count();
        if (led > 0 && led < entries.size() && fields.tag(first) != leader.tag()) {
            throw new InvalidInputException("an entry of " + count + " does not begin with " + leader);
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
            if (next == to || fields.tag(next) == fields.tag(first)) {
                entries.add(new Tags(fields, start, next));
                start = next;
            }
        }
        return entries;
    }

    /** All of the message that these fields are in. */
    Tags message() {
        return of(fields);
    }

    /** The fields before the first with this tag. */
    Tags before(Field field) {
        return new Tags(fields, from, indexOf(field));
    }

    InvalidInputException invalid(Field field, String expected) {
        return new InvalidInputException(field + " '" + first(field) + "' is not " + expected);
    }

    private int indexOf(Field field) {
        int at = from;
        while (at < to && fields.tag(at) != field.tag()) {
            at++;
        }
        return at;
    }
}
