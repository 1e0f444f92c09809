package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.backoffice.bookings.BackOfficeClearance;
import org.shortfall.model.CutOff;

/** A backlog drains at the peak only if its fills stay on the fast path. */
class QueuedFillsTest {
    @Test
    @ExpectedToFail(
            value = "One account's cut-off sends every account's older fills down the slow path",
            withExceptions = AssertionError.class)
    void anotherAccountsCutOffLeavesThemOnTheFastPath() {
        Desk desk = new Desk(stock("X", 50), account("A", 0), account("B", 0));
        desk.clock(200);
        BackOfficeClearance clearance =
                new BackOfficeClearance(desk.rig.ledger.pastMeanings().state());
        long slowBefore = slowFills(clearance);

        desk.send(new CutOff("B", 200 * SECOND, true));

        assertThat(slowFills(clearance)).isEqualTo(slowBefore);
    }

    /** How many of A's queued fills, one a second for the last minute, are too old to be cleared. */
    private static long slowFills(BackOfficeClearance clearance) {
        return LongStream.range(140, 200)
                .filter(timeS -> timeS * SECOND < clearance.earliestNs())
                .count();
    }
}
