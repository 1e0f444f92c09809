package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.Chunk;
import org.shortfall.consensus.Message.ChunkRequest;
import org.shortfall.consensus.Message.FromLeader;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.HistoryQuery;
import org.shortfall.consensus.Message.NewEra;
import org.shortfall.consensus.Message.PreVote;
import org.shortfall.consensus.Message.SnapshotWanted;
import org.shortfall.consensus.Message.Vote;
import org.shortfall.consensus.SiteMessage.Addressee;
import org.shortfall.consensus.SiteMessage.FloorReport;
import org.shortfall.consensus.SiteMessage.PollEcho;
import org.shortfall.consensus.SiteMessage.Relay;
import org.shortfall.consensus.SiteMessage.Relayed;
import org.shortfall.consensus.SiteMessage.SiteAck;
import org.shortfall.consensus.SiteMessage.SitePoll;
import org.shortfall.consensus.SiteMessage.SnapshotReport;

/**
 * One of a shard's three or nine voters: Raft, with a restart rule that distrusts every disk until its peers have vouched for
 * it. It has no I/O, threads or clock. One thread drives it with times from a monotonic clock, and its effects go to a
 * {@link Host}. An {@link IllegalStateException} from any method is a broken invariant, and must stop the node.
 */
public final class Sequencer {
    public static final int NOBODY = -1;

    /** What became of a proposal. An accepted one may or may not be committed if the leader changes. */
    public enum Proposal {
        ACCEPTED,
        NOT_LEADER,
        BUSY
    }

    private final Voter voter;
    private final SnapshotServer snapshots;
    private final SnapshotFetch fetch;
    private final StoredEntries stored;
    private final Roles roles;
    private final Attestations attestations;
    private final Standstill standstill;
    private final RestoreGuard restoreGuard;
    private final ReplacedPartners replacedPartners;
    private boolean isFromImage;
    private int reportedLeader = NOBODY;
    private long reportedTerm;
    private long retiredAt;

    /** Starts a voter, and makes its first write. The random numbers must differ at each start. */
    public Sequencer(
            Settings settings, DiskState disk, StartState start, RandomGenerator random, Host host, long nowNs) {
        voter = Voter.start(settings, disk, start, random, host, nowNs);
        snapshots = new SnapshotServer(voter, start.snapshot());
        fetch = new SnapshotFetch(voter, snapshots);
        stored = new StoredEntries(voter, snapshots);
        roles = new Roles(voter, snapshots, fetch);
        standstill = new Standstill(voter);
        replacedPartners = new ReplacedPartners(voter);
        restoreGuard = new RestoreGuard(voter, roles);
        attestations = new Attestations(voter, roles, standstill, restoreGuard);
    }

    /**
     * Runs the timers, and returns the time by which to call again, at most 32 ms on. Other calls can bring that time
     * forward, so call this after each run of them, and after the messages that have already arrived.
     */
    public long tick(long nowNs) {
        AwakeClock clock = voter.clock();
        passTime(nowNs);
        voter.detector().shrinkIfDue();
        watchLog();
        replacedPartners.keepIfChanged();
        roles.checkTimers();
        fetch.entries().checkTimer();
        voter.links().forEach(Link::greetIfDue);
        advance();
        voter.disk().markCommitIfDue();
        snapshots.trimLog(roles.followers());
        return clock.sleepUntil(
                Math.min(roles.deadline(), clock.now() + voter.disk().heartbeatNs()));
    }

    /** Copies what it keeps. Throws {@link MalformedException}, changing nothing, if the message is malformed. */
    public void onMessage(int from, ByteBuffer message, long nowNs) {
        Link link = voter.link(from);
        Envelope envelope = Envelope.decode(message);
        passTime(nowNs);
        if (voter.fencing().isReplaced()
                || findsItselfRestored(link, envelope)
                || !replacedPartners.admits(link, envelope.message())
                || !standstill.admits(link, envelope.message())) {
            return;
        }
        restoreGuard.compareClocks(link, envelope);
        if (envelope.message() instanceof Hello hello && !screen(link, hello)) {
            return;
        }
        if (link.admits(envelope)) {
            voter.detector().heard(from);
            if (envelope.message() instanceof Vote vote) {
                // An empty log gets a vote only from a node that has found all three empty.
                voter.standing().oweNoFirstVote();
                if (vote.scope() != null) {
                    voter.fencing()
                            .learnFromVote(
                                    vote.scope().fences(), Eras.of(vote.logEnd().term()));
                }
                if (standsDown()) {
                    return;
                }
            }
            if (envelope.message() instanceof Vote vote && envelope.term() > term() && roles.takesPledgeFrom(from)) {
                roles.onPledge(from, envelope.term(), vote);
            } else {
                if (envelope.term() > term()) {
                    roles.enterTerm(envelope.term());
                }
                dispatch(from, envelope);
            }
        }
        if (envelope.message() instanceof Hello hello) {
            link.answer(hello);
            if (voter.quorum().hasWitnesses()) {
                answerAmongNine(link, hello);
            }
        }
        advance();
    }

