package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Account;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.UnknownTime;

/** Positions that had a cut-off come again without it. Each file is written as the letters of its instruments. */
class RepeatedOpeningTest {
    private final Desk desk =
            new Desk(Instrument.stock("X", ONE), Instrument.stock("Y", ONE), Instrument.stock("Z", ONE));

    @ParameterizedTest
    @CsvSource({"XY, false", "YX XY, false", "XYZ, true", "ZY, true", "Z XY, true", "XY Z, true", "XYZ XY, true"})
    void onlyNewRowsLeaveTheOpeningUndated(String files, boolean flagged) {
        open("XY");
        assertThat(flagsAnEarlierFill(files)).isEqualTo(flagged);
    }

    @Test
    void aPartOfTheRowsLeavesItDated() {
        open("XY");
        assertThat(flagsAnEarlierFill("X")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"X Y, false", "YX, false", "X Z, true"})
    void soDoTheRowsOfSeveralFiles(String files, boolean flagged) {
        open("X Y");
        assertThat(flagsAnEarlierFill(files)).isEqualTo(flagged);
    }

    @ParameterizedTest
    @CsvSource({"XY, false", "XZ, true"})
    void soDoRowsThatHaveHadAnActionSince(String files, boolean flagged) {
        open("XY");
        desk.send(new Split("s", 9, "X", 5, 4, 100 * Desk.SECOND, 1000 * Desk.SECOND));
        desk.send(new Dividend("d", 1, "Y", ONE / 100, 100 * Desk.SECOND));
        assertThat(flagsAnEarlierFill(files)).isEqualTo(flagged);
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "1001, true"})
    void anAccountMayHaveManyRows(int sentAgain, boolean flagged) {
        open("");
        IntStream.range(0, 1000).forEach(book -> desk.send(new OpeningPosition("A", "b" + book, "X", 1)));
        desk.send(UnknownTime.ofPositions("A"));
        IntStream.range(0, sentAgain).forEach(book -> desk.send(new OpeningPosition("A", "b" + book, "X", 1)));
        assertThat(flagsAnEarlierFill("")).isEqualTo(flagged);
    }

    @ParameterizedTest
    @CsvSource({"1, 100, REFUSED", "001, 100, DUPLICATE", "1, 70, SAVED", "10, 100, SAVED"})
    void aRowThatASpreadsheetMayHaveChangedIsRefused(String book, long quantity, Outcome outcome) {
        open("");
        for (String instrument : List.of("X", "undefined")) {
            desk.send(new OpeningPosition("A", "001", instrument, 100));
            desk.restart();

            assertThat(desk.send(new OpeningPosition("A", book, instrument, quantity)))
                    .isEqualTo(outcome);
        }
    }

    @Test
    void anotherAccountsBookIsNoCopy() {
        open("");
        desk.rig.apply(Account.complete("B", Method.RULES, BigDecimal.TEN), new OpeningPosition("B", "001", "X", 100));

        assertThat(desk.send(new OpeningPosition("A", "1", "X", 100))).isEqualTo(Outcome.SAVED);
    }

    @Test
    void aRowMayComeAgainUnderANewSymbol() {
        open("XY");
        desk.send(new SymbolChange("Y", "W"));
        assertThat(flagsAnEarlierFill("XW")).isFalse();
    }

    @Test
    void orUnderANameThatWasDefinedOnlyLater() {
        open("XW");
        desk.send(new SymbolChange("Y", "W"));
        assertThat(flagsAnEarlierFill("XW")).isFalse();
    }

    private void open(String files) {
        desk.clock(1000);
        desk.rig.apply(CutOff.ofOpening("A", Desk.SECOND), Account.complete("A", Method.RULES, BigDecimal.TEN));
        for (String file : files.split(" ", -1)) {
            desk.send(CutOff.ofOpening("A", Desk.SECOND));
            load(file);
        }
    }

    private boolean flagsAnEarlierFill(String files) {
        for (String file : files.split(" ", -1)) {
            desk.send(UnknownTime.ofPositions("A"));
            load(file);
        }
        desk.fill("A", "X", 1, "1", 500);
        return desk.rig.margin("A").incomplete();
    }

    private void load(String file) {
        file.chars().forEach(letter -> desk.send(new OpeningPosition("A", "", Character.toString(letter), 100)));
        desk.restart();
    }
}
