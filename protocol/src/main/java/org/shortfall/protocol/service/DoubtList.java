package org.shortfall.protocol.service;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;

/**
 * One shard's open doubts as one node sees them, the largest first.
 *
 * @param items as many as the limit asked for, and after them every other that is {@linkplain Item#isShared shared}
 * @param total how many there are
 */
public record DoubtList(Tag tag, List<Item> items, int total) {
    /**
     * A missing shard may hide anything, so it leads. Then come the doubts with an amount at stake, then the others that
     * make a value incomplete, and last those that flag nobody.
     */
    public static final Comparator<Item> LARGEST_FIRST = Comparator.comparing(
                    (Item item) -> item.reason.cause() == Reason.Cause.SHARD_SILENT)
            .thenComparing(Item::stake, Comparator.nullsFirst(Comparator.comparing(Stake::amount)))
            .thenComparing(item -> item.holderCount > 0 || item.account != null)
            .thenComparing(item -> item.reason.flag() == Reason.Flag.INCOMPLETE)
            .thenComparingInt(Item::holderCount)
            .reversed()
            .thenComparingLong(Item::position)
            .thenComparing(Item::reason);

    /** For a shard that did not answer, whose one doubt says so. */
    public static DoubtList ofMissing(Listing none) {
        return new DoubtList(none.tag(), List.of(new Item(none.reasons().getFirst(), 0, null, List.of(), 0)), 1);
    }

    /** Every shard keeps the rejected reports that name no account, but a dismissal goes to only one, whose positions it must name. */
    public DoubtList withoutReportsOfNoAccount() {
        List<Item> kept =
                items.stream().filter(item -> !"".equals(item.account)).toList();
        return new DoubtList(tag, kept, total - (items.size() - kept.size()));
    }

    /**
     * One doubt.
     *
     * @param position of the input that raised it, as a dismissal names it; 0 for one that is the node's own
     * @param account if the doubt is on an account; empty for a report that named none
     * @param holders some or all of the {@code holderCount} accounts that it flags, by name
     * @param stake for a suspect mark that has holders, or a suspect fill
     */
    public record Item(
            Reason reason,
            long position,
            @Nullable String account,
            List<String> holders,
            int holderCount,
            @Nullable Stake stake) {
        public Item(Reason reason, long position, @Nullable String account, List<String> holders, int holderCount) {
            this(reason, position, account, holders, holderCount, null);
        }

        /** Whether each shard has its own copy of it. */
        public boolean isShared() {
            boolean isGap = reason.cause() == Reason.Cause.REJECTED_REPORT;
            return account == null
                    && (isGap
                            || !reason.instrument().isEmpty()
                            || !reason.feed().isEmpty());
        }

        public Item withoutNames() {
            return new Item(reason, position, account, List.of(), holderCount, stake);
        }
    }

    /**
     * The size of a doubt. A suspect fill has only an amount: how far it moved its account's equity.
     *
     * @param amount how far its holders' equity would move at the trusted price, in USD, with gains and losses both counted
     * @param shortAccounts the worst of the {@code shortCount} holders that are short with every suspect mark at its trusted price
     */
    public record Stake(
            BigDecimal amount, @Nullable BigDecimal trustedPrice, List<ShortAccount> shortAccounts, int shortCount) {}

    /** An account's shortfall at the trusted prices. */
    public record ShortAccount(String account, BigDecimal shortfall) {
        public static List<ShortAccount> worst(Stream<ShortAccount> all, int limit) {
            return all.sorted(Comparator.comparing(ShortAccount::shortfall)
                            .reversed()
                            .thenComparing(ShortAccount::account))
                    .limit(limit)
                    .toList();
        }
    }
}
