package org.shortfall.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.DoubtList.Item;
import org.shortfall.protocol.service.DoubtList.Stake;

/**
 * Every shard's doubts as one list, the largest first. Each shard has its own copy of a doubt on an instrument or a feed,
 * and those are added up into one.
 *
 * @param total how many there are, listed or not
 * @param tags of the shards that answered
 */
public record FirmDoubts(List<Doubt> doubts, int total, List<Tag> tags) {
    /** A doubt, with the first shard that has it. Its position is that shard's. */
    public record Doubt(int shard, Item item) {}

    /** Keeps the {@code limit} largest after any that stand for missing shards, and names up to {@code holders} accounts for each. */
    public static FirmDoubts merge(List<DoubtList> shards, int limit, int holders) {
        Map<Object, Doubt> merged = new HashMap<>();
        int leftOut = 0;
        for (DoubtList shard : shards) {
            leftOut += shard.total() - shard.items().size();
            for (Item item : shard.items()) {
                Doubt doubt = new Doubt(shard.tag().shard(), item);
                // The shards may word the details differently, since they see ticks at different moments.
                merged.merge(
                        item.isShared() ? item.reason().withDetail("") : doubt,
                        doubt,
                        (first, next) -> new Doubt(first.shard, sum(first.item, next.item, holders)));
            }
        }
        long silent = shards.stream().filter(FirmDoubts::isMissing).count();
        return new FirmDoubts(
                merged.values().stream()
                        .sorted(Comparator.comparing(Doubt::item, DoubtList.LARGEST_FIRST)
                                .thenComparingInt(Doubt::shard))
                        .limit(limit + silent)
                        .toList(),
                merged.size() + leftOut,
                shards.stream()
                        .filter(shard -> !isMissing(shard))
                        .map(DoubtList::tag)
                        .toList());
    }

    private static boolean isMissing(DoubtList shard) {
        return FirmQuery.isMissing(shard.items().stream().map(Item::reason));
    }

    private static Item sum(Item first, Item next, int holders) {
        return new Item(
                first.reason(),
                first.position(),
                first.account(),
                Stream.concat(first.holders().stream(), next.holders().stream())
                        .sorted()
                        .limit(holders)
                        .toList(),
                first.holderCount() + next.holderCount(),
                sum(first.stake(), next.stake(), holders));
    }

    private static @Nullable Stake sum(@Nullable Stake first, @Nullable Stake next, int holders) {
        if (first == null || next == null) {
            return first == null ? next : first;
        }
        return new Stake(
                first.amount().add(next.amount()),
                first.trustedPrice(),
                DoubtList.ShortAccount.worst(
                        Stream.concat(first.shortAccounts().stream(), next.shortAccounts().stream()), holders),
                first.shortCount() + next.shortCount());
    }
}
