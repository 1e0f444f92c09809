package org.shortfall.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Times;

class TermsDayTest {
    private static final LocalDate TODAY = ListedMarket.TODAY;
    private static final long EVENING_NS = (TODAY.toEpochDay() + 1) * Times.NS_PER_DAY - Times.NS_PER_S;

    private final Workload workload = new Workload(new BookShape(0.1, 8103, false, true));
    private final Schedule schedule = new Schedule(8103, Day.TERMS, true, 0, 4, List.of(new Load(0, 1000, 0)));

    /** The cluster would flag everyone who has traded either of them {@code twin_option}. */
    @Test
    void noTwoOptionsBecomeOneSeries() {
        assertThat(expiring())
                .hasSize(1000)
                .extracting(option -> List.of(option.underlying(), option.kind(), option.strike(), option.expiry()))
                .doesNotHaveDuplicates();
    }

    @Test
    void noOptionExpiresBeforeARunThatStartsAfterTheClose() {
        assertThat(expiring())
                .allSatisfy(
                        option -> assertThat(option.risk().expiresAtNs()).isGreaterThan(EVENING_NS + schedule.endNs()));
    }

    private List<Instrument> expiring() {
        Map<String, Instrument> book =
                workload.instruments().definitions().collect(Collectors.toMap(Instrument::instrument, terms -> terms));
        return TermsDay.of(workload, schedule).expiryDates(TODAY, EVENING_NS).stream()
                .map(InstrumentChange.class::cast)
                .map(change -> change.applyTo(book.get(change.instrument()), book::get))
                .toList();
    }
}
