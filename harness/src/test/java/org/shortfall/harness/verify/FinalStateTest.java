package org.shortfall.harness.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.results.TrafficShare;
import org.shortfall.harness.results.Wrongs;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.FillStream;
import org.shortfall.harness.workload.Holding;
import org.shortfall.harness.workload.OpeningBook;
import org.shortfall.harness.workload.PricePaths;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Source;
import org.shortfall.harness.workload.Valuer;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Account;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;

/** Plays a run into the margin engine, faithfully or not, and sees what the final check makes of the outcome. */
class FinalStateTest {
    private static final BookShape SHAPE = new BookShape(0.003, 5, false);
    private static final Workload WORKLOAD = new Workload(SHAPE);
    private static final Schedule SCHEDULE = new Schedule(5, Day.PEAK, true, 0, 3, List.of(SHAPE.peak()));
    private static final Run RUN = new Run(SHAPE, SCHEDULE, 0);

    @Test
    void findsNothingWrongWhenEveryFillIsAppliedOnce() {
        assertThat(wrongs(List.of(RUN), export(_ -> 1))).isZero();
    }

    @Test
    void findsAnyOneFillLostOrDoubled() {
        for (long victim = 0; victim < 3_000; victim += 97) {
            long chosen = victim;
            assertThat(wrongs(List.of(RUN), export(fill -> fill == chosen ? 0 : 1)))
                    .isOne();
            assertThat(wrongs(List.of(RUN), export(fill -> fill == chosen ? 2 : 1)))
                    .isOne();
        }
    }

    @Test
    void findsAWholeRunLostThoughItLeavesTheHoldingsAlone() {
        assertThat(wrongs(List.of(RUN), export(_ -> 0))).isGreaterThan(100);
    }

    @Test
    void countsEarlierRunsOnTheSameBook() {
        List<Run> both = List.of(RUN, new Run(SHAPE, SCHEDULE, 9_000));
        assertThat(wrongs(both, export(_ -> 2))).isZero();
        assertThat(wrongs(both, export(_ -> 1))).isGreaterThan(100);
    }

    @Test
    void pairsOptionsOfEqualTermsInTheOrderOfTheirDefinitions() {
        Workload workload = new Workload(new BookShape(0.1, 1, false));
        WorkloadInstruments instruments = workload.instruments();
        List<String> names = IntStream.range(0, instruments.count())
                .mapToObj(instruments::name)
                .toList();
        Margin inOrder = new Valuer(workload, instruments::openingCents, names).value(226, BigDecimal.ZERO);
        Margin reversed = new Valuer(workload, instruments::openingCents, names.reversed()).value(226, BigDecimal.ZERO);

        assertThat(inOrder).isEqualTo(new Valuer(workload, instruments::openingCents).value(226, BigDecimal.ZERO));
        assertThat(reversed.equity()).isEqualTo(inOrder.equity());
        assertThat(reversed.requirement()).isNotEqualTo(inOrder.requirement());
    }

    @Test
    void findsAnAccountMissing() {
        assertThat(wrongs(List.of(RUN), export(_ -> 1).subList(1, SHAPE.accounts())))
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"CRASH, 251, true, 0", "CRASH, 240, true, 1", "CRASH, 251, false, 1", "PEAK, 251, true, 1"})
    void aSuspectFillIsRightOnlyInAnOptionInACrashThatRanLate(Day day, long waitMs, boolean isOption, long wrong) {
        Schedule schedule = new Schedule(5, day, true, 0, 3, List.of(SHAPE.peak()));
        Run run = new Run(SHAPE, schedule, 0);
        Meter meter = Meter.of(schedule);
        long crashNs = schedule.eventS() * Schedule.NS_PER_S;
        meter.time(Measure.FILL_TO_ANSWER, 0, crashNs);
        meter.time(Measure.FILL_TO_ANSWER, crashNs, crashNs + waitMs * 1_000_000);
        Results results = Results.of(run, new TrafficShare("a", 1, 1), meter, List.of(), Map.of());
        WorkloadInstruments instruments = WORKLOAD.instruments();
        int instrument = IntStream.range(0, instruments.count())
                .filter(each -> instruments.name(each).contains("-P") == isOption)
                .findFirst()
                .orElseThrow();
        Reason reason = Reason.of(Reason.Cause.SUSPECT_FILL).withInstrument(instruments.name(instrument));
        List<Answer> export = new ArrayList<>(export(schedule, _ -> 1));
        Answer sound = export.getFirst();
        Margin flagged = new Margin(sound.margin().equity(), sound.margin().requirement(), true, false)
                .withReasons(List.of(reason));
        export.set(0, new Answer(sound.account(), flagged, sound.tag(), 0, false));
        Wrongs wrongs = new Wrongs();

        new FinalState(WORKLOAD, List.of(run), List.of(), results.wasLateAtItsEvent()).compare("a", export, wrongs);

        assertThat(wrongs.count()).isEqualTo(wrong);
    }

    private static long wrongs(List<Run> runs, List<Answer> export) {
        Wrongs wrongs = new Wrongs();
        new FinalState(WORKLOAD, runs, List.of(), false).compare("a", export, wrongs);
        return wrongs.count();
    }

    private static List<Answer> export(LongToIntFunction timesApplied) {
        return export(SCHEDULE, timesApplied);
    }

    private static List<Answer> export(Schedule schedule, LongToIntFunction timesApplied) {
        Book book = openingBookAtClosingMarks(schedule);
        long fills = 0;
        for (Source source : Source.all()) {
            for (FillStream fill = WORKLOAD.fills(schedule, source); fill.next(); ) {
                for (int left = timesApplied.applyAsInt(fills++); left > 0; left--) {
                    book.fill(
                            fill.account(),
                            fill.book(),
                            fill.instrument(),
                            fill.quantity() * Quantity.ONE,
                            fill.priceCents() * WorkloadInstruments.CENT);
                }
            }
        }
        return IntStream.range(0, SHAPE.accounts())
                .mapToObj(a ->
                        new Answer(WORKLOAD.accounts().name(a), book.value(a).margin(), new Tag(1, 1, 1), 0, false))
                .toList();
    }

    private static Book openingBookAtClosingMarks(Schedule schedule) {
        PricePaths prices = WORKLOAD.prices(schedule);
        Valuer closing = new Valuer(WORKLOAD, instrument -> prices.cents(instrument, schedule.closingNs()));
        Book book = new Book();
        book.activate(Version.CURRENT);
        for (int i = 0; i < SHAPE.instruments(); i++) {
            book.defineInstrument(
                    i, closing.listing(i).terms(), closing.listing(i).mark());
        }
        int[] options = IntStream.range(0, SHAPE.instruments())
                .filter(i -> closing.listing(i).terms().kind().isOption())
                .toArray();
        book.setVectors(options, IntStream.of(options).mapToObj(closing::vector).toArray(RiskVector[]::new));
        List<Account> accounts = new OpeningBook(WORKLOAD).accounts();
        for (int a = 0; a < accounts.size(); a++) {
            book.defineAccount(a, accounts.get(a).method());
            book.addCash(a, Terms.USD, accounts.get(a).cash());
            for (Holding held : WORKLOAD.positions().of(a)) {
                book.open(a, held.book(), held.instrument(), held.quantity() * Quantity.ONE);
                book.addCash(a, Terms.USD, closing.carriedValue(held).negate());
            }
        }
        return book;
    }
}
