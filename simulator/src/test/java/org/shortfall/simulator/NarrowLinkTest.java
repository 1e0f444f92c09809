package org.shortfall.simulator;

import org.junit.jupiter.api.Test;

/** The link reconnects at a lower rate just as the flood begins, and loses the entries that were on their way. */
class NarrowLinkTest {
    @Test
    void aFloodMakesNoAnswerStale() {
        flood(0, 40);
        flood(Network.USUAL_LOSS, 40);
    }

    /** If a repair waits in the link's queue, the seeds 23, 24 and 39 fail. */
    @Test
    void norDoesOneInWhichTheLinkLosesMessages() {
        flood(0.01, 40);
    }

    private static void flood(double loss, int seeds) {
        FlowControlTest test = new FlowControlTest();
        for (test.seed = 1; test.seed <= seeds; test.seed++) {
            test.floodANarrowLink(loss);
        }
    }
}
