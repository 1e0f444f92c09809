package org.shortfall.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The parts of a voter that last for its whole boot, and that every role works with. */
record Voter(
        Settings settings,
        Quorum quorum,
        Host host,
        AwakeClock clock,
        EntryLog log,
        DiskLog disk,
        Standing standing,
        List<Link> links,
        Partnership partnership,
        Fencing fencing,
        FailureDetector detector,
        Reads reads,
        RandomGenerator random) {

    static Voter start(
            Settings settings, DiskState found, StartState start, RandomGenerator random, Host host, long nowNs) {
        Quorum quorum = new Quorum(settings.priorities().size());
        AwakeClock clock = new AwakeClock(nowNs, settings.slackNs());
        EntryLog log = start.toLog(settings);
        DiskLog disk = new DiskLog(host, clock, log);
        LogFold fold = start.fold();
        Fences stored = fold.fences();
        Invariant.check(
                quorum.hasWitnesses() || !start.isOfNineVoters(), "a disk of nine voters would be used among three");
        Fences fences = stored != null && quorum.hasWitnesses() ? Fences.forNine(stored) : stored;
        disk.setFences(fences);
        Standing standing = new Standing(disk, clock, fold.term(), found != DiskState.INTACT || fold.damaged());
        if (found == DiskState.UNTRACED) {
            standing.markUntraced();
        }
        if (Quorum.isWitness(settings.self())) {
            standing.becomeWitness();
        }
        if (fold.needsReset()) {
            disk.reset(log.lastIndex() + 1);
        }
        long boot = random.nextLong();
        Fencing fencing = quorum.hasWitnesses()
                ? new FencingOfNine(settings.self(), boot, standing, disk, log, fences)
                : new FencingOfThree(settings.self(), boot, standing, disk, log, fences);
        List<Link> links = new ArrayList<>();
        Partnership partnership = new Partnership(links, standing, log, host, settings.pairAfterNs());
        for (int peer : quorum.peersOf(settings.self())) {
            links.add(new Link(peer, boot, host, clock, standing, disk, partnership, fencing, random));
        }
        return new Voter(
                settings,
                quorum,
                host,
                clock,
                log,
                disk,
                standing,
                links,
                partnership,
                fencing,
                new FailureDetector(clock),
                new Reads(host, clock, log),
                random);
    }

    int self() {
        return settings.self();
    }

    boolean isWitness() {
        return Quorum.isWitness(self());
    }

    Link link(int peer) {
        for (Link link : links) {
            if (link.peer() == peer) {
                return link;
            }
        }
        throw new IllegalArgumentException("voter " + peer + " is not a peer of voter " + self());
    }

    /** What each of the chosen peers last said of its disk, in a map that the caller may change. */
    Map<Integer, Trust> trustsOf(Predicate<Link> chosen) {
        Map<Integer, Trust> trusts = new HashMap<>();
        links.stream().filter(chosen).forEach(link -> trusts.put(link.peer(), link.peerTrust()));
        return trusts;
    }

    String namesOf(Predicate<Link> which) {
        String names = links.stream()
                .filter(which)
                .map(link -> host.nameOf(link.peer()))
                .collect(Collectors.joining(" and "));
        return names.isEmpty() ? "another member" : names;
    }

    /** Among nine: whether the voters that are in touch with this one could elect it by that claim. */
    boolean reachesAnElectorate(Message.Claim claim) {
        Map<Integer, Trust> trusts = trustsOf(Link::mayVote);
        trusts.put(self(), standing.trust());
        return quorum.mayElect(trusts, claim);
    }

    /** Whether the member is this voter or is verified and in touch with it, and its site is not left out. */
    boolean countsOn(int member) {
        return log.mode().counts(member) && (member == self() || link(member).isVerifiedAndInTouch());
    }

    void giveUpHistory() {
        if (standing.giveUp()) {
            host.onHistoryGivenUp();
        }
    }

    /** The shard has had a leader. A disk that had no part in electing the first stands in for one that is lost. */
    void onShardHasBegun() {
        if (standing.owesFirstVote()) {
            markDamaged("its disk is new, but its shard is not");
        }
    }

    void onDiskIsOutdated() {
        if (standing.trust() == Trust.UNVERIFIED) {
            markDamaged("a peer knows that this node has run on another disk since it ran on this one");
        }
    }

    private void markDamaged(String why) {
        standing.markDamaged();
        host.onEvent(why + ": it counts as damaged until it has caught up");
        links.forEach(Link::announce);
    }

    void becomeVerified(String how) {
        if (!standing.verified()) {
            standing.verify();
            host.onEvent("verified: " + how);
            links.forEach(Link::announce);
        }
    }
}
