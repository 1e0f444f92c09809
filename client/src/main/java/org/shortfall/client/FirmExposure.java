package org.shortfall.client;

import java.util.List;
import org.shortfall.protocol.service.HolderList;

/**
 * Who holds an instrument, or options on it, in every shard.
 *
 * @param summary no accounts, but the count of holders, each shard's tag, their age and reasons, and the accounts whose doubts may hide a holding
 * @param longs of the instrument itself, over all holders
 */
public record FirmExposure(
        List<HolderList.Holder> largest, ShortfallPage summary, HolderList.Sum longs, HolderList.Sum shorts) {
    static FirmExposure merge(List<HolderList> shards, int limit) {
        return new FirmExposure(
                shards.stream()
                        .flatMap(shard -> shard.largest().stream())
                        .sorted(HolderList.LARGEST_FIRST)
                        .limit(limit)
                        .toList(),
                ShortfallPage.merge(shards.stream().map(HolderList::summary).toList(), 0, Math.max(0, limit)),
                shards.stream().map(HolderList::longs).reduce(HolderList.Sum.NONE, HolderList.Sum::plus),
                shards.stream().map(HolderList::shorts).reduce(HolderList.Sum.NONE, HolderList.Sum::plus));
    }

    public HolderList.Sum net() {
        return longs.plus(shorts);
    }

    FirmExposure agedBy(long elapsedMs) {
        return new FirmExposure(
                largest.stream().map(each -> each.agedBy(elapsedMs)).toList(),
                summary.agedBy(elapsedMs),
                longs,
                shorts);
    }
}
