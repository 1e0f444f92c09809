package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.osi;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.SUSPECT_MARK;
import static org.shortfall.model.Reason.Cause.SUSPENSE;
import static org.shortfall.model.Reason.Cause.UNSURE_MERGER;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;

/** The smallest cases that a broker's week in random orders has shown. At 100 s, X and Y are at 120. */
class OrderPropertyCasesTest {
    private final Desk desk = new Desk(
            stock("X", 120),
            stock("Y", 120),
            call("C", "90", "30"),
            call(osi("X", "120"), "120", "4"),
            call(osi("X", "60"), "60", "60"),
            account("A", 0));

    @BeforeEach
    void open() {
        desk.tick("X", "120", 1);
        desk.tick("Y", "120", 1);
        desk.clock(100);
    }

    @Test
    void anExerciseStandsWhenALaterSaleIsCorrected() {
        save(fill(1, 1, 5), exercise(1, 20), fill(2, -2, 30));

        save(new FillCorrection("desk", 1, fill(2, -2, 30), -3, price("30")));

        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.quantity("A", "C")).isEqualTo(-3);
        assertThat(desk.quantity("A", "X")).isEqualTo(100);
    }

    @Test
    void contractsThatWereSoldSinceAreExercisedOnlyOnce() {
        save(fill(1, 1, 5), fill(2, -2, 30), exercise(1, 20));
        assertThat(doubts(desk, "A")).isEmpty();

        save(exercise(2, 10));

        assertThat(doubts(desk, "A")).containsExactly(SUSPENSE);
        assertThat(desk.quantity("A", "X")).isEqualTo(100);
    }

    @Test
    void aTradeInATargetsOptionHasMissedNoSplitOfTheBuyer() {
        save(fill(1, 4, 5), new Split("actions", 9, "Y", 2, 1, 40 * SECOND, 100 * SECOND), split(1, 5, 2, 50, 100));
        desk.tick("X", "60", 51);
        save(new SymbolChange("X", "Y", 0, SymbolChange.Type.MERGER), terms(50));

        save(new FillBust("desk", 1, fill(1, 4, 5)));

        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.cash("A")).isZero();
    }

    @Test
    void aSplitThatWasRefusedStillFlagsTheOptionsOnceTheStockIsMerged() {
        save(fill(1, 4, 5), split(1, 5, 2, 50, 100), terms(50));
        assertThat(desk.send(split(2, 3, 1, 40, 100))).isEqualTo(REFUSED);
        desk.tick("X", "48", 51);
        save(
                new Split("actions", 9, "Y", 5, 2, 30 * SECOND, 100 * SECOND),
                new SymbolChange("X", "Y", 0, SymbolChange.Type.MERGER));
        restart(desk);

        assertThat(doubts(desk, "A")).contains(UNSURE_MERGER);
    }

    @Test
    void aPriceThatReachedTheWrongContractFlagsTheRightOneToo() {
        desk.fill("A", osi("X", "120"), 4, "4", 5);
        assertThat(desk.tick(osi("X", "60"), "1.5", 60)).isEqualTo(SAVED);

        save(split(1, 2, 1, 50, 100));

        assertThat(doubts(desk, "A")).containsExactly(LATE_SPLIT);
        desk.tick(osi("X", "60"), "1.5", 60);
        save(new PriceConfirmation(osi("X", "60"), "kim", "priced again", 100 * SECOND));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void anOptionMayCatchUpWithItsStockAfterASplit() {
        save(fill(1, 4, 5));
        desk.tick("X", "110", 101);
        save(split(1, 2, 1, 150, 150));
        desk.clock(200);
        restart(desk);

        desk.tick("C", "10", 201);
        assertThat(doubts(desk, "A")).isEmpty();

        desk.tick("C", "20", 202);
        assertThat(doubts(desk, "A")).containsExactly(SUSPECT_MARK);
    }

    @Test
    void aSpecialDividendThatLowersTheStrikeIsNoMoveOfTheStock() {
        save(call("D", "140", "4"));
        desk.fill("A", "D", 4, "4", 5);
        desk.tick("X", "130", 101);
        desk.clock(160);
        save(
                new Dividend("actions", 1, "X", price("12"), 150 * SECOND),
                new OptionAdjustment("D", null, price("128"), null, null, 150 * SECOND, 160 * SECOND));
        desk.clock(300);

        desk.tick("D", "13", 301);

        assertThat(doubts(desk, "A")).isEmpty();
    }

    private void save(Input... inputs) {
        for (Input input : inputs) {
            assertThat(desk.send(input)).as("%s", input).isEqualTo(SAVED);
        }
    }

    private static OptionAdjustment terms(long timeS) {
        return new OptionAdjustment("C", null, price("36"), Multiplier.of(250), null, timeS * SECOND, 100 * SECOND);
    }

    private static Fill fill(long sequence, long contracts, long timeS) {
        return new Fill("oms", sequence, "A", "", "C", contracts, price("30"), timeS * SECOND);
    }

    private static Delivery exercise(long sequence, long timeS) {
        return Delivery.exercise("occ", sequence, "A", "", "C", Quantity.of(1), timeS * SECOND);
    }
}
