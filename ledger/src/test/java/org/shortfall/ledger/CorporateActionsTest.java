package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Quantity;
import org.shortfall.model.Split;
import org.shortfall.model.Version;

/** Cash mergers, redemptions, exercises and assignments, and changes of what a holding is. */
class CorporateActionsTest {
    private static final long EXPIRY_DAY_S =
            Instant.parse("2027-03-19T21:00:00Z").getEpochSecond();

    private final Desk desk = new Desk(
            terms("X kind=stock price=45"),
            terms("P50 kind=put price=5 underlying=X strike=50 expiry=2027-03-19"),
            terms("C40 kind=call price=5 underlying=X strike=40 expiry=2027-03-19"),
            account("A", 10_000));

    @Test
    void aCashMergerClosesTheStockAtItsPriceAndSettlesLateFillsToo() {
        desk.send(new OpeningPosition("A", "", "X", 1000));

        assertThat(desk.send(new Expiry("X", price("46")))).isEqualTo(Outcome.SAVED);
        desk.fill("A", "X", -100, "45.50", 0);

        assertThat(desk.quantity("A", "X")).isZero();
        assertThat(desk.cash("A")).isEqualByComparingTo("55950");
        assertThat(desk.rig.margin("A").requirement()).isZero();
    }

    @Test
    void aMisprintedSettlementOrDividendIsRefusedUntilTheMarkAgrees() {
        desk.clock(EXPIRY_DAY_S);
        desk.send(new OpeningPosition("A", "", "X", 10));

        assertThat(desk.refusal(new Expiry("C40", price("45")))).contains("in the money by");
        assertThat(desk.refusal(new Expiry("X", price("4600")))).contains("its mark is 45");
        assertThat(desk.refusal(new Expiry("X", price("0.46")))).contains("its mark is 45");
        assertThat(desk.refusal(new Dividend("s", 1, "X", price("82"), Long.MAX_VALUE - 1)))
                .contains("can't pay a dividend of 82");
        assertThat(desk.equity("A")).isEqualByComparingTo("10450");

        assertThat(desk.send(new Expiry("P50", 0))).isEqualTo(Outcome.SAVED);
        desk.send(new PriceOverride("X", price("0.50"), "kim", "bankrupt", 1));
        assertThat(desk.send(new Expiry("X", price("0.46")))).isEqualTo(Outcome.SAVED);
        assertThat(desk.equity("A")).isEqualByComparingTo("10004.60");
    }

    @Test
    void anExpiryBeforeItsDateIsRefusedUnlessTheUnderlyingIsGone() {
        desk.clock(EXPIRY_DAY_S - 3 * 86_400);
        assertThat(desk.refusal(new Expiry("P50", price("5")))).contains("does not expire until 2027-03-19");

        desk.send(new Expiry("X", price("46")));
        assertThat(desk.send(new Expiry("P50", price("4")))).isEqualTo(Outcome.SAVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAssignmentCountsItsLossOnceWhetherOrNotTheExpiryCameFirst(boolean expiryFirst) {
        desk.send(new OpeningPosition("A", "", "P50", -2));
        desk.clock(EXPIRY_DAY_S);
        List<Input> inputs = List.of(assignment(1, "P50", 2), new Expiry("P50", price("5")));
        assertThat(desk.equity("A")).isEqualByComparingTo("9000");

        (expiryFirst ? inputs.reversed() : inputs).forEach(desk::send);

        assertThat(desk.quantity("A", "P50")).isZero();
        assertThat(desk.quantity("A", "X")).isEqualTo(200);
        assertThat(desk.cash("A")).isZero();
        assertThat(desk.equity("A")).isEqualByComparingTo("9000");
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void anExerciseCountsOnce() {
        desk.send(new OpeningPosition("A", "", "C40", 3));
        Delivery exercise = Delivery.exercise("occ", 1, "A", "", "C40", Quantity.of(2), 0);

        assertThat(desk.send(exercise)).isEqualTo(Outcome.SAVED);
        desk.restart();
        assertThat(desk.send(exercise)).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.quantity("A", "X")).isEqualTo(200);
        assertThat(desk.cash("A")).isEqualByComparingTo("2000");

        assertThat(desk.send(assignment(1, "C40", 2))).isEqualTo(Outcome.CONFLICT);
    }

    @ParameterizedTest
    @CsvSource({"V2, 3, 10000", "V3, 1, 2000"})
    void onlyVersionTwoLetsAnAssignmentUndoAnExercise(Version version, long contracts, String cash) {
        Desk other = new Desk(
                version,
                terms("X kind=stock price=45"),
                terms("C40 kind=call price=5 underlying=X strike=40"),
                account("A", 10_000),
                new OpeningPosition("A", "", "C40", 3));
        other.send(Delivery.exercise("occ", 1, "A", "", "C40", Quantity.of(2), 0));

        assertThat(other.send(assignment(2, "C40", 2))).isEqualTo(Outcome.SAVED);

        assertThat(other.quantity("A", "C40")).isEqualTo(contracts);
        assertThat(other.cash("A")).isEqualByComparingTo(cash);
    }

    @Test
    void anOptionOnAFutureDeliversOneContractAtItsStrikeOnceItIsDefined() {
        desk.send(assignment(1, "ES-C", 2));
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        desk.restart();

        desk.send(terms("ES kind=future price=5020 multiplier=50 contract_margin=1000"));
        desk.send(terms("ES-C kind=call price=20 underlying=ES strike=5000"));
        desk.send(new OpeningPosition("A", "other", "ES-C", -2));

        assertThat(desk.quantity("A", "ES")).isEqualTo(-2);
        assertThat(desk.quantity("A", "ES-C")).isZero();
        assertThat(desk.equity("A")).isEqualByComparingTo("8000");
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 150})
    void anAdjustedOptionDeliversItsSharesForTheWholeStrikeOnEitherSideOfTheSplit(long timeS) {
        desk.send(new OpeningPosition("A", "", "C40", 2));
        desk.send(Split.inEffect("actions", 1, "X", 3, 2, 100 * SECOND));

        desk.send(Delivery.exercise("occ", 1, "A", "", "C40", Quantity.of(2), timeS * SECOND));

        assertThat(desk.quantity("A", "X")).isEqualTo(300);
        assertThat(desk.quantity("A", "C40")).isZero();
        assertThat(desk.cash("A")).isEqualByComparingTo("2000");
    }

    @Test
    void onlyAnOptionIsDelivered() {
        assertThat(desk.refusal(assignment(1, "X", 1))).contains("X is not an option");
    }

    @Test
    void aShardObjectsToANewKindMultiplierOrCurrencyOnlyWhileItIsHeld() {
        desk.send(terms("EUR kind=fx price=1.1"));
        desk.fill("A", "X", 10, "45", 0);
        for (String change : List.of("X multiplier=10", "X currency=EUR", "X kind=bond multiplier=1")) {
            assertThat(objections(terms(change))).singleElement().asString().contains("X is held, by account A");
        }
        assertThat(objections(terms("X kind=stock multiplier=1 currency=USD long_rate=0.5")))
                .isEmpty();

        desk.fill("A", "X", -10, "45", 0);
        assertThat(objections(terms("X multiplier=10"))).isEmpty();
    }

    private List<String> objections(Input input) {
        return desk.rig.await(
                done -> desk.rig.ledger.objections(List.of(input), byRow -> done.accept(List.copyOf(byRow.values()))));
    }

    private static Delivery assignment(long sequence, String option, long contracts) {
        return Delivery.assignment("occ", sequence, "A", "", option, Quantity.of(contracts), 0);
    }
}
