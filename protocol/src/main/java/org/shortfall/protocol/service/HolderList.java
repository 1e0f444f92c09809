package org.shortfall.protocol.service;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;

/**
 * Who holds an instrument, or options on it, in one shard and at one position. Books are netted, and values are in USD.
 *
 * @param largest by the size of their values, which a limit may have cut
 * @param summary no answers, but the count of all holders, the accounts whose doubts may hide a holding, and the age and reasons of both
 * @param longs of the instrument itself, over all holders
 */
public record HolderList(List<Holder> largest, Listing summary, Sum longs, Sum shorts) implements Valued {
    public static final Comparator<Holder> LARGEST_FIRST = Comparator.comparing(Holder::grossValue)
            .reversed()
            .thenComparing(holder -> holder.answer().account());

    private static final Set<Reason.Cause> OF_THE_NODE = Set.of(
            Reason.Cause.OUT_OF_TOUCH,
            Reason.Cause.SHARD_BEHIND,
            Reason.Cause.RECOVERED,
            Reason.Cause.SHARD_FULL,
            Reason.Cause.FILLS_WAITING);

    /**
     * Has the age and the reasons of just these accounts, so that it tells nothing of any other.
     *
     * @param valued gives the tag, and what makes all of the node's answers stale
     */
    public static HolderList of(List<Holder> holders, List<Answer> doubtful, Listing valued, int limit) {
        List<Answer> used = Stream.concat(holders.stream().map(Holder::answer), doubtful.stream())
                .toList();
        List<Reason> reasons = Reason.summary(Stream.concat(
                used.stream().flatMap(answer -> answer.reasons().stream()),
                valued.reasons().stream().filter(reason -> OF_THE_NODE.contains(reason.cause()))));
        int ageMs = used.stream().mapToInt(Answer::priceAgeMs).max().orElse(0);
        return new HolderList(
                holders.stream().limit(limit).toList(),
                Listing.of(valued.tag(), List.of(), holders.size(), ageMs, reasons)
                        .withDoubtful(doubtful.stream().limit(limit).toList(), doubtful.size()),
                Sum.of(holders, 1),
                Sum.of(holders, -1));
    }

    /** One account's quantity and value of the instrument itself, which are zero if it has only options. */
    public record Holder(Answer answer, BigDecimal quantity, BigDecimal value, List<OptionHeld> options) {
        BigDecimal grossValue() {
            return options.stream().map(option -> option.value.abs()).reduce(value.abs(), BigDecimal::add);
        }

        public Holder agedBy(long elapsedMs) {
            return new Holder(answer.agedBy(elapsedMs), quantity, value, options);
        }
    }

    /** A net position in one option. */
    public record OptionHeld(String instrument, BigDecimal quantity, BigDecimal value) {}

    /** Both are negative for shorts. */
    public record Sum(BigDecimal quantity, BigDecimal value) {
        public static final Sum NONE = new Sum(BigDecimal.ZERO, BigDecimal.valueOf(0, 2));

        /** Over the holders whose quantity has this sign. */
        public static Sum of(List<Holder> holders, int sign) {
            return holders.stream()
                    .filter(holder -> holder.quantity().signum() == sign)
                    .map(holder -> new Sum(holder.quantity(), holder.value()))
                    .reduce(NONE, Sum::plus);
        }

        public Sum plus(Sum other) {
            return new Sum(quantity.add(other.quantity), value.add(other.value));
        }
    }

    @Override
    public Tag tag() {
        return summary.tag();
    }

    @Override
    public HolderList agedBy(long elapsedMs) {
        return new HolderList(
                largest.stream().map(each -> each.agedBy(elapsedMs)).toList(),
                summary.agedBy(elapsedMs),
                longs,
                shorts);
    }
}
