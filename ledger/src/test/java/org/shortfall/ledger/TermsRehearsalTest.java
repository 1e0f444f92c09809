package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class TermsRehearsalTest {
    @Test
    void theLedgerAcceptsEveryInputOfTheRehearsal() {
        assertThatCode(TermsRehearsal::run).doesNotThrowAnyException();
    }
}
