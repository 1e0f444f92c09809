package org.shortfall.harness.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.shortfall.harness.drive.ClockSurvey.Probe;

class ClockSurveyTest {
    private static final long MS = 1_000_000;

    private static ClockSurvey survey(long aMs, long bMs, long cMs, long roundTripToCMs) {
        return new ClockSurvey(Map.of(
                "a1",
                new Probe(aMs * MS, MS),
                "b1",
                new Probe(bMs * MS, 2 * MS),
                "c1",
                new Probe(cMs * MS, roundTripToCMs * MS)));
    }

    @Test
    void aLoadHostsOwnErrorIsNotBlamedOnTheNodes() {
        assertThat(survey(500, 501, 500, 35).worstOffsetsNs(survey(530, 531, 530, 35)))
                .isEqualTo(Map.of("a1", 0L, "b1", MS, "c1", 0L));
    }

    @Test
    void aClockThatWasOutAtEitherEndOfTheRunShows() {
        assertThat(survey(-14, 0, 0, 35).worstOffsetsNs(survey(0, 0, 20, 35)))
                .isEqualTo(Map.of("a1", -14 * MS, "b1", 0L, "c1", 20 * MS));
    }

    @Test
    void aNodeThatAnswersSlowlyIsNotTakenToHaveAFastClock() {
        assertThat(survey(0, 0, 0, 35).worstOffsetsNs(survey(0, 0, 100, 235))).containsEntry("c1", 0L);
    }
}
