package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Booking;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Fill;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Restoration;

/** A recovery gives out again the positions by which an operator names an input. */
class RecoveredPositionsTest {
    private final Rig rig = new ShardPair().first.rig;

    @Test
    void aLostHistorysDismissalDropsNoFillThatHasItsPositionNow() {
        long kept = suspend(1);
        rig.apply(new Restoration(1_800_000_000));
        long reused = suspend(2);

        assertThat(rig.apply(
                                new Dismissal("A", reused, "o", "test"),
                                new Booking("A", reused, "o", "late"),
                                new Dismissal("A", kept, "o", "test"))
                        .outcomes())
                .containsExactly(Outcome.REFUSED, Outcome.REFUSED, Outcome.SAVED);
    }

    @Test
    @ExpectedToFail(
            value = "A dismissal does not say which history its position is of",
            withExceptions = AssertionError.class)
    void norOnceTheRecoveryHasBeenDismissed() {
        rig.apply(new Restoration(1_800_000_000));
        long reused = suspend(1);
        rig.apply(new GapDismissal(GapDismissal.RECOVERY, "o", "done"));

        assertThat(rig.apply(new Dismissal("A", reused, "o", "from the lost history"))
                        .outcomes())
                .containsExactly(Outcome.REFUSED);
    }

    private long suspend(long number) {
        return rig.apply(new Fill("venue", number, "A", "", "UNDEFINED", 1, Decimals.ONE, 0))
                .tag()
                .position();
    }
}
