package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.ledger.RestartedNumbersTest.Seen.DOUBTED;
import static org.shortfall.ledger.RestartedNumbersTest.Seen.DUPLICATE;
import static org.shortfall.ledger.RestartedNumbersTest.Seen.SAVED;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalTime;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.StatedTime;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Fill;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.Version;
import org.shortfall.protocol.Original;
import org.shortfall.protocol.Records;

class RestartedNumbersTest {
    enum Seen {
        SAVED,
        DUPLICATE,
        /** A possible copy, which flags its account. It is a conflict, or a duplicate with a reason before version 8. */
        DOUBTED
    }

    private static final long MONDAY_NS = Duration.ofDays(20_000).toNanos();
    private static final long TUESDAY_NS = MONDAY_NS + Duration.ofDays(1).toNanos();

    private Rig rig = new Rig(1, 1);

    @BeforeEach
    void saveMondays() {
        rig.apply(stock("X", 1), account("A", 0));
        assertThat(fill(MONDAY_NS)).isEqualTo(SAVED);
        assertThat(cash(MONDAY_NS)).isEqualTo(SAVED);
    }

    @Test
    void theSameFiguresOnAnotherDayAreDoubted() {
        assertThat(List.of(fill(TUESDAY_NS), cash(TUESDAY_NS))).containsOnly(DOUBTED);
        assertThat(rig.margin("A").incomplete()).isTrue();
        assertThat(Identities.isRepeatOf(
                        new Original.Saved(7, MONDAY_NS),
                        7,
                        new StatedTime(TUESDAY_NS, List.of(), StatedTime.Rule.EXACT)))
                .isFalse();
    }

    @Test
    void aNewFillWithAnOldNumberAndTheSameFiguresIsNoDuplicate() {
        assertThat(rig.apply(new Fill("venue", 1, "A", "", "X", 1, ONE, TUESDAY_NS))
                        .outcomes())
                .doesNotContain(Outcome.DUPLICATE);
    }

    @Test
    void theSameFiguresTenMinutesLaterAreDoubted() {
        long laterNs = MONDAY_NS + Duration.ofMinutes(10).toNanos();

        assertThat(List.of(fill(laterNs), cash(laterNs))).containsOnly(DOUBTED);
    }

    @Test
    void theSameFiguresAMinuteLaterAreDoubted() {
        assertThat(fill(MONDAY_NS + Duration.ofMinutes(1).toNanos())).isEqualTo(DOUBTED);
    }

    @Test
    void aDismissalDoesNotCoverTheNextDaysFill() {
        assertThat(fill(TUESDAY_NS)).isEqualTo(DOUBTED);
        rig.apply(new Dismissal("A", rig.ledger.applied().position(), "ann", "booked anew"));
        assertThat(rig.margin("A").incomplete()).isFalse();

        assertThat(fill(TUESDAY_NS + Duration.ofDays(1).toNanos())).isEqualTo(DOUBTED);
    }

    @ParameterizedTest
    @CsvSource({
        "09:30:17.123456789, 09:30:17.123456, DUPLICATE",
        "09:30:17.123456789, 09:30:17.123, DUPLICATE",
        "09:30:17.923, 09:30:18, DUPLICATE",
        "09:30:47.123, 09:30, DUPLICATE",
        "09:30, 09:30:47.123, DUPLICATE",
        "09:30:17.123, 09:30:17.124, DOUBTED",
        "09:30:17.123, 09:30:18, DOUBTED",
        "09:30:17, 09:30:18, DOUBTED",
        "09:30:17, 09:31, DOUBTED"
    })
    void timesAreComparedAtTheCoarserPrecision(LocalTime first, LocalTime second, Seen outcome) {
        start(Version.CURRENT);
        long firstNs = MONDAY_NS + first.toNanoOfDay();
        long secondNs = MONDAY_NS + second.toNanoOfDay();

        assertThat(List.of(fill(firstNs), cash(firstNs))).containsOnly(SAVED);
        assertThat(List.of(fill(secondNs), cash(secondNs))).containsOnly(outcome);
    }

    @ParameterizedTest
    @CsvSource({"V5, DUPLICATE", "V6, DOUBTED", "V7, DOUBTED", "V8, DOUBTED"})
    void aRepeatWithNoTimeOrOneOfItsSendingMayBeNew(Version version, Seen outcome) {
        start(version);
        assertThat(List.of(fill(MONDAY_NS), cash(MONDAY_NS))).containsOnly(SAVED);
        rig.apply(new UnknownTime("A", 0, TUESDAY_NS));
        rig = Rig.restored(rig.snapshot().chunks, 1, 2);
        long laterNs = MONDAY_NS + Duration.ofMinutes(5).toNanos();

        assertThat(List.of(fill(TUESDAY_NS), cash(0), fill(laterNs), cash(laterNs)))
                .containsOnly(outcome);
    }

    @Test
    @ExpectedToFail(
            value = "Without a time, a resend looks like a new fill under an old number",
            withExceptions = AssertionError.class)
    void aResentRowWithNoTimeRaisesNoFlag() {
        start(Version.CURRENT);
        assertThat(both(9, -1)).containsOnly(SAVED);

        assertThat(both(10, -1)).containsOnly(DUPLICATE);
    }

