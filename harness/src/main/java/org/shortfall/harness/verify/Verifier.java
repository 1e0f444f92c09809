package org.shortfall.harness.verify;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.Site;
import org.shortfall.harness.results.FinalCheck;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.results.Wrongs;
import org.shortfall.harness.workload.Workload;
import org.shortfall.model.Answer;
import org.shortfall.model.Instrument;
import org.shortfall.protocol.service.Query;

/** The checks that need the cluster. They are made once every load process has finished. */
public final class Verifier {
    /** Long enough for a site to come back, and for a node to replay all the history that it keeps. */
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private Verifier() {}

    public static FinalCheck check(ClusterFolder folder, Workload workload, Results results) {
        List<Run> runs = new RunLog(folder).upTo(results.run());
        List<Site> sites = folder.config().sites();
        Wrongs auditWrongs = new Wrongs();
        CompletableFuture<SampleAudit> audit = CompletableFuture.supplyAsync(
                () -> audit(folder, sites.getLast(), workload, results, auditWrongs),
                job -> Thread.ofPlatform().daemon().name("audit").start(job));
        FinalState expected =
                new FinalState(workload, runs, instrumentNames(folder, sites.getFirst()), results.wasLateAtItsEvent());
        Wrongs wrongs = new Wrongs();
        sites.forEach(site -> expected.compare(site.name(), export(folder, site), wrongs));
        SampleAudit audited = audit.join();
        wrongs.addAll(auditWrongs);
        return new FinalCheck(
                (long) sites.size() * workload.accounts().count(), audited.recomputed(), audited.pastHistory(), wrongs);
    }

    private static List<String> instrumentNames(ClusterFolder folder, Site site) {
        try (ShortfallClient client = open(folder, site)) {
            return client.query(1, new Query.Instruments(), Consistency.CONFIRMED).join().value().instruments().stream()
                    .map(Instrument::instrument)
                    .toList();
        }
    }

    private static SampleAudit audit(
            ClusterFolder folder, Site site, Workload workload, Results results, Wrongs wrongs) {
        try (ShortfallClient client = open(folder, site)) {
            SampleAudit audit = new SampleAudit(client, wrongs);
            audit.check(workload.accounts(), results.samples());
            return audit;
        }
    }

    private static List<Answer> export(ClusterFolder folder, Site site) {
        try (ShortfallClient client = open(folder, site)) {
            return client.export(Consistency.CONFIRMED).join().value().stream()
                    .flatMap(shard -> shard.answers().stream())
                    .toList();
        }
    }

    private static ShortfallClient open(ClusterFolder folder, Site site) {
        return ShortfallClient.open(ClientOptions.of(folder, site.name(), folder.adminToken())
                .pinnedToSite()
                .withTimeout(PATIENCE));
    }
}
