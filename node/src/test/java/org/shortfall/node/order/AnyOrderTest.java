package org.shortfall.node.order;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A broker's week is delivered to two shards in random orders, with repeats, outages and restores. Every account must end with
 * the figures that {@link Model} gives for the inputs in the order of their own times, unless it is flagged or an input of its
 * own was refused with a cause. In the manual's order nobody is flagged, and nothing is refused.
 */
class AnyOrderTest {
    private static final long FIRST = Long.getLong("order.first", 0);
    private static final int SEEDS = Integer.getInteger("order.seeds", 300);

    private static final int SHUFFLES = 3;

    record Failure(String shape, String report) {}

    record Results(List<Verdict.Kind> shuffledAccounts, List<Failure> failures) {}

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void everyAccountEndsRightOrSaysThatItMayNotBe(boolean isWide, boolean datesAmendments) {
        List<Week.Trait> traits = datesAmendments ? List.of() : List.of(Week.Trait.UNDATED_AMENDMENTS);
        List<Results> results = LongStream.range(FIRST, FIRST + SEEDS)
                .map(seed -> isWide ? ~seed : seed)
                .parallel()
                .mapToObj(seed -> run(seed, traits))
                .toList();
        Map<Verdict.Kind, Long> accounts = results.stream()
                .flatMap(seed -> seed.shuffledAccounts.stream())
                .collect(groupingBy(kind -> kind, TreeMap::new, counting()));
        List<Failure> failures =
                results.stream().flatMap(seed -> seed.failures.stream()).toList();
        System.out.printf(
                "%d seeds, %d failing runs. Accounts of shuffled weeks: %s%n", SEEDS, failures.size(), accounts);

        String unexpected =
                failures.stream().collect(groupingBy(Failure::shape, TreeMap::new, toList())).values().stream()
                        .sorted(Comparator.comparingInt(alike -> -alike.size()))
                        .map(alike -> alike.size() + " x " + alike.getFirst().report)
                        .collect(joining("\n"));
        assertThat(unexpected).withFailMessage("%n%s", unexpected).isEmpty();
        // One seed that is run again may well have most of its accounts flagged.
        if (SEEDS > 1) {
            assertThat(accounts.getOrDefault(Verdict.Kind.RIGHT, 0L))
                    .as("accounts that ended unflagged, and were compared")
                    .isGreaterThan((long) SEEDS * SHUFFLES * Firm.ACCOUNTS.size() / 2);
        }
    }

    static Results run(long seed) {
        return run(seed, List.of());
    }

    private static Results run(long seed, List<Week.Trait> traits) {
        RandomWeeks weeks = new RandomWeeks(seed);
        Results results = new Results(new ArrayList<>(), new ArrayList<>());
        Week week = weeks.week.with(traits);
        try {
            Run inOrder = new Run(week);
            shrinkAnyFailure(seed, week, Verdict.inManualOrder(inOrder), results);
            for (int i = results.failures.isEmpty() ? SHUFFLES : 0; i > 0; i--) {
                week = weeks.shuffled().with(traits);
                List<Verdict> verdicts = Verdict.of(new Run(week), inOrder);
                verdicts.forEach(verdict -> results.shuffledAccounts.add(verdict.kind()));
                shrinkAnyFailure(seed, week, verdicts, results);
            }
        } catch (RuntimeException | AssertionError e) {
            shrinkAnyFailure(seed, week, List.of(Verdict.thrown(e)), results);
        }
        return results;
    }

    private static void shrinkAnyFailure(long seed, Week week, List<Verdict> verdicts, Results results) {
        verdicts.stream().filter(verdict -> verdict.kind().fails()).findFirst().ifPresent(verdict -> {
            Shrinker smallest = new Shrinker(week, verdict);
            results.failures.add(new Failure(smallest.shape(), "Seed " + seed + ": " + smallest.report()));
        });
    }
}
