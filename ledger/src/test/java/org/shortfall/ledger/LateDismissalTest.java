package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Version;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Restoration;
import org.shortfall.protocol.StampRequest;

/** A dismissal ends only what was open when it was given. */
class LateDismissalTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final GapDismissal OF_RECOVERY = new GapDismissal(GapDismissal.RECOVERY, "ann", "made good");
    private static final GapDismissal OF_GAP = new GapDismissal("G", "ann", "loaded");
    private static final SourceGap GAP = new SourceGap("venue", "G", "lost");

    private Rig rig = new Rig(1, 1);

    @Test
    void oneThatWaitedInAnotherShardsOutboxDoesNotEndALaterRecovery() {
        setTime(20);
        rig.apply(new Restoration(20));
        restart();
        carry(10, OF_RECOVERY);
        assertThat(rig.ledger.recoveries().isOpen()).isTrue();
        setTime(30);
        carry(25, OF_RECOVERY);
        assertThat(rig.ledger.recoveries().isOpen()).isFalse();
    }

    @Test
    void aGapAndItsDismissalThatWaitedTogetherCancelOut() {
        rig.apply(account("A", 0));
        setTime(30);
        carry(10, GAP);
        assertThat(isFlagged()).isTrue();
        carry(11, OF_GAP);
        assertThat(isFlagged()).isFalse();
    }

    @Test
    void aWrongClockDoesNotMakeARecoveryLast() {
        setTime(9000);
        rig.apply(new Restoration(9000));
        setTime(30);
        carry(25, OF_RECOVERY);
        assertThat(rig.ledger.recoveries().isOpen()).isFalse();
    }

    @Test
    void aLateCopyDoesNotEndTheNextGapOfItsName() {
        rig.apply(account("A", 0));
        setTime(10);
        rig.apply(GAP);
        long late = stampAt(11);
        assertThat(rig.apply(new Records(1, stampAt(12), false, List.of(OF_GAP)))
                        .outcomes())
                .containsExactly(SAVED);
        setTime(20);
        rig.apply(GAP);
        restart();
        assertThat(rig.apply(new Records(2, late, false, List.of(OF_GAP))).outcomes())
                .containsExactly(REFUSED);
        assertThat(isFlagged()).isTrue();
        rig.apply(new Records(3, stampAt(19), false, List.of(OF_GAP)));
        assertThat(isFlagged())
                .as("a stamp that was given since, on a slower clock")
                .isFalse();
    }

    private void setTime(long second) {
        rig.ledger.apply(Rig.bytes(new EntryTime(second * SECOND_NS)));
    }

    private long stampAt(long second) {
        return rig.apply(new StampRequest(second * SECOND_NS)).number();
    }

    private void carry(long acceptedSecond, Input input) {
        rig.apply(new Carried(2, acceptedSecond * 1_000_000, 0, Version.CURRENT, List.of(input)));
    }

    private void restart() {
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);
    }

    private boolean isFlagged() {
        return rig.margin("A").incomplete();
    }
}
