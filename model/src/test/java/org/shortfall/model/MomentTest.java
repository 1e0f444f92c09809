package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class MomentTest {
    /** New York's clocks went back at two that morning. */
    private static final ZonedDateTime NOW = ZonedDateTime.parse("2026-11-01T15:00-05:00[America/New_York]");

    @Test
    void readsTimesAsADeskTypesThem() {
        assertThat(List.of("14:32", "yesterday 9:05:30", "5 min", "2 hours ago", "1d"))
                .map(text -> Moment.parse("at", text, NOW))
                .containsExactly(
                        Moment.of(Instant.parse("2026-11-01T19:32:00Z")),
                        Moment.of(Instant.parse("2026-10-31T13:05:30Z")),
                        Moment.of(Instant.parse("2026-11-01T19:55:00Z")),
                        Moment.of(Instant.parse("2026-11-01T18:00:00Z")),
                        Moment.of(Instant.parse("2026-10-31T20:00:00Z")));
    }

    @Test
    void refusesATimeThatCouldMeanTwoThings() {
        assertThatThrownBy(() -> Moment.parse("at", "1:30", NOW)).hasMessageContaining("the clocks changed");
        assertThatThrownBy(() -> Moment.parse("at", "3 months", NOW)).hasMessageContaining("is not a position");
        assertThatThrownBy(() -> Moment.parse("at", "14:32", NOW.toInstant())).hasMessageContaining("with its offset");
    }
}
