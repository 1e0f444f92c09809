package org.shortfall.margin.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.shortfall.margin.rules.Reference;

class CrashRehearsalTest {
    /** A rehearsal whose nets were set aside would not run the code that a real crash needs. */
    @Test
    void itIsAnOrdinaryBookThatEndsAsTheReferenceDoes() {
        Book book = CrashRehearsal.rehearsed();
        assertThat(SetAsideNets.sortsIn(book)).isEmpty();
        int lots = 0;
        for (int account = 0; book.hasAccount(account); account++) {
            assertThat(book.value(account)).isEqualTo(Reference.value(book.holdings(account), book.market()));
            lots += book.holdings(account).lots().size();
        }
        assertThat(lots).isGreaterThan(5_000);
    }
}
