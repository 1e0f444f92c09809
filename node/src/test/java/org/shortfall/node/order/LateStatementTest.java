package org.shortfall.node.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.order.SmallWeeks.FRIDAY;
import static org.shortfall.node.order.SmallWeeks.MONDAY_NIGHT;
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

/** A true statement that is reconciled late must not undo an amendment from after its cut-off. */
class LateStatementTest {
    @Test
    void itMayHaveOnlyTheFirstOfTwoLateCorrections() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(WEDNESDAY + " amendment", FRIDAY + " amendment", THURSDAY + " statement"),
                        opening("AAA"),
                        purchase(TUESDAY, "BBB", 100),
                        new Event.Amendment(WEDNESDAY, TUESDAY, 150, 8, false),
                        statement(THURSDAY),
                        new Event.Amendment(FRIDAY, TUESDAY, 100, 8, false)));
    }

    @Test
    void aBustThatWaitedForItsFillOnAQuietShardIsFromAfterTheCutOff() {
        int cutOff = FRIDAY + When.MINUTE;
        Week week = late(
                List.of(),
                opening("AAA"),
                purchase(FRIDAY, "BBB", 100),
                statement(cutOff),
                new Event.Amendment(FRIDAY + When.HOUR, FRIDAY, 0, 0, false));
        Map<String, List<Integer>> arrivals =
                Map.of(FRIDAY + " trade", List.of(FRIDAY + 2 * When.HOUR), cutOff + " statement", List.of(When.END));
        assertEnds(Verdict.Kind.RIGHT, week.withDelivery(arrivals, List.of()));
    }

    @Test
    void loadingTheOpeningAgainEndsNoDoubtAboutALaterStatement() {
        String positions = MONDAY_NIGHT + " positions";
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(positions, MONDAY_NIGHT + " account", WEDNESDAY + " statement", positions),
                        opening("AAA"),
                        purchase(TUESDAY, "BBB", 100),
                        statement(WEDNESDAY),
                        new Event.Amendment(THURSDAY, TUESDAY, 100, 5, false)));
    }

    private static void assertEnds(Verdict.Kind kind, Week week) {
        assertThat(Verdict.of(week)).singleElement().returns(kind, Verdict::kind);
    }
}
