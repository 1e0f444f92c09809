package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.adjustment;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.ContractDesk.terms;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** A and B are each long ten 90 calls at 30, with the stock at 120. */
class OwedTermsTest {
    private Desk desk = desk(Version.CURRENT);

    private static Desk desk(Version version) {
        Desk desk = new Desk(
                version,
                stock("X", 120),
                call("C", "90", "30"),
                account("A", 0),
                account("B", 0),
                new OpeningPosition("A", "", "C", 10),
                new OpeningPosition("B", "", "C", 10));
        desk.tick("X", "120", 1);
        desk.clock(100);
        return desk;
    }

    private void dividend(String amount, long exTimeS) {
        assertThat(desk.send(new Dividend("dividends", exTimeS, "X", price(amount), exTimeS * SECOND)))
                .isEqualTo(SAVED);
    }

    private void exercise(long timeS) {
        desk.send(Delivery.exercise("occ", 1, "A", "", "C", Quantity.of(10), timeS * SECOND));
    }

    private void confirm() {
        desk.send(new PriceConfirmation("C", "ann", "it stands", 100 * SECOND));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whoeverSoldOutSinceTheActionIsFlaggedUntilItsTermsCome(boolean saleComesFirst) {
        desk.fill("B", "C", -10, "30", 5);
        if (saleComesFirst) {
            desk.fill("A", "C", -10, "30", 20);
        }
        desk.send(split(1, 3, 2, 10, 100));
        restart(desk);
        if (!saleComesFirst) {
            desk.fill("A", "C", -10, "30", 20);
        }
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
        assertThat(doubts(desk, "B")).isEmpty();

        desk.send(adjustment("C", null, "60", "150", 10, 100));

        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.cash("A")).isEqualByComparingTo("45000");
    }

    @Test
    void aConfirmationEndsTheFlagOfWhoeverExercised() {
        dividend("12", 10);
        exercise(20);
        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);

        confirm();

        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.cash("A")).isEqualByComparingTo("-90000");
    }

    @Test
    void itIsNotSettledUntilItsTermsCome() {
        desk.send(split(1, 3, 2, 10, 100));
        assertThat(desk.refusal(new Expiry("C", price("20")))).contains("adjust or confirm it first");

        desk.send(adjustment("C", null, "60", "150", 10, 100));

        assertThat(desk.send(new Expiry("C", price("20")))).isEqualTo(SAVED);
        assertThat(desk.cash("A")).isEqualByComparingTo("30000");
    }

    @Test
    void anActionThatComesAfterTheSettlementFlagsWhoeverDeliveredSince() {
        desk.send(new Expiry("C", price("30")));
        dividend("12", 10);
        exercise(20);

        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
        assertThat(doubts(desk, "B")).isEmpty();
        confirm();
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void eachActionNeedsItsOwnTermsInTurn() {
        desk.send(split(1, 3, 2, 10, 100));
        dividend("10", 20);
        restart(desk);
        assertThat(desk.refusal(adjustment("C", null, "60", "150", 0, 100))).contains("2 actions");
        assertThat(desk.refusal(adjustment("C", null, "50", null, 20, 100))).contains("send those first");

        desk.send(adjustment("C", null, "60", "150", 10, 100));
        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
        desk.send(adjustment("C", null, "50", null, 0, 100));

        assertThat(terms(desk, "C")).isEqualTo("C 50 x150");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aLaterActionsTermsDoNotAnswerAnEarlierOneThatComesLate() {
        desk.send(adjustment("C", null, "80", null, 20, 100));
        dividend("12", 10);

        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
    }

    @Test
    void aRowWithNoTimeNeedsItsActionFirst() {
        assertThat(desk.refusal(adjustment("C", null, "60", "150", 0, 100))).contains("corporate action first");
    }

    @Test
    void aDividendsTermsAreNotTakenForThoseOfALaterSplit() {
        dividend("12", 10);
        exercise(15);
        desk.send(split(1, 2, 1, 20, 100));
        assertThat(desk.refusal(adjustment("C", null, "78", null, 0, 100))).contains("a later split");

        desk.send(adjustment("C", null, "39", null, 20, 100));

        assertThat(doubts(desk, "B")).isEmpty();
        assertThat(doubts(desk, "A")).containsExactly(LATE_SPLIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void termsThatAreDatedAfterTheirActionFlagWhatWasPaidInBetween(boolean tradesComeFirst) {
        desk.send(split(1, 3, 2, 10, 100));
        Runnable trades = () -> {
            exercise(15);
            desk.fill("B", "C", -10, "30", 15);
        };
        if (tradesComeFirst) {
            trades.run();
        }
        desk.send(adjustment("C", null, "60", "150", 20, 100));
        restart(desk);
        if (!tradesComeFirst) {
            trades.run();
        }

        assertThat(doubts(desk, "A")).containsExactly(LATE_SPLIT);
        assertThat(doubts(desk, "B")).containsExactly(LATE_SPLIT);
    }

    @Test
    void itsFlagsNameItByItsPresentSymbol() {
        String old = ContractDesk.osi("X", "100");
        desk.send(call(old, "100", "20"));
        dividend("12", 10);
        desk.fill("A", old, 1, "20", 15);

        desk.send(split(1, 2, 1, 20, 100));

        assertThat(desk.rig.margin("A").reasons())
                .filteredOn(reason -> reason.cause() == UNADJUSTED_OPTION)
                .map(Reason::instrument)
                .containsExactlyInAnyOrder("C", ContractDesk.osi("X", "50"), ContractDesk.osi("X", "50"));
    }

    @Test
    void aSpecialDividendOfAnySizeCallsForTerms() {
        desk.send(new Dividend("dividends", 1, "X", price("0.5"), 10 * SECOND, true));

        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
    }

    @Test
    void aDoubtFromBeforeTheUpgradeFlagsThoseWhoSellOutAfterIt() {
        desk = desk(Version.V4);
        desk.send(split(1, 3, 2, 10, 100));
        desk.fill("A", "C", -1, "30", 101);
        desk.rig.apply(new Activation(Version.V5));
        desk.fill("A", "C", -9, "30", 102);
        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);

        desk.send(adjustment("C", null, "60", "150", 0, 103));

        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.cash("A")).isEqualByComparingTo("45000");
    }
}
