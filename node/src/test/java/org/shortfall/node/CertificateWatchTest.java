package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class CertificateWatchTest {
    @Test
    void itWarnsOnceADayInTheLastNinety() {
        CertificateWatch watch = new CertificateWatch(Instant.parse("2030-04-01T00:00:00Z"));
        assertThat(watch.warningAt(Instant.parse("2029-12-31T23:00:00Z"))).isEmpty();
        assertThat(watch.warningAt(Instant.parse("2030-01-01T01:00:00Z")).orElseThrow())
                .contains("2030-04-01", "renew-certificates");
        assertThat(watch.warningAt(Instant.parse("2030-01-01T23:00:00Z"))).isEmpty();
        assertThat(watch.warningAt(Instant.parse("2030-01-02T02:00:00Z"))).isPresent();
        assertThat(new CertificateWatch(Instant.MAX).warningAt(Instant.now())).isEmpty();
    }
}
