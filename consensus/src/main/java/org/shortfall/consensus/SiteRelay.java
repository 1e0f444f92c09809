package org.shortfall.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.SiteMessage.Addressee;
import org.shortfall.consensus.SiteMessage.Relay;

/**
 * Sends one copy of a batch to each other site, for all the voters there that are due the same entries. Each follower keeps its own
 * {@link Progress}, so one that lags, or whose relay has failed, is served and repaired directly.
 */
final class SiteRelay {
    private record Batch(int site, long afterIndex, int entries) {}

    private record Copy(Progress follower, Append append) {}

    private final Voter voter;
    private final Map<Batch, List<Copy>> unsent = new LinkedHashMap<>();

    SiteRelay(Voter voter) {
        this.voter = voter;
    }

    /** Call {@link #flush} once every follower has had its turn. */
    void send(Progress follower, Append append) {
        int site = Quorum.siteOf(follower.link().peer());
        if (!voter.quorum().hasWitnesses() || site == Quorum.siteOf(voter.self())) {
            follower.link().send(append);
        } else {
            unsent.computeIfAbsent(
                            new Batch(
                                    site,
                                    append.previous().index(),
                                    append.entries().size()),
                            _ -> new ArrayList<>())
                    .add(new Copy(follower, append));
        }
    }

    void flush() {
        if (!unsent.isEmpty()) {
            unsent.values().forEach(this::sendOnce);
            unsent.clear();
        }
    }

    /** The replica has the site's lowest number, so it relays unless it is silent, and its witnesses don't get ahead of it. */
    private void sendOnce(List<Copy> copies) {
        Copy first = copies.stream()
                .filter(copy ->
                        copy.follower.link().silentNs() < voter.detector().doubtNs())
                .findFirst()
                .orElse(copies.getFirst());
        List<Addressee> addressees = copies.stream()
                .map(copy -> new Addressee(
                        copy.follower.link().peer(), copy.follower.link().outgoingId(), copy.append.pass()))
                .toList();
        first.follower.link().send(copies.size() == 1 ? first.append : new Relay(addressees, first.append));
    }
}
