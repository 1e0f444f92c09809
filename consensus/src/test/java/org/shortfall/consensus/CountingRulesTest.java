package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.Notice;
import org.shortfall.consensus.Message.PreVote;
import org.shortfall.consensus.Message.Stage;
import org.shortfall.consensus.Message.Vote;

/** Which votes and copies count. The voter starts in term 3, with one uncommitted entry from term 1. */
class CountingRulesTest {
    private static final Entry OLD = new Entry(1, 1, new byte[0]);
    private static final Vote VOTE = new Vote(new LogEnd(1, 1), 0, Trust.VERIFIED);

    private final ScriptedPeers peers = new ScriptedPeers(3, new LogRecord.Appended(OLD, 0));
    private final Sequencer voter = peers.sequencer;

    @Test
    void votesAtOrBelowTheTermFloorElectNobody() {
        peers.deliver(B, 3, VOTE);
        peers.deliver(C, 3, VOTE);
        assertThat(voter.isLeader()).isFalse();
    }

    @Test
    void anUnverifiedCandidateNeedsBothVotes() {
        peers.deliver(B, 4, VOTE);
        assertThat(voter.isLeader()).isFalse();
        peers.deliver(C, 4, VOTE);
        assertThat(voter.isLeader()).isTrue();
        assertThat(voter.status().verified()).isTrue();
    }

    /** B's machine hangs and is replaced, and then wakes up, still verified. Its successor may have saved more with C. */
    @Test
    void aBootThatAnotherHasReplacedHasNoVote() {
        voter.attest(0);
        peers.restart(B);
        wakeBAndTakeItsVote(peers);
        assertThat(voter.isLeader()).isFalse();
        peers.deliver(C, 4, VOTE);
        assertThat(voter.isLeader()).isTrue();
    }

    @Test
    void norIfItHasHeardAnEarlierBootOfThisNode() {
        ScriptedPeers later = new ScriptedPeers(new LogRecord.Appended(OLD, 0));
        later.sequencer.attest(0);
        later.restart(B);
        later.waitMs(100);
        later.introduce(B, true);
        later.greet(B, 3, PairState.NONE);
        later.deliver(B, 4, VOTE);
        assertThat(later.sequencer.isLeader()).isFalse();
        later.introduce(C, true);
        later.greet(C, 3, PairState.NONE);
        later.deliver(C, 4, VOTE);
        assertThat(later.sequencer.isLeader()).isTrue();
    }

    @Test
    void norIfThisNodeHasStartedSince() {
        List<Incarnation> latest = List.of(Incarnation.NONE, new Incarnation(2, B + 10), Incarnation.NONE);
        ScriptedPeers later = new ScriptedPeers(
                new LogRecord.HardState(3, false, new Fences(latest, List.of(0L, 2L, 0L), Map.of())),
                new LogRecord.Appended(OLD, 0));
        later.sequencer.attest(0);
        wakeBAndTakeItsVote(later);
        assertThat(later.sequencer.isLeader()).isFalse();
    }

    private static void wakeBAndTakeItsVote(ScriptedPeers peers) {
        peers.waitMs(100);
        peers.introduce(B);
        peers.greet(B, 3, PairState.NONE);
        peers.deliver(B, 4, VOTE);
    }

    @Test
    void aVoteFromABetterLogDoesNotCount() {
        voter.attest(0);
        peers.deliver(B, 4, new Vote(new LogEnd(2, 1), 0, Trust.VERIFIED));
        assertThat(voter.isLeader()).isFalse();
        peers.deliver(C, 4, VOTE);
        assertThat(voter.isLeader()).isTrue();
    }

    @Test
    void aLeaderCommitsAnEarlierTermsEntryOnlyBehindOneOfItsOwn() {
        elect();
        peers.deliver(B, 4, ack(1, 1, Stage.VERIFIED));
        assertThat(voter.commitIndex()).isZero();
        peers.deliver(B, 4, ack(2, 2, Stage.VERIFIED));
        assertThat(voter.commitIndex()).isEqualTo(2);
    }

    @Test
    void anUnverifiedFollowersCopyDoesNotCount() {
        elect();
        peers.deliver(B, 4, ack(1, 2, Stage.UNVERIFIED));
        assertThat(voter.commitIndex()).isZero();
        peers.deliver(B, 4, ack(2, 2, Stage.VERIFIED));
        assertThat(voter.commitIndex()).isEqualTo(2);
    }

    @Test
    void aFollowerInfersACommitOnlyFromAnEntryOfTheCurrentTerm() {
        voter.attest(0);
        peers.deliver(B, 3, new Notice(0, 2));
        peers.deliver(B, 3, new Append(new LogEnd(0, 0), 0, 0, List.of(OLD)));
        assertThat(voter.commitIndex()).isZero();
        peers.deliver(B, 3, new Append(new LogEnd(1, 1), 0, 0, List.of(new Entry(2, 3, new byte[0]))));
        assertThat(voter.commitIndex()).isEqualTo(2);
    }

    @Test
    void aNoticeThatOvertakesItsEntriesCommitsNothingElseInTheirPlace() {
        peers.deliver(B, 3, new Notice(1, 1));
        assertThat(voter.nextCommitted()).isNull();
        peers.deliver(B, 3, new Append(new LogEnd(0, 0), 0, 0, List.of(new Entry(1, 3, new byte[0]))));
        assertThat(voter.nextCommitted().term()).isEqualTo(3);
    }

    @Test
    void aVoterThatHasPledgedEntersNoEarlierTerm() {
        voter.attest(0);
        peers.deliver(C, 3, new Notice(0, 0));
        peers.waitMs(50);
        peers.deliver(B, 3, new PreVote(6, new LogEnd(3, 9), Trust.VERIFIED, true, true));
        assertThat(voter.term()).isEqualTo(3);
        peers.deliver(C, 4, new Notice(0, 0));
        assertThat(voter.term()).isEqualTo(6);
        assertThat(voter.leader()).isEqualTo(Sequencer.NOBODY);
    }

    @Test
    void aMalformedMessageChangesNothing() {
        byte[] whole = WireWriter.join(new Envelope(0, 9, VOTE).encode());
        Status before = voter.status();
        assertThatThrownBy(() -> voter.onMessage(B, ByteBuffer.wrap(whole, 0, whole.length - 1), 1_000_000))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("cut short");
        assertThat(voter.status()).isEqualTo(before);
    }

    private void elect() {
        peers.deliver(B, 4, VOTE);
        peers.deliver(C, 4, VOTE);
    }

    private static Ack ack(long stamp, long durableIndex, Stage stage) {
        return new Ack(stamp, 0, durableIndex, durableIndex, 0, 0, stage, false);
    }
}
