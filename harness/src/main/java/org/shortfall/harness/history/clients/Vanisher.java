package org.shortfall.harness.history.clients;

import static org.shortfall.harness.history.judge.TickScript.MS;
import static org.shortfall.harness.history.judge.TickScript.SECOND;

import java.util.SplittableRandom;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.history.judge.Judge;

/** Opens a client, sends fills and subscribes, and is gone before most of the replies come. */
record Vanisher(Scene scene, FillPlan plan, SplittableRandom random) implements Runnable {
    static final long PAUSE_NS = SECOND;

    private static final int FILLS = 8;

    @Override
    public void run() {
        String site = scene.sites().get(random.nextInt(scene.sites().size()));
        try (ShortfallClient client = ShortfallClient.open(scene.options(site))) {
            var _ = client.subscribe(_ -> {});
            for (int i = 0; i < FILLS; i++) {
                Judge.Sending sending = scene.judge().onSent(plan.next(random));
                var _ = client.submit(scene.book().toTrade(sending.fill()))
                        .thenAccept(ack -> scene.judge().onAcknowledged(sending, ack, scene.where("vanishing client")));
                scene.sleep(random.nextLong(15 * MS));
            }
        }
        scene.sleep(PAUSE_NS);
    }
}