    /**
     * Call once every member is known to have {@link Fencing} for good. Release 0.5.0 lacks it, and can read neither this voter's greetings
     * nor its disk from then on.
     */
    public void beginFencing() {
        voter.fencing().turnOn();
    }

    /** The link to this peer has failed, and there is a way round. Resending at once saves asking what was lost. */
    public void onDetourBegan(int peer) {
        Leadership leadership = roles.leadership();
        if (leadership != null) {
            leadership.sendAgain(peer);
        }
    }

    /**
     * The link to this peer has reconnected. The leader resends at once, since a repair that waited for the follower's report
     * would queue behind a round trip's new entries. A follower that has long been silent may have restarted, so it reports first.
     */
    public void onLinkRestored(int peer) {
        Leadership leadership = roles.leadership();
        if (leadership != null && voter.link(peer).audible()) {
            leadership.sendAgain(peer);
        }
    }

    /** Every write up to and including this one is durable. */
    public void onPersisted(long writeNumber, long nowNs) {
        passTime(nowNs);
        voter.disk().onPersisted(writeNumber);
        advance();
    }

    /** Appends an entry at {@code lastIndex() + 1}. The payload must not be changed afterwards. */
    public Proposal propose(byte[] payload) {
        Leadership leadership = roles.leadership();
        if (leadership == null) {
            return Proposal.NOT_LEADER;
        }
        if (!canPropose()) {
            return Proposal.BUSY;
        }
        leadership.append(payload);
        return Proposal.ACCEPTED;
    }

    /** Whether {@link #propose} would accept now. */
    public boolean canPropose() {
        Leadership leadership = roles.leadership();
        return leadership != null && leadership.hasRoom() && !voter.standing().isWithdrawn();
    }

    /** The next entry to apply, from the one after the snapshot on. Pull after any call, at the state machine's pace. */
    public @Nullable Entry nextCommitted() {
        return fetch.installing() ? null : voter.log().nextCommitted();
    }

    /** Returns a ticket for {@link Host#onReadConfirmed}. Tickets never fall, and outlast changes of leader. */
    public long requestRead(long nowNs) {
        passTime(nowNs);
        long ticket = voter.reads().request();
        advance();
        return ticket;
    }

    /** Renewed with every heartbeat. Null until this node has caught up since its start. */
    public @Nullable Contact lastContact() {
        return voter.reads().contact();
    }

    /** The index to apply before answering any read: {@link Long#MAX_VALUE} until it is known, then fixed. */
    public long caughtUpIndex() {
        return voter.reads().caughtUpIndex();
    }

    /** While its state machine is not ready, this voter is not handed leadership. It may still win an election. */
    public void setReadyToLead(boolean ready) {
        voter.standing().setReadyToLead(ready);
    }

    /**
     * While its state machine is far behind its log, this voter would stall the shard if it led. So it wins an election only
     * by a longer log, and then hands over.
     */
    public void setReplaying(boolean replaying) {
        voter.standing().setReplaying(replaying);
    }

    /** A leader whose state machine has stopped gives way, but only to a follower whose own has gone on. */
    public void setStuck(boolean stuck) {
        voter.standing().setStuck(stuck);
    }

    /** A follower with no room takes no entries and no snapshot, so it counts toward no more commits. */
    public void setPaused(boolean paused) {
        voter.standing().setPaused(paused);
    }

    /**
     * Such a follower takes little more than its state machine applies. If the entries that wait for a stalled one used up the rest of its
     * memory, it would pause, and could then never apply and free them.
     */
    public void setShortOfMemory(boolean isShort) {
        voter.standing().setShortOfMemory(isShort);
    }

