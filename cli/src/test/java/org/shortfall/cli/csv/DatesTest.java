package org.shortfall.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Times;

class DatesTest {
    private static final long NOW_NS = Times.toNs(Instant.parse("2027-01-20T12:00:00Z"));

    private final Dates dates = new Dates(Spelling.UNSTATED, NOW_NS);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-15",
                "2027/1/15",
                "20270115",
                "15.01.2027",
                "15/01/2027",
                "1/15/27",
                "15-Jan-27",
                "15JAN2027",
                "Friday, January 15, 2027",
                "2027-01-15 00:00:00"
            })
    void spellingsOfADate(String text) {
        assertThat(dates.read("expiry", text).day()).isEqualTo("2027-01-15");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-02-30", "46402", "27-01-15", "13/13/2027", "15 Smarch 2027"})
    void whatIsNotADateIsNamed(String text) {
        assertThatThrownBy(() -> dates.read("expiry", text).day())
                .hasMessageStartingWith("expiry '" + text + "' is not");
    }

    @Test
    void dayAndMonthAreNotGuessedAt() {
        assertThatThrownBy(() -> dates.read("expiry", "01/02/2027").day()).hasMessageContaining("--date-order");
        dates.read("expiry", "01/15/2027").day();
        assertThat(dates.needAnotherReading()).isTrue();
        assertThat(dates.read("expiry", "01/02/2027").day()).isEqualTo("2027-01-02");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-15T14:30:00.5Z", "2027-01-15 09:30:00,500-05:00", "1/15/2027 2:30:00.5 PM UTC"})
    void spellingsOfATime(String text) {
        assertThat(Times.toInstant(dates.timeNs(dates.read("time", text))))
                .isEqualTo(Instant.parse("2027-01-15T14:30:00.5Z"));
    }

    @Test
    void zoneIsNotGuessedAt() {
        assertThatThrownBy(() -> dates.timeNs(dates.read("time", "2027-01-15 09:30")))
                .hasMessageContaining("--time-zone");
        Dates newYork = new Dates(
                new Spelling(null, null, ZoneId.of("America/New_York"), null, null, null, false, false, false), NOW_NS);
        assertThat(newYork.timeNs(newYork.read("time", "2027-01-15 9:30")))
                .isEqualTo(dates.timeNs(dates.read("time", "2027-01-15T14:30Z")));
        assertThatThrownBy(() -> newYork.timeNs(newYork.read("time", "2026-11-01 01:30")))
                .hasMessageContaining("clocks change");
    }
}
