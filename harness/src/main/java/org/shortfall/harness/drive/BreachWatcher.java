package org.shortfall.harness.drive;

import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamEvent;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Sample;
import org.shortfall.harness.workload.Probes;
import org.shortfall.harness.workload.TickStream;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.Answer;

/**
 * Follows the shortfall stream at one site, and times each probe's breach from the arrival of the tick that caused it.
 * If a breach is never reported, because the price had recovered by the next epoch, its wait runs on to the next.
 */
final class BreachWatcher extends Actor {
    private final Probes probes;
    private final long[] nextBreaches;
    private final long sampledEpochs;

    BreachWatcher(Stage stage) {
        super(stage);
        probes = stage.workload().probes();
        nextBreaches = new long[probes.count()];
        sampledEpochs = stage.schedule().seconds() / 5 + 1L;
    }

    @Override
    void work() {
        try (ShortfallClient client = stage.openClient()) {
            var _ = client.subscribe(this::hear);
            stage.clock().sleepUntil(stage.graceEndNs());
        }
        long nowNs = stage.clock().nowNs();
        for (int probe = 0; probe < probes.count(); probe++) {
            meter.timeline().count(Count.UNFINISHED, nowNs, endWaits(probe, nowNs));
        }
    }

    private void hear(StreamEvent event) {
        long nowNs = stage.clock().nowNs();
        if (event instanceof StreamEvent.Listed listed) {
            listed.accounts().forEach(answer -> hear(answer, false, nowNs));
        } else if (event instanceof StreamEvent.Changed changed) {
            meter.timeline().count(Count.CROSSINGS, nowNs, changed.accounts().size());
            // Every site keeps the same epochs, which gives answers with equal tags to compare.
            boolean sampled = changed.tag().epoch() % sampledEpochs == 0;
            changed.accounts().forEach(answer -> hear(answer, sampled, nowNs));
        }
    }

    private void hear(Answer answer, boolean sampled, long nowNs) {
        int probe = probes.probeOf(stage.workload().accounts().indexOf(answer.account()));
        if (probe >= 0 && answer.margin().inShortfall() && endWaits(probe, nowNs) > 0 && sampled) {
            meter.samples().add(Sample.of(answer));
        }
    }

    /** Ends the wait for each of the probe's breaches so far, and returns how many were open. */
    private int endWaits(int probe, long nowNs) {
        int feed = stage.workload().instruments().feedOf(probes.instrument(probe));
        long latestNs = Math.min(nowNs, stage.schedule().endNs());
        int ended = 0;
        for (; probes.breachNs(probe, nextBreaches[probe]) < latestNs; nextBreaches[probe]++) {
            long arrivalNs = probes.breachNs(probe, nextBreaches[probe]) + TickStream.delayNs(feed, stage.siteIndex());
            meter.time(Measure.TICK_TO_BREACH, arrivalNs, nowNs);
            if (probes.account(probe) == WorkloadAccounts.LARGEST) {
                meter.time(Measure.LARGEST_TICK_TO_BREACH, arrivalNs, nowNs);
            }
            ended++;
        }
        return ended;
    }
}
