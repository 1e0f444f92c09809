package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;

/** The option prices of a {@link RandomJournal} that have jumped. It lasts under a minute, so each is judged by the first. */
final class PlainQuotes {
    private record Quote(long mark, long stock) {}

    private final Map<Integer, Quote> first = new HashMap<>();
    private final Map<Integer, Quote> latest = new HashMap<>();
    private final Map<Integer, Long> lastStock = new HashMap<>();
    private final Map<Integer, Long> jumpedTo = new HashMap<>();

    /** Returns what the mark must go on satisfying, or else the option is looked at again. */
    LongPredicate judge(int option, Anchor at, long ceiling, boolean isStockSuspect) {
        Quote now = new Quote(at.mark(), at.underlyingMark());
        if (now.stock == 0) {
            return _ -> true;
        } else if (!first.containsKey(option) && now.mark > ceiling) {
            return mark -> mark == now.mark;
        } else if (first.putIfAbsent(option, now) == null) {
            latest.put(option, now);
            lastStock.put(option, now.stock);
        }
        Quote reference = first.get(option);
        long allowance = share(5, reference, at);
        long intrinsic = (at.option().kind() == Kind.CALL ? 1 : -1)
                * (now.stock - at.option().strike());
        boolean fellUnderIntrinsic = now.mark + allowance < Math.min(latest.get(option).mark, intrinsic);
        if (fellUnderIntrinsic
                || !isExplained(reference, at, now.mark)
                || !isOfItsSize(reference, at, now.mark)
                || isFallToZero(latest.get(option), at, now.mark)) {
            jumpedTo.merge(option, now.mark, (old, mark) -> Math.abs(mark - old) > allowance ? mark : old);
            return mark -> mark == now.mark;
        }
        if (isStockSuspect) {
            return mark -> mark == now.mark;
        }
        jumpedTo.remove(option);
        long move = Math.abs(now.mark - latest.get(option).mark);
        if (move > 0) {
            latest.put(option, move > allowance / 10 ? now : new Quote(now.mark, lastStock.get(option)));
        }
        lastStock.put(option, now.stock);
        return mark -> Math.abs(mark - now.mark) <= allowance / 10
                && isExplained(reference, at, mark)
                && isOfItsSize(reference, at, mark);
    }

    boolean admitsFill(int option, Anchor at, long price) {
        Stream<Quote> trusted =
                first.containsKey(option) ? Stream.of(first.get(option), latest.get(option)) : Stream.empty();
        return at.underlyingMark() == 0
                || Stream.concat(trusted, Stream.of(new Quote(at.mark(), at.underlyingMark())))
                        .anyMatch(quote -> isExplained(quote, at, price) && !isFallToZero(quote, at, price));
    }

    @Nullable
    String jumpOf(int option) {
        return jumpedTo.containsKey(option)
                ? "from " + Decimals.format(first.get(option).mark) + " to " + Decimals.format(jumpedTo.get(option))
                : null;
    }

    private static boolean isExplained(Quote from, Anchor at, long price) {
        int sign = at.option().kind() == Kind.CALL ? 1 : -1;
        long withStock = from.mark + sign * (at.underlyingMark() - from.stock);
        long intrinsic = sign * (at.underlyingMark() - at.option().strike());
        return price + share(5, from, at) >= Math.min(from.mark, withStock)
                && price - share(5, from, at) <= Math.max(Math.max(from.mark, withStock), intrinsic);
    }

    private static boolean isOfItsSize(Quote from, Anchor at, long price) {
        int sign = at.option().kind() == Kind.CALL ? 1 : -1;
        long withStock = from.mark + sign * (at.underlyingMark() - from.stock);
        long least = Math.min(from.mark, withStock);
        long most = Math.max(
                Math.max(from.mark, withStock),
                sign * (at.underlyingMark() - at.option().strike()));
        return (price >= least / 8 || least - price <= share(1, from, at))
                && (price <= 8 * most || price - most <= Math.max(ONE / 10, share(5, from, at) / 10));
    }

    private static boolean isFallToZero(Quote from, Anchor at, long price) {
        return price == 0 && from.mark > share(1, from, at);
    }

    private static long share(int percent, Quote from, Anchor at) {
        return Math.max(ONE / 10, percent * Math.max(from.stock, at.underlyingMark()) / 100);
    }
}
