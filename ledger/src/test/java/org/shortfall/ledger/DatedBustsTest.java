package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.Version;

/** A trade at second 10 is busted. A statement as of second 50 has no break, so it may have an equal trade that nobody sent. */
class DatedBustsTest {
    private static final Fill TRADE = new Fill("venue", 1, "A", "", "X", 100, 50 * ONE, 10 * SECOND);

    private Desk desk;

    @ParameterizedTest
    @CsvSource({
        "V6, 30, 100, unchecked_bust",
        "V6, 70, 0, ''",
        "V6, 0, 0, bust_after_statement",
        "V6, 10, 0, bust_after_statement",
        "V5, 30, 0, ''"
    })
    void aBustThatComesAfterTheStatementGoesByItsOwnTime(Version version, long madeS, long held, String flag) {
        trade(version);
        reconcile(50);
        desk.send(new FillBust("venue", 2, TRADE, madeS * SECOND));

        assertThat(desk.quantity("A", "X")).isEqualTo(held);
        assertThat(flags()).isEqualTo(flag);
    }

    @ParameterizedTest
    @CsvSource({"V6, 30, ''", "V6, 70, ''", "V6, 0, bust_after_statement", "V5, 0, ''"})
    void oneThatComesBeforeItNeedsATimeToo(Version version, long madeS, String flag) {
        trade(version);
        desk.send(new FillBust("venue", 2, TRADE, madeS * SECOND));
        desk.restart();
        reconcile(50);
        assertThat(flags()).isEqualTo(flag);

        desk.clock(200);
        reconcile(150);
        assertThat(flags()).isEmpty();
    }

    private void trade(Version version) {
        desk = new Desk(version, stock("X", 50), account("A", 0), TRADE);
        desk.clock(100);
    }

    private void reconcile(long cutOffS) {
        long cutOffNs = cutOffS * SECOND;
        desk.send(new CutOff("A", cutOffNs, true));
        long at = desk.rig.ledger.applied().position();
        desk.send(new StatementAdjustment("A", cutOffNs, at, cutOffS, 0, true, List.of(), List.of(), "ann", "close"));
    }

    private String flags() {
        return desk.rig.margin("A").reasons().stream()
                .map(reason -> reason.cause().label())
                .collect(Collectors.joining(" "));
    }
}
