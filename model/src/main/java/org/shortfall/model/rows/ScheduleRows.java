package org.shortfall.model.rows;

import static org.shortfall.model.rows.Inputs.stated;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.HouseRates;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Schedule;
import org.shortfall.model.Schedule.Row;
import org.shortfall.model.Schedule.Target;
import org.shortfall.model.ScheduleNames;
import org.shortfall.model.Stated;

/** Gathers the rows of a file or a request into whole schedules. */
public final class ScheduleRows {
    public static final Layout LAYOUT = new Layout() {
        @Override
        public List<String> required() {
            return List.of("schedule");
        }

        @Override
        public List<String> optional() {
            return List.of(("instrument class label long_rate short_rate option_rate move_down move_up"
                            + " addon_rate addon_above minimum_equity stated_at")
                    .split(" "));
        }

        @Override
        public String toString() {
            return "schedules";
        }
    };

    private final Map<String, Draft> drafts = new LinkedHashMap<>();
    private final ScheduleNames spellings = new ScheduleNames();

    private static final class Draft {
        final Map<String, Row> rows = new LinkedHashMap<>();

        @Nullable
        BigDecimal minimumEquity;

        @Nullable
        Long statedAtNs;
    }

    /** Returns the name of the row's schedule. Throws {@link InvalidInputException} for a row that is malformed, or contradicts an earlier one. */
    public String add(Fields fields) {
        String name = new Schedule(fields.name("schedule"), List.of()).name();
        if (!drafts.containsKey(name)) {
            spellings.requireNew(name);
            spellings.add(name);
        }
        Draft draft = drafts.computeIfAbsent(name, _ -> new Draft());
        Row row = rowOf(fields);
        if (!row.rates().equals(HouseRates.NONE)
                && !draft.rows.computeIfAbsent(row.describe(), _ -> row).equals(row)) {
            throw new InvalidInputException(
                    "an earlier row of schedule %s is for %s too".formatted(name, row.describe()));
        }
        draft.minimumEquity = agreed(
                "minimum_equity",
                draft.minimumEquity,
                stated(
                        fields,
                        "minimum_equity",
                        column -> Limits.amount(column, fields.money(column)).stripTrailingZeros()));
        draft.statedAtNs =
                agreed(Stated.COLUMN, draft.statedAtNs, stated(fields, Stated.COLUMN, _ -> fields.statedAtNs()));
        return name;
    }

    public List<Schedule> schedules() {
        List<Schedule> all = new ArrayList<>();
        drafts.forEach((name, draft) -> all.add(new Schedule(
                name,
                Objects.requireNonNullElse(draft.minimumEquity, BigDecimal.ZERO),
                List.copyOf(draft.rows.values()),
                Objects.requireNonNullElse(draft.statedAtNs, Stated.UNDATED))));
        return all;
    }

    private static Row rowOf(Fields fields) {
        List<Target> targets = Stream.of(Target.INSTRUMENT, Target.CLASS, Target.LABEL)
                .filter(target -> fields.has(target.label()))
                .toList();
        if (targets.size() > 1) {
            throw new InvalidInputException("a row may name only one of instrument, class and label");
        }
        Function<String, Long> rate = column -> fields.rate(column, 0);
        HouseRates rates = new HouseRates(
                stated(fields, "long_rate", rate),
                stated(fields, "short_rate", rate),
                stated(fields, "option_rate", rate),
                stated(fields, "move_down", rate),
                stated(fields, "move_up", rate),
                stated(fields, "addon_rate", rate),
                stated(fields, "addon_above", column -> wholeDollars(column, fields.money(column))));
        if (targets.isEmpty() && rates.equals(HouseRates.NONE) && !fields.has("minimum_equity")) {
            throw new InvalidInputException(
                    "it states no term. For a schedule that raises nothing, state a minimum_equity of 0");
        } else if (targets.isEmpty()) {
            return new Row(Target.ALL, "", rates);
        }
        Row row = new Row(targets.getFirst(), fields.name(targets.getFirst().label()), rates);
        if (rates.equals(HouseRates.NONE)) {
            throw new InvalidInputException("it states no rate for " + row.describe());
        }
        return row;
    }

    private static long wholeDollars(String column, BigDecimal amount) {
        try {
            return amount.longValueExact();
        } catch (ArithmeticException _) {
            throw new InvalidInputException(column + " is not a whole number of dollars, or is too large");
        }
    }

    /** For a value of the whole schedule, which any of its rows may state. */
    private static <T> @Nullable T agreed(String column, @Nullable T earlier, @Nullable T stated) {
        if (earlier != null && stated != null && !earlier.equals(stated)) {
            throw new InvalidInputException(column + " differs from that of an earlier row of the schedule");
        }
        return stated == null ? earlier : stated;
    }
}
