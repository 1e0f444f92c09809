package org.shortfall.simulator;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The link reconnects at a lower rate just as the flood begins, and loses the entries that were on their way. */
class NarrowLinkTest {
    @Test
    void aFloodMakesNoAnswerStale() {
        flood(0, 40);
        flood(Network.USUAL_LOSS, 40);
    }

    @Test
    @ExpectedToFail(
            value = "An entry that is lost in a flood is sent again behind the entries that already fill a narrow link",
            withExceptions = AssertionError.class)
    void norDoesOneInWhichTheLinkLosesMessages() {
        // Few seeds lose an entry at the wrong moment, and the run ends at the first that does.
        flood(0.01, 1000);
    }

    private static void flood(double loss, int seeds) {
        FlowControlTest test = new FlowControlTest();
        for (test.seed = 1; test.seed <= seeds; test.seed++) {
            test.floodANarrowLink(loss);
        }
    }
}
