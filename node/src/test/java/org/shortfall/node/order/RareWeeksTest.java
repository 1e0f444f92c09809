package org.shortfall.node.order;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The seeds beyond those of the build that have shown a bug. journal/a-week-in-any-order.md says which. */
class RareWeeksTest {
    @ParameterizedTest
    @ValueSource(
            longs = {
                885, 1457, 4044, 6987, 7347, 11507, 12694, 15675, 16048, 16129, 16447, 24745, 25309, 32161, 32763,
                35616, 36220, 36316, 39871, 52828, 81556, 87789, 89425, -249, -723, -728, -16250, -17764, -17982,
                -35211, -35921, -37472, -38043, -38693, -78529, -115404, -116355, -117793, -92320, -98035, -104336,
                -198897, -178311, -160688, -178433, -188693, -266614, -268313, -182297, -259334, 306263, -408106,
                -411808
            })
    void everyAccountEndsRightOrSaysThatItMayNotBe(long seed) {
        assertThat(AnyOrderTest.run(seed).failures()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value =
                    "a dividend is missing until its pay date if the shares came and went between statements, and nobody sent them",
            withExceptions = AssertionError.class)
    void sharesThatWereNeverSeenAreOwedTheirDividend() {
        assertThat(AnyOrderTest.run(-303085).failures()).isEmpty();
    }

    @Test
    void aCrossedMergerIsFlaggedThoughItsRatioIsLate() {
        assertThat(AnyOrderTest.run(-410778).failures()).isEmpty();
    }
}
