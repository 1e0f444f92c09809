package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.backoffice.firm.Notices;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Version;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.Restoration;

/** A shard at which the notice is closed must lack no firm-wide input, whatever it can't hear. */
class NoticesTest {
    private static final long NOW = 1_800_000_000;
    private static final Input RATE = Rows.terms("X long_rate=0.4");

    private final ShardPair shards = new ShardPair();

    @Test
    void afterItClosesNoInputIsAcceptedUntilEveryShardHasTakenItsOpening() {
        close();
        assertThat(of(shards.second).isClosed()).isTrue();
        assertThat(decide(RATE)).isEqualTo(Outcome.REFUSED);

        shards.first.rig.apply(Notice.OPEN);
        shards.first.restart();
        shards.second.restart();
        assertThat(decide(RATE)).isEqualTo(Outcome.REFUSED);
        assertThat(of(shards.second).isClosed()).isTrue();
        assertThat(shards.first.listing("X").terms())
                .isEqualTo(shards.second.listing("X").terms());

        shards.carry();
        assertThat(of(shards.second).isClosed()).isFalse();
        assertThat(decide(RATE)).isEqualTo(Outcome.SAVED);
    }

    @Test
    void itTakesNoJournalPosition() {
        long before = shards.second.rig.apply(Notice.OPEN).tag().position();

        close();

        assertThat(shards.second.rig.apply(Notice.OPEN).tag().position()).isEqualTo(before);
    }

    @Test
    void aUseKeepsItOpenAgainstAnEarlierRequestToClose() {
        for (Runnable use : List.<Runnable>of(() -> shards.first.rig.apply(Notice.OPEN), () -> decide(RATE))) {
            Notice early = of(shards.first).closing().orElseThrow();
            use.run();
            shards.carry();

            shards.first.rig.apply(early);

            assertThat(of(shards.first).isGiven()).isTrue();
        }
    }

    @Test
    void anAttestationKeepsItOpenUntilTheAbsentShardHasCaughtUp() {
        close();

        shards.first.rig.apply(Notice.ATTESTED);

        assertThat(of(shards.first).closing()).isEmpty();
        assertThat(decide(RATE)).isEqualTo(Outcome.SAVED);
        shards.carry();
        assertThat(of(shards.first).closing()).isPresent();
    }

    @Test
    void gapsAndRevocationsNeedNoNotice() {
        close();

        assertThat(decide(new SourceGap("venue", "lost", "reports are missing")))
                .isEqualTo(Outcome.SAVED);
        assertThat(decide(new RevokeToken("stolen"))).isEqualTo(Outcome.SAVED);
    }

    @Test
    void aRecoveredDecidingShardGivesItAgainSinceItMayHaveLostAClosing() {
        shards.first.rig.apply(Notice.OPEN);

        shards.first.rig.apply(new Restoration(NOW));

        assertThat(decide(RATE)).isEqualTo(Outcome.REFUSED);
        shards.first.rig.apply(Notice.OPEN);
        shards.carry();
        assertThat(decide(RATE)).isEqualTo(Outcome.SAVED);
    }

    @Test
    void beforeVersion8ItNeverCloses() {
        Desk old = new ShardPair(Version.V7).first;

        old.rig.apply(of(old).closing().orElseThrow());

        assertThat(of(old).isGiven()).isTrue();
    }

    private void close() {
        shards.first.rig.apply(of(shards.first).closing().orElseThrow());
        shards.carry();
    }

    private Outcome decide(Input input) {
        return shards.decide(NOW, input).outcomes().getFirst();
    }

    private static Notices of(Desk shard) {
        return shard.rig.ledger.notices();
    }
}
