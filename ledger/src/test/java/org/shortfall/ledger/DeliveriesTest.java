package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Reason.Cause.AWAITED_DELIVERY;
import static org.shortfall.model.Reason.Cause.SUSPENSE;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.Version;
import org.shortfall.protocol.HeldDeliveries;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;

/** A and B are each short 100 puts at 100, on a stock at 70. */
class DeliveriesTest {
    private Desk desk = desk(Version.CURRENT);

    private static Desk desk(Version version) {
        return new Desk(
                version,
                terms("X kind=stock price=70"),
                terms("PUT kind=put price=30 underlying=X strike=100"),
                account("A", 350_000),
                account("B", 350_000),
                new OpeningPosition("A", "", "PUT", -100),
                new OpeningPosition("B", "", "PUT", -100));
    }

    @Test
    void aLapseInTheMoneyFlagsEachHolderUntilItsOwnAssignmentComes() {
        desk.send(new Expiry("PUT", 0));
        desk.restart();
        assertThat(causes("A")).containsExactly(AWAITED_DELIVERY);
        // The puts still count, at their floor of 28.60.
        assertThat(desk.equity("A")).isEqualByComparingTo("64000");

        desk.send(assignment(1, 60));
        assertThat(causes("A")).containsExactly(AWAITED_DELIVERY);
        desk.send(assignment(2, 40));
        assertThat(causes("A")).isEmpty();
        assertThat(desk.rig.margin("A").excess()).isEqualByComparingTo("-125000");
        assertThat(causes("B")).containsExactly(AWAITED_DELIVERY);
    }

