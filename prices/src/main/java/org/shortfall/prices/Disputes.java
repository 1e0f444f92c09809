package org.shortfall.prices;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.shortfall.prices.PeerMessage.Disputed;
import org.shortfall.prices.PeerMessage.Outdated;
import org.shortfall.protocol.Marks;

/**
 * A site that has missed ticks may get another price than the journal's for the same time. That is a later correction,
 * or a misprint whose correction its copy has lost. Only another site can tell which, so the others are asked.
 * If one objects, the feed may still have gone back to that price, so only a copy that agrees with the journal vouches for it.
 * If none does, the one that knew may be down or have restarted. So only a copy that saw the correction being made applies it.
 * Any other has the journal's price {@linkplain DoubtedPrices doubted}.
 * journal/bugs/first-image-undoes-correction.md has the reasons.
 */
final class Disputes {
    private static final long BETWEEN_ASKINGS_NS = 25 * Durations.MS;

    /** A peer that has not answered the question, or any ping, in this time is taken to be dark. */
    private static final long PATIENCE_NS = 6 * BETWEEN_ASKINGS_NS;

    /**
     * @param outdated the instruments whose ticks some site takes for old
     * @param unseen those where this copy did not see the feed replace the journal's price
     */
    record Dispute(Disputed question, long sinceNs, BitSet unheard, BitSet outdated, BitSet unseen) {}

    private final PriceDesk.Options options;
    private final PriceDesk.Output output;
    private final MentionTracker mentions;
    private final Timekeeper time;
    private final List<Dispute> open = new ArrayList<>();
    private long nextNumber;
    private long askedAtNs;

    Disputes(PriceDesk.Options options, PriceDesk.Output output, MentionTracker mentions, Timekeeper time) {
        this.time = time;
        this.mentions = mentions;
        this.options = options;
        this.output = output;
        // An answer to this node's last process must not fit a question of this one.
        nextNumber = options.bootId();
    }

    /** @param outdated those that this site takes for old itself */
    void raise(String feed, Marks ticks, BitSet outdated, BitSet unseen, long nowNs) {
        BitSet peers = new BitSet();
        peers.set(0, options.members());
        peers.clear(options.self());
        open.add(new Dispute(new Disputed(nextNumber++, feed, ticks), nowNs, peers, outdated, unseen));
        mentions.contest(feed, outdated);
        ask(open.getLast(), nowNs);
    }

    /** The site can't vouch for such a feed yet. */
    boolean isOpenOn(String feed) {
        return !open.isEmpty()
                && open.stream().anyMatch(each -> each.question.feed().equals(feed));
    }

    void heard(int peer, Outdated answer) {
        for (Dispute each : open) {
            if (each.question.number() == answer.number()) {
                each.unheard.clear(peer);
                each.outdated.or(answer.instruments());
                mentions.contest(each.question.feed(), answer.instruments());
            }
        }
    }

    /** Removes the disputes that need no more answers, and asks again about the others. */
    List<Dispute> takeSettled(long nowNs) {
        if (open.isEmpty()) {
            return List.of();
        }
        Predicate<Dispute> isSettled =
                each -> each.unheard.stream().allMatch(peer -> time.isSilent(peer, PATIENCE_NS, nowNs))
                        || nowNs - each.sinceNs >= PATIENCE_NS;
        List<Dispute> settled = open.stream().filter(isSettled).toList();
        open.removeIf(isSettled);
        if (nowNs - askedAtNs >= BETWEEN_ASKINGS_NS) {
            open.forEach(each -> ask(each, nowNs));
        }
        return settled;
    }

    private void ask(Dispute dispute, long nowNs) {
        askedAtNs = nowNs;
        byte[] message = dispute.question.encode();
        dispute.unheard.stream().forEach(peer -> output.send(peer, message));
    }
}
