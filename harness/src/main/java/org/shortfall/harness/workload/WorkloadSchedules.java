package org.shortfall.harness.workload;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Decimals;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Schedule;
import org.shortfall.model.Schedule.Row;
import org.shortfall.model.Schedule.Target;
import org.shortfall.model.Stated;

/**
 * Fifty house schedules for a fifth of the accounts, if the book has them. Each raises the long and short rates of every stock, and has
 * harsher terms of every kind for forty stocks. One in three also raises every option rate and move, one in five has a concentration
 * add-on for every stock, and one in two has a minimum equity.
 */
public final class WorkloadSchedules {
    private static final int COUNT = 50;
    private static final int ONE_ACCOUNT_IN = 5;
    private static final int EXCEPTIONS = 40;
    private static final long PERCENT = Decimals.ONE / 100;
    private static final HouseRates HARSH = new HouseRates(
            50 * PERCENT, 60 * PERCENT, 35 * PERCENT, 30 * PERCENT, 30 * PERCENT, 10 * PERCENT, 250_000L);

    private final Workload workload;
    private final Map<String, HouseSchedule> byName = new TreeMap<>();

    public WorkloadSchedules(Workload workload) {
        this.workload = workload;
        for (int number = 0; workload.shape().market().schedules() && number < COUNT; number++) {
            byName.put(name(number), schedule(number));
        }
    }

    private static String name(int number) {
        return "SCHEDULE" + number;
    }

    private HouseSchedule schedule(int number) {
        Dice dice = workload.shape().dice("schedules").fork(number);
        Map<Integer, HouseRates> exceptions = new TreeMap<>();
        for (int i = 0; i < EXCEPTIONS; i++) {
            exceptions.put(dice.below(i, workload.instruments().stocks.count()), HARSH);
        }
        Long move = number % 3 == 0 ? (18 + number % 8) * PERCENT : null;
        boolean hasAddon = number % 5 == 0;
        HouseRates ofAll = new HouseRates(
                (30 + number % 11) * PERCENT,
                (35 + number % 7) * PERCENT,
                move == null ? null : 25 * PERCENT,
                move,
                move,
                hasAddon ? 5 * PERCENT : null,
                hasAddon ? 1_000_000L : null);
        return new HouseSchedule(BigDecimal.valueOf(number % 2 * 2_000L), exceptions, Map.of(), Map.of(), ofAll);
    }

    /** A stock's id is its index. */
    public Map<String, HouseSchedule> byName() {
        return byName;
    }

    /** The probes' prices are chosen for the regulatory rates, so they have no schedule. */
    public @Nullable String of(int account) {
        return byName.isEmpty()
                        || account % ONE_ACCOUNT_IN != 0
                        || workload.probes().probeOf(account) >= 0
                ? null
                : name(account / ONE_ACCOUNT_IN % COUNT);
    }

    public Stream<Schedule> inputs() {
        return byName.entrySet().stream().map(each -> {
            List<Row> rows = new ArrayList<>(
                    List.of(new Row(Target.ALL, "", each.getValue().ofAll())));
            each.getValue()
                    .byInstrument()
                    .forEach((stock, rates) -> rows.add(
                            new Row(Target.INSTRUMENT, workload.instruments().name(stock), rates)));
            return new Schedule(each.getKey(), each.getValue().minimumEquity(), rows, Stated.UNDATED);
        });
    }

    /** The inputs that put the chosen accounts on their schedules. */
    public Stream<AccountChange> assignments(IntPredicate chosen, Instant statedAt) {
        return IntStream.range(0, workload.accounts().count())
                .filter(chosen)
                .boxed()
                .flatMap(account -> Stream.ofNullable(of(account))
                        .map(name -> AccountChange.ofSchedule(
                                        workload.accounts().name(account), name)
                                .statedAt(statedAt)));
    }
}
