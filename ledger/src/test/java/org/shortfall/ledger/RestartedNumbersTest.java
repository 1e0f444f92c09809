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
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.StatedTime;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Fill;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.UnknownTime;
import org.shortfall.protocol.Original;

class RestartedNumbersTest {
    enum Seen {
        SAVED,
        DUPLICATE,
        /** A duplicate with a reason, which flags its account. */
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
    void theSameFiguresOnAnotherDayAreADoubtedDuplicate() {
        assertThat(List.of(fill(TUESDAY_NS), cash(TUESDAY_NS))).containsOnly(DOUBTED);
        assertThat(rig.margin("A").incomplete()).isTrue();
        assertThat(Identities.isRepeatOf(new Original.Saved(7, MONDAY_NS), 7, new StatedTime(TUESDAY_NS, List.of())))
                .isFalse();
    }

    @Test
    void theSameFiguresTenMinutesLaterAreADoubtedDuplicate() {
        long laterNs = MONDAY_NS + Duration.ofMinutes(10).toNanos();

        assertThat(List.of(fill(laterNs), cash(laterNs))).containsOnly(DOUBTED);
    }

    @Test
    @ExpectedToFail(
            value = "Numbers that start again within five minutes look like copies that were dated as they were sent",
            withExceptions = AssertionError.class)
    void theSameFiguresAMinuteLaterAreADoubtedDuplicate() {
        assertThat(fill(MONDAY_NS + Duration.ofMinutes(1).toNanos())).isEqualTo(DOUBTED);
    }

    @Test
    void aDismissalDoesNotCoverTheNextDaysFill() {
        assertThat(fill(TUESDAY_NS)).isEqualTo(DOUBTED);
        rig.apply(new Dismissal("A", rig.ledger.applied().position(), "ann", "booked anew"));
        assertThat(rig.margin("A").incomplete()).isFalse();

        assertThat(fill(TUESDAY_NS + Duration.ofDays(1).toNanos())).isEqualTo(DOUBTED);
    }

    @Test
    void aCopyThatWasDatedAsItWasSentIsARepeat() {
        long laterNs = MONDAY_NS + Duration.ofMinutes(5).toNanos();
        assertThat(List.of(fill(laterNs), cash(laterNs), cash(0))).containsOnly(DUPLICATE);
    }

    @Test
    void aRowThatHadNoTimeIsARepeatOnAnyDay() {
        rig.apply(new UnknownTime("A", 0, TUESDAY_NS));
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);
        assertThat(fill(TUESDAY_NS)).isEqualTo(DUPLICATE);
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
        "40, -1, 9, , DUPLICATE"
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
        assertThat(receipt.outcomes()).containsExactly(Outcome.DUPLICATE);
        if (receipt.reasons().isEmpty()) {
            return DUPLICATE;
        }
        assertThat(rig.margin("A").reasons()).map(Reason::cause).contains(Reason.Cause.UNCHECKED_REPEAT);
        return DOUBTED;
    }
}