    /** For a state machine that can't start from its snapshot: this voter then fetches a later one, although it has the log. */
    public void setWantsLaterSnapshot(boolean wants) {
        fetch.setWantsLater(wants);
    }

    /** Whether the host has every file that the latest snapshot relies on. Only then do witnesses count that snapshot as this site's copy. */
    public void setHasSnapshotFiles(boolean has) {
        snapshots.setHasFiles(has);
    }

    /** Whether a witness that can store nothing is waiting for whole snapshots. */
    public boolean isSnapshotAwaited() {
        return snapshots.isAwaited();
    }

    /**
     * For a replica that must make lost files again: asks the witnesses for the next entries after a committed one. Make one call at a time.
     * {@code done} must not call the sequencer.
     */
    public void fetchWitnessed(long afterIndex, long itsTerm, Consumer<WitnessedEntries> done) {
        fetch.entries().begin(afterIndex, result -> {
            Append append = result.entries();
            done.accept(
                    append != null && append.previous().term() == itsTerm
                            ? new WitnessedEntries(append.entries(), false)
                            : new WitnessedEntries(
                                    List.of(), result.earliestStart() != null && result.haveAllAnswered()));
        });
    }

    /** A log that must begin with a snapshot from elsewhere is not begun without one, whoever is attested. */
    public void setAwaitsFirstState(boolean awaits) {
        voter.standing().setAwaitsFirstState(awaits);
    }

    /** A new shard's voter neither votes nor stands until it is on record elsewhere that the shard begins. */
    void setAwaitsFounding(boolean awaits) {
        voter.standing().setAwaitsFounding(awaits);
    }

    /** That was not on record at some moment of this boot. So no earlier one has voted or taken an entry. */
    void onFounder() {
        if (voter.standing().trust() == Trust.UNVERIFIED) {
            voter.fencing().onAttested();
            voter.standing().fixFloor();
            voter.becomeVerified("this boot is older than its shard");
            advance();
        }
    }

    /** Whether the log has an entry of any leader's. */
    boolean hasBegun() {
        return voter.log().end().term() > 0;
    }

    /** Whether this voter and those that it hears could elect by the restart rule. */
    boolean hearsAnElectorate() {
        Map<Integer, Trust> trusts = voter.trustsOf(Link::audible);
        trusts.put(voter.self(), voter.standing().trust());
        return voter.quorum().mayElect(trusts);
    }

    public int leader() {
        return roles.leader();
    }

    /** The leader, unless it has been silent for so long that an election is being prepared. */
    public int trustedLeader() {
        return roles.isLeaderTrusted() ? leader() : NOBODY;
    }

    public boolean isLeader() {
        return roles.leadership() != null;
    }

    public long term() {
        return voter.standing().term();
    }

    /** Whether the log takes no more entries until it is told of a later snapshot, or a witness can't begin its log without one. */
    public boolean needsSnapshot() {
        return voter.standing().logIsFull() || snapshots.isLaterOneWanted();
    }

    public long commitIndex() {
        return voter.log().commitIndex();
    }

    /** How far the log is known to be committed anywhere. Word of that can overtake the entries. */
    public long knownCommitIndex() {
        return Math.max(commitIndex(), roles.leaderCommitIndex());
    }

    /** On the leader, the entries up to this one are committed or wait only for disks. Elsewhere it is the commit index. */
    public long receivedIndex() {
        Leadership leadership = roles.leadership();
        return leadership == null ? commitIndex() : leadership.receivedIndex();
    }

    public long lastIndex() {
        return voter.log().lastIndex();
    }

    /**
     * For a witness: a later point at which its log may begin, or null. The host stores that description, which has no file, and then calls
     * {@link #compact}. A witness waits for the third replica while its log is under half the size of a replica's full log.
     */
    public @Nullable Snapshot laterLogStart() {
        EntryLog log = voter.log();
        boolean hasRoom = !voter.standing().isPaused()
                && log.bytesAfter(snapshots.latest().index()) < voter.settings().maxLogBytes() / 2;
        Snapshot start = hasRoom
                ? snapshots.ofReplicas().reachedAtAllSites()
                : snapshots.ofReplicas().reachedAtTwoSites();
        boolean isLater = start.index() > snapshots.latest().index() && start.index() <= log.handedOutIndex();
        return isLater && log.holds(start.index(), start.term()) ? start : null;
    }

