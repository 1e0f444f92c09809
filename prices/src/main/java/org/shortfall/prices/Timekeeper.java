package org.shortfall.prices;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Clock;
import org.shortfall.model.Timing;
import org.shortfall.prices.PeerMessage.Ping;
import org.shortfall.prices.PeerMessage.Pong;
import org.shortfall.protocol.Watermark;

/** Pings the other replicas, lets their clocks outvote this one, and brings their monotonic stamps into local time. */
final class Timekeeper {
    private static final long PING_EVERY_NS = 50 * Durations.MS;

    /** With no feed message and no epoch for this long, every price is stale, and pings are most of what a node does. */
    private static final long IDLE_AFTER_NS = Durations.SECOND;

    private static final long IDLE_PING_EVERY_NS = 500 * Durations.MS;

    private final PriceDesk.Options options;
    private final PriceDesk.Output output;
    private final AnchoredClock own;
    private final long firstAnchorNs;
    private final AgreedClock agreed;
    private final @Nullable PeerClock[] peers;
    private long pingedAtNs;
    private long busyAtNs;
    private long pingingOftenSinceNs;
    private boolean checked;
    private boolean hasHeardReplica;

    /** A time that is known to have come, or zero: the last that the clocks agreed on, or a later one of the journal. */
    private long passedNs;

    private long lastEpochNs;
    private long highestEpochNs;

    private volatile TimeBounds bounds;

    Timekeeper(PriceDesk.Options options, Clock clock, PriceDesk.Output output) {
        this.options = options;
        this.output = output;
        own = new AnchoredClock(clock);
        peers = new PeerClock[options.members()];
        busyAtNs = clock.monotonicNs();
        pingedAtNs = busyAtNs - PING_EVERY_NS;
        pingingOftenSinceNs = busyAtNs;
        checked = options.members() == 1;
        bounds = new TimeBounds(own.anchorNs(), own.anchorNs(), options.feedClockErrorNs(), checked);
        agreed = new AgreedClock(clock, own.anchorNs(), checked);
        firstAnchorNs = own.anchorNs();
        if (checked) {
            own.allShowed(firstAnchorNs);
        }
    }

    AgreedClock agreed() {
        return agreed;
    }

    /** Any thread may call this. */
    TimeBounds bounds() {
        return bounds;
    }

    /** Any thread may call this. A feed, or every clock at once, has shown that it is this late by now, wherever the clocks have been stepped since. */
    long provedNs(long nowNs) {
        return nowNs + own.everProvedNs();
    }

    void tick(long nowNs) {
        own.read(nowNs, lowestBorneOutNs());
        vote(nowNs);
        pingIfDue(nowNs);
    }

    /**
     * How far back the peers let this clock's anchor go: to where one of theirs stands, or to where all their clocks have gone.
     * A late feed looks just like a right one beside a fast clock, so the feeds alone can't tell a correction from a fault.
     */
    private long lowestBorneOutNs() {
        long lowestAnchorNs = Long.MAX_VALUE;
        long highestWallNs = Long.MIN_VALUE;
        for (PeerClock peer : peers) {
            if (peer != null) {
                lowestAnchorNs = Math.min(
                        lowestAnchorNs,
                        peer.vote(own.wallOffsetNs(), peer.latest().anchorNs()));
                highestWallNs = Math.max(
                        highestWallNs,
                        peer.vote(own.wallOffsetNs(), peer.latest().wallOffsetNs()));
            }
        }
        return Math.min(lowestAnchorNs, highestWallNs);
    }

    void journalReached(long timeNs) {
        passedNs = Math.max(passedNs, timeNs);
        lastEpochNs = timeNs;
        highestEpochNs = Math.max(highestEpochNs, timeNs);
    }

    /**
     * Whether an epoch went back in time, as one may that was cut before the journal was read, and the next would not. Or whether
     * the clocks agree that the last is dated too late, as after fast ones were corrected.
     */
    boolean mayMendDate(long nowNs) {
        return (lastEpochNs < highestEpochNs - Timing.FRESH_NS && epochNs(nowNs) >= highestEpochNs)
                || (agreed.settledNs().isPresent() && epochNs(nowNs) < lastEpochNs - Durations.SECOND);
    }

