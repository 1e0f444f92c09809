package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.SessionProgress.State.ABANDONED;
import static org.shortfall.model.SessionProgress.State.DROPPED;
import static org.shortfall.model.SessionProgress.State.MISSING_MESSAGES;
import static org.shortfall.model.SessionProgress.State.OPENING;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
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
    void aRowThatWasHeldOnItsWayEndsNoGapThatOpenedAfterItsTime() {
        rig.apply(account("A", 0));
        setTime(20);
        rig.apply(GAP);
        setTime(30);

        rig.apply(Rows.of(RowKind.DISMISSALS, "gap=G operator=ann reason=loaded stated_at=10"));
        assertThat(isFlagged()).isTrue();
        rig.apply(Rows.of(RowKind.DISMISSALS, "gap=G operator=ann reason=loaded stated_at=25"));
        assertThat(isFlagged()).isFalse();
        assertThatThrownBy(() -> Rows.of(RowKind.DISMISSALS, "gap=G operator=ann reason=loaded"))
                .hasMessageContaining("stated_at is missing");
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

    private static final GapDismissal OF_SESSION = new GapDismissal("V", "ann", "loaded");

    @Test
    void oneThatWaitedEndsASessionsGapThatHasNotGrown() {
        openSessionsGap(DROPPED, missing(5, 7));
        epochAt(30);
        report(2, 1, OPENING, SessionBookmark.START);
        report(2, 2, ABANDONED, SessionBookmark.START);
        carry(20, OF_SESSION);
        epochAt(40);
        assertThat(isFlagged()).isFalse();
    }

    @Test
    void oneThatWaitedDoesNotWriteOffALaterConnection() {
        openSessionsGap(DROPPED, missing(5, 7));
        setTime(30);
        report(2, 3, DROPPED, missing(9, 11));
        assertStillFlagsUntilDismissedAgain();
    }

    @Test
    void oneThatWaitedDoesNotWriteOffWhatItsConnectionLostSince() {
        openSessionsGap(MISSING_MESSAGES, missing(5, 7));
        setTime(30);
        report(1, 9, MISSING_MESSAGES, missing(20, 22));
        assertStillFlagsUntilDismissedAgain();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatWaitedDoesNotWriteOffTheEndOfItsConnection(boolean followsAnEpoch) {
        openSessionsGap(MISSING_MESSAGES, missing(5, 7));
        setTime(30);
        if (followsAnEpoch) {
            epochAt(30);
        }
        assertStillFlagsUntilDismissedAgain();
    }

    private void assertStillFlagsUntilDismissedAgain() {
        restart();
        setTime(31);
        carry(20, OF_SESSION);
        epochAt(31);
        assertThat(isFlagged()).isTrue();
        epochAt(40);
        setTime(42);
        carry(41, OF_SESSION);
        epochAt(50);
        assertThat(isFlagged()).isFalse();
    }

    private void openSessionsGap(SessionProgress.State state, SessionBookmark bookmark) {
        rig.apply(account("A", 0));
        setTime(10);
        report(1, 1, state, bookmark);
        epochAt(10);
        epochAt(state == DROPPED ? 15 : 10);
        assertThat(isFlagged()).isTrue();
    }

    private static SessionBookmark missing(int from, int to) {
        return new SessionBookmark(from, to + 1, 1, 1, List.of(from, to), true, true);
    }

    private void report(long connection, long serial, SessionProgress.State state, SessionBookmark bookmark) {
        rig.apply(new SessionProgress("venue", "V", "a1", connection, serial, state, bookmark, List.of(), null));
    }

    private void epochAt(long second) {
        setTime(second);
        rig.apply(Epoch.of(second * SECOND_NS, Marks.NONE));
    }
}