    /** Answers {@link Host#readEntries}, whether or not all the entries were found. */
    public void onEntriesRead(EntryRead read) {
        stored.onRead(read);
        Leadership leadership = roles.leadership();
        if (leadership != null) {
            leadership.follower(read.peer()).onRead(read);
        }
    }

    /** The number of entries since the latest snapshot. */
    public long logLength() {
        return lastIndex() - snapshots.latest().index();
    }

    /** What a snapshot at this applied entry must store. */
    public SiteMode modeAt(long index) {
        return voter.log().modeAt(index);
    }

    /** Call once a local snapshot is durable. One that a later snapshot has overtaken is ignored. */
    public void compact(Snapshot snapshot) {
        snapshots.add(snapshot);
    }

    /** The host should keep the snapshot files at or after this index, since a peer may be fetching one. */
    public long oldestSnapshotInUse() {
        return snapshots.oldestInUse();
    }

    /** Once the returned write is durable, earlier segments whose entries a snapshot covers may go, oldest first. */
    public long rewriteHardState() {
        return voter.standing().writeHardState();
    }

    /** Answers {@link Host#readChunk}. The bytes are null if the read failed. */
    public void onChunkRead(ChunkRead read, byte @Nullable [] bytes) {
        snapshots.onRead(read, bytes);
    }

    public void onChunkWritten(Snapshot snapshot, long endOffset) {
        fetch.onWritten(snapshot, endOffset);
        advance();
    }

    public void onSnapshotInstalled(Snapshot snapshot) {
        fetch.onInstalled(snapshot);
        advance();
    }

    /** The file was bad and the state machine is unchanged. The transfer starts again. */
    public void onSnapshotRejected(Snapshot snapshot) {
        fetch.onRejected(snapshot);
    }

    /** Before a graceful stop: hands leadership over. Keep driving until another node leads, or time runs out. */
    public void retire() {
        retiredAt = voter.clock().now();
        voter.standing().retire();
        voter.partnership().retire();
        advance();
    }

    /**
     * After {@link #retire}: whether its next boot will find what it needs. A site may have gone dark so lately that this voter has
     * not yet missed it, and made no promise.
     */
    public boolean mayStop() {
        return voter.quorum().hasWitnesses()
                || voter.partnership().mayStop(voter.clock().since(retiredAt));
    }

    /** Names the latest recovery that the committed entries have been through, by its time in seconds. It is 0 if there was none. */
    public long era() {
        return Eras.secondsOf(voter.log().termAt(commitIndex()));
    }

    /** The era of the entries that this voter would append. */
    public long eraOfTerm() {
        return Eras.secondsOf(term());
    }

    /** Whether {@link #attest} would change anything. */
    public boolean canBeAttested() {
        return attestations.wouldChangeAnything();
    }

    /**
     * The operator's override. It takes this disk to hold everything that the node ever acknowledged, and a partner that
     * the node can't hear to have stopped. If either is false, saved entries can be lost. The host keeps the audit record.
     * To attest a damaged disk is a recovery, which begins an era.
     */
    public void attest(long unixSeconds) {
        attestations.attest(unixSeconds);
        advance();
    }

    /** Whether the shard would go on, with no operator, if this voter crashed and came back. */
    public boolean mayRestart() {
        if (voter.quorum().hasWitnesses()) {
            return voter.standing().verified()
                    && voter.quorum().isMajority(member -> member != voter.self() && voter.countsOn(member));
        }
        Partnership partnership = voter.partnership();
        return voter.standing().verified()
                && !isLeftOut()
                && (partnership.partner() == NOBODY || partnership.isPaired())
                && voter.links().stream()
                        .filter(link -> partnership.worksWith(link.peer()))
                        .allMatch(Link::isVerifiedAndInTouch);
    }

    /** Whether the other two are still paired, so that this voter could not yet stand in for one of them. */
    public boolean isLeftOut() {
        if (voter.quorum().hasWitnesses()) {
            // A site stays out for as long as both its witnesses are down, and its replica serves meanwhile.
            return !voter.log().mode().counts(voter.self())
                    && voter.quorum()
                            .witnessesOf(voter.self())
                            .anyMatch(witness -> voter.link(witness).inTouch());
        }
        List<Link> links = voter.links();
        return voter.partnership().isLeftOutBy(links.getFirst())
                || voter.partnership().isLeftOutBy(links.getLast());
    }

