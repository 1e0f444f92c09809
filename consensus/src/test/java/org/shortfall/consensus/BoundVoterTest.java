package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.Sequencer.NOBODY;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.Notice;
import org.shortfall.consensus.Message.Stage;
import org.shortfall.consensus.Message.Vote;

/** The parts of the pair rule that only a delayed message, or a rare order of them, puts to the test. */
class BoundVoterTest {
    private static final PairState MISSES_C = new PairState(1, null, 0, false, false, true);
    private static final Vote VOTE = new Vote(new LogEnd(3, 1), 0, Trust.VERIFIED);

    private final ScriptedPeers peers = new ScriptedPeers(3, new LogRecord.Appended(new Entry(1, 3, new byte[0]), 0));
    private final Sequencer voter = peers.sequencer;

    @Test
    void theThirdsVoteDoesNotElectABoundVoter() {
        followBWhileCIsDark(3);
        peers.waitMs(200);
        peers.deliver(C, 9, VOTE);
        assertThat(voter.isLeader()).isFalse();
        peers.deliver(B, 9, VOTE);
        assertThat(voter.isLeader()).isTrue();
    }

    @Test
    void aBoundVoterTakesNothingFromTheThirdUntilItsPartnerHasLetGo() {
        followBWhileCIsDark(3);
        Append append =
                new Append(new LogEnd(0, 0), 0, 0, List.of(new Entry(1, 3, new byte[0]), new Entry(2, 4, new byte[0])));
        peers.deliver(C, 4, append);
        assertThat(voter.lastIndex()).isEqualTo(1);

        peers.greet(B, 4, new PairState(1, null, peers.pairStateFor(B).serial(), false, false, false));
        peers.deliver(C, 4, append);
        assertThat(voter.lastIndex()).isEqualTo(2);
    }

    @Test
    void aVoterPromisesOnlyOnceItHasAnEntryOfTheCurrentTerm() {
        followBWhileCIsDark(4);
        assertThat(voter.status().partner()).isEqualTo(NOBODY);
        peers.deliver(B, 4, new Append(new LogEnd(0, 0), 0, 0, List.of(new Entry(1, 4, new byte[0]))));
        assertThat(voter.status().partner()).isEqualTo(B);
    }

    @Test
    void aMessageThatOvertakesTheGreetingDoesNotHideThatTheBootIsBound() {
        ScriptedPeers fresh = new ScriptedPeers();
        fresh.introduce(B);
        fresh.introduce(C);
        fresh.deliver(B, 3, new Notice(0, 0));
        fresh.greet(C, 3, PairState.NONE);
        fresh.greet(B, 3, new PairState(1, null, 0, true, false, true));
        assertThat(fresh.sequencer.status().partner()).isEqualTo(B);
    }

    @Test
    void aVoterThatHasFreedItsPartnerVouchesNoMore() {
        followBWhileCIsDark(3);
        peers.greet(B, 3, new PairState(2, new LogEnd(3, 1), 0, false, false, true));
        assertThat(peers.pairStateFor(B).vouches()).isTrue();
        voter.retire();
        assertThat(peers.pairStateFor(B).vouches()).isFalse();
    }

    @Test
    void anAttestationCoversTheThirdOnlyUntilThePartnersNextBootIsMet() {
        followBWhileCIsDark(3);
        peers.greet(B, 3, new PairState(2, new LogEnd(3, 1), 0, false, false, true));
        peers.waitMs(400);
        assertThat(peers.pairStateFor(C).vouches()).isFalse();
        voter.attest(0);
        peers.restart(C);
        assertThat(peers.pairStateFor(C).vouches()).isTrue();
        peers.restart(B);
        peers.waitMs(50);
        assertThat(peers.pairStateFor(C).vouches()).isFalse();
    }

    @Test
    void aFinalPromiseOutlastsTheThirdsReturnAndItsHoldersRestart() {
        followBWhileCIsDark(3);
        voter.retire();
        long serial = peers.pairStateFor(B).serial();
        peers.greet(C, 3, PairState.NONE);
        peers.greet(B, 3, new PairState(1, null, PairState.HOLDS_NO_MORE, false, false, false));
        peers.restart(B);
        assertThat(voter.status().partner()).isEqualTo(B);
        assertThat(peers.pairStateFor(C).serial()).isEqualTo(serial);
    }

    @Test
    void aVoterWhosePromiseIsFinalWinsNoElection() {
        followBWhileCIsDark(3);
        voter.retire();
        peers.waitMs(200);
        peers.deliver(B, 9, VOTE);
        assertThat(voter.isLeader()).isFalse();
    }

    @Test
    void aLeaderTellsABootWhatIsDurableOnlyOnceItKnowsItsFloor() {
        voter.attest(0);
        peers.deliver(B, 4, VOTE);
        peers.waitMs(50);
        assertThat(peers.toldDurableIndex(B)).isEqualTo(2);
        assertThat(peers.toldDurableIndex(C)).isZero();
        peers.deliver(C, 4, new Ack(1, 0, 0, 0, 0, 0, Stage.UNVERIFIED, false));
        peers.waitMs(50);
        assertThat(peers.toldDurableIndex(C)).isEqualTo(2);
    }

    private void followBWhileCIsDark(long term) {
        voter.attest(0);
        peers.greet(B, term, MISSES_C);
        for (int heartbeat = 0; heartbeat < 1010; heartbeat++) {
            peers.deliver(B, term, new Notice(0, 0));
            peers.waitMs(10);
        }
    }
}
