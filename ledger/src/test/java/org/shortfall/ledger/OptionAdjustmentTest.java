package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.adjustment;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.hold;
import static org.shortfall.ledger.ContractDesk.osi;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.ContractDesk.terms;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.SUSPENSE;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Version;
import org.shortfall.model.naming.OsiSymbol;
import org.shortfall.protocol.Postings;

/** Options whose new terms are stated. The account A is short ten 120 calls at 15, with the stock at 120. */
class OptionAdjustmentTest {
    private static final String OLD = osi("X", "120");
    private static final String NEW = osi("X1", "80");

    private final Desk desk = new Desk(stock("X", 120), account("A", 37_000), account("B", 0));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterThreeForTwoTheHolderIsFlaggedUntilTheTermsAreStated(boolean quoteComesFirst) {
        hold(desk, "A", call("C", "120", "15"), -10);
        desk.send(split(1, 3, 2, 10, 10));
        desk.tick("X", "80", 11);
        if (quoteComesFirst) {
            desk.tick("C", "10", 11);
        }
        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
        restart(desk);

        assertThat(desk.send(adjustment("C", null, "80", "150", 0, 20))).isEqualTo(SAVED);

        assertThat(terms(desk, "C")).isEqualTo("C 80 x150");
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.equity("A")).isEqualByComparingTo("22000");
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("24000");
    }

    @Test
    void fillsPayByTheMultiplierOfTheirOwnTimeInEveryOrder() {
        for (int seed = 0; seed < 100; seed++) {
            Desk shard = new Desk(stock("X", 120), account("A", 0), call("C", "120", "15"));
            List<Input> inputs = new ArrayList<>(List.of(
                    split(1, 3, 2, 10, 10),
                    adjustment("C", "C1", "80", "150", 10, 10),
                    new Fill("venue", 1, "A", "", "C", -10, price("15"), 9 * SECOND),
                    new Fill("venue", 2, "A", "", "C", 4, price("11"), 11 * SECOND),
                    new Fill("venue", 3, "A", "", "C1", 1, price("12"), 12 * SECOND)));
            Collections.shuffle(inputs, new Random(seed));
            inputs.forEach(input -> assertThat(shard.send(input)).isEqualTo(SAVED));
            restart(shard);

            assertThat(terms(shard, "C")).as("%s", inputs).isEqualTo("C1 80 x150");
            assertThat(shard.quantity("A", "C1")).isEqualTo(-5);
            assertThat(shard.cash("A")).isEqualByComparingTo("6600");
            assertThat(shard.equity("A")).isEqualByComparingTo("-900");
            assertThat(doubts(shard, "A")).as("%s", inputs).isEmpty();
        }
    }

    @Test
    void oneThatIsSentAheadWaitsForItsTimeAndSoDoFillsInItsTerms() {
        hold(desk, "A", call(OLD, "120", "15"), -10);
        desk.clock(5);
        desk.send(split(1, 3, 2, 100, 5));
        assertThat(desk.refusal(adjustment(OLD, NEW, "80", "150", 0, 5)))
                .contains("state the adjustment's effective time");
        assertThat(desk.send(adjustment(OLD, NEW, "80", "150", 100, 5))).isEqualTo(SAVED);
        assertThat(desk.send(adjustment(OLD, NEW, "80", "150", 100, 6))).isEqualTo(DUPLICATE);
        desk.fill("A", NEW, 4, "10", 101);
        restart(desk);
        assertThat(terms(desk, OLD)).isEqualTo(OLD + " 120 x100");
        assertThat(doubts(desk, "A")).containsExactly(SUSPENSE);

        desk.clock(100);

        assertThat(terms(desk, NEW)).isEqualTo(NEW + " 80 x150");
        assertThat(desk.quantity("A", NEW)).isEqualTo(-6);
        assertThat(desk.equity("A")).isEqualByComparingTo("22000");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void theOldSymbolGoesToANewStandardContractAndARepeatLeavesThatAlone() {
        hold(desk, "A", call(OLD, "120", "15"), -10);
        desk.send(split(1, 3, 2, 10, 10));
        desk.send(adjustment(OLD, NEW, "80", "150", 0, 20));
        desk.fill("B", OLD, 1, "2", 30);
        assertThat(doubts(desk, "B")).containsExactly(SUSPENSE);
        restart(desk);

        desk.send(call(OLD, "120", "2"));

        assertThat(desk.send(adjustment(OLD, NEW, "80", "150", 0, 40))).isEqualTo(DUPLICATE);
        assertThat(terms(desk, OLD)).isEqualTo(OLD + " 120 x100");
        assertThat(desk.quantity("B", OLD)).isEqualTo(1);
        assertThat(desk.equity("A")).isEqualByComparingTo("22000");
    }

    @Test
    void anAdjustedContractThatWasDefinedFirstIsMergedIn() {
        hold(desk, "A", call(OLD, "120", "15"), -10);
        desk.send(split(1, 3, 2, 10, 10));
        desk.send(call(NEW, "80", "10").withMultiplier(Multiplier.of(150)));
        desk.fill("A", NEW, 4, "10", 11);
        desk.tick(NEW, "12", 12);

        desk.send(adjustment(OLD, NEW, "80", "150", 0, 20));
        restart(desk);

        assertThat(desk.quantity("A", NEW)).isEqualTo(-6);
        assertThat(desk.equity("A")).isEqualByComparingTo("20200");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    /** Only one replica checks a resent batch, so a split that the check brought on would happen there alone. */
    @Test
    void checkingARepeatThatIsDatedAfterASplitChangesNothing() {
        desk.send(call(OLD, "120", "15"));
        desk.clock(99);
        desk.fill("A", OLD, 1, "15", 99);
        desk.send(split(1, 2, 1, 100, 99));
        Long before = desk.rig.snapshot().hash;
        NameTables names = desk.rig.ledger.names();
        Postings repeat = new Postings(Postings.Type.FILLS, 1);
        repeat.addFill(
                names.sources().id("venue"),
                1,
                names.accounts().id("A"),
                names.books().id(""),
                names.instruments().id(OLD),
                1,
                price("15"),
                100 * SECOND);

        assertThat(desk.rig.<Boolean>await(done ->
                        desk.rig.ledger.checkRepeats(Rig.bytes(repeat), 1, found -> done.accept(found != null))))
                .as("another time makes it more than a plain repeat")
                .isFalse();

        assertThat(desk.rig.snapshot().hash).isEqualTo(before);
    }

    @Test
    void aFileFromBeforeTheAdjustmentDoesNotUndoIt() {
        hold(desk, "A", call("C", "120", "15"), -10);
        desk.send(split(1, 3, 2, 10, 10));
        desk.send(adjustment("C", null, "80", "150", 0, 20));
        desk.send(adjustment("C", null, "75", null, 30, 30));

        assertThat(desk.send(call("C", "120", "15"))).isEqualTo(DUPLICATE);
        assertThat(desk.send(Rows.terms("C strike=120"))).isEqualTo(DUPLICATE);
        assertThat(desk.send(adjustment("C", null, "80", "150", 0, 40))).isEqualTo(DUPLICATE);
        assertThat(terms(desk, "C")).isEqualTo("C 75 x150");
    }

    @ParameterizedTest
    @ValueSource(strings = {"133.33333333", "102.5641", "7"})
    void aNewMultiplierLeavesEquityAsItWas(String multiplier) {
        hold(desk, "A", call("C", "120", "15.01"), -10);

        desk.send(adjustment("C", null, "130", multiplier, 20, 20));

        assertThat(terms(desk, "C")).isEqualTo("C 130 x" + multiplier);
        assertThat(desk.equity("A")).isEqualByComparingTo("21990");
    }

    @ParameterizedTest
    @CsvSource({"6, false", "6.01, true"})
    void inVersion7ADividendOfOverFivePercentFlagsTheOptionsHoldersUntilEachIsConfirmed(
            String amount, boolean isFlagged) {
        Desk desk = new Desk(Version.V7, stock("X", 120), account("A", 37_000), account("B", 0));
        hold(desk, "A", call("C", "120", "15"), -10);
        desk.send(new OpeningPosition("B", "", "X", 100));
        desk.send(new Dividend("actions", 1, "X", price(amount), 10 * SECOND).asRegular());
        desk.clock(10);
        assertThat(doubts(desk, "A").contains(UNADJUSTED_OPTION)).isEqualTo(isFlagged);
        assertThat(doubts(desk, "B")).isEmpty();

        desk.send(new PriceConfirmation("C", "ann", "not adjusted", 11 * SECOND));

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aChainOfStrikesThatEachTakeTheNextOnesSymbolIsAdjustedInAnyOrder() {
        for (int seed = 0; seed < 40; seed++) {
            Desk shard = new Desk(stock("X", 120), account("A", 0));
            List<Input> rows = new ArrayList<>();
            for (int strike = 100; strike <= 130; strike += 10) {
                hold(shard, "A", call(osi("X", "" + strike), "" + strike, "25"), strike);
                String lower = "" + (strike - 10);
                rows.add(adjustment(
                        osi("X", "" + strike), seed % 4 < 2 ? osi("X", lower) : null, lower, null, seed % 2 * 10L, 20));
            }
            shard.send(new Dividend("actions", 1, "X", price("10"), 10 * SECOND));
            shard.clock(10);
            Collections.shuffle(rows, new Random(seed));
            for (Input row : rows) {
                assertThat(doubts(shard, "A")).contains(UNADJUSTED_OPTION);
                assertThat(shard.send(row)).isEqualTo(SAVED);
                restart(shard);
            }

            rows.forEach(row -> assertThat(shard.send(row)).isEqualTo(DUPLICATE));
            for (int strike = 90; strike <= 120; strike += 10) {
                assertThat(shard.quantity("A", osi("X", "" + strike))).isEqualTo(strike + 10);
                assertThat(terms(shard, osi("X", "" + strike))).endsWith(" " + strike + " x100");
            }
            assertThat(terms(shard, osi("X", "130"))).isEqualTo("undefined");
            assertThat(doubts(shard, "A")).isEmpty();
        }
    }

    @Test
    void anExerciseGoesByTheTermsOfItsTimeAndOneThatCameTooSoonIsBookedAgain() {
        hold(desk, "A", call("C", "100", "20"), 2);
        desk.send(new OpeningPosition("B", "", "C", 1));
        desk.send(new Dividend("actions", 1, "X", price("10"), 10 * SECOND));
        desk.clock(10);
        desk.send(Delivery.exercise("occ", 1, "B", "", "C", Quantity.of(1), 11 * SECOND));
        desk.send(adjustment("C", null, "90", null, 0, 20));

        desk.send(Delivery.exercise("occ", 2, "A", "", "C", Quantity.of(1), 11 * SECOND));

        assertThat(desk.cash("A")).isEqualByComparingTo("28000");
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.cash("B")).isEqualByComparingTo("-9000");
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    void whatCannotBeRightIsRefusedAndChangesNothing() {
        hold(desk, "A", call(OLD, "120", "15"), -10);
        desk.send(stock("Y", 5));
        desk.send(split(1, 3, 2, 10, 10));

        assertThat(desk.refusal(adjustment("NOTHING", null, "80", null, 0, 20))).contains("not defined");
        assertThat(desk.refusal(adjustment("X", null, "80", null, 0, 20))).contains("not an option");
        assertThat(desk.refusal(adjustment(OLD, NEW, "81", "150", 0, 20))).contains("contradicts");
        assertThat(desk.refusal(adjustment(OLD, NEW, null, "150", 0, 20))).contains("contradicts");
        assertThat(desk.refusal(adjustment(OLD, "Y", "80", "150", 0, 20))).contains("a name of the instrument Y");
        assertThat(desk.refusal(adjustment(OLD, NEW, "80", "150", 9, 20))).contains("a later split");
        assertThat(terms(desk, OLD)).isEqualTo(OLD + " 120 x100 >150");
        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);

        desk.clock(OsiSymbol.parse(OLD).expiry().toEpochDay() * 86_400);
        desk.send(new PriceConfirmation(OLD, "ann", "not adjusted", 20 * SECOND));
        desk.send(new Expiry(OLD, 0));
        assertThat(desk.refusal(adjustment(OLD, NEW, "80", "150", 0, 20))).contains("settled");
    }

    @Test
    void versionTwoFlagsNothing() {
        Desk old = new Desk(Version.V2, stock("X", 120), account("A", 0));
        hold(old, "A", call(OLD, "120", "15"), -10);
        old.send(split(1, 3, 2, 10, 10));
        old.send(split(2, 2, 1, 20, 20));

        assertThat(terms(old, OLD)).isEqualTo(OLD + " 60 x100 >150");
        assertThat(doubts(old, "A")).isEmpty();
        assertThat(old.refusal(adjustment(OLD, NEW, "80", "150", 0, 30))).contains("version 3");
    }
}
