package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.fix.reports.Texts;

class FixEnvelopeTest {
    private static final String SENT = "35=8|34=2|627=1|628=HUB|629=20270105-15:00:00|630=7|17=1|32=10|93=2|89=AB";

    @ParameterizedTest
    @CsvSource({"629=20270105-15:00:09, true", "628=HUB2|630=8, true", "89=CD, true", "17=2, false", "115=FIRM, false"})
    void aHubMayStampAResentMessageAgain(String changed, boolean isSame) {
        assertThat(fingerprint(changed) == fingerprint("")).isEqualTo(isSame);
    }

    private static long fingerprint(String changed) {
        return new FixEnvelope(Texts.message(SENT, changed), "8", 2).fingerprint();
    }
}
