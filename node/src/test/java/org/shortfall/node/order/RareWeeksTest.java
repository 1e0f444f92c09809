package org.shortfall.node.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.order.SmallWeeks.FRIDAY;
import static org.shortfall.node.order.SmallWeeks.THURSDAY;
import static org.shortfall.node.order.SmallWeeks.TUESDAY;
import static org.shortfall.node.order.SmallWeeks.WEDNESDAY;
import static org.shortfall.node.order.SmallWeeks.late;
import static org.shortfall.node.order.SmallWeeks.opening;
import static org.shortfall.node.order.SmallWeeks.purchase;
import static org.shortfall.node.order.SmallWeeks.statement;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The seeds beyond those of the build that have shown a bug. journal/a-week-in-any-order.md says which. */
class RareWeeksTest {
    @ParameterizedTest
    @ValueSource(
            longs = {
                885, 1457, 4044, 6987, 7347, 11507, 12694, 15675, 16048, 16129, 16447, 24745, 25309, 32161, 32763,
                35616, 36220, 36316, 39871, 52828, 81556, 87789, 89425, -249, -723, -728, -16250, -17764, -17982,
                -35211, -35921, -37472, -38043, -38693, -78529, -115404, -116355, -117793, -92320, -98035, -104336,
                -198897, -178311, -160688, -178433, -188693, -266614, -268313, -182297, -259334, 306263, -408106,
                -411808, -34412, -901441, -905916, -11536, 9100466, 9100049
            })
    void everyAccountEndsRightOrSaysThatItMayNotBe(long seed) {
        assertThat(AnyOrderTest.run(seed).failures()).isEmpty();
    }

    @Test
    void aDividendFromBeforeTheOpeningCountsThoughItComesAfterAStatement() {
        assertThat(AnyOrderTest.run(3001348).failures()).isEmpty();
    }

    @Test
    void aLateSplitCorrectsADividendFromBeforeTheOpening() {
        assertThat(AnyOrderTest.run(3003431).failures()).isEmpty();
    }

    @Test
    void sharesThatWereNeverSeenAreOwedTheirDividend() {
        assertThat(roundTripAroundADividend(Map.of(TUESDAY + " trade", List.of(), THURSDAY + " trade", List.of())))
                .extracting(Verdict::kind)
                .doesNotContain(Verdict.Kind.WRONG);
    }

    @Test
    void theyGetItIfTheirTradesAreSent() {
        assertThat(roundTripAroundADividend(Map.of())).extracting(Verdict::kind).containsOnly(Verdict.Kind.RIGHT);
    }

    /** Friday's statement comes before the pay date, and shows only what the two trades did to the cash. */
    private static List<Verdict> roundTripAroundADividend(Map<String, List<Integer>> arrivals) {
        Week week = late(
                List.of(),
                opening("AAA"),
                purchase(TUESDAY, "BBB", 25),
                new Event.Dividend(WEDNESDAY, "BBB", 13, 5),
                purchase(THURSDAY, "BBB", -25),
                statement(FRIDAY));
        return Verdict.of(new Run(week.withDelivery(arrivals, List.of())), new Run(week));
    }

    @Test
    void aCrossedMergerIsFlaggedThoughItsRatioIsLate() {
        assertThat(AnyOrderTest.run(-410778).failures()).isEmpty();
    }
}
