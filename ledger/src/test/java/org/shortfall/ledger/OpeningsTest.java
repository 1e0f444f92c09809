package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.CutOff;
import org.shortfall.model.Instrument;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Records;

class OpeningsTest {
    private static final Instrument ES = Instrument.future("ES", 5900 * ONE, 50, 15_000 * ONE);

    private Desk desk = new Desk(account("A", 20_000), stock("X", 50), stock("Y", 10), ES);

    @Test
    void theFirstQuantityIsADuplicateForGoodAndAnyOtherAConflict() {
        assertThat(load("X", 300)).isEqualTo(SAVED);
        assertThat(desk.rig
                        .apply(Inputs.openings(List.of(opening("X", 900))))
                        .reasons()
                        .get(0))
                .contains("reconcile");
        desk.fill("A", "X", 600, "50", 1);
        desk.restart();
        assertThat(load("X", 300)).isEqualTo(DUPLICATE);
        assertThat(load("X", 900)).isEqualTo(CONFLICT);
        assertThat(desk.quantity("A", "X")).isEqualTo(900);
    }

    @Test
    void aHoldingWithFillsIsAConflictEvenWhenFlat() {
        desk.fill("A", "X", 100, "50", 1);
        assertThat(load("X", 100)).isEqualTo(CONFLICT);
        desk.fill("A", "X", -100, "50", 2);
        desk.restart();
        assertThat(load("X", 100)).isEqualTo(CONFLICT);
        assertThat(load("X", 100)).isEqualTo(CONFLICT);
        assertThat(load("Y", 100)).isEqualTo(SAVED);
        assertThat(desk.quantity("A", "X")).isZero();
    }

    @Test
    void whatWaitsInSuspenseCountsInItsOrder() {
        desk.fill("A", "FILLED", 5, "1", 1);
        assertThat(load("FILLED", 5)).isEqualTo(CONFLICT);
        assertThat(load("OPENED", 7)).isEqualTo(SAVED);
        desk.fill("A", "OPENED", 1, "1", 1);
        desk.restart();
        assertThat(load("OPENED", 7)).isEqualTo(DUPLICATE);
        assertThat(load("OPENED", 8)).isEqualTo(CONFLICT);
        desk.rig.apply(stock("FILLED", 1), stock("OPENED", 1));
        assertThat(desk.quantity("A", "FILLED")).isEqualTo(5);
        assertThat(desk.quantity("A", "OPENED")).isEqualTo(8);
        assertThat(load("OPENED", 7)).isEqualTo(DUPLICATE);
    }

    @Test
    void aLargeAccountTellsRepeatsToo() {
        List<OpeningPosition> rows = IntStream.range(0, 3000)
                .mapToObj(book -> new OpeningPosition("A", "b" + book, "X", book))
                .toList();
        assertThat(desk.rig.apply(Inputs.openings(rows)).outcomes()).containsOnly(SAVED);
        assertThat(desk.rig.apply(Inputs.openings(rows)).outcomes()).containsOnly(DUPLICATE);
        assertThat(desk.send(new OpeningPosition("A", "b7", "X", 8))).isEqualTo(CONFLICT);
    }

    @Test
    void holdingsFromTheFirstVersionAreJudgedAsTheyStoodAtTheUpgrade() {
        desk.rig = new Rig(2, 1, Version.V1);
        desk.rig.apply(account("A", 0), stock("X", 50), stock("Y", 10), opening("X", 300), fill(9, "A", "Y", 5, 10));
        assertThat(load("X", 900)).isEqualTo(DUPLICATE);
        desk.rig.apply(new Activation(Version.V2));
        desk.fill("A", "X", 1, "50", 1);
        assertThat(load("X", 300)).isEqualTo(DUPLICATE);
        assertThat(load("X", 900)).isEqualTo(CONFLICT);
        assertThat(load("Y", 5)).isEqualTo(CONFLICT);
    }

    @Test
    void aFutureAddsOnlyItsGainSinceItsPrice() {
        assertThat(desk.refusal(opening("ES", 2))).contains("ES", "price");
        assertThat(desk.rig
                        .apply(Inputs.openings(List.of(carried("ES", 2, 5890))))
                        .outcomes())
                .containsExactly(SAVED);
        assertThat(desk.send(carried("ES", 2, 5890))).isEqualTo(DUPLICATE);
        assertThat(desk.send(carried("ES", 3, 5890))).isEqualTo(CONFLICT);
        assertThat(desk.send(carried("X", 10, 40))).isEqualTo(SAVED);
        assertThat(desk.equity("A")).isEqualByComparingTo("21500");
    }

