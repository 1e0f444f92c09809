package org.shortfall.harness.drive;

import java.util.List;
import java.util.concurrent.CompletionException;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.workload.TermsDay;
import org.shortfall.model.Input;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.DoubtList;

/** Sends a {@link TermsDay}'s changes. One load process does this for all. */
final class TermsChanger extends Actor {
    private static final int MOST_DOUBTS = 1_000_000;

    TermsChanger(Stage stage) {
        super(stage);
    }

    @Override
    void work() {
        TermsDay day = stage.terms();
        try (ShortfallClient client = stage.openClient()) {
            send(
                    client,
                    day.splits(
                            stage.run().sourceTimeNs(day.eventNs()),
                            stage.clock().wallNs()));
            List<Input> changes = day.changes(stage.clock().wallNs());
            stage.clock().sleepUntil(day.eventNs());
            send(client, changes);
            send(client, confirmations(client, day));
        } catch (CompletionException e) {
            check.failed(e);
        }
    }

    /** An operator's answer to the options that came into the money while their settlements were on the way. */
    private List<Input> confirmations(ShortfallClient client, TermsDay day) {
        long nowNs = stage.clock().wallNs();
        return client.doubts(MOST_DOUBTS, 0, Consistency.SESSION).join().value().stream()
                .flatMap(shard -> shard.items().stream())
                .map(DoubtList.Item::reason)
                .filter(day::explains)
                .map(Reason::instrument)
                .distinct()
                .<Input>map(option -> new PriceConfirmation(option, "bench", "it lapsed at the close", nowNs))
                .toList();
    }

    private void send(ShortfallClient client, List<Input> inputs) {
        client.submitAll(inputs)
                .join()
                .forEach(ack -> check.acknowledged(ack, stage.clock().nowNs()));
    }
}
