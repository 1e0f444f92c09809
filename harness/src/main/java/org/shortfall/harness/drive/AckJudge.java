package org.shortfall.harness.drive;

import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.Gap;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Meter;

/** Times and counts acknowledgements, and notes the gaps between them. For one thread at a time. */
final class AckJudge {
    private final Meter meter;
    private final long[] lastAcksNs;

    AckJudge(Stage stage, Meter meter) {
        this.meter = meter;
        lastAcksNs = new long[stage.folder().config().shardCount() + 1];
    }

    void acknowledged(Batch batch, int index, long nowNs) {
        meter.time(Measure.FILL_TO_ACK, batch.scheduledNs(index), nowNs);
        if (batch.purpose(index) == Batch.Purpose.FILL) {
            meter.count(Count.FILLS, nowNs);
        }
    }

    void noteGap(int shard, long scheduledNs, long nowNs) {
        long quietSinceNs = Math.max(lastAcksNs[shard], scheduledNs);
        if (nowNs - quietSinceNs >= Gap.LEAST_NS) {
            meter.gaps().add(new Gap(shard, quietSinceNs, nowNs));
        }
        lastAcksNs[shard] = nowNs;
    }
}
