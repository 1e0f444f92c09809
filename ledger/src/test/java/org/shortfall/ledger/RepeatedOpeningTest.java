package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Account;
import org.shortfall.model.CutOff;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.UnknownTime;

/** Positions that had a cut-off come again without it. Each file is written as the letters of its instruments. */
class RepeatedOpeningTest {
    @ParameterizedTest
    @CsvSource({"XY, false", "YX XY, false", "XYZ, true", "ZY, true", "Z XY, true", "XY Z, true", "XYZ XY, true"})
    void onlyNewRowsLeaveTheOpeningUndated(String files, boolean flagged) {
        assertThat(flagsAnEarlierFill(files)).isEqualTo(flagged);
    }

    @Test
    @ExpectedToFail(
            value = "a part of an account's positions that is sent again without its cut-off counts as undated",
            withExceptions = AssertionError.class)
    void aPartOfTheRowsLeavesItDated() {
        assertThat(flagsAnEarlierFill("X")).isFalse();
    }

    private static boolean flagsAnEarlierFill(String files) {
        Desk desk = new Desk(Instrument.stock("X", ONE), Instrument.stock("Y", ONE), Instrument.stock("Z", ONE));
        desk.clock(1000);
        desk.rig.apply(CutOff.ofOpening("A", Desk.SECOND), new Account("A", Method.RULES, BigDecimal.TEN));
        load(desk, "XY");
        for (String file : files.split(" ", -1)) {
            desk.send(UnknownTime.ofPositions("A"));
            load(desk, file);
        }
        desk.fill("A", "X", 1, "1", 500);
        return desk.rig.margin("A").incomplete();
    }

    private static void load(Desk desk, String file) {
        file.chars().forEach(letter -> desk.send(new OpeningPosition("A", "", Character.toString(letter), 100)));
        desk.restart();
    }
}
