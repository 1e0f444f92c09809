package org.shortfall.fix.reports;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class ReadingRehearsalTest {
    @Test
    void itsReportsAreReadAsPlainFills() {
        assertThatNoException().isThrownBy(ReadingRehearsal::run);
    }
}
