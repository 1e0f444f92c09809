package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.Trust.UNVERIFIED;
import static org.shortfall.consensus.Trust.VERIFIED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.Claim;
import org.shortfall.consensus.Message.Heartbeat;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.Notice;
import org.shortfall.consensus.Message.PreVote;
import org.shortfall.consensus.Message.Vote;
import org.shortfall.consensus.Message.VoteScope;
import org.shortfall.consensus.SiteMessage.FloorReport;
import org.shortfall.consensus.SiteMessage.SiteAck;
import org.shortfall.consensus.SiteMessage.SiteNotice;
import org.shortfall.consensus.SiteMode.Stage;

/** Each safety rule of nine voters, with voter 0's peers played by hand. The sites are 0, 3, 6; 1, 4, 7; and 2, 5, 8. */
class NineVotersRulesTest {
    private static final SiteMode OPEN = SiteMode.INITIAL;
    private static final SiteMode RESTRICTED = new SiteMode(Stage.RESTRICTED, 2, 1, 1);
    private static final SiteMode PAIRED = new SiteMode(Stage.PAIRED, 2, 1, 1);
    private static final LogEnd END = new LogEnd(1, 1);
    private static final List<Long> NO_FENCES = Collections.nCopies(9, 0L);

    private ScriptedPeers peers;
    private long stamp;

    @Test
    void aFloorTakesFivePeersAndNoUnverifiedOneOfItsOwnSite() {
        start(OPEN);
        report(UNVERIFIED, OPEN, 3, 6, 1, 4, 7, 2);
        assertThat(takesAnEntry()).isFalse();
        report(UNVERIFIED, OPEN, 5);
        assertThat(takesAnEntry()).isTrue();
    }

    @Test
    void twoVerifiedVotersOfOnePairVouchForANewBoot() {
        start(OPEN);
        report(VERIFIED, RESTRICTED, 1, 4);
        report(VERIFIED, PAIRED, 1, 2);
        report(UNVERIFIED, PAIRED, 7);
        report(VERIFIED, new SiteMode(Stage.PAIRED, 2, 1, 5), 4);
        assertThat(takesAnEntry()).isFalse();
        report(VERIFIED, PAIRED, 7);
        assertThat(takesAnEntry()).isTrue();
    }

    @Test
    void aVoterWithAStandingPledgeGivesNobodyAFloor() {
        startWithFloor(OPEN);
        peers.deliver(1, 1, new Heartbeat(new Notice(1, 0), 1, 1, 0, 1));
        peers.waitMs(60);
        for (int peer : List.of(2, 4, 5, 7, 8)) {
            peers.deliver(peer, 1, new PreVote(2, new LogEnd(1, 2), VERIFIED, true, true, new Claim(OPEN, false)));
        }
        peers.waitMs(30);
        assertThat(peers.sequencer.term()).isOne();
        peers.deliver(3, 1, new Hello(3, 0, 0, false, UNVERIFIED, true, PairState.NONE));
        assertThat(peers.sentTo(3, FloorReport.class)).isEmpty();
        peers.deliver(3, 2, new Hello(3, 0, 0, false, UNVERIFIED, true, PairState.NONE));
        assertThat(peers.sentTo(3, FloorReport.class)).hasSize(1);
    }

    @Test
    void aVoteDoesNotCountBesideOneThatNamesALaterBootOfItsVoter() {
        startWithFloor(OPEN);
        vote(VERIFIED, new Claim(OPEN, false), 1, 2, 3, 7);
        List<Long> boots = boots();
        boots.set(1, 11L);
        peers.deliver(4, 2, new Vote(END, 0, VERIFIED, new VoteScope(new Claim(OPEN, false), boots, NO_FENCES)));
        assertThat(peers.sequencer.isLeader()).isFalse();
        assertThat(vote(VERIFIED, new Claim(OPEN, false), 5)).isTrue();
    }

    @Test
    void anElectionAllowsForAWholeSiteOfOldDisks() {
        startWithFloor(OPEN);
        vote(VERIFIED, new Claim(OPEN, false), 3, 6, 2);
        assertThat(vote(UNVERIFIED, new Claim(OPEN, false), 1, 4, 7)).isFalse();
        assertThat(vote(VERIFIED, new Claim(OPEN, false), 5)).isTrue();
    }

    @Test
    void aVoteForAnotherModeIsVoid() {
        startWithFloor(PAIRED);
        assertThat(vote(VERIFIED, new Claim(OPEN, false), 1, 2, 3, 4, 5, 6, 7, 8))
                .isFalse();
    }

    @Test
    void aSiteThatIsLeftOutCountsTowardsNoElectionAndNoCommit() {
        startWithFloor(PAIRED);
        assertThat(vote(VERIFIED, new Claim(PAIRED, false), 2, 5, 8, 3, 6, 1)).isFalse();
        assertThat(vote(VERIFIED, new Claim(PAIRED, false), 4)).isTrue();
        assertThat(ack(Message.Stage.VERIFIED, 2, 5, 8, 3, 6, 1)).isZero();
        assertThat(ack(Message.Stage.VERIFIED, 4)).isEqualTo(2);
    }

    @Test
    void aPairEndsOneCommittedStageAtATime() {
        startWithFloor(PAIRED);
        vote(VERIFIED, new Claim(PAIRED, false), 3, 6, 1, 4);
        for (Stage stage : List.of(Stage.PAIRED, Stage.RESTRICTED, Stage.OPEN)) {
            peers.waitMs(20);
            assertThat(stage()).isEqualTo(stage);
            ack(Message.Stage.VERIFIED, 3, 6, 1, 4);
        }
    }