    /** The date of an epoch. Between two clocks that differ, the early bound would be that of a slow one. */
    long epochNs(long nowNs) {
        return agreed.settledNs().isPresent() ? bounds.earlyNs(nowNs) : agreed.wallNsAt(nowNs);
    }

    void pricesMoved(long nowNs) {
        busyAtNs = nowNs;
        pingIfDue(nowNs);
    }

    private void pingIfDue(long nowNs) {
        if (nowNs - pingedAtNs >= (nowNs - busyAtNs < IDLE_AFTER_NS ? PING_EVERY_NS : IDLE_PING_EVERY_NS)) {
            pingingOftenSinceNs = nowNs - pingedAtNs > 2 * PING_EVERY_NS ? nowNs : pingingOftenSinceNs;
            pingedAtNs = nowNs;
            byte[] ping = new Ping(options.bootId(), nowNs).encode();
            for (int peer = 0; peer < peers.length; peer++) {
                if (peer != options.self()) {
                    output.send(peer, ping);
                }
            }
            if (!hasHeardReplica) {
                output.witnessesElsewhere().forEach(witness -> output.send(witness, ping));
            }
        }
    }

    void feedReached(long watermarkNs, long nowNs) {
        own.feedReached(watermarkNs, nowNs);
        pricesMoved(nowNs);
    }

    void onPing(int peer, Ping ping, long epochIntervalNs, long nowNs) {
        PeerClock known = peers[peer];
        if (known == null || known.latest().boot() != ping.boot()) {
            busyAtNs = nowNs;
        }
        output.send(
                peer,
                new Pong(options.bootId(), ping, nowNs, own.anchorNs(), own.wallOffsetNs(), epochIntervalNs).encode());
    }

    /** Until a replica answers, a witness at each other site votes in its replica's place, for as long as it goes on answering. */
    void onPong(int member, Pong pong, long nowNs) {
        boolean isWitness = member >= peers.length;
        int peer = member % peers.length;
        boolean isFirstReplica = !isWitness && !hasHeardReplica && pong.ping().boot() == options.bootId();
        if (isFirstReplica) {
            hasHeardReplica = true;
            Arrays.fill(peers, null);
        }
        PeerClock known = peers[peer];
        if (isWitness
                && (hasHeardReplica
                        || (known != null
                                && known.latest().boot() != pong.boot()
                                && known.wasHeardSince(nowNs - 2 * IDLE_PING_EVERY_NS)))) {
            return;
        }
        boolean overtaken =
                known != null && pong.ping().sentAtNs() - known.latest().ping().sentAtNs() <= 0;
        if (pong.ping().boot() != options.bootId() || overtaken) {
            return;
        }
        if (known != null && known.latest().boot() == pong.boot()) {
            known.refine(pong, nowNs);
        } else {
            PeerClock first = new PeerClock(pong, nowNs);
            peers[peer] = first;
            if (known == null && !isWitness) {
                heardFirst(first, isFirstReplica);
            }
        }
        checked = true;
        vote(nowNs);
    }

    /**
     * If all clocks go back from where they stood at this node's start, that is a fault beside a late feed or a correction beside a
     * prompt one, and nothing tells which. So ages keep counting from the old time, until an operator restarts the node.
     * A site that has been dark all along has no say until it returns.
     */
    private void heardFirst(PeerClock peer, boolean isFirstReplica) {
        long shownNs = isFirstReplica ? Math.min(firstAnchorNs, own.anchorNs()) : own.allShowedNs();
        own.allShowed(Math.min(shownNs, peer.earliestAnchorNs(shownNs)));
    }

    /** The watermarks with local stamps, or none if they were stamped by a process that has not answered a ping. */
    List<Watermark> localise(long boot, List<Watermark> watermarks, long nowNs) {
        if (boot == options.bootId()) {
            return watermarks;
        }
        List<Watermark> local = new ArrayList<>(watermarks.size());
        for (PeerClock peer : peers) {
            if (peer != null && peer.latest().boot() == boot) {
                watermarks.forEach(each -> local.add(each.shiftedBy(peer.earliestOffsetNs(nowNs))));
            }
        }
        return local;
    }

