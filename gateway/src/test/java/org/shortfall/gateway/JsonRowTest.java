package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.ActionDate;
import org.shortfall.model.Alias;
import org.shortfall.model.Input;
import org.shortfall.model.Times;
import org.shortfall.model.TradeDays;
import org.shortfall.model.rows.RowKind;

class JsonRowTest {
    @ParameterizedTest
    @CsvSource({
        "2027-02-10, 2027-02-10T00:00:00Z, 2027-02-10",
        "2027-02-10-05:00, 2027-02-10T05:00:00Z, 2027-02-10",
        "2027-02-10T00:00:00+09:00, 2027-02-09T15:00:00Z, 2027-02-10",
        "2027-02-10T09:30:00-05:00, 2027-02-10T14:30:00Z,"
    })
    void anActionMayBeGivenAsADate(String text, Instant start, @Nullable LocalDate date) {
        JsonRow row = new JsonRow(Map.of("instrument", "X", "alias", "Y", "effective", text), OptionalLong.empty());
        Input alias = RowKind.ALIASES.read(row);
        long startNs = Times.toNs(start);

        assertThat(alias).isEqualTo(new Alias("X", "Y", startNs));
        if (date == null) {
            assertThat(row.prefaces(alias)).isEmpty();
        } else {
            assertThat(row.prefaces(alias))
                    .containsExactly(new ActionDate("X", date, startNs), new ActionDate("Y", date, startNs));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-07, 2027-01-07",
        "2027-01-07-10:00, 2027-01-07",
        "2027-01-07+05:45, 2027-01-07",
        "2027-01-07+13:00, 2027-01-07",
        "2027-01-07-11:00,",
        "2027-01-07T17:00:00-05:00,",
        "2027-01-07T11:59:59.999999999-05:00,",
        "2027-01-07T23:59:59.999999999-11:00,",
        "2027-01-07T23:59:59.999999999-05:00, 2027-01-07",
        "2027-01-08T04:59:59.999999999Z, 2027-01-07"
    })
    void aCutOffNamesItsOwnDateOrNone(String text, @Nullable LocalDate date) {
        long cutOffNs = new JsonRow(Map.of("as_of", text), OptionalLong.empty()).cutOffNs("as_of");

        assertThat(TradeDays.endingAt(cutOffNs)).isEqualTo(date == null ? TradeDays.NONE : date.toEpochDay());
    }
}