    @Test
    void aTradeOrAConfirmationEndsTheWaitOfThoseWhoAreNotAssigned() {
        desk.send(new Expiry("PUT", 0));
        desk.fill("A", "PUT", 100, "0", 1);
        assertThat(causes("A")).isEmpty();

        assertThat(desk.send(new PriceConfirmation("PUT", "kim", "not assigned", SECOND)))
                .isEqualTo(Outcome.SAVED);
        assertThat(causes("B")).isEmpty();
        assertThat(desk.equity("B")).isEqualByComparingTo("350000");
        assertThat(desk.send(new Expiry("PUT", 0))).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void whatIsStillHeldLapsesWhenTheOptionIsForgottenAndItsIdIsNotPricedByHand() {
        desk.send(new Expiry("PUT", 0));
        desk.clock(20 * 86_400);
        for (int day = 1; day <= 9; day++) {
            desk.send(terms(
                    "F%d kind=future price=1 multiplier=1 contract_margin=1 expiry=1970-01-0%d".formatted(day, day)));
            desk.send(new Expiry("F" + day, price("1")));
        }
        assertThat(causes("A")).isEmpty();
        assertThat(desk.equity("A")).isEqualByComparingTo("350000");

        Long hash = desk.rig.snapshot().hash;
        Rig restored = Rig.restored(desk.rig.snapshot().chunks, 1, 1);
        assertThat(restored.snapshot().hash).isEqualTo(hash);
        desk.clock(30 * 86_400);
        restored.apply(SplitOrderTest.clock(30 * 86_400 * SECOND));
        assertThat(restored.snapshot().hash).isEqualTo(desk.rig.snapshot().hash);
    }

    @ParameterizedTest
    @CsvSource({"V3, 98, true", "V3, 98.04, false", "V3, 110, false", "V2, 70, false"})
    void onlyALapseOverTwoPercentInTheMoneyIsDoubted(Version version, String stock, boolean doubted) {
        desk = desk(version);
        desk.send(terms("X price=" + stock + " max_move=1"));
        desk.send(new Expiry("PUT", 0));
        assertThat(causes("A")).isEqualTo(doubted ? List.of(AWAITED_DELIVERY) : List.of());
        assertThat(desk.quantity("A", "PUT")).isEqualTo(doubted ? -100 : 0);
    }

    @ParameterizedTest
    @CsvSource({"V3, 0.01, true", "V3, 14.29, true", "V3, 14.30, false", "V3, 30, false", "V2, 0.01, false"})
    void aSettlementFarUnderIntrinsicValueAwaitsDeliveriesAndThenPaysItsPrice(
            Version version, String settledAt, boolean doubted) {
        desk = desk(version);
        desk.send(new Expiry("PUT", price(settledAt)));
        desk.restart();
        assertThat(causes("A")).isEqualTo(doubted ? List.of(AWAITED_DELIVERY) : List.of());

        desk.send(assignment(1, 100));
        assertThat(causes("A")).isEmpty();
        assertThat(desk.cash("A")).isEqualByComparingTo("-650000");

        desk.send(new PriceConfirmation("PUT", "kim", "not assigned", SECOND));
        assertThat(causes("B")).isEmpty();
        assertThat(desk.cash("B").add(new BigDecimal(settledAt).movePointRight(4)))
                .isEqualByComparingTo("350000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0", "30"})
    void aSecondAssignmentOfTheSameContractsWaitsWhetherOrNotTheyWereSettled(String settledAt) {
        if (!settledAt.isEmpty()) {
            desk.send(new Expiry("PUT", price(settledAt)));
        }
        desk.restart();
        desk.rig.apply(assignment(1, 100), assignment(2, 100));
        desk.restart();

        assertThat(desk.quantity("A", "X")).isEqualTo(10_000);
        assertThat(desk.cash("A")).isEqualByComparingTo("-650000");
        assertThat(causes("A")).containsExactly(SUSPENSE);
        assertThat(desk.rig.suspense())
                .singleElement()
                .matches(it -> it.waitsFor().equals("a net position of -100 in PUT"));
    }

    @Test
    void aWaitingAssignmentIsBookedWithTheFillThatItLacked() {
        desk.send(assignment(1, 150));
        desk.fill("A", "PUT", -49, "30", 1);
        assertThat(desk.quantity("A", "X")).isZero();
        desk.fill("A", "PUT", -1, "30", 1);
        assertThat(desk.quantity("A", "X")).isEqualTo(15_000);
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aDismissalLetsTheNextOneThrough() {
        long wrong = desk.rig.apply(assignment(1, 1_000)).tag().position();
        desk.send(assignment(2, 100));
        assertThat(desk.quantity("A", "X")).isZero();
        desk.send(new Dismissal("A", wrong, "kim", "a typo"));
        assertThat(desk.quantity("A", "X")).isEqualTo(10_000);
    }

    @Test
    void checksThatOverlapGiveNoContractTwice() {
        List<Long> first = takeWithoutFollowingUp(assignment(1, 60));
        List<Long> second = takeWithoutFollowingUp(assignment(2, 60));
        desk.rig.apply(new HeldDeliveries(second));
        desk.rig.apply(new HeldDeliveries(first));
        assertThat(desk.quantity("A", "X")).isEqualTo(6_000);
        assertThat(desk.rig.suspense()).hasSize(1);
    }

    @Test
    void aResendBooksWhatANodeLeftWaitingAsItDied() {
        var _ = takeWithoutFollowingUp(assignment(1, 100));
        desk.restart();
        assertThat(causes("A")).containsExactly(SUSPENSE);
        assertThat(desk.send(assignment(1, 100))).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.quantity("A", "X")).isEqualTo(10_000);
    }

    @Test
    void resentHistoryIsJournaledWhileItsAccountHasADeliveryWaiting() {
        desk.send(assignment(1, 101));
        var _ = takeWithoutFollowingUp(new Fill("late", 1, "A", "", "PUT", -1, price("30"), 0));
        NameTables names = desk.rig.ledger.names();
        Postings repeat = new Postings(Postings.Type.FILLS, 1);
        repeat.addFill(
                names.sources().id("late"),
                1,
                names.accounts().id("A"),
                names.books().id(""),
                names.instruments().id("PUT"),
                -1,
                price("30"),
                0);

        assertThat(needsNoJournal(repeat)).isFalse();
        desk.rig.apply(repeat);
        assertThat(desk.quantity("A", "X")).isEqualTo(10_100);
        assertThat(needsNoJournal(repeat)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"9, 100, 20000", "9, 101, 0", "11, 200, 20000", "11, 201, 0"})
    void contractsCountInTheSharesOfTheirOwnTime(long timeS, long contracts, long shares) {
        desk.send(Split.inEffect("actions", 1, "X", 2, 1, 10 * SECOND));
        desk.send(Delivery.assignment("occ", 1, "A", "", "PUT", Quantity.of(contracts), timeS * SECOND));
        assertThat(desk.quantity("A", "X")).isEqualTo(shares);
    }

    private List<Long> takeWithoutFollowingUp(Input input) {
        Records body = new Records(input.hashCode(), List.of(input));
        return desk.rig
                .<Applied>await(done -> desk.rig.ledger.apply(Rig.bytes(body), false, done))
                .heldDeliveries();
    }

    private boolean needsNoJournal(Postings fills) {
        return desk.rig.<Boolean>await(
                done -> desk.rig.ledger.checkRepeats(Rig.bytes(fills), 1, receipt -> done.accept(receipt != null)));
    }

    private static Delivery assignment(long sequence, long contracts) {
        return Delivery.assignment("occ", sequence, "A", "", "PUT", Quantity.of(contracts), 0);
    }

    private List<Reason.Cause> causes(String account) {
        return desk.rig.margin(account).reasons().stream().map(Reason::cause).toList();
    }
}
