package org.shortfall.harness.drive;

import java.util.List;
import java.util.concurrent.CompletionException;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.workload.TermsDay;
import org.shortfall.model.Input;

/** Sends a {@link TermsDay}'s changes. One load process does this for all. */
final class TermsChanger extends Actor {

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
            List<Input> changes = day.changes();
            stage.clock().sleepUntil(day.eventNs());
            send(client, changes);
        } catch (CompletionException e) {
            check.failed(e);
        }
    }

    private void send(ShortfallClient client, List<Input> inputs) {
        client.submitAll(inputs)
                .join()
                .forEach(ack -> check.acknowledged(ack, stage.clock().nowNs()));
    }
}
