package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.longRate;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** Splits, against figures worked out on paper. */
class SplitTest {
    private static final Instrument CALL = Instrument.option("CALL", Kind.CALL, 6 * ONE, "ACME", 120 * ONE);
    private static final Scenarios VECTOR = new Scenarios("CALL", Collections.nCopies(Scenarios.POINTS, 3 * ONE));

    private Desk desk = desk(Version.CURRENT);

    private static Desk desk(Version version) {
        Scenarios vector = version == Version.V1 ? VECTOR : new Scenarios("CALL", VECTOR.gains(), 100 * ONE);
        return new Desk(version, acme(Rates.DEFAULT, 600), CALL, vector, account("A", 0), account("B", 0));
    }

    private static Instrument acme(Rates rates, long liquid) {
        return new Instrument("ACME", Kind.STOCK, 100 * ONE, 1, null, 0, null, 0, rates, liquid, "USD", "main");
    }

    private static Split split(long newShares, long oldShares, long timeS) {
        return new Split("actions", timeS, "ACME", newShares, oldShares, timeS * SECOND, 0);
    }

    private void hold(String account, String instrument, long quantity) {
        desk.send(new OpeningPosition(account, "", instrument, quantity));
    }

    @Test
    void sevenForOneMakes700SharesAndLeavesNoDustOnceTheyTick() {
        hold("A", "ACME", 100);
        hold("B", "ACME", -100);
        desk.send(split(7, 1, 50));
        desk.clock(49);
        assertThat(desk.quantity("A", "ACME")).isEqualTo(100);

        desk.clock(50);
        assertThat(desk.quantity("A", "ACME")).isEqualTo(700);
        assertThat(desk.listing("ACME").mark()).isEqualTo(price("14.28571428"));
        assertThat(desk.listing("ACME").terms().liquidQuantity()).isEqualTo(4200);
        assertThat(desk.equity("A")).isEqualByComparingTo("10000");
        assertThat(desk.equity("B")).isEqualByComparingTo("-10000");

        desk.tick("ACME", "15", 51);
        assertThat(desk.cash("A")).isZero();
        assertThat(desk.equity("B")).isEqualByComparingTo("-10500");
    }

    @Test
    void fractionsArePaidAtTheLastOldPriceEvenIfItComesLate() {
        hold("A", "ACME", 105);
        hold("B", "ACME", -105);
        desk.clock(60);
        desk.send(split(1, 10, 50));
        assertThat(desk.quantity("B", "ACME")).isEqualTo(-10);
        assertThat(desk.cash("A")).isEqualByComparingTo("500");

        desk.tick("ACME", "1010", 55);
        desk.restart();
        assertThat(desk.tick("ACME", "102", 49)).isEqualTo(SAVED);
        assertThat(desk.cash("B")).isEqualByComparingTo("-510");
        assertThat(desk.equity("A")).isEqualByComparingTo("10610");

        desk.fill("A", "ACME", 5, "101", 48);
        assertThat(desk.quantity("A", "ACME")).isEqualTo(11);
        assertThat(desk.cash("A")).isEqualByComparingTo("-505");
    }

    @ParameterizedTest
    @CsvSource({
        "2, 1,   6,  100, 60,    3,    1.5,  0",
        "3, 2,   3,  150, 80,    4,    2,    0",
        "1, 10,  3,  10,  1200,  60,   30,   0",
        "1, 3,   3,  33,  360,   18,   9,    18",
        "1, 200, 1,  100, 24000, 1200, 600,  -118200"
    })
    void underVersionOneAnOptionsMultiplierFollowsItsStock(
            long shares,
            long old,
            long contracts,
            long multiplier,
            String strike,
            String mark,
            String gain,
            String cash) {
        // No multiplier suits one for 200, so there 3 contracts become none, and one more is bought in the new shares.
        desk = desk(Version.V1);
        hold("A", "CALL", 3);
        desk.clock(60);
        desk.send(split(shares, old, 50));
        if (old == 200) {
            desk.fill("A", "CALL", 1, mark, 55);
        }

        MarkedTerms call = desk.listing("CALL");
        assertThat(desk.quantity("A", "CALL")).isEqualTo(contracts);
        assertThat(call.terms().multiplier().wholeExact()).isEqualTo(multiplier);
        assertThat(call.terms().strike()).isEqualTo(price(strike));
        assertThat(call.mark()).isEqualTo(price(mark));
        assertThat(call.scenarios()).containsOnly(price(gain));
        assertThat(desk.cash("A")).isEqualByComparingTo(cash);
        assertThat(desk.equity("A")).isEqualByComparingTo("1800");
    }

