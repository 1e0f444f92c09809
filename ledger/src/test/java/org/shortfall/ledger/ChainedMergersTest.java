package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.model.Alias;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Quantity;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;

/**
 * A trade's shares pass through two stocks. Account A buys 24 X for 2,880 at 10 s, and X becomes Y by 40 s. Y pays a dividend of
 * 1 at 50 s, and at 60 s Z buys it for 3 shares in 4.
 */
class ChainedMergersTest {
    private static final String REPORT = "source=drop trade_date=1970-01-01 account=A side=buy ";
    private static final Input EXECUTION =
            Rows.of(RowKind.EXECUTIONS, REPORT + "exec_id=E1 instrument=X quantity=24 price=120 time=10");
    private static final Input BUST = Rows.of(RowKind.EXECUTION_BUSTS, REPORT + "exec_id=E2 ref_exec_id=E1 time=90");
    private static final Fill FILL = new Fill("venue", 1, "A", "", "X", 24, price("120"), 10 * SECOND);

    private Desk desk = open(Version.CURRENT);

    /** How X becomes Y, and how many shares of Y the trade then comes to. */
    enum Link {
        LATE_ALIAS(24),
        ALIAS_OF_A_DEFINED_STOCK(24),
        MERGER_AT_PAR(24),
        MERGER_AT_A_RATIO(48);

        final int shares;

        Link(int shares) {
            this.shares = shares;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aBustLeavesNothing(Link link) {
        save(EXECUTION);
        mergeTwice(link);
        assertHolds(link, 1);

        save(BUST);

        assertHolds(link, 0);
        assertThat(desk.send(EXECUTION)).isEqualTo(DUPLICATE);
    }

    @ParameterizedTest
    @EnumSource
    void aNumberedFillsBustLeavesNothing(Link link) {
        save(FILL);
        mergeTwice(link);

        save(new FillBust("venue", 2, FILL));

        assertHolds(link, 0);
    }

    @ParameterizedTest
    @EnumSource
    void aCorrectionIsInTheSharesOfItsTrade(Link link) {
        save(EXECUTION);
        mergeTwice(link);

        save(Rows.of(
                RowKind.EXECUTION_CORRECTIONS, REPORT + "exec_id=E3 ref_exec_id=E1 quantity=48 price=120 time=80"));
        assertHolds(link, 2);

        save(BUST);
        assertHolds(link, 0);
    }

    @ParameterizedTest
    @EnumSource
    void aLateTradeGoesThroughBothMergers(Link link) {
        mergeTwice(link);

        save(EXECUTION);

        assertHolds(link, 1);
    }

    @ParameterizedTest
    @EnumSource
    void mergersFromBeforeTheUpgradeCountToo(Link link) {
        desk = open(Version.V6);
        save(EXECUTION);
        mergeTwice(link);
        desk.rig.apply(new Activation(Version.V7));

        save(BUST);

        assertHolds(link, 0);
    }

    @Test
    void aStatementFromBeforeTheFirstMergerIsRefusedAfterTheSecond() {
        save(EXECUTION);
        link(Link.MERGER_AT_A_RATIO);
        desk.tick("Z", "70", 55);
        save(new SymbolChange("Y", "Z", 60 * SECOND, SymbolChange.Type.MERGER));
        List<OfPosition> breaks = List.of(new OfPosition("", "Z", new Quantity(1_000_000), 0));
        Input statement = new StatementAdjustment(
                "A", 30 * SECOND, desk.rig.ledger.applied().position(), 1, 0, true, breaks, List.of(), "kim", "close");

        assertThat(desk.refusal(statement)).contains("has been in a merger since the cut-off");
    }

    private void assertHolds(Link link, int trades) {
        assertThat(desk.quantity("A", "Z")).isEqualTo(3L * trades * link.shares / 4);
        assertThat(desk.cash("A")).isEqualByComparingTo(String.valueOf(trades * (link.shares - 2880)));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    private void mergeTwice(Link link) {
        link(link);
        save(new Dividend("actions", 2, "Y", price("1"), 50 * SECOND));
        desk.tick("Y", "75", 55);
        desk.tick("Z", "100", 55);
        save(
                new Split("actions", 3, "Y", 3, 4, 60 * SECOND, 100 * SECOND),
                new SymbolChange("Y", "Z", 60 * SECOND, SymbolChange.Type.MERGER));
        restart(desk);
    }

    private void link(Link link) {
        if (link != Link.LATE_ALIAS) {
            save(stock("X", 100));
            desk.tick("X", "100", 1);
        }
        switch (link) {
            case LATE_ALIAS, ALIAS_OF_A_DEFINED_STOCK -> save(new Alias("Y", "X"));
            case MERGER_AT_PAR -> {
                save(new Dividend("actions", 1, "Y", price("3"), 5 * SECOND));
                desk.tick("Y", "100", 20);
                save(new SymbolChange("X", "Y", 40 * SECOND, SymbolChange.Type.MERGER));
            }
            case MERGER_AT_A_RATIO -> {
                desk.tick("X", "140", 20);
                desk.tick("Y", "70", 20);
                save(new Split("actions", 1, "X", 2, 1, 40 * SECOND, 100 * SECOND));
                save(new SymbolChange("X", "Y", 40 * SECOND, SymbolChange.Type.MERGER));
            }
        }
    }

    private void save(Input... inputs) {
        for (Input input : inputs) {
            assertThat(desk.send(input)).as("%s", input).isEqualTo(SAVED);
        }
    }

    private static Desk open(Version version) {
        Desk desk = new Desk(version, stock("Y", 100), stock("Z", 100), account("A", 0));
        desk.tick("Y", "100", 1);
        desk.tick("Z", "100", 1);
        desk.clock(100);
        return desk;
    }
}
