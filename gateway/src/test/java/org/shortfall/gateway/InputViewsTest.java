package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;

class InputViewsTest {
    /** A default that was posted back would count as stated, and so lose its floor and its leverage. */
    @Test
    void termsGiveOnlyTheRatesThatWereStated() throws IOException {
        Instrument fund = Instrument.stock("FUND", Decimals.ONE)
                .withRates(RatesChange.of(Rates.DEFAULT.longRate(), null).applyTo(Rates.DEFAULT));

        JsonNode shown = Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(fund));

        assertThat(shown.get("long_rate").asText()).isEqualTo("0.25");
        assertThat(List.of("short_rate", "option_rate", "move_down", "move_up", "max_move"))
                .noneMatch(shown::hasNonNull);
    }
}