    @Test
    void andItBeginsSo() {
        lead();
        List<Stage> seen = new ArrayList<>();
        for (int ms = 0; ms < 11_000; ms += 100) {
            List.of(3, 6, 1, 4).forEach(peer -> peers.greet(peer, 2, PairState.NONE));
            peers.waitMs(100);
            seen.add(stage());
            ack(Message.Stage.VERIFIED, 3, 6, 1, 4);
        }
        assertThat(seen.stream().distinct()).containsExactly(Stage.OPEN, Stage.RESTRICTED, Stage.PAIRED);
    }

    @Test
    void votesFromBeforeAnOverrideDoNotCountAfterIt() {
        startWithFloor(PAIRED);
        peers.deliver(1, 1, new Heartbeat(new Notice(0, 0), 0, 1, 0, 1));
        peers.waitMs(400);
        peers.sequencer.attest(0);
        assertThat(vote(VERIFIED, new Claim(PAIRED, false), 3, 6, 2, 5)).isFalse();
        assertThat(vote(VERIFIED, new Claim(PAIRED, true), 3, 6, 2, 5)).isTrue();
        assertThat(stage()).isEqualTo(Stage.OPEN);
    }

    @Test
    void aCommitAndAProofOfOfficeEachTakeFiveVerifiedVoters() {
        lead();
        ack(Message.Stage.UNVERIFIED, 5, 6, 7, 8);
        assertThat(ack(Message.Stage.VERIFIED, 1, 2, 3)).isZero();
        assertThat(ack(Message.Stage.VERIFIED, 4)).isEqualTo(2);
        peers.waitMs(10);
        ack(Message.Stage.UNVERIFIED, 5, 6, 7, 8);
        ack(Message.Stage.VERIFIED, 1, 2, 3);
        peers.waitMs(10);
        assertThat(peers.sequencer.lastContact().atNs()).isLessThan(AwakeClock.MS);
        assertThat(peers.sentTo(1, Heartbeat.class).getLast().echoedStamp()).isZero();
        ack(Message.Stage.VERIFIED, 4);
        peers.waitMs(10);
        assertThat(peers.sequencer.lastContact().atNs()).isGreaterThan(AwakeClock.MS);
        assertThat(peers.sentTo(1, Heartbeat.class).getLast().echoedStamp()).isPositive();
    }

    @Test
    void aReplicaInfersACommitFromFiveCopiesAtTwoSites() {
        startWithFloor(OPEN);
        assertThat(takesAnEntry()).isTrue();
        peers.deliver(1, 1, new Heartbeat(new Notice(0, 0), 2, 1, 0, 2));
        peers.deliver(1, 1, new SiteNotice(List.of(2L, 2L, 2L)));
        assertThat(peers.sequencer.commitIndex()).isZero();
        peers.deliver(3, 1, new SiteAck(2));
        assertThat(peers.sequencer.commitIndex()).isEqualTo(2);
    }

    private void start(SiteMode mode) {
        Entry first = new Entry(1, 1, new byte[0], mode.equals(OPEN) ? null : mode);
        peers = new ScriptedPeers(
                List.of(0, 0, 0, 0, 0, 0, 0, 0, 0),
                new LogRecord.HardState(1, false),
                new LogRecord.Appended(first, 0));
        for (int peer = 1; peer < 9; peer++) {
            peers.introduce(peer);
            peers.greet(peer, 1, PairState.NONE);
        }
    }

    private void startWithFloor(SiteMode mode) {
        start(mode);
        report(VERIFIED, mode, 1, 2, 3, 4, 5);
    }

    private void report(Trust trust, SiteMode mode, int... from) {
        IntStream.of(from).forEach(peer -> peers.deliver(peer, 1, new FloorReport(trust, mode)));
    }

    private boolean takesAnEntry() {
        List<Entry> entries = List.of(new Entry(1, 1, new byte[0]), new Entry(2, 1, new byte[1]));
        peers.deliver(1, 1, new Append(new LogEnd(0, 0), 0, 0, entries));
        return peers.sequencer.lastIndex() == 2;
    }

    /** Returns whether voter 0 then leads. */
    private boolean vote(Trust trust, Claim claim, int... from) {
        IntStream.of(from)
                .forEach(peer ->
                        peers.deliver(peer, 2, new Vote(END, 0, trust, new VoteScope(claim, boots(), NO_FENCES))));
        return peers.sequencer.isLeader();
    }

    private void lead() {
        startWithFloor(OPEN);
        assertThat(vote(VERIFIED, new Claim(OPEN, false), 1, 2, 3, 4, 5)).isTrue();
    }

    /** Each acknowledges the whole log and its latest heartbeat. Returns the commit index. */
    private long ack(Message.Stage stage, int... from) {
        long index = peers.sequencer.lastIndex();
        for (int peer : from) {
            long echoed = peers.sentTo(peer, Heartbeat.class).getLast().stamp();
            peers.deliver(peer, 2, new Ack(++stamp, echoed, index, index, 0, 0, stage, false));
        }
        return peers.sequencer.commitIndex();
    }

    private Stage stage() {
        return peers.sequencer.modeAt(peers.sequencer.lastIndex()).stage();
    }

    private List<Long> boots() {
        List<Long> boots = new ArrayList<>(LongStream.range(0, 9).boxed().toList());
        boots.set(0, peers.sentTo(1, Hello.class).getLast().boot());
        return boots;
    }
}