    @Test
    void whatTurnsOutToBeAFutureWaitsForItsPrice() {
        assertThat(load("NQ", 1)).isEqualTo(SAVED);
        desk.send(Instrument.future("NQ", 20_000 * ONE, 20, ONE));
        assertThat(desk.equity("A")).isEqualByComparingTo("20000");
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        assertThat(desk.send(carried("NQ", 1, 19_990))).isEqualTo(SAVED);
        assertThat(desk.equity("A")).isEqualByComparingTo("20200");
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void otherOpeningCashIsAConflict() {
        desk.fill("A", "X", 1, "50", 1);
        desk.restart();
        assertThat(desk.send(account("A", 20_000))).isEqualTo(DUPLICATE);
        assertThat(desk.refusal(account("A", 19_950))).contains("20000", "reconcile");
        assertThat(desk.send(new AccountChange("A", Method.PORTFOLIO, BigDecimal.ZERO)))
                .isEqualTo(CONFLICT);
        assertThat(desk.send(Account.complete("A", Method.PORTFOLIO, BigDecimal.ZERO)))
                .isEqualTo(SAVED);
    }

    @Test
    void inVersion5ANewDebitIsFlaggedUntilPositionsAFillOrAStatementComeOrItIsRepaid() {
        desk = new Desk(Version.V5, stock("X", 50));
        String[] owing = {"HOLDS", "TRADES", "STATED", "REPAYS", "OWES"};
        desk.clock(100);
        Stream.of(owing).forEach(name -> desk.send(account(name, -1000)));
        desk.restart();
        desk.clock(100_000);
        assertThat(flagged(owing)).containsExactly(owing);

        desk.send(new OpeningPosition("HOLDS", "", "X", 100));
        desk.fill("TRADES", "X", 1, "50", 100);
        desk.send(new CutOff("STATED", SECOND, true));
        long at = desk.rig.ledger.applied().position();
        desk.send(new StatementAdjustment("STATED", SECOND, at, 1, 0, true, List.of(), List.of(), "ann", "Monday"));
        desk.rig.apply(cash(101, "REPAYS", 1000, "USD"), cash(102, "OWES", 999, "USD"));

        assertThat(flagged(owing)).containsExactly("OWES");
        assertThat(desk.rig.margin("OWES").inShortfall()).isTrue();
    }

    @Test
    void inVersion5AForeignDebitIsFlaggedOnlyIfTheOtherCashDoesNotCoverIt() {
        desk = new Desk(Version.V5, stock("X", 50));
        desk.rig.apply(currency("EUR", 2), account("RICH", 2000), account("POOR", 1999), account("SPENDS", 0));
        desk.restart();
        desk.rig.apply(cash(1, "RICH", -1000, "EUR"), cash(2, "POOR", -1000, "EUR"), cash(3, "SPENDS", -1, "USD"));

        assertThat(flagged("RICH", "POOR", "SPENDS")).containsExactly("POOR");
    }

    @Test
    void anAccountIsFlaggedPartWayThroughALoad() {
        desk.send(new LoadNotice("A", SECOND, false));
        load("X", -10_000);
        desk.fill("A", "Y", 1, "10", 1);
        desk.clock(1000);
        desk.restart();
        assertThat(flagged("A")).containsExactly("A");
        desk.rig.apply(
                new LoadNotice("A", 2 * SECOND, false), opening("X", -10_000), new LoadNotice("A", 2 * SECOND, true));
        assertThat(desk.send(new LoadNotice("A", SECOND, false))).isEqualTo(DUPLICATE);
        assertThat(desk.send(new LoadNotice("A", 2 * SECOND, false))).isEqualTo(DUPLICATE);
        assertThat(flagged("A")).isEmpty();
    }

    @Test
    void aLoadFromASlowClockIsFlaggedOnceItsPositionsCome() {
        desk.rig.apply(new LoadNotice("A", 9 * SECOND, false), opening("Y", 1), new LoadNotice("A", 9 * SECOND, true));
        desk.send(new LoadNotice("A", SECOND, false));
        desk.restart();
        load("X", -10_000);
        assertThat(flagged("A")).containsExactly("A");

        desk.send(new LoadNotice("A", SECOND, true));
        assertThat(flagged("A")).isEmpty();
    }

    @Test
    void aLateCopyOfAnEndedLoadsFirstNoticeTakesNoPositionOfTheNextLoad() {
        Records first = new Records(77, List.of(new LoadNotice("A", SECOND, false)));
        desk.rig.apply(first);
        desk.rig.apply(opening("X", 1), new LoadNotice("A", 2 * SECOND, false), new LoadNotice("A", SECOND, true));
        desk.restart();

        desk.rig.apply(first);
        desk.rig.apply(opening("Y", 1), new LoadNotice("A", 2 * SECOND, true));

        assertThat(flagged("A")).isEmpty();
    }

    @Test
    void aLoadOfOtherPositionsEndsOnlyItsOwnFlag() {
        desk.rig.apply(new LoadNotice("A", SECOND, false), opening("X", -10_000));
        desk.rig.apply(new LoadNotice("A", 2 * SECOND, false), opening("Y", 1));
        desk.restart();
        desk.send(new LoadNotice("A", 2 * SECOND, true));
        desk.restart();
        assertThat(flagged("A")).containsExactly("A");
        assertThat(desk.send(new LoadNotice("A", SECOND, true))).isEqualTo(SAVED);
        assertThat(flagged("A")).isEmpty();
    }

    private List<String> flagged(String... accounts) {
        return List.of(accounts).stream()
                .filter(account -> desk.rig.margin(account).incomplete())
                .toList();
    }

    private Outcome load(String instrument, long quantity) {
        return desk.rig
                .apply(Inputs.openings(List.of(opening(instrument, quantity))))
                .outcomes()
                .getFirst();
    }

    private static OpeningPosition opening(String instrument, long quantity) {
        return new OpeningPosition("A", "", instrument, quantity);
    }

    private static OpeningPosition carried(String instrument, long quantity, long price) {
        return new OpeningPosition("A", "", instrument, Quantity.of(quantity), price * ONE);
    }
}
