package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.adjustment;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.osi;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.CHANGED_TERMS;
import static org.shortfall.model.Reason.Cause.SUSPENSE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Quantity;
import org.shortfall.model.SymbolChange;

/** An exercise comes to the same whether it is booked before or after what it depends on. */
class DeliveryOrderTest {
    private static final Fill PURCHASE = fill(1, "C", 10, 5);

    private static Desk desk() {
        Desk desk = new Desk(
                stock("X", 120),
                call("C", "90", "30"),
                call(osi("X", "90"), "90", "30"),
                call(osi("X", "45"), "45", "75"),
                account("A", 0));
        desk.tick("X", "120", 1);
        desk.clock(100);
        return desk;
    }

    private static Fill fill(long sequence, String option, long contracts, long timeS) {
        return new Fill("oms", sequence, "A", "", option, contracts, price("30"), timeS * SECOND);
    }

    private static Delivery exercise(String option, long contracts) {
        return Delivery.exercise("occ", 1, "A", "", option, Quantity.of(contracts), 20 * SECOND);
    }

    private static Input bust(Fill fill) {
        return new FillBust("desk", fill.sequence(), fill);
    }

    private static void inAnyOrder(Consumer<Desk> check, Input... inputs) {
        List<List<Input>> orders = ordersOf(List.of(inputs));
        for (int nth = 0; nth < orders.size(); nth++) {
            List<Input> order = orders.get(nth);
            Desk desk = desk();
            for (Input input : order) {
                assertThat(desk.send(input)).as("%s in %s", input, order).isEqualTo(SAVED);
                if (nth % 3 == 0) {
                    restart(desk);
                }
            }
            assertThat(desk).as("%s", order).satisfies(check);
        }
    }

    private static List<List<Input>> ordersOf(List<Input> inputs) {
        if (inputs.isEmpty()) {
            return List.of(inputs);
        }
        List<List<Input>> orders = new ArrayList<>();
        for (List<Input> rest : ordersOf(inputs.subList(1, inputs.size()))) {
            for (int place = 0; place <= rest.size(); place++) {
                orders.add(new ArrayList<>(rest));
                orders.getLast().add(place, inputs.getFirst());
            }
        }
        return orders;
    }

    private static Consumer<Desk> holds(long shares, String cash) {
        return desk -> {
            assertThat(desk.quantity("A", "X")).isEqualTo(shares);
            assertThat(desk.cash("A")).isEqualByComparingTo(cash);
            assertThat(doubts(desk, "A")).isEmpty();
        };
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 20})
    void afterAWholeSplit(long contracts) {
        inAnyOrder(
                holds(100 * contracts, "" + (-30_000 - 4_400 * contracts)),
                PURCHASE,
                split(1, 2, 1, 10, 100),
                exercise("C", contracts),
                new Dividend("dividends", 1, "X", price("1"), 30 * SECOND).asRegular());
    }

    @Test
    void underASymbolThatTheSplitGaveToAnotherContract() {
        inAnyOrder(
                holds(1_000, "-150000")
                        .andThen(desk ->
                                assertThat(desk.quantity("A", osi("X", "22.5"))).isEqualTo(20)),
                fill(1, osi("X", "90"), 10, 5),
                new Fill("oms", 2, "A", "", osi("X", "45"), 10, price("75"), 5 * SECOND),
                split(1, 2, 1, 10, 100),
                exercise(osi("X", "45"), 10));
    }

    @Test
    void afterASpecialDividend() {
        inAnyOrder(
                holds(1_000, "-108000"),
                PURCHASE,
                new Dividend("dividends", 1, "X", price("12"), 10 * SECOND),
                adjustment("C", null, "78", null, 10, 100),
                exercise("C", 10));
    }

    @Test
    void afterThreeForTwo() {
        inAnyOrder(
                holds(1_500, "-120000"),
                PURCHASE,
                split(1, 3, 2, 10, 100),
                adjustment("C", null, "60", "150", 10, 100),
                exercise("C", 10));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itWaitsIfItsContractsWereBustedOrSoldBefore(boolean isBusted) {
        inAnyOrder(
                desk -> {
                    assertThat(desk.quantity("A", "X")).isZero();
                    assertThat(desk.cash("A")).isZero();
                    assertThat(doubts(desk, "A")).containsExactly(SUSPENSE);
                },
                PURCHASE,
                isBusted ? bust(PURCHASE) : fill(2, "C", -10, 6),
                exercise("C", 10));
    }

    @Test
    void itStandsIfEnoughContractsRemain() {
        inAnyOrder(holds(1_000, "-120000"), PURCHASE, fill(2, "C", 10, 6), bust(PURCHASE), exercise("C", 10));
    }

    @Test
    void aLaterSaleLeavesItAlone() {
        Desk desk = desk();
        desk.rig.apply(PURCHASE, exercise("C", 10));
        desk.send(fill(2, "C", -10, 21));

        holds(1_000, "-90000").accept(desk);
    }

    @Test
    void soDoesTheBustOfAPurchaseThatCoveredALaterSale() {
        Desk desk = desk();
        desk.rig.apply(PURCHASE, exercise("C", 10));
        Fill cover = fill(3, "C", 10, 22);
        desk.rig.apply(fill(2, "C", -10, 21), cover);
        desk.send(bust(cover));

        holds(1_000, "-90000").accept(desk);
    }

    @Test
    void itWaitsIfALaterPurchaseLetItPassAndIsBusted() {
        Desk desk = desk();
        Fill later = fill(1, "C", 10, 21);
        desk.rig.apply(later, exercise("C", 10));
        desk.send(bust(later));

        assertThat(desk.quantity("A", "X")).isZero();
        assertThat(doubts(desk, "A")).containsExactly(SUSPENSE);
    }

    @Test
    void itIsARepeatUnderEitherName() {
        Desk desk = desk();
        desk.rig.apply(PURCHASE, exercise("C", 5), new SymbolChange("C", "D"));

        assertThat(desk.send(exercise("D", 5))).isEqualTo(DUPLICATE);
        holds(500, "-75000").accept(desk);
        assertThat(desk.send(exercise("D", 4))).isEqualTo(CONFLICT);
    }

    @Test
    void aBustIsFlaggedIfItsTradeWasPaidByAnotherMultiplier() {
        Desk desk = desk();
        desk.rig.apply(PURCHASE, fill(2, "C", -10, 6));
        desk.send(Rows.terms("C multiplier=50"));
        restart(desk);
        Fill since = fill(3, "C", 1, 50);
        desk.rig.apply(since, bust(since));
        assertThat(doubts(desk, "A")).isEmpty();

        desk.send(bust(PURCHASE));

        assertThat(doubts(desk, "A")).containsExactly(CHANGED_TERMS);
    }
}
