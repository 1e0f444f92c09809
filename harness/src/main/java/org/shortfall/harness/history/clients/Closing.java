package org.shortfall.harness.history.clients;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.shortfall.client.Ack;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.history.judge.Judge;
import org.shortfall.harness.history.judge.Probe;
import org.shortfall.harness.history.judge.ProbeFill;

/** The last look, once the faults have ended: every account at every site, before and after every fill is sent again. */
record Closing(Scene scene, Map<String, ShortfallClient> patientClients) {
    private static final int ACCOUNTS_AT_ONCE = 500;

    void run() {
        readEverywhere();
        List<ShortfallClient> clients = List.copyOf(patientClients.values());
        List<List<Probe>> groups = groups();
        for (int group = 0; group < groups.size(); group++) {
            sendAgain(clients.get(group % clients.size()), groups.get(group));
        }
        readEverywhere();
    }

    private void sendAgain(ShortfallClient client, List<Probe> probes) {
        Judge judge = scene.judge();
        List<Judge.Sending> sendings = probes.stream()
                .flatMap(probe -> IntStream.range(0, Probe.FILLS).mapToObj(fill -> new ProbeFill(probe, fill, false)))
                .filter(fill -> (judge.sent(fill.probe()) & fill.bit()) != 0)
                .map(judge::onSent)
                .toList();
        List<Ack> acks = client.submitAll(sendings.stream()
                        .map(sending -> scene.book().toTrade(sending.fill()))
                        .toList())
                .join();
        String where = scene.where("sent again at the end");
        for (int i = 0; i < acks.size(); i++) {
            judge.onAcknowledged(sendings.get(i), acks.get(i), where);
        }
    }

    private void readEverywhere() {
        patientClients.forEach((site, client) -> groups().forEach(group -> CompletableFuture.allOf(group.stream()
                        .map(probe -> read(client, probe, "last read at " + site))
                        .toArray(CompletableFuture[]::new))
                .join()));
    }

    private CompletableFuture<?> read(ShortfallClient client, Probe probe, String who) {
        Judge.Floor floor = scene.judge().everythingKnown(probe);
        long startNs = scene.nowNs();
        return client.read(probe.name(), Consistency.CONFIRMED)
                .thenAccept(seen -> seen.value()
                        .ifPresentOrElse(
                                answer -> scene.judge().onAnswer(probe, answer, floor, startNs, scene.where(who)),
                                () -> scene.onMissing(probe.name(), who)));
    }

    private List<List<Probe>> groups() {
        return scene.book().all().stream()
                .gather(Gatherers.windowFixed(ACCOUNTS_AT_ONCE))
                .toList();
    }
}
