package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.hold;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;

/** Each share of X becomes 0.8381 of BUYER, which has paid a dividend. A holds both sides of the deal. */
class StockMergerTest {
    private static final Split RATIO = split(1, 8381, 10_000, 20, 20);
    private static final Dividend DIVIDEND = new Dividend("actions", 2, "BUYER", price("0.25"), 10 * SECOND);
    private static final SymbolChange MERGER = new SymbolChange("X", "BUYER", 0, SymbolChange.Type.MERGER);

    private final Desk desk = new Desk(
            stock("X", 84),
            stock("BUYER", 100),
            Rows.terms("X long_rate=1"),
            account("A", 10_000),
            account("B", 0),
            new OpeningPosition("A", "", "X", 1000),
            new OpeningPosition("A", "", "BUYER", -838));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theAccountIsFlatAndTheBuyerKeepsItsTermsAndMark(boolean hasPaid) {
        desk.send(new OpeningPosition("B", "", "BUYER", 100));
        if (hasPaid) {
            desk.send(DIVIDEND);
        }
        desk.clock(20);
        desk.send(RATIO);

        assertThat(desk.send(MERGER)).isEqualTo(SAVED);
        restart(desk);

        assertThat(desk.quantity("A", "BUYER")).isZero();
        assertThat(desk.rig.margin("A").requirement()).isZero();
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.rig.margin("B").requirement()).isEqualByComparingTo("2500");
    }

    @Test
    void everyInputCanBeSentAgain() {
        merge();
        var equity = desk.equity("A");

        assertThat(desk.rig
                        .apply(
                                DIVIDEND,
                                RATIO,
                                MERGER,
                                new OpeningPosition("A", "", "X", 1000),
                                new OpeningPosition("A", "", "BUYER", -838))
                        .outcomes())
                .containsOnly(DUPLICATE);
        assertThat(desk.equity("A")).isEqualTo(equity);
    }

    @Test
    void theTargetsPriceAndTermsInTheNextFilesAreNotTheBuyers() {
        desk.send(new OpeningPosition("B", "", "BUYER", 100));
        merge();

        desk.rig.apply(stock("X", 84), Rows.terms("X long_rate=1"));
        desk.tick("X", "84", 30);

        assertThat(desk.rig.margin("B").requirement()).isEqualByComparingTo("2500");
    }

    @Test
    void aLateFillOrBustInTheTargetsSharesIsConverted() {
        Fill early = new Fill("venue", 1, "B", "", "X", 10_000, price("84"), 15 * SECOND);
        desk.send(early);
        merge();

        desk.send(new Fill("venue", 2, "B", "", "X", 20_000, price("84"), 16 * SECOND));
        desk.send(new Fill("venue", 3, "B", "", "BUYER", 1, price("100"), 16 * SECOND));
        assertThat(desk.quantity("B", "BUYER")).isEqualTo(3 * 8381 + 1);
        assertThat(desk.send(new FillBust("venue", 4, early))).isEqualTo(SAVED);
        assertThat(desk.quantity("B", "BUYER")).isEqualTo(2 * 8381 + 1);
        assertThat(doubts(desk, "B")).isEmpty();

        desk.send(new Dividend("actions", 3, "BUYER", price("0.30"), 30 * SECOND));
        desk.clock(30);
        var cash = desk.cash("B");
        desk.send(new Fill("venue", 5, "B", "", "X", 10_000, price("84"), 17 * SECOND));
        // It pays 840,000, and gets 8,381 dividends and what cutting the converted price took from the shares.
        assertThat(desk.cash("B").subtract(cash)).isEqualByComparingTo("-837485.69993825");
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    void theTargetsOptionsAreFlaggedAndTheBuyersAreNot() {
        hold(desk, "A", call("C", "80", "5"), -1);
        desk.send(Rows.terms("BUYERS kind=call price=3 underlying=BUYER strike=100"));
        desk.send(new OpeningPosition("B", "", "BUYERS", -1));
        desk.tick("X", "100", 1);

        desk.send(MERGER);

        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    void anAdjustedOptionDeliversTheBuyer() {
        hold(desk, "B", call("C", "80", "5"), 1);
        merge();

        desk.send(
                new OptionAdjustment("C", "C1", null, null, Multiplier.of(83), OptionAdjustment.UNSTATED, 30 * SECOND));
        assertThat(doubts(desk, "B")).isEmpty();
        desk.send(Delivery.exercise("occ", 1, "B", "", "C1", Quantity.of(1), 31 * SECOND));

        assertThat(desk.quantity("B", "BUYER")).isEqualTo(83);
        assertThat(desk.cash("B")).isEqualByComparingTo("-8000");
    }

    @Test
    void aBreakFromBeforeTheMergerIsNotBooked() {
        merge();
        desk.send(new CutOff("A", 15 * SECOND, false, false));
        List<OfPosition> lines = List.of(new OfPosition("", "BUYER", Quantity.of(162), 0));
        long comparedAt = desk.rig.ledger.applied().position();

        assertThat(desk.refusal(new StatementAdjustment(
                        "A", 15 * SECOND, comparedAt, 1, 0, true, lines, List.of(), "ann", "Monday")))
                .contains("in a merger since the cut-off");
        assertThat(desk.quantity("A", "BUYER")).isZero();
    }

    @Test
    void itIsRefusedWhileTheMarksShowThatItsRatioIsMissing() {
        desk.send(DIVIDEND);
        assertThat(desk.refusal(MERGER)).contains("X is marked at 84 and BUYER at 100");
        assertThat(desk.quantity("A", "X")).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRatioThatFollowsItDoesNotSplitTheBuyer(boolean hasPaid) {
        if (hasPaid) {
            desk.send(DIVIDEND);
        }
        desk.clock(20);
        desk.tick("X", "97", 19);
        assertThat(desk.send(MERGER)).isEqualTo(SAVED);

        assertThat(desk.refusal(split(1, 97, 100, 20, 20))).contains("X has been merged into BUYER");
        assertThat(desk.send(Split.inEffect("actions", 3, "BUYER", 2, 1, 20 * SECOND)))
                .isEqualTo(SAVED);
        assertThat(desk.quantity("A", "BUYER")).isEqualTo(324);
    }

    @Test
    void withNoRatioAndNoSignOfAMergerMarksThatDifferFlagTheHolders() {
        desk.send(Rows.terms("BUYER long_rate=1"));

        assertThat(desk.send(new SymbolChange("X", "BUYER"))).isEqualTo(SAVED);

        assertThat(doubts(desk, "A")).containsExactly(LATE_SPLIT);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    void aChainOfMergersEndsAtTheLimitOfNames() {
        for (int i = 0; i <= 100; i++) {
            desk.rig.apply(stock("N" + i, 100), new Dividend("chain", i + 1, "N" + i, price("0.25"), 10 * SECOND));
        }
        desk.clock(20);
        for (int i = 1; i < 100; i++) {
            assertThat(desk.send(new SymbolChange("N" + (i - 1), "N" + i))).isEqualTo(SAVED);
        }

        assertThat(desk.refusal(new SymbolChange("N99", "N100"))).contains("more than 100 names");
    }

    @Test
    void itIsRefusedBeforeItsRatioHasTakenEffect() {
        desk.send(DIVIDEND);
        desk.send(split(1, 8381, 10_000, 100, 1));

        assertThat(desk.refusal(MERGER)).contains("still to come");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredReplicaTakesAnOldTickOfATargetThatWasNeverPricedAsTheOthersDo(boolean isNameReused) {
        List<Outcome> outcomes = new ArrayList<>();
        for (boolean restarts : List.of(false, true)) {
            Desk each = new Desk(stock("X", 100), stock("BUYER", 100), stock("Y", 100));
            each.send(DIVIDEND);
            each.clock(20);
            assertThat(each.send(MERGER)).isEqualTo(SAVED);
            if (isNameReused) {
                assertThat(each.send(new SymbolChange("Y", "X", 20 * SECOND))).isEqualTo(SAVED);
            } else {
                assertThat(each.send(new SymbolChange("BUYER", "Z"))).isEqualTo(SAVED);
            }
            if (restarts) {
                restart(each);
            }
            outcomes.add(each.send(new Tick("X", price("84"), 5 * SECOND, true)));
        }
        assertThat(outcomes.getLast()).isEqualTo(outcomes.getFirst());
    }

    private void merge() {
        desk.send(DIVIDEND);
        desk.clock(20);
        desk.send(RATIO);
        assertThat(desk.send(MERGER)).isEqualTo(SAVED);
        restart(desk);
    }
}
