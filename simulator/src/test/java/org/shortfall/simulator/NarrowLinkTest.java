package org.shortfall.simulator;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The link reconnects at a lower rate just as the flood begins, and loses the entries that were on their way. */
class NarrowLinkTest {
    @Test
    void aFloodMakesNoAnswerStale() {
        flood(0);
    }

    @Test
    @ExpectedToFail(
            value = "An entry that is lost in a flood is sent again behind the entries that already fill a narrow link",
            withExceptions = AssertionError.class)
    void norDoesOneInWhichTheLinkLosesMessages() {
        flood(0.01);
    }

    private static void flood(double loss) {
        FlowControlTest test = new FlowControlTest();
        for (test.seed = 1; test.seed <= 40; test.seed++) {
            test.floodANarrowLink(loss);
        }
    }
}