    /**
     * A voter that reaches one peer only by way of the other would send everything twice on one link, if it led. A leader
     * overlooks that while a replica is far behind: a site that returns gets its links back one at a time, and has no clients yet.
     */
    public void setDetoured(boolean detoured) {
        voter.standing()
                .setDetoured(detoured
                        && roles.followers().stream()
                                .filter(follower ->
                                        !Quorum.isWitness(follower.link().peer()))
                                .noneMatch(Progress::isFarBehind));
    }

    public Status status() {
        return new VoterStatus(voter, roles, snapshots, fetch, standstill, restoreGuard, replacedPartners).build();
    }

    private void passTime(long nowNs) {
        long stepNs = voter.clock().advanceTo(nowNs);
        restoreGuard.onStep(stepNs);
        standstill.onStep(stepNs);
    }

    /**
     * Whether a peer has seen this boot further on than it is. A leader may by then have appended other entries under the indexes and term
     * of those that it forgot, so nothing on its disk can be kept.
     */
    private boolean findsItselfRestored(Link link, Envelope envelope) {
        if (!isFromImage && link.hasSeenThisBootFurtherOn(envelope)) {
            isFromImage = true;
            voter.host()
                    .onEvent(
                            voter.host().nameOf(link.peer())
                                    + " has seen this process further on than it is, so it was restored from an image of its memory");
            voter.giveUpHistory();
        }
        return isFromImage;
    }

    /** A leader that can't write a snapshot would otherwise keep its office, and save nothing. */
    private void watchLog() {
        boolean isFull = snapshots.isLogFull();
        if (isFull && !voter.standing().logIsFull()) {
            voter.host().onEvent("the log is full, and takes no more entries until a snapshot has been written");
        }
        voter.standing().setLogFull(isFull);
    }

    /** Returns false if the greeting shows that this process has been replaced. */
    private boolean screen(Link link, Hello hello) {
        Fencing fencing = voter.fencing();
        if (link.acceptsNewBoot(hello)) {
            roles.onPeerRestarted(link.peer());
            snapshots.onReport(link.peer(), Snapshot.NONE);
            voter.host().onPeerStarted(link.peer());
        }
        if (standsDown()) {
            return false;
        }
        boolean isOutvoted = voter.quorum().isMajority(fencing::isOfOtherHistory);
        if (fencing.isOfOtherHistory(link.peer())
                && !voter.standing().verified()
                && (hello.trust() == Trust.VERIFIED || isOutvoted)) {
            voter.giveUpHistory();
        }
        return true;
    }

    private boolean standsDown() {
        if (voter.fencing().isReplaced()) {
            voter.host().onReplaced();
        }
        return voter.fencing().isReplaced();
    }

    private void answerAmongNine(Link link, Hello hello) {
        if (!voter.isWitness() && Eras.areOneHistory(voter.log().end(), term())) {
            snapshots.reportIfDue(link);
        }
        if (hello.trust() != Trust.VERIFIED
                && !roles.hasPledged()
                && link.refusesEarlierBoots()
                && voter.fencing().isSynced()) {
            link.send(new FloorReport(voter.standing().trust(), voter.log().mode()));
        }
        if (voter.isWitness()
                && voter.standing().isPaused()
                && !Quorum.isWitness(link.peer())
                && !voter.quorum().isMajority(member -> member != voter.self() && voter.countsOn(member))) {
            // Nothing is committed until snapshots give this witness room, so no checkpoint will bring them about.
            link.send(new SnapshotWanted(snapshots.latest().index()));
        }
        attestations.repeatTo(link);
    }

    private void onHello(int from, Hello hello) {
        Fencing fencing = voter.fencing();
        if (fencing.showsDiskIsOutdated(hello)) {
            voter.onDiskIsOutdated();
        }
        fencing.learn(from, hello);
        voter.partnership().onPairState(from, hello.pairState(), fencing.acceptsVouching(from, hello));
        Standing standing = voter.standing();
        if (!standing.floorKnown()
                && !voter.quorum().hasWitnesses()
                && voter.quorum()
                        .givesFloorTo(
                                voter.self(),
                                voter.trustsOf(link -> link.everHeard() && fencing.isConfirmedBy(link.peer())))) {
            standing.fixFloor();
        }
    }

