package org.shortfall.client;

import java.math.BigDecimal;
import java.util.List;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Stress;

/**
 * Every account of every shard under a shock.
 *
 * @param worst by supposed excess and then by name
 * @param summary no accounts, but their count, each shard's tag, and their age and reasons
 * @param inShortfall how many accounts would be, listed or not
 * @param shortfall the sum of their shortfalls
 */
public record FirmStress(List<Forecast> worst, ShortfallPage summary, int inShortfall, BigDecimal shortfall) {
    static FirmStress merge(List<Stress> shards, int limit) {
        return new FirmStress(
                shards.stream()
                        .flatMap(shard -> shard.worst().stream())
                        .sorted(Stress.WORST_FIRST)
                        .limit(limit)
                        .toList(),
                ShortfallPage.joining(shards.stream().map(Stress::summary).toList()),
                shards.stream().mapToInt(Stress::inShortfall).sum(),
                shards.stream().map(Stress::shortfall).reduce(BigDecimal.ZERO, BigDecimal::add));
    }

    FirmStress agedBy(long elapsedMs) {
        return new FirmStress(
                worst.stream().map(each -> each.agedBy(elapsedMs)).toList(),
                summary.agedBy(elapsedMs),
                inShortfall,
                shortfall);
    }
}