    /** Whether the peer has left every ping of this long unanswered. A node that was idle or paused has not asked enough to tell. */
    boolean isSilent(int peer, long forNs, long nowNs) {
        PeerClock known = peers[peer];
        return nowNs - pingedAtNs <= 2 * PING_EVERY_NS
                && nowNs - pingingOftenSinceNs >= forNs
                && (known == null || !hasHeardReplica || !known.wasHeardSince(nowNs - forNs));
    }

    /** Null until the peer has answered. */
    @Nullable
    PeerClock peer(int peer) {
        return peers[peer];
    }

    long clockErrorNs() {
        return own.wallOffsetNs() - bounds.earlyOffsetNs();
    }

    /**
     * Takes the median. Of two middle votes, the early bound takes the earlier and the late bound the later. A dark peer's
     * last vote is widened by its drift, so it settles a large difference between the others for long, and a small one briefly.
     */
    private void vote(long nowNs) {
        long[] early = new long[peers.length];
        long[] late = new long[peers.length];
        early[0] = own.anchorNs();
        late[0] = own.lateOffsetNs();
        long earliestNs = early[0];
        long latestNs = late[0];
        int votes = 1;
        for (PeerClock peer : peers) {
            if (peer != null) {
                long earlyVoteNs = peer.vote(own.anchorNs(), peer.latest().anchorNs());
                long lateVoteNs = peer.vote(own.lateOffsetNs(), peer.latest().lateOffsetNs());
                earliestNs = Math.min(earliestNs, earlyVoteNs);
                latestNs = Math.max(latestNs, lateVoteNs);
                early[votes] = earlyVoteNs - peer.driftNs(nowNs);
                late[votes++] = lateVoteNs + peer.driftNs(nowNs);
            }
        }
        Arrays.sort(early, 0, votes);
        Arrays.sort(late, 0, votes);
        // Drift takes no bound past every clock, or a site that is cut off would come to refuse its own feeds.
        long earlyNs = Math.max(earliestNs, early[(votes - 1) / 2]);
        long lateNs = Math.max(own.anchorNs(), Math.min(latestNs, late[votes / 2]));
        bounds = new TimeBounds(earlyNs, lateNs, options.feedClockErrorNs(), checked);
        agreeOnTime(nowNs);
    }

    /**
     * A date has no safe side to err on, so this median allows for no drift. It is of the late offsets, which follow at
     * once when every clock steps forward, as after a machine's sleep. Two votes can only confirm each other.
     */
    private void agreeOnTime(long nowNs) {
        long[] offsets = new long[peers.length];
        offsets[0] = own.lateOffsetNs();
        int votes = 1;
        long otherNs = own.anchorNs();
        for (PeerClock peer : peers) {
            if (peer != null) {
                offsets[votes++] = peer.vote(own.lateOffsetNs(), peer.latest().lateOffsetNs());
                otherNs = peer.vote(own.anchorNs(), peer.latest().anchorNs());
            }
        }
        if (votes > 2) {
            Arrays.sort(offsets, 0, votes);
            agreed.set(offsets[votes / 2], true);
        } else if (Math.abs(otherNs - own.anchorNs()) <= Timing.FRESH_NS) {
            agreed.set(own.anchorNs(), checked);
        } else {
            agreed.set(likelier(own.anchorNs(), otherNs, nowNs), false);
        }
        passedNs = agreed.settledNs().orElse(passedNs);
    }

    /**
     * Of two offsets that differ, the earlier, unless it goes back before a time that has come. If that is the wrong one, it is
     * slow by no more than the journal has been idle, and what it delays is still done later. A fast clock's deeds would stand.
     */
    private long likelier(long ownNs, long otherNs, long nowNs) {
        long earlierNs = Math.min(ownNs, otherNs);
        return nowNs + earlierNs >= passedNs - Timing.FRESH_NS ? earlierNs : Math.max(ownNs, otherNs);
    }
}