    @ParameterizedTest
    @CsvSource({"V5, DUPLICATE", "V6, DOUBTED", "V7, DOUBTED", "V8, DOUBTED"})
    void soMayAnExerciseOfAnotherDay(Version version, Seen outcome) {
        start(version);
        rig.apply(Instrument.option("C", Kind.CALL, ONE, "X", ONE), new OpeningPosition("A", "", "C", 2));
        LongFunction<Seen> exercise =
                timeNs -> seen(rig.apply(Delivery.exercise("occ", 1, "A", "", "C", Quantity.of(1), timeNs)));

        assertThat(exercise.apply(MONDAY_NS)).isEqualTo(SAVED);
        assertThat(exercise.apply(MONDAY_NS)).isEqualTo(DUPLICATE);
        assertThat(exercise.apply(TUESDAY_NS)).isEqualTo(outcome);
    }

    @Test
    void aResentRequestOrAForeignOpeningBalanceIsACopyThoughItHasNoTime() {
        CashMovement opening = new CashMovement("bank", 1, "A", BigDecimal.TEN, "EUR", 0, CashMovement.Purpose.OPENING);
        Records wires = new Records(
                77,
                List.of(
                        new CashMovement("bank", 2, "A", BigDecimal.TEN, "USD"),
                        new CashMovement("bank", 3, "A", BigDecimal.TEN, "EUR")));
        rig.apply(Inputs.currency("EUR", 2), opening);
        rig.apply(wires);

        assertThat(seen(rig.apply(opening))).isEqualTo(DUPLICATE);
        assertThat(rig.apply(wires).reasons()).isEmpty();
        assertThat(rig.margin("A").incomplete()).isFalse();
        assertThat(wires.inputs()).map(wire -> seen(rig.apply(wire))).containsOnly(DOUBTED);
    }

    private void start(Version version) {
        rig = new Rig(1, 1, version);
        rig.apply(stock("X", 1), account("A", 0));
    }

    @Test
    void anotherRowWithNoTimeDoesNotHideAStatedOne() {
        rig.apply(new UnknownTime("A", 0, TUESDAY_NS - 1));
        assertThat(List.of(fill(TUESDAY_NS), cash(TUESDAY_NS))).containsOnly(DOUBTED);
    }

    /** Each row has hours since Monday began: its time, and the start of its date if it had no time, or -1 if no date either. */
    @ParameterizedTest
    @CsvSource({
        "16, 0, 40, 24, DOUBTED",
        "16, 0, 24, 24, DOUBTED",
        "9, 0, 16, 0, DUPLICATE",
        "16, 0, 9, , DUPLICATE",
        "9, , 16, 0, DUPLICATE",
        "16, 0, 33, , DOUBTED",
        "9, , 40, 24, DOUBTED",
        "20, 24, 40, 24, DUPLICATE",
        "40, -1, 9, , DOUBTED",
        "9, -1, 40, , DOUBTED",
        "9, -1, 10, -1, DOUBTED",
        "16, 0, 23, , DUPLICATE"
    })
    void aDateAloneIsComparedAsADate(int hour, Integer date, int nextHour, Integer nextDate, Seen outcome) {
        rig = new Rig(1, 1);
        rig.apply(stock("X", 1), account("A", 0));
        assertThat(both(hour, date)).containsOnly(SAVED);
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);
        assertThat(both(nextHour, nextDate)).containsOnly(outcome);
    }

    @Test
    void aFileOfManyDatesCanBeLoadedAgain() {
        rig = new Rig(1, 1);
        rig.apply(stock("X", 1), account("A", 0));
        assertThat(both(9, 0)).containsOnly(SAVED);
        for (int day = 1; day < 100; day++) {
            rig.apply(new UnknownTime("A", atNs(24 * day), atNs(24 * day + 16)));
        }
        assertThat(both(16, 0)).containsOnly(DUPLICATE);
    }

    private List<Seen> both(int hour, Integer date) {
        if (date != null) {
            rig.apply(new UnknownTime("A", date < 0 ? 0 : atNs(date), atNs(hour)));
        }
        return List.of(fill(atNs(hour)), cash(atNs(hour)));
    }

    private static long atNs(int hour) {
        return MONDAY_NS + Duration.ofHours(hour).toNanos();
    }

    private Seen fill(long timeNs) {
        return seen(rig.apply(Inputs.fills(List.of(new Fill("venue", 1, "A", "", "X", 1, ONE, timeNs)))));
    }

    private Seen cash(long timeNs) {
        return seen(rig.apply(new CashMovement("venue", 2, "A", BigDecimal.TEN, "USD", timeNs)));
    }

    private Seen seen(Applied receipt) {
        if (receipt.outcomes().getFirst() == Outcome.SAVED) {
            return SAVED;
        }
        if (receipt.reasons().isEmpty()) {
            assertThat(receipt.outcomes()).containsExactly(Outcome.DUPLICATE);
            return DUPLICATE;
        }
        assertThat(receipt.outcomes())
                .containsExactly(rig.ledger.version().has(Version.V8) ? Outcome.CONFLICT : Outcome.DUPLICATE);
        assertThat(rig.margin("A").reasons()).map(Reason::cause).contains(Reason.Cause.UNCHECKED_REPEAT);
        return DOUBTED;
    }
}
