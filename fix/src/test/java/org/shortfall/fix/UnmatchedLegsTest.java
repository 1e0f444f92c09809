package org.shortfall.fix;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What nothing ties to a spread's summary. */
class UnmatchedLegsTest extends BookerFixture {
    private static final String SUMMARY =
            "17=S|55=PAIR|442=3|555=2|600=ACME|624=1|623=1|637=50|600=BETA|624=2|623=1|637=20";

    @Test
    @ExpectedToFail(
            value = "A session can't declare that its spreads are charged only on their summaries",
            withExceptions = AssertionError.class)
    void aChargedSummaryBesideAnotherOrdersChargedFillIsNotFlagged() {
        book(
                report("17=1"),
                report("17=2|55=BETA|54=2|31=20"),
                report("12=8|" + SUMMARY),
                report("17=3|37=OTHER|12=5"));
        assertHolds("ACME 20", "BETA -10");
    }
}
