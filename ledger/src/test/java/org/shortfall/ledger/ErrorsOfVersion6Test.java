package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Decimals.ONE;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Dividend;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** Version 6 got these stories wrong with no flag. In each, A trades at fair prices, so its equity should stay zero. */
class ErrorsOfVersion6Test {
    private static final String KEPT = "The upgrade neither mends nor flags what version 6 booked wrongly";

    @Test
    void version7GetsEachRightOrFlagsIt() {
        assertRightOrFlagged(Version.V7, ErrorsOfVersion6Test::renameOntoADefinedName);
        assertRightOrFlagged(Version.V7, ErrorsOfVersion6Test::fillFromBeforeTwoMergers);
        assertRightOrFlagged(Version.V7, ErrorsOfVersion6Test::optionDefinedAfterItsDividend);
    }

    @Test
    @ExpectedToFail(value = KEPT, withExceptions = AssertionError.class)
    void aDividendThatARenameLeftBehindIsPaidOrFlagged() {
        assertRightOrFlagged(Version.V6, ErrorsOfVersion6Test::renameOntoADefinedName);
    }

    @Test
    @ExpectedToFail(value = KEPT, withExceptions = AssertionError.class)
    void aFillThatMissedOneOfTwoMergersIsConvertedOrFlagged() {
        assertRightOrFlagged(Version.V6, ErrorsOfVersion6Test::fillFromBeforeTwoMergers);
    }

    @Test
    @ExpectedToFail(value = KEPT, withExceptions = AssertionError.class)
    void anOptionThatWasDefinedLateOwesItsTerms() {
        assertRightOrFlagged(Version.V6, ErrorsOfVersion6Test::optionDefinedAfterItsDividend);
    }

    private static void renameOntoADefinedName(Desk desk) {
        desk.rig.apply(stock("OLD", 100), stock("NEW", 100));
        desk.fill("A", "NEW", 1000, "100", 30);
        desk.send(dividend("OLD", 4).asRegular());
        desk.send(new SymbolChange("OLD", "NEW", 20 * SECOND, SymbolChange.Type.RENAME));
        desk.tick("NEW", "96", 90);
    }

    private static void fillFromBeforeTwoMergers(Desk desk) {
        desk.rig.apply(stock("ASH", 100), stock("BEECH", 50), stock("CEDAR", 25));
        merger("ASH", "BEECH", 30).forEach(desk::send);
        merger("BEECH", "CEDAR", 50).forEach(desk::send);
        desk.fill("A", "ASH", 1000, "100", 20);
        desk.tick("CEDAR", "25", 90);
    }

    private static void optionDefinedAfterItsDividend(Desk desk) {
        desk.send(stock("X", 100));
        desk.send(dividend("X", 20).asSpecial());
        desk.send(Rows.terms("P kind=put underlying=X strike=120 price=25 expiry=1970-06-19 stated_at=10"));
        desk.fill("A", "P", -100, "25", 30);
        desk.tick("X", "80", 90);
        desk.tick("P", "25", 90);
    }

    private static Input stock(String name, int price) {
        return Rows.terms("%s kind=stock price=%d stated_at=10".formatted(name, price));
    }

    private static Dividend dividend(String stock, long amount) {
        return new Dividend("dividends", 1, stock, amount * ONE, 50 * SECOND).payableAt(5000 * SECOND);
    }

    private static List<Input> merger(String target, String buyer, long timeS) {
        return List.of(
                new Split(target, 1, target, 2, 1, timeS * SECOND, 100 * SECOND),
                new SymbolChange(target, buyer, timeS * SECOND, SymbolChange.Type.MERGER));
    }

    private static void assertRightOrFlagged(Version version, Consumer<Desk> story) {
        Desk desk = new Desk(version, Inputs.account("A", 0));
        desk.clock(100);
        story.accept(desk);
        if (version != Version.V7) {
            desk.rig.apply(new Activation(Version.V7));
        }

        Margin margin = desk.rig.margin("A");
        if (!margin.incomplete()) {
            assertThat(margin.equity()).isZero();
        }
    }
}
