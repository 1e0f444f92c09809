package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionHoursTest {
    private static final List<String> HOLIDAYS = List.of("2027-01-18", "2027-11-26 09:30-13:00");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Mon-Fri 09:30-16:00 America/New_York         | 2027-01-08T15:00:00Z | 2027-01-08T14:30:00Z | 2027-01-08T21:00:00Z
            Mon-Fri 09:30-16:00 America/New_York         | 2027-01-08T21:00:00Z | 2027-01-11T14:30:00Z | 2027-01-11T21:00:00Z
            mon-friday 9:30-16:00 America/New_York       | 2027-01-16T00:00:00Z | 2027-01-19T14:30:00Z | 2027-01-19T21:00:00Z
            Mon-Fri 09:30-16:00 America/New_York         | 2027-03-13T00:00:00Z | 2027-03-15T13:30:00Z | 2027-03-15T20:00:00Z
            Mon-Fri 09:30-16:00 America/New_York         | 2027-11-26T00:00:00Z | 2027-11-26T14:30:00Z | 2027-11-26T18:00:00Z
            Sun-Thu 17:00-16:00 America/Chicago          | 2027-01-08T15:00:00Z | 2027-01-07T23:00:00Z | 2027-01-08T22:00:00Z
            Mon,Fri 09:00-11:30,12:30-15:00 Asia/Tokyo   | 2027-01-08T03:00:00Z | 2027-01-08T03:30:00Z | 2027-01-08T06:00:00Z
            Sat 00:00-24:00 UTC                          | 2027-01-08T03:00:00Z | 2027-01-09T00:00:00Z | 2027-01-10T00:00:00Z
            """)
    void findsThePresentOrNextPeriod(String hours, Instant from, Instant start, Instant end) {
        assertThat(SessionHours.parse(hours, HOLIDAYS).periodFrom(Times.toNs(from)))
                .isEqualTo(new SessionHours.Period(Times.toNs(start), Times.toNs(end)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Mon-Fri 09:30-16:00                  | too few parts
            Mo-Fr 09:30-16:00 UTC                | 'Fr' is not a day
            Mon-Fri 09:30-25:00 UTC              | 25:00
            Mon-Fri 09:30-16:00 New_York         | New_York
            Mon-Fri 12:30-15:00,09:00-11:30 UTC  | starts before
            always                               | holidays need weekly hours
            """)
    void badHoursNameTheirFault(String hours, String fault) {
        assertThatThrownBy(() -> SessionHours.parse(hours, HOLIDAYS))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(fault);
    }

    @Test
    void aBadHolidayIsNamed() {
        assertThatThrownBy(() -> SessionHours.parse("Mon 09:00-10:00 UTC", List.of("24/12/2027")))
                .hasMessageContaining("holiday '24/12/2027' is not like '2027-12-24'");
    }
}
