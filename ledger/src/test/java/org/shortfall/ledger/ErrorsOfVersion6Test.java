package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;
import static org.shortfall.model.Reason.Cause.UNSURE_MERGER;
import static org.shortfall.model.Reason.Cause.UNVERIFIED;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;

/** Version 6 got these stories wrong with no flag. In each, A trades at fair prices, so its equity should stay zero. */
class ErrorsOfVersion6Test {
    @Test
    void version7GetsEachRightOrFlagsIt() {
        assertRightOrFlagged(ErrorsOfVersion6Test::renameOntoADefinedName);
        assertRightOrFlagged(ErrorsOfVersion6Test::fillFromBeforeTwoMergers);
        assertRightOrFlagged(ErrorsOfVersion6Test::optionDefinedAfterItsDividend);
    }

    @Test
    void aDividendThatARenameLeftBehindStaysFlaggedThroughAStatementFromBeforeItsPayDate() {
        Desk desk = upgraded(ErrorsOfVersion6Test::renameOntoADefinedName);
        assertThat(desk.causesAfterRestart("A")).contains(UNVERIFIED);

        agree(desk, 200);

        assertThat(desk.causesAfterRestart("A")).containsExactly(UNSURE_MERGER);
    }

    @Test
    void aFillThatMissedOneOfTwoMergersIsFlaggedUntilAStatementFromAfterTheUpgrade() {
        Desk desk = upgraded(ErrorsOfVersion6Test::fillFromBeforeTwoMergers);
        agree(desk, 95);
        assertThat(desk.causesAfterRestart("A")).containsExactly(UNVERIFIED);

        agree(desk, 200);
        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    @Test
    void anOptionThatWasDefinedLateOwesItsTermsWhateverAStatementSays() {
        Desk desk = upgraded(ErrorsOfVersion6Test::optionDefinedAfterItsDividend);
        agree(desk, 200);
        assertThat(desk.causesAfterRestart("A")).containsExactly(UNADJUSTED_OPTION);

        desk.send(Rows.of(RowKind.ADJUSTMENTS, "instrument=P strike=100 now=300"));
        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    @Test
    void whatVersion7HasCheckedOrBegunIsNotFlagged() {
        Desk desk = new Desk(Version.V6, Inputs.account("A", 0), Inputs.account("B", 0), stock("X", 100));
        desk.clock(100);
        desk.send(dividend("X", 20).asSpecial());
        desk.rig.apply(new Activation(Version.V7));
        agree(desk, 200);
        desk.send(Rows.terms("P kind=put underlying=X strike=100 price=25 expiry=1970-06-19 stated_at=250"));
        desk.fill("A", "P", -1, "25", 260);

        desk.rig.apply(new Activation(Version.V8));

        assertThat(desk.causesAfterRestart("A")).isEmpty();
        assertThat(desk.causesAfterRestart("B")).contains(UNVERIFIED);
    }

    @Test
    void aShardThatBeganWithVersion7StaysQuiet() {
        Desk desk = new Desk(Version.V7, Inputs.account("A", 0));
        desk.clock(100);
        renameOntoADefinedName(desk);

        desk.rig.apply(new Activation(Version.V8));

        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    private static Desk upgraded(Consumer<Desk> story) {
        Desk desk = new Desk(Version.V6, Inputs.account("A", 0));
        desk.clock(100);
        story.accept(desk);
        desk.rig.apply(new Activation(Version.V8));
        return desk;
    }

    /** Books a statement with cash that has no break. */
    private static void agree(Desk desk, long cutOffS) {
        desk.clock(300);
        long cutOffNs = cutOffS * SECOND;
        long position = desk.rig.apply(new CutOff("A", cutOffNs, true)).tag().position();
        Input noBreaks = new StatementAdjustment(
                "A", cutOffNs, position, position, 0, true, List.of(), List.of(), "ann", "it agrees");
        assertThat(desk.send(noBreaks)).isEqualTo(Outcome.SAVED);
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

    private static void assertRightOrFlagged(Consumer<Desk> story) {
        Desk desk = new Desk(Version.V7, Inputs.account("A", 0));
        desk.clock(100);
        story.accept(desk);

        Margin margin = desk.rig.margin("A");
        if (!margin.incomplete()) {
            assertThat(margin.equity()).isZero();
        }
    }
}
