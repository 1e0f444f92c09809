package org.shortfall.simulator;

import org.junit.jupiter.api.Test;

/** The link reconnects at a lower rate just as the flood begins, and loses the entries that were on their way. */
class NarrowLinkTest {
    @Test
    void aFloodMakesNoAnswerStale() {
        flood(0, 40);
        flood(Network.USUAL_LOSS, 40);
    }

    /** If a repair waits in the link's queue, ten of these seeds fail, of which the first are 23, 24 and 39. */
    @Test
    void norDoesOneInWhichTheLinkLosesMessages() {
        flood(0.01, 100);
    }

    private static void flood(double loss, int seeds) {
        FlowControlTest test = new FlowControlTest();
        for (test.seed = 1; test.seed <= seeds; test.seed++) {
            test.floodANarrowLink(loss);
        }
    }
}
