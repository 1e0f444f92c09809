package org.shortfall.client;

import java.util.Comparator;
import java.util.List;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;

/**
 * A run of the accounts in shortfall, worst first and then by name.
 *
 * @param total how many accounts are in shortfall, on this page or not
 * @param tags the tag of each shard's part
 * @param priceAgeMs the worst of all shards', which also says how far an account's absence can be trusted
 */
public record ShortfallPage(List<Answer> accounts, int total, List<Tag> tags, int priceAgeMs, boolean stale) {
    private static final int MAX_OFFSET_OR_LIMIT = 1_000_000_000;
    private static final Comparator<Answer> WORST_FIRST =
            Comparator.comparing((Answer answer) -> answer.margin().excess()).thenComparing(Answer::account);

    /** Any one shard may hold the whole page and all before it. */
    static Query.Shortfalls query(int offset, int limit) {
        Limits.whole("offset", offset, 0, MAX_OFFSET_OR_LIMIT);
        Limits.whole("limit", limit, 0, MAX_OFFSET_OR_LIMIT);
        return new Query.Shortfalls(offset + limit);
    }

    static ShortfallPage merge(List<Listing> shards, int offset, int limit) {
        return new ShortfallPage(
                shards.stream()
                        .flatMap(listing -> listing.answers().stream())
                        .sorted(WORST_FIRST)
                        .skip(offset)
                        .limit(limit)
                        .toList(),
                shards.stream().mapToInt(Listing::total).sum(),
                shards.stream().map(Listing::tag).toList(),
                shards.stream().mapToInt(Listing::priceAgeMs).max().orElseThrow(),
                shards.stream().anyMatch(Listing::stale));
    }
}
