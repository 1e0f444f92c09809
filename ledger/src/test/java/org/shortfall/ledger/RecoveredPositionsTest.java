package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Booking;
import org.shortfall.model.CutOff;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Fill;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Restoration;
import org.shortfall.protocol.service.Query;

/** Operators and clients name inputs by their positions, so a recovery must give out none that the lost history had. */
class RecoveredPositionsTest {
    private static final long NOW_S = 1_800_000_000;
    private static final GapDismissal END = new GapDismissal(GapDismissal.RECOVERY, "o", "done");

    @ParameterizedTest
    @CsvSource({"V6,true,SAVED,0", "V7,true,REFUSED,1", "V7,false,REFUSED,1"})
    void aLostHistorysDismissalDropsNoOtherFill(Version version, boolean hasEnded, Outcome outcome, int left) {
        long lost = suspend(shard(version), 1);
        Desk recovered = shard(version);
        recovered.rig.apply(new Restoration(NOW_S));
        suspend(recovered, 2);
        if (hasEnded) {
            recovered.send(END);
        }
        recovered.restart();

        assertThat(recovered.send(dismissal(lost))).isEqualTo(outcome);
        assertThat(recovered.rig.suspense()).hasSize(left);
    }

    @Test
    void positionsThatWereKeptOrAreNewServeWhileTheRecoveryIsOpen() {
        Desk desk = shard(Version.CURRENT);
        long kept = suspend(desk, 1);
        desk.rig.apply(new Restoration(NOW_S));
        long fresh = suspend(desk, 2);
        desk.rig.apply(new Restoration(NOW_S));

        assertThat(desk.refusal(new Booking("A", kept + 1, "o", "late"))).contains("a recovery lost position");
        Applied applied = desk.rig.apply(dismissal(kept), dismissal(fresh));
        assertThat(applied.outcomes()).containsExactly(Outcome.SAVED, Outcome.SAVED);
        assertThat(applied.tag().position()).isEqualTo(fresh + 3);
    }

    @Test
    void aSecondRecoveryFromOneBackupSkipsThePositionsOfTheFirst() {
        Desk first = shard(Version.CURRENT);
        first.rig.apply(new Restoration(NOW_S));
        Desk second = shard(Version.CURRENT);
        second.rig.apply(new Restoration(NOW_S + 60));
        suspend(second, 2);

        assertThat(second.send(dismissal(suspend(first, 1)))).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void aRecoveryUnderVersion6SkipsTheRestAtTheUpgrade() {
        Desk desk = shard(Version.V6);
        desk.rig.apply(new Restoration(NOW_S));
        long reused = suspend(desk, 1);
        desk.rig.apply(new Activation(Version.V7));
        desk.restart();

        assertThat(desk.refusal(dismissal(reused))).contains("out again");
        desk.send(END);
        assertThat(desk.refusal(dismissal(reused + 5))).contains("a recovery lost position");
        assertThat(desk.refusal(dismissal(reused))).contains("out again");
        assertThat(desk.send(dismissal(listed(desk)))).isEqualTo(Outcome.SAVED);
        assertThat(desk.rig.suspense()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0,0", "1,0", "0,1"})
    void norDoesOneThatVersion6LostOnceTheShardIsUpgraded(int recoveriesBefore, int recoveriesAfter) {
        long lost = suspend(shard(Version.V6), 1);
        Desk desk = shard(Version.V6);
        desk.rig.apply(new Restoration(NOW_S));
        assertThat(suspend(desk, 2)).isEqualTo(lost);
        desk.rig.apply(new Restoration(NOW_S + recoveriesBefore));
        desk.rig.apply(new Activation(Version.V7));
        desk.rig.apply(new Restoration(NOW_S + 60L * recoveriesAfter));
        desk.send(END);
        desk.restart();

        assertThat(desk.send(dismissal(lost))).isEqualTo(Outcome.REFUSED);
        assertThat(desk.rig.suspense()).hasSize(1);

        assertThat(desk.send(dismissal(listed(desk)))).isEqualTo(Outcome.SAVED);
        assertThat(desk.rig.suspense()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFillThatIsHeldBackAcrossTheUpgradeIsBookedAsItsFlagSays(boolean restarts) {
        Desk desk = shard(Version.V6);
        desk.rig.apply(new Restoration(NOW_S));
        desk.clock(300);
        desk.send(new CutOff("A", 200 * Desk.SECOND, true));
        desk.fill("A", "X", 10, "100", 100);
        long reused = listed(desk);
        desk.rig.apply(new Activation(Version.V7));
        if (restarts) {
            desk.restart();
        }

        assertThat(desk.refusal(new Booking("A", reused, "o", "late"))).contains("out again");
        assertThat(desk.rig.margin("A").reasons().getFirst().message()).contains("--position " + listed(desk));
        assertThat(desk.send(new Booking("A", listed(desk), "o", "late"))).isEqualTo(Outcome.SAVED);
        assertThat(desk.quantity("A", "X")).isEqualTo(3010);
    }

    private static long listed(Desk desk) {
        OpenDoubts open = desk.rig.await(done -> desk.rig.ledger.doubts(new Query.Doubts(10, 10, null), 0, done));
        return open.list(List.of()).items().stream()
                .filter(item -> item.reason().cause() == Reason.Cause.SUSPENSE)
                .findFirst()
                .orElseThrow()
                .position();
    }

    private static Desk shard(Version version) {
        return new ShardPair(version).first;
    }

    private static Dismissal dismissal(long position) {
        return new Dismissal("A", position, "o", "test");
    }

    private static long suspend(Desk desk, long number) {
        return desk.rig
                .apply(new Fill("venue", number, "A", "", "UNDEFINED", 1, Decimals.ONE, 0))
                .tag()
                .position();
    }
}
