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

/** Small weeks in which a true statement or payment meets a late input. Each once ended wrong, with no flag. */
class LateStatementTest {
    @Test
    void itMayHaveOnlyTheFirstOfTwoLateCorrections() {
        assertEnds(
                Verdict.Kind.RIGHT,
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

    @Test
    void itMayHaveACorrectionThatALaterOneHasPassed() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(WEDNESDAY + " amendment", THURSDAY + " statement"),
                        opening("AAA"),
                        purchase(TUESDAY, "BBB", 100),
                        new Event.Amendment(WEDNESDAY, TUESDAY, 150, 8, false),
                        statement(THURSDAY),
                        new Event.Amendment(FRIDAY, TUESDAY, 100, 8, false)));
    }

    @Test
    void itMayLackTheDividendOfATradeThatOnlyItHasBooked() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(TUESDAY + " trade"),
                        opening("AAA"),
                        purchase(TUESDAY, "BBB", 100),
                        new Event.Dividend(WEDNESDAY, "BBB", 10, 30),
                        statement(THURSDAY)));
    }

    @Test
    void itMayLackTheDividendOfSharesFromAnExercise() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(TUESDAY + " delivery to ASH"),
                        opening("AAA-C1"),
                        new Event.Exercise(TUESDAY, "ASH", "AAA-C1", 100),
                        new Event.Dividend(WEDNESDAY, "AAA", 10, 30),
                        statement(THURSDAY)));
    }

    @Test
    void aLateSplitShowsThatCashWasADividendsPayment() {
        Week week = late(
                List.of(THURSDAY + " payment to ASH", TUESDAY + " split"),
                opening("AAA"),
                new Event.Split(TUESDAY, "AAA", 2, 1),
                new Event.Dividend(WEDNESDAY, "AAA", 10, 0),
                new Event.Payment(THURSDAY, WEDNESDAY));
        assertEnds(Verdict.Kind.FLAGGED, week);
    }

    @Test
    void aPaymentMayBeOfWhatATradeWasBeforeItsCorrection() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(WEDNESDAY + When.HOUR + " payment to ASH"),
                        opening("BBB"),
                        purchase(TUESDAY, "AAA", 100),
                        new Event.Dividend(WEDNESDAY, "AAA", 10, 0),
                        new Event.Payment(WEDNESDAY + When.HOUR, WEDNESDAY),
                        new Event.Amendment(THURSDAY, TUESDAY, 50, 1, false)));
    }

    @Test
    void aDepositOfJustADividendsAmountIsNoPayment() {
        assertEnds(
                Verdict.Kind.RIGHT,
                late(
                                List.of(),
                                opening("BBB"),
                                purchase(TUESDAY, "AAA", 100),
                                new Event.Dividend(WEDNESDAY, "AAA", 10, 0),
                                new Event.Cash(THURSDAY, "ASH", Model.USD, 100, Event.Route.NUMBERED))
                        .inManualOrder());
    }

    @Test
    void itMayLackTheDividendOfSharesWhoseTradeNeverComes() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                                List.of(),
                                opening("BBB"),
                                new Event.Trade(TUESDAY, "ASH", "", "AAA", 100, 0, Event.Route.STATEMENT),
                                statement(WEDNESDAY),
                                new Event.Dividend(THURSDAY, "AAA", 10, 30),
                                statement(FRIDAY))
                        .withDelivery(Map.of(MONDAY_NIGHT + " account", List.of(WEDNESDAY + When.HOUR)), List.of()));
    }

    @Test
    void aDividendMayBeOnSharesThatItBookedForALateSplit() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(TUESDAY + " split", WEDNESDAY + " dividend"),
                        opening("AAA"),
                        new Event.Split(TUESDAY, "AAA", 2, 1),
                        new Event.Dividend(WEDNESDAY, "AAA", 10, 30),
                        statement(THURSDAY)));
    }

    @Test
    void itMayAllowForALateBustOfATradeThatASplitPaidAFractionFor() {
        assertEnds(
                Verdict.Kind.RIGHT,
                late(
                        List.of(THURSDAY + " amendment", FRIDAY + " statement"),
                        opening("BBB"),
                        purchase(TUESDAY, "AAA", 333),
                        new Event.Split(WEDNESDAY, "AAA", 5, 4),
                        new Event.Amendment(THURSDAY, TUESDAY, 0, 1, false),
                        statement(FRIDAY)));
    }

    @Test
    void itMayLackTheDividendOfATradeThatWasBustedSince() {
        assertEnds(
                Verdict.Kind.RIGHT,
                late(
                        List.of(THURSDAY + " statement"),
                        opening("BBB"),
                        purchase(TUESDAY, "AAA", 333),
                        new Event.Dividend(WEDNESDAY, "AAA", 10, 30),
                        statement(THURSDAY),
                        new Event.Amendment(FRIDAY, TUESDAY, 0, 1, false)));
    }

    @Test
    void itMayHaveACorrectionThatCameOnlyAfterItsTradesBust() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(WEDNESDAY + " amendment", THURSDAY + " statement"),
                        opening("AAA"),
                        new Event.Trade(TUESDAY, "ASH", "", "BBB", 100, 0, Event.Route.EXECUTION),
                        new Event.Amendment(WEDNESDAY, TUESDAY, 100, 8, false),
                        statement(THURSDAY),
                        new Event.Amendment(FRIDAY, TUESDAY, 0, 1, false)));
    }

    @Test
    void itMayHaveTheLateSettlementOfATradeThatWasBustedSince() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(WEDNESDAY + " expiry of FUT", THURSDAY + " statement"),
                        opening("AAA"),
                        new Event.Trade(TUESDAY, "ASH", "", "FUT", -3, 5, Event.Route.NUMBERED),
                        new Event.Expiry(WEDNESDAY, "FUT", true),
                        statement(THURSDAY),
                        new Event.Amendment(FRIDAY, TUESDAY, 0, 1, false)));
    }

    @Test
    void aPaymentMayBeOfATradeThatWasCorrectedWhileItWaited() {
        assertEnds(
                Verdict.Kind.FLAGGED,
                late(
                        List.of(THURSDAY + " payment to ASH", MONDAY_NIGHT + " account"),
                        opening("BBB"),
                        purchase(TUESDAY, "AAA", 100),
                        new Event.Dividend(WEDNESDAY, "AAA", 10, 0),
                        new Event.Payment(THURSDAY, WEDNESDAY),
                        new Event.Amendment(FRIDAY, TUESDAY, 50, 1, false)));
    }

    @Test
    void aLatePriceDecidesAFractionOfAStockThatHasBeenSettled() {
        assertEnds(
                Verdict.Kind.RIGHT,
                late(
                        List.of(TUESDAY + " price"),
                        opening("AAA"),
                        new Event.Price(TUESDAY, "AAA", -18, false),
                        new Event.Split(WEDNESDAY, "AAA", 1, 2),
                        new Event.CashMerger(THURSDAY, "AAA")));
    }

    @Test
    void aLostTradeMayBeJustLikeABustedOne() {
        Week week = late(
                List.of(),
                opening("AAA"),
                purchase(TUESDAY, "BBB", 100),
                purchase(TUESDAY + When.HOUR, "BBB", 100),
                new Event.Amendment(WEDNESDAY, TUESDAY, 0, 0, false),
                statement(THURSDAY));
        Map<String, List<Integer>> arrivals =
                Map.of(TUESDAY + When.HOUR + " trade", List.of(), WEDNESDAY + " amendment", List.of(FRIDAY));
        assertThat(Verdict.of(week.withDelivery(arrivals, List.of())))
                .noneMatch(verdict -> verdict.kind().fails());
    }

    private static void assertEnds(Verdict.Kind kind, Week week) {
        assertThat(Verdict.of(week)).singleElement().returns(kind, Verdict::kind);
    }
}