    @ParameterizedTest
    @ValueSource(strings = {"strike=120", "strike=120 multiplier=100", "multiplier=100", "strike=80 multiplier=150"})
    void aRowFromBeforeASplitOfVersionOneChangesNothingAfterTheUpgrade(String columns) {
        desk = desk(Version.V1);
        hold("A", "CALL", 3);
        desk.clock(60);
        desk.send(split(3, 2, 50));
        desk.rig.apply(new Activation(Version.CURRENT));
        Input row = Rows.terms("CALL " + columns);

        assertThat(desk.rig.<Map<Integer, String>>await(done -> desk.rig.ledger.objections(List.of(row), done)))
                .isEmpty();
        assertThat(desk.send(row)).isEqualTo(DUPLICATE);
        assertThat(desk.listing("CALL").terms().multiplier().wholeExact()).isEqualTo(150);
        assertThat(desk.listing("CALL").terms().strike()).isEqualTo(price("80"));
        assertThat(desk.rig.<Map<Integer, String>>await(
                        done -> desk.rig.ledger.objections(List.of(Rows.terms("CALL multiplier=10")), done)))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"V1, 40, 1", "V2, 60, 1.5"})
    void theOriginalFilesChangeNothingWhenLoadedAgainButANewRateInThemCounts(
            Version version, String strike, String gain) {
        desk = desk(version);
        hold("A", "ACME", 10);
        desk.clock(60);
        desk.send(split(3, 2, 40));
        desk.send(split(2, 1, 50));
        desk.restart();

        assertThat(desk.rig
                        .apply(acme(Rates.DEFAULT, 600), CALL, VECTOR, new OpeningPosition("A", "", "ACME", 10))
                        .outcomes())
                .containsOnly(DUPLICATE);
        assertThat(desk.send(Instrument.option("CALL", Kind.CALL, ONE, "ACME", 120 * ONE)))
                .isEqualTo(DUPLICATE);
        assertThat(desk.send(acme(longRate(50), 600))).isEqualTo(SAVED);

        assertThat(desk.listing("ACME").terms().liquidQuantity()).isEqualTo(1800);
        assertThat(desk.listing("CALL").terms().strike()).isEqualTo(price(strike));
        assertThat(desk.rig.margin("A").equity()).isEqualByComparingTo("1000");
        // 30 shares at 33.33333333 are charged 16.66666667 each, as a charge per unit rounds up.
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("500.01");

        desk.send(new Scenarios("CALL", Collections.nCopies(Scenarios.POINTS, 5 * ONE)));
        assertThat(desk.listing("CALL").scenarios()).containsOnly(5 * ONE);
        desk.send(VECTOR);
        assertThat(desk.listing("CALL").scenarios()).containsOnly(price(gain));
    }

    @Test
    void aSplitSentAgainWithNoTimeIsADuplicate() {
        hold("A", "ACME", 1);
        assertThat(desk.send(Split.inEffect("actions", 1, "ACME", 2, 1, 50 * SECOND)))
                .isEqualTo(SAVED);
        assertThat(desk.send(Split.inEffect("actions", 2, "ACME", 2, 1, 51 * SECOND)))
                .isEqualTo(SAVED);
        desk.restart();

        assertThat(desk.send(new Split("actions", 1, "ACME", 2, 1, 70 * SECOND, 70 * SECOND)))
                .isEqualTo(DUPLICATE);
        assertThat(desk.send(Split.inEffect("actions", 1, "ACME", 3, 1, 50 * SECOND)))
                .isEqualTo(CONFLICT);
        assertThat(desk.send(new Split("actions", 1, "ACME", 2, 1, 60 * SECOND, 0)))
                .isEqualTo(CONFLICT);
        assertThat(desk.send(new Fill("actions", 1, "A", "", "ACME", 1, 1, 0))).isEqualTo(CONFLICT);
        assertThat(desk.quantity("A", "ACME")).isEqualTo(4);
    }

    @Test
    void aFillDatedWellAfterASplitToComeWaitsForItAndBringsNothingForward() {
        hold("B", "ACME", 1);
        desk.clock(10);
        desk.send(split(2, 1, 50));
        desk.fill("A", "ACME", 10, "51", 60);
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        assertThat(desk.rig.suspense()).map(Suspended::waitsFor).containsExactly("the split of instrument ACME");
        assertThat(desk.quantity("B", "ACME")).isEqualTo(1);

        desk.clock(50);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        assertThat(desk.equity("A")).isEqualByComparingTo("-10");
    }

    @Test
    void aLateSplitLeavesAloneTheTicksAndFillsThatWereInTheNewShares() {
        hold("A", "ACME", 11);
        desk.tick("ACME", "60", 55);
        desk.fill("A", "ACME", 4, "60", 56);

        desk.send(split(3, 2, 50));

        assertThat(desk.quantity("A", "ACME")).isEqualTo(20);
        assertThat(desk.cash("A")).isEqualByComparingTo("-210");
        assertThat(desk.listing("ACME").mark()).isEqualTo(60 * ONE);
    }

    @Test
    void aBustTakesBackWhatItsFillHadBecome() {
        hold("A", "ACME", 105);
        Fill fill = new Fill("venue", 1, "A", "", "ACME", 7, 101 * ONE, 40 * SECOND);
        desk.send(fill);
        desk.send(Split.inEffect("actions", 1, "ACME", 1, 10, 50 * SECOND));
        assertThat(desk.quantity("A", "ACME")).isEqualTo(11);

        assertThat(desk.send(new FillBust("venue", 2, fill))).isEqualTo(SAVED);

        assertThat(desk.quantity("A", "ACME")).isEqualTo(10);
        assertThat(desk.cash("A")).isEqualByComparingTo("500");
    }

    @Test
    void aSplitThatCannotBeGotRightIsFlaggedOrRefusedByName() {
        desk.send(stock("BUSY", 1));
        desk.clock(60);
        desk.fill("A", "CALL", 1, "1", 55);
        for (long first = 0; first <= RecentFills.KEPT; first += 1024) {
            desk.rig.ledger.apply(Rig.bytes(Inputs.fills(LongStream.range(first, first + 1024)
                    .mapToObj(number -> new Fill("busy", number, "B", "", "BUSY", 1, ONE, 56 * SECOND))
                    .toList())));
        }
        desk.restart();

        assertThat(desk.send(split(2, 1, 50))).isEqualTo(SAVED);
        assertThat(desk.rig.margin("A").reasons())
                .filteredOn(reason -> reason.cause() == Reason.Cause.LATE_SPLIT)
                .singleElement()
                .satisfies(reason -> assertThat(reason.message()).contains("CALL", "1970-01-01T00:00:55Z"));
        assertThat(desk.rig.margin("B").incomplete()).isFalse();
        desk.send(new PriceConfirmation("CALL", "ops", "reconciled", 60 * SECOND));
        assertThat(desk.rig.margin("A").reasons()).noneMatch(reason -> reason.cause() == Reason.Cause.LATE_SPLIT);

        assertThat(desk.send(split(2, 1, 56))).isEqualTo(SAVED);
        assertThat(desk.refusal(split(3, 1, 40))).contains("a later split of ACME");
        assertThat(desk.refusal(new Split("other", 1, "ACME", 2, 1, 56 * SECOND, 0)))
                .contains("already splits");
        assertThat(desk.refusal(Split.inEffect("other", 1, "CALL", 2, 1, 1))).contains("not a stock");
        assertThat(desk.refusal(Split.inEffect("other", 1, "NONE", 2, 1, 1))).contains("NONE is not defined");
    }

    @Test
    void thePriceDeskHearsTicksAsTheyCame() {
        desk.tick("ACME", "90", 40);
        desk.clock(60);
        desk.send(split(1, 10, 50));
        desk.restart();

        assertThat(desk.rig.listed.getFirst().mark()).isEqualTo(90 * ONE);
        assertThat(desk.listing("ACME").mark()).isEqualTo(900 * ONE);
    }

    @Test
    @Timeout(20)
    void aStockMaySplitAThousandTimesAndNoMore() {
        hold("A", "ACME", 100);
        desk.clock(5000);
        for (int time = 1; time <= 1000; time++) {
            desk.send(split(1 + time % 2, 2 - time % 2, time));
        }

        Applied refused = desk.rig.apply(split(2, 1, 1001));

        assertThat(refused.reasons()).containsValue("ACME has reached the limit of 1000 splits");
        assertThat(desk.quantity("A", "ACME")).isEqualTo(100);
        assertThat(desk.equity("A")).isEqualByComparingTo("10000");
    }
}
