package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;

/** A doubt about an action reaches the accounts whose cash it may have changed. */
class FormerHoldersTest {
    private final Desk desk = new Desk(
            stock("X", 100), stock("Y", 10), account("A", 0), account("B", 0), new OpeningPosition("A", "", "X", 1000));

    @Test
    void oneThatSeemsToHaveSoldOutBeforeAVeryLateSplitIsFlaggedUntilTheStockIsConfirmed() {
        desk.fill("A", "X", -1000, "80", 20);
        for (int batch = 0; batch < 530; batch++) {
            int first = 1000 * (batch + 1);
            desk.rig.apply(Inputs.fills(IntStream.range(first, first + 1000)
                    .mapToObj(number -> Inputs.fill(number, "B", "Y", 1, 10))
                    .toList()));
        }
        desk.clock(30);
        desk.send(split(1, 5, 4, 10, 30));

        assertThat(doubts(desk, "A")).containsExactly(LATE_SPLIT);
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(LATE_SPLIT);
        assertThat(doubts(desk, "B")).isEmpty();

        desk.send(new PriceConfirmation("X", "kim", "reconciled", 40 * SECOND));
        assertThat(doubts(desk, "A")).isEmpty();
    }
}
