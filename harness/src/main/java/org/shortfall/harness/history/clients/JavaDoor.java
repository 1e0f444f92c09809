package org.shortfall.harness.history.clients;

import java.util.List;
import java.util.Optional;
import org.shortfall.client.Ack;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Answer;
import org.shortfall.model.Tick;
import org.shortfall.model.Token;
import org.shortfall.model.Trade;
import org.shortfall.protocol.FeedOutcome;

/**
 * The Java client.
 *
 * @param roams it moves between sites and keeps its own token; otherwise it is pinned, and is given its callers' tokens
 */
record JavaDoor(Scene scene, String home, ShortfallClient client, boolean roams) implements Door {
    static JavaDoor pinned(Scene scene, String site) {
        return new JavaDoor(
                scene, site, ShortfallClient.open(scene.options(site).pinnedToSite()), false);
    }

    static JavaDoor roaming(Scene scene, String site) {
        return new JavaDoor(scene, site, ShortfallClient.open(scene.options(site)), true);
    }

    @Override
    public Optional<String> site() {
        return roams ? Optional.empty() : Optional.of(home);
    }

    @Override
    public Optional<List<Ack>> submit(List<Trade> fills, Token after) {
        return scene.await(
                fills.size() == 1
                        ? client.submitAndRead(fills.getFirst()).thenApply(List::of)
                        : client.submitAll(fills),
                this);
    }

    @Override
    public Optional<Seen<Answer>> read(String account, Order order, Token after) {
        Consistency consistency = switch (order) {
            case AFTER_TOKEN -> roams ? Consistency.SESSION : Consistency.after(after);
            case NO_TOKEN -> Consistency.CONFIRMED;
            case STALE_OK -> Consistency.STALE_OK;
        };
        return scene.await(client.read(account, consistency), this).flatMap(seen -> {
            if (seen.value().isEmpty()) {
                scene.onMissing(account, this);
            }
            return seen.value().map(answer -> new Seen<>(answer, seen.token()));
        });
    }

    @Override
    public long freshAtNs(long startNs) {
        return Math.max(startNs, scene.justNowNs());
    }

    @Override
    public boolean publish(String feed, long sequence, boolean image, long watermarkNs, List<Tick> ticks) {
        return scene.await(client.publish(feed, sequence, image, watermarkNs, ticks), this)
                .filter(outcome -> outcome.status() == FeedOutcome.Status.ACCEPTED)
                .isPresent();
    }

    @Override
    public String toString() {
        return (roams ? "Java client from " : "Java client at ") + home;
    }
}
