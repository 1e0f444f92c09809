package org.shortfall.model;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why an account's margin moved between two tags. The four causes add up to the whole change, to the cent. They are
 * taken in this order, each on top of those before it.
 *
 * @param prices the later marks, on what was held at the start, after any split or expiry of it
 * @param terms the later rates, scenarios and method
 * @param cash deposits, withdrawals and opening cash
 * @param trades fills and opening positions, with all that they gained or lost up to the later tag
 * @param instruments the same change split another way: those that moved the excess most
 * @param other what they leave, such as deposits, dividends and a house multiplier
 * @param overriddenMarks the instruments at which an operator's price stood in at either end, whose effect is part of {@code prices}. Null if
 *     there are none, or if the span ends before version 6
 */
public record Movement(
        String account,
        Tag from,
        Tag to,
        Margin before,
        Margin after,
        Change prices,
        Change terms,
        Change cash,
        Change trades,
        List<Mover> instruments,
        Change other,
        @Added(since = Version.V6) @Nullable List<String> overriddenMarks) {
    private static final int MOST_MOVERS = 100;

    /** Works out what the movers leave. */
    public Movement(
            String account,
            Tag from,
            Tag to,
            Margin before,
            Margin after,
            Change prices,
            Change terms,
            Change cash,
            Change trades,
            List<Mover> movers,
            Stream<String> overriddenMarks) {
        this(
                account,
                from,
                to,
                before,
                after,
                prices,
                terms,
                cash,
                trades,
                movers,
                movers.stream().reduce(Change.between(before, after), Change::without, Change::plus),
                sortedOrNull(overriddenMarks));
    }

    /** Whether an operator's price stood in for a mark at either end. */
    public boolean isOverridden() {
        return before.overridden() || after.overridden() || overriddenMarks != null;
    }

    public List<String> namedOverrides() {
        return Objects.requireNonNullElse(overriddenMarks, List.of());
    }

    private static @Nullable List<String> sortedOrNull(Stream<String> names) {
        List<String> sorted = names.distinct().sorted().toList();
        return sorted.isEmpty() ? null : sorted;
    }

    private static List<Mover> largest(List<Mover> movers) {
        return movers.stream()
                .filter(mover -> mover.equity.signum() != 0
                        || mover.requirement.signum() != 0
                        || mover.quantityBefore.compareTo(mover.quantityAfter) != 0)
                .sorted(Comparator.comparing((Mover mover) ->
                                mover.equity.subtract(mover.requirement).abs())
                        .reversed()
                        .thenComparing(Mover::instrument))
                .limit(MOST_MOVERS)
                .toList();
    }

    /** Keeps the instruments that moved the excess most. */
    public Movement withLargestMovers() {
        return new Movement(
                account,
                from,
                to,
                before,
                after,
                prices,
                terms,
                cash,
                trades,
                largest(instruments),
                namedOverrides().stream());
    }

    /**
     * Joins the next span to this one. Neither may have been cut.
     *
     * @param latestName what each of this span's names has become by the end of the next
     */
    public Movement followedBy(Movement next, UnaryOperator<String> latestName) {
        Map<String, Mover> movers = new HashMap<>();
        // A buyer's own shares come first, since the first of a name gives its opening quantity.
        Stream<Mover> renamed = instruments.stream()
                .sorted(Comparator.comparing(
                        mover -> !latestName.apply(mover.instrument).equals(mover.instrument)))
                .map(mover -> mover.named(latestName.apply(mover.instrument)));
        Stream.concat(renamed, next.instruments.stream())
                .forEach(mover -> movers.merge(mover.instrument, mover, Mover::followedBy));
        return new Movement(
                account,
                from,
                next.to,
                before,
                next.after,
                prices.plus(next.prices),
                terms.plus(next.terms),
                cash.plus(next.cash),
                trades.plus(next.trades),
                List.copyOf(movers.values()),
                Stream.concat(namedOverrides().stream(), next.namedOverrides().stream()));
    }

    /**
     * One instrument's part, in USD to the cent. A mark is null where the instrument was not held.
     *
     * @param equity the change in its value, with what its trades paid and fetched
     * @param requirement the change in its charges. A strategy's, a class's or a group's stands under that one's name
     */
    public record Mover(
            String instrument,
            BigDecimal equity,
            BigDecimal requirement,
            BigDecimal quantityBefore,
            BigDecimal quantityAfter,
            @Nullable BigDecimal markBefore,
            @Nullable BigDecimal markAfter) {
        Mover named(String name) {
            return new Mover(name, equity, requirement, quantityBefore, quantityAfter, markBefore, markAfter);
        }

        public Mover followedBy(Mover next) {
            return new Mover(
                    instrument,
                    equity.add(next.equity),
                    requirement.add(next.requirement),
                    quantityBefore,
                    next.quantityAfter,
                    markBefore,
                    next.markAfter);
        }
    }

    /** In USD to the cent. */
    public record Change(BigDecimal equity, BigDecimal requirement) {
        public static Change between(Margin before, Margin after) {
            return new Change(
                    after.equity().subtract(before.equity()),
                    after.requirement().subtract(before.requirement()));
        }

        Change plus(Change other) {
            return new Change(equity.add(other.equity), requirement.add(other.requirement));
        }

        Change without(Mover mover) {
            return new Change(equity.subtract(mover.equity), requirement.subtract(mover.requirement));
        }
    }
}
