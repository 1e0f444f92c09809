package org.shortfall.simulator;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NarrowLinkTest {
    @Test
    @ExpectedToFail(
            value = "A flood over a narrow link makes some answers stale in about one run of eight",
            withExceptions = AssertionError.class)
    void noSeedMakesAnAnswerStale() {
        FlowControlTest test = new FlowControlTest();
        for (test.seed = 1; test.seed <= 40; test.seed++) {
            test.floodANarrowLink();
        }
    }
}
