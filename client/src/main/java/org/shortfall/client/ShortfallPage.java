package org.shortfall.client;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;

/**
 * A run of the accounts in shortfall, worst first and then by name.
 *
 * @param total how many accounts are in shortfall, on this page or not
 * @param tags the tag of each shard's part, unless that is missing
 * @param priceAgeMs the worst of all shards', which also says how far an account's absence can be trusted
 * @param reasons some of the reasons of all accounts, on this page or not
 * @param doubtful the same run of the accounts that are flagged and not in shortfall, least excess first. A doubt can hide
 *     a shortfall
 */
public record ShortfallPage(
        List<Answer> accounts,
        int total,
        List<Tag> tags,
        int priceAgeMs,
        boolean stale,
        List<Reason> reasons,
        List<Answer> doubtful,
        int doubtfulTotal) {
    public static final int MAX_OFFSET_OR_LIMIT = 1_000_000_000;
    private static final Comparator<Answer> WORST_FIRST =
            Comparator.comparing((Answer answer) -> answer.margin().excess()).thenComparing(Answer::account);

    /** Whether any account is incomplete, whether or not it is on this page. */
    public boolean incomplete() {
        return Reason.anySets(Reason.Flag.INCOMPLETE, reasons);
    }

    /** When the earliest of the shards' positions was journaled. */
    public long timeNs() {
        return tags.stream().mapToLong(Tag::timeNs).min().orElse(0);
    }

    ShortfallPage agedBy(long elapsedMs) {
        int ageMs = (int) Math.min(Answer.UNKNOWN_AGE, priceAgeMs + elapsedMs);
        return new ShortfallPage(
                Answer.agedBy(accounts, elapsedMs),
                total,
                tags,
                ageMs,
                stale || ageMs > Limits.FRESH_MS,
                Reason.atAge(ageMs, reasons),
                Answer.agedBy(doubtful, elapsedMs),
                doubtfulTotal);
    }

    /** All that the shards gave, in their order. */
    public static ShortfallPage joining(List<Listing> shards) {
        return of(shards, Stream::toList);
    }

    /**
     * Each shard is asked for {@code offset + limit} accounts, because any one of them may hold the whole page and all
     * the accounts before it.
     */
    static Query.Shortfalls query(long within, int offset, int limit) {
        Limits.whole("offset", offset, 0, MAX_OFFSET_OR_LIMIT);
        Limits.whole("limit", limit, 0, MAX_OFFSET_OR_LIMIT);
        return new Query.Shortfalls(offset + limit, within);
    }

    static ShortfallPage merge(List<Listing> shards, int offset, int limit) {
        return of(
                shards,
                answers -> answers.sorted(WORST_FIRST).skip(offset).limit(limit).toList());
    }

    private static ShortfallPage of(List<Listing> shards, Function<Stream<Answer>, List<Answer>> page) {
        return new ShortfallPage(
                page.apply(shards.stream().flatMap(listing -> listing.answers().stream())),
                shards.stream().mapToInt(Listing::total).sum(),
                shards.stream()
                        .filter(part -> !FirmQuery.isMissing(part.reasons().stream()))
                        .map(Listing::tag)
                        .toList(),
                shards.stream().mapToInt(Listing::priceAgeMs).max().orElseThrow(),
                shards.stream().anyMatch(Listing::stale),
                Reason.summary(shards.stream().flatMap(listing -> listing.reasons().stream())),
                page.apply(shards.stream().flatMap(listing -> listing.doubtful().stream())),
                shards.stream().mapToInt(Listing::doubtfulTotal).sum());
    }
}
