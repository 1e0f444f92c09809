package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Split;
import org.shortfall.model.Version;

class DividendTest {
    private static final Dividend TWO_AT_100 = new Dividend("actions", 1, "X", price("2"), 100 * SECOND);

    private final Desk desk = new Desk(terms("X kind=stock price=50"), account("A", 0), account("B", 10_000));

    @Test
    void longsReceiveAndShortsPayAtTheExTimeAndEquityDoesNotMove() {
        desk.send(new OpeningPosition("A", "", "X", 100));
        desk.send(new OpeningPosition("B", "", "X", -40));
        desk.tick("X", "50", 10);
        desk.send(TWO_AT_100);
        desk.restart();
        desk.clock(99);
        assertThat(desk.cash("A")).isZero();

        desk.clock(100);

        assertThat(desk.cash("A")).isEqualByComparingTo("200");
        assertThat(desk.cash("B")).isEqualByComparingTo("9920");
        assertThat(desk.equity("A")).isEqualByComparingTo("5000");
        assertThat(desk.equity("B")).isEqualByComparingTo("8000");
        desk.tick("X", "48.50", 101);
        assertThat(desk.equity("A")).isEqualByComparingTo("5050");
    }

    @Test
    void aRepeatPaysNothingAndANegativeAmountTakesItBack() {
        desk.send(new OpeningPosition("A", "", "X", 100));
        desk.clock(200);
        desk.send(TWO_AT_100);
        desk.restart();

        assertThat(desk.send(TWO_AT_100)).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.send(new Dividend("actions", 1, "X", price("3"), 100 * SECOND)))
                .isEqualTo(Outcome.CONFLICT);
        assertThat(desk.cash("A")).isEqualByComparingTo("200");

        desk.send(new Dividend("actions", 2, "X", price("-2"), 100 * SECOND));
        assertThat(desk.cash("A")).isZero();
    }

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    /**
     * 100 shares bought at 50 become 200 at the split, 30 more are bought at 25 before the ex time and 70 at 23 after it,
     * and a purchase from before is busted. So 230 shares receive 2 each, against purchases of 7,360.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void theOrderOfArrivalDoesNotMatter(int seed) {
        Fill busted = new Fill("venue", 4, "A", "", "X", 10, price("50"), 20 * SECOND);
        List<Input> inputs = new ArrayList<>(List.of(
                new Fill("venue", 1, "A", "", "X", 100, price("50"), 10 * SECOND),
                new Split("actions", 9, "X", 2, 1, 50 * SECOND, 200 * SECOND),
                new Fill("venue", 2, "A", "", "X", 30, price("25"), 99 * SECOND),
                TWO_AT_100,
                new Fill("venue", 3, "A", "", "X", 70, price("23"), 100 * SECOND),
                busted,
                new FillBust("venue", 5, busted)));
        Collections.shuffle(inputs, new Random(seed));
        desk.clock(200);

        for (Input input : inputs) {
            assertThat(desk.send(input)).isEqualTo(Outcome.SAVED);
            desk.restart();
        }

        assertThat(desk.quantity("A", "X")).isEqualTo(300);
        assertThat(desk.cash("A")).isEqualByComparingTo("-6900");
    }

    /** 101 shares and one more become 153 at three for two, with no fraction, and those receive 2 each. */
    @ParameterizedTest
    @MethodSource("seeds")
    void itIsPaidOnTheSharesThatASplitLeft(int seed) {
        List<Input> inputs = new ArrayList<>(List.of(
                new Fill("venue", 1, "A", "", "X", 101, price("50"), 10 * SECOND),
                new Fill("venue", 2, "A", "", "X", 1, price("50"), 20 * SECOND),
                new Split("actions", 9, "X", 3, 2, 50 * SECOND, 200 * SECOND),
                TWO_AT_100));
        Collections.shuffle(inputs, new Random(seed));
        desk.send(terms("X price=60"));
        desk.clock(200);

        inputs.forEach(desk::send);

        assertThat(desk.quantity("A", "X")).isEqualTo(153);
        assertThat(desk.cash("A")).isEqualByComparingTo("-4794");
    }

    @Test
    void aCouponIsPaidOnFaceInTheBondsCurrencyAndLeavesItsPrice() {
        desk.send(terms("EUR kind=fx price=1.10"));
        desk.send(terms("BUND kind=bond price=98 multiplier=0.01 currency=EUR"));
        desk.send(new OpeningPosition("A", "", "BUND", 50_000));
        desk.tick("BUND", "98", 10);
        desk.clock(200);

        desk.send(new Dividend("actions", 1, "BUND", price("2.5"), 100 * SECOND));

        assertThat(desk.equity("A")).isEqualByComparingTo("55275");
    }

    @Test
    void oneThatCannotBeWorkedOutIsRefusedByName() {
        desk.send(terms("ES kind=future price=5000 multiplier=50 contract_margin=1000"));
        desk.send(Split.inEffect("actions", 9, "X", 1, 10, 150 * SECOND));
        desk.clock(200);
        desk.send(new Expiry("X", desk.listing("X").mark()));

        assertThat(desk.refusal(TWO_AT_100)).contains("X has been settled");
        assertThat(desk.refusal(new Dividend("actions", 2, "ES", 1, 1))).contains("neither a stock nor a bond");
        assertThat(desk.refusal(new Dividend("actions", 3, "Y", 1, 1))).contains("Y is not defined");
    }

    /** Old journals must replay with their old refusals. */
    @Test
    void versionFourRefusesOneFromBeforeASplitThatAnOpeningHas() {
        Desk old = new Desk(Version.V4, terms("X kind=stock price=50"), account("A", 0));
        old.send(Split.inEffect("actions", 9, "X", 1, 10, 150 * SECOND));
        old.clock(200);
        old.send(new CutOff("A", 160 * SECOND, true, false));

        assertThat(old.refusal(TWO_AT_100)).contains("X has split since the ex time");
    }
}
