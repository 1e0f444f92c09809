package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.AWAITED_DELIVERY;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Delivery;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Quantity;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/** A and B are each short ten calls at 100, which expired yesterday. */
class OptionSettlementTest {
    private static final long DAY = 86_400;
    private static final long NOON = 10 * DAY + 17 * 3_600;
    private static final long CLOSE = NOON + 4 * 3_600;

    private static Desk desk(String kind, String noon, String more) {
        Desk desk = new Desk(
                terms("X kind=%s price=%s".formatted(kind, noon)),
                terms("C kind=call price=2 underlying=X strike=100 expiry=1970-01-11" + more),
                account("A", 0),
                account("B", 0),
                new OpeningPosition("A", "", "C", -10),
                new OpeningPosition("B", "", "C", -10));
        desk.tick("X", noon, NOON);
        desk.clock(CLOSE + DAY);
        return desk;
    }

    @ParameterizedTest
    @CsvSource({
        "130, '', 30, SAVED",
        "130, '', 32.5, REFUSED",
        "130, '', 30.01, REFUSED",
        "130, '', 16, REFUSED",
        "130, '', 40, REFUSED",
        "90, '', 2, REFUSED",
        "90, '', 0, SAVED",
        "120, ' deliverable=83.81', 0.57, SAVED",
        "120, ' deliverable=83.81', 120, REFUSED"
    })
    void aPriceMustBeWhatTheOptionIsInTheMoneyBy(String stock, String more, String price, Outcome outcome) {
        assertThat(desk("stock", stock, more).send(new Expiry("C", price(price))))
                .isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({"X, 116", "C, 16"})
    void anOverrideOfEitherMarkLetsAnyPriceThrough(String instrument, String mark) {
        Desk desk = desk("stock", "130", "");
        assertThat(desk.refusal(new Expiry("C", price("16")))).contains("add underlying_price");

        desk.send(new PriceOverride(instrument, price(mark), "ann", "the fixing", (CLOSE + DAY) * SECOND));

        assertThat(desk.send(new Expiry("C", price("16")))).isEqualTo(SAVED);
    }

    @Test
    void anIndexMayHaveBeenFixedInTheMorningAndHaveMovedSince() {
        Desk desk = desk("index", "110", " settles=am");
        desk.tick("X", "118", CLOSE);
        desk.tick("X", "114", CLOSE + DAY);

        assertThat(desk.send(new Expiry("C", price("25")).fixedAt(price("125"))))
                .isEqualTo(REFUSED);
        assertThat(desk.send(new Expiry("C", price("10")).fixedAt(price("110"))))
                .isEqualTo(SAVED);
    }

    @ParameterizedTest
    @CsvSource({
        "stock, 130, 31, 131, SAVED",
        "stock, 130, 30, 131, REFUSED",
        "stock, 130, 31.01, 131, REFUSED",
        "stock, 130, 50, 150, REFUSED",
        "index, 130, 30, , REFUSED",
        "index, 130, 30.257, 130.257, SAVED",
        "index, 130, 30.26, 130.257, REFUSED",
        "index, 101, 0, , REFUSED",
        "index, 99, 0, , REFUSED",
        "index, 99, 0, 100.5, REFUSED",
        "index, 101, 0, 99.5, SAVED",
        "index, 90, 0, , SAVED"
    })
    void aPriceMustFollowExactlyFromTheFixing(String kind, String mark, String price, String fixing, Outcome outcome) {
        Desk desk = desk(kind, mark, " settles=pm");
        Expiry expiry = new Expiry("C", price(price));

        assertThat(desk.send(fixing == null ? expiry : expiry.fixedAt(price(fixing))))
                .isEqualTo(outcome);
        assertThat(doubts(desk, "A").isEmpty()).isEqualTo(outcome == SAVED);
    }

    @Test
    void aFixingInTheMoneyAwaitsTheAssignmentThoughTheMarkIsNot() {
        Desk desk = desk("stock", "99", "");
        desk.send(new Expiry("C", 0).fixedAt(price("100.5")));

        assertThat(doubts(desk, "A")).containsExactly(AWAITED_DELIVERY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCloseThatComesAfterTheLapseOpensItsPositionsAgain(boolean inOneBatch) {
        Desk desk = desk("stock", "99", "");
        desk.send(Delivery.assignment("occ", 1, "B", "", "C", Quantity.of(10), CLOSE * SECOND));
        Tick close = new Tick("X", price("110"), CLOSE * SECOND);
        if (inOneBatch) {
            desk.rig.apply(new Expiry("C", 0), close);
        } else {
            desk.send(new Expiry("C", 0));
            restart(desk);
            desk.send(close);
        }
        restart(desk);

        assertThat(doubts(desk, "A")).containsExactly(AWAITED_DELIVERY);
        assertThat(desk.quantity("A", "C")).isEqualTo(-10);
        assertThat(desk.cash("A")).isZero();
        assertThat(doubts(desk, "B")).isEmpty();

        desk.send(new PriceConfirmation("C", "ann", "not assigned", (CLOSE + DAY) * SECOND));
        desk.tick("X", "111", CLOSE + 1);
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.cash("A")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"-60, true", "120, false"})
    void aFeedsTickJudgesALapseAgainOnlyIfItWasLate(long afterS, boolean flagged) {
        Desk desk = new Desk(
                terms("X kind=stock price=99"),
                terms("C kind=call price=2 underlying=X strike=100 expiry=1970-01-11"),
                account("A", 0),
                new OpeningPosition("A", "", "C", -10));
        desk.tick("X", "99", NOON);
        desk.clock(CLOSE + 60);
        desk.send(new Expiry("C", 0));
        restart(desk);

        int stock = desk.rig.ledger.names().instruments().id("X");
        Marks ticks = new Marks.Builder(1)
                .add(stock, price("110"), (CLOSE + afterS) * SECOND)
                .build();
        desk.rig.apply(Epoch.of((CLOSE + 180) * SECOND, ticks));

        assertThat(doubts(desk, "A").contains(AWAITED_DELIVERY)).isEqualTo(flagged);
    }

    @Test
    void aLateSplitLeavesItsCloseAsItWas() {
        Desk desk = desk("stock", "110", "");
        desk.tick("X", "49", CLOSE + DAY);
        desk.send(split(1, 2, 1, NOON + DAY, CLOSE + DAY));

        desk.send(new Expiry("C", 0));

        assertThat(doubts(desk, "A")).contains(AWAITED_DELIVERY);
    }

    @Test
    void theNextDaysPriceDoesNotOpenWhatWasSettledAtItsValue() {
        Desk desk = new Desk(
                terms("X kind=stock price=101"),
                terms("C kind=call price=2 underlying=X strike=100 expiry=1970-01-11"),
                account("A", 0),
                new OpeningPosition("A", "", "C", -10));
        desk.clock(CLOSE + DAY);
        desk.send(new Expiry("C", price("1")));

        desk.tick("X", "103", CLOSE + DAY);

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aMisprintNearTheRightPriceIsRefusedOrFlagged() {
        Desk desk = desk("stock", "130", "");

        Outcome outcome = desk.send(new Expiry("C", price("32")));

        assertThat(outcome == REFUSED || !doubts(desk, "A").isEmpty()).isTrue();
    }

    @Test
    void aCloseOutOfTheMoneyEndsTheWaitAndTheNextDaysPriceChangesNothing() {
        Desk desk = desk("stock", "110", "");
        desk.send(new Expiry("C", 0));

        desk.tick("X", "99", CLOSE);
        assertThat(doubts(desk, "A")).isEmpty();
        desk.tick("X", "110", CLOSE + DAY);
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aLapseIsJudgedByItsOwnDaysCloseThoughALaterPriceHasCome() {
        Desk desk = desk("stock", "110", "");
        desk.tick("X", "99", CLOSE + DAY);

        desk.send(new Expiry("C", 0));

        assertThat(doubts(desk, "A")).containsExactly(AWAITED_DELIVERY);
    }

    @Test
    void afterAMergerItIsJudgedByItsOwnStocksClose() {
        Desk desk = desk("stock", "110", "");
        desk.send(terms("P kind=put price=6 underlying=X strike=116 expiry=1970-01-11"));
        desk.send(new OpeningPosition("B", "", "P", -10));
        desk.send(terms("BUYER kind=stock price=220"));
        desk.send(split(1, 1, 2, NOON + DAY, CLOSE + DAY));
        assertThat(desk.send(StockDesk.merger("X", "BUYER", 0))).isEqualTo(SAVED);

        desk.rig.apply(new Expiry("C", price("10")), new Expiry("P", 0));

        assertThat(desk.cash("A")).isEqualByComparingTo("-10000");
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(doubts(desk, "B")).containsExactly(AWAITED_DELIVERY);
        desk.send(Delivery.assignment("occ", 1, "B", "", "P", Quantity.of(10), (CLOSE + DAY) * SECOND));
        assertThat(doubts(desk, "B")).containsExactly(LATE_SPLIT);
    }

    /** A row with no time is dated as it is loaded, which may be after the next morning's split. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAssignmentThatIsDatedAfterASplitWhichItsOptionDidNotLiveToIsFlagged(boolean splitComesFirst) {
        Desk desk = desk("stock", "110", "");
        List<Input> inputs = List.of(
                split(1, 2, 1, NOON + DAY, CLOSE + DAY),
                Delivery.assignment("occ", 1, "A", "", "C", Quantity.of(10), (CLOSE + DAY) * SECOND),
                Delivery.assignment("occ", 2, "B", "", "C", Quantity.of(10), CLOSE * SECOND));

        (splitComesFirst ? inputs : inputs.reversed()).forEach(desk::send);

        assertThat(doubts(desk, "A")).containsExactly(LATE_SPLIT);
        assertThat(doubts(desk, "B")).isEmpty();
        assertThat(desk.quantity("B", "X")).isEqualTo(-2_000);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "3, 2"})
    void aSplitAfterTheLastDayLeavesTheOptionAsItWas(long newShares, long oldShares) {
        Desk desk = desk("stock", "110", "");
        desk.send(split(1, newShares, oldShares, NOON + DAY, CLOSE + DAY));

        assertThat(desk.send(new Expiry("C", price("10")))).isEqualTo(SAVED);

        assertThat(desk.cash("A")).isEqualByComparingTo("-10000");
        assertThat(doubts(desk, "A")).isEmpty();
    }
}