    private void dispatch(int from, Envelope envelope) {
        boolean current = envelope.term() == term();
        if (envelope.message() instanceof FromLeader
                || (envelope.message() instanceof PreVote heard
                        && heard.logEnd().term() > 0)) {
            voter.onShardHasBegun();
        }
        switch (envelope.message()) {
            case Hello hello -> {
                onHello(from, hello);
                restoreGuard.onGreeting(from, hello, envelope.stamps());
            }
            case PreVote preVote -> roles.onPreVote(from, preVote);
            case Vote vote when current -> roles.onVote(from, vote);
            case Ack ack when current -> roles.onAck(from, ack);
            case FromLeader message when current -> roles.onLeaderMessage(from, message);
            case ChunkRequest request -> snapshots.onRequest(from, request);
            case SnapshotWanted wanted when Quorum.isWitness(from) -> snapshots.onWantedAfter(wanted.afterIndex());
            case SnapshotWanted wanted -> {
                Leadership leadership = roles.leadership();
                if (leadership != null) {
                    leadership.offerSnapshot(from, wanted.afterIndex() + 1);
                }
            }
            case HistoryQuery(LogEnd committed) -> {
                Leadership leadership = roles.leadership();
                if (leadership != null) {
                    leadership.onHistoryQuery(from, committed);
                }
            }
            case Chunk chunk -> fetch.onChunk(from, chunk);
            case FloorReport report -> {
                if (!voter.standing().floorKnown() && roles.sites().onFloorReport(from, report)) {
                    voter.standing().fixFloor();
                }
            }
            case SiteAck(long durableIndex) when current -> roles.onSiteAck(from, durableIndex);
            case SitePoll(long stamp) when current -> roles.onSitePoll(from, stamp);
            case PollEcho echo when current -> roles.onPollEcho(from, echo);
            case SnapshotReport(Snapshot snapshot) -> {
                if (Eras.of(envelope.term()) == Eras.of(term())) {
                    snapshots.onReport(from, snapshot);
                }
            }
            case SiteMessage.Attestation attestation -> attestations.onReplicaAttested(attestation);
            case SiteMessage.EntriesWanted wanted
            when current -> stored.onWanted(voter.link(from), wanted.afterIndex());
            case SiteMessage.Stored(Append append)
            when current -> fetch.entries().onStored(from, append);
            case SiteMessage.LogStart(Snapshot start)
            when current -> fetch.entries().onLogStart(from, start);
            case SiteMessage.EntriesWanted _, SiteMessage.Stored _, SiteMessage.LogStart _ -> {}
            case Relay relay -> onRelay(from, envelope.term(), relay);
            case Relayed relayed -> onRelayed(relayed);
            case NewEra _ when current -> voter.standing().noteNewEra(false);
            case Vote _, Ack _, FromLeader _, NewEra _, SiteAck _, SitePoll _, PollEcho _ -> {}
        }
    }

    /** The others' copies leave before this voter writes its own. */
    private void onRelay(int leader, long term, Relay relay) {
        Append shared = relay.append();
        for (Addressee to : relay.addressees()) {
            Append append = new Append(shared.previous(), shared.commitIndex(), to.pass(), shared.entries());
            Relayed copy = new Relayed(leader, to.linkId(), term, append);
            if (to.voter() == voter.self()) {
                onRelayed(copy);
            } else {
                voter.link(to.voter()).send(copy);
            }
        }
    }

    private void onRelayed(Relayed copy) {
        if (voter.link(copy.leader()).admitsRelayed(copy.linkId())) {
            dispatch(copy.leader(), new Envelope(copy.linkId(), copy.term(), copy.append()));
        }
    }

    private void advance() {
        roles.advance();
        restoreGuard.endIfCaughtUp();
        fetch.advance();
        if (voter.isWitness() && !fetch.installing()) {
            voter.log().skipCommitted();
            voter.log()
                    .evictPayloads(voter.disk().durableIndex(), voter.settings().slackBytes());
        }
        voter.reads().confirm();
        if (leader() != NOBODY) {
            voter.fencing().onLeaderFound();
        }
        if (voter.fencing().takeNews()) {
            voter.links().forEach(Link::announce);
        }
        if (leader() != reportedLeader || (leader() != NOBODY && term() != reportedTerm)) {
            reportedLeader = leader();
            reportedTerm = term();
            voter.host().onLeaderChanged(reportedLeader, reportedTerm);
        }
    }
}
