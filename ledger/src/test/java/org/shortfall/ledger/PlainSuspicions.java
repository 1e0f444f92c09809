package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;

/** The suspect prices of a {@link RandomJournal}. It lasts under a minute, so each mark is judged by the opening price. */
final class PlainSuspicions {
    /** Its margin of 75 for each of 27.5 units. */
    private static final long SMALL_MOVE_OF_OIL = 750 * ONE / 275;

    private final Map<String, Long> references = new HashMap<>();
    private final Map<String, Long> jumpedTo = new HashMap<>();
    private final Map<String, Map<Reason, BigDecimal>> ofFills = new HashMap<>();

    private final List<Early> early = new ArrayList<>();

    /** A fill that only {@code max_move} made suspect, and that came ahead of the ticks. No journal is long enough for it to stop waiting. */
    private record Early(String account, Reason reason, Instrument terms, long price) {}

    void moved(Instrument terms, long before, long mark) {
        String name = terms.instrument();
        if (terms.kind().isOption() || mark == before) {
            return;
        }
        if (isNear(terms.kind(), references.computeIfAbsent(name, _ -> before), mark)) {
            jumpedTo.remove(name);
        } else if (!jumpedTo.containsKey(name) || !isNear(terms.kind(), jumpedTo.get(name), mark)) {
            jumpedTo.put(name, mark);
        }
    }

    /** An opening price of zero only says that none was known. */
    void opened(Instrument terms, long before) {
        if (before != 0 || references.containsKey(terms.instrument())) {
            moved(terms, before, terms.price());
        }
    }

    static long ceiling(Kind kind, long strike, long underlyingMark) {
        return kind == Kind.PUT ? strike : underlyingMark == 0 ? Long.MAX_VALUE : underlyingMark;
    }

    /**
     * For an option, {@code mark} is its underlying's, and {@code jumpedFrom} is its own if the price is too far from that. Only a
     * fill has an amount at stake.
     */
    void booked(
            String account,
            String input,
            Instrument terms,
            long price,
            long mark,
            @Nullable BigDecimal atStake,
            @Nullable Long jumpedFrom,
            boolean isAheadOfTicks) {
        Kind kind = terms.kind();
        boolean believed = isOfRightSize(terms, price, mark)
                && (kind.isOption() || atStake == null || isWithinMaxMove(terms, price, mark));
        if (!believed || jumpedFrom != null) {
            String detail = kind.isOption() && !believed
                    ? aboveCeiling(price)
                    : "at " + Decimals.format(price) + " with the mark at "
                            + Decimals.format(jumpedFrom == null ? mark : jumpedFrom);
            String size = atStake == null ? "" : atStake + " USD at stake: ";
            Reason reason = new Reason(Reason.Cause.SUSPECT_FILL, terms.instrument(), "", input, size + detail);
            ofFills.computeIfAbsent(account, _ -> new TreeMap<>())
                    .put(reason, atStake == null ? BigDecimal.ONE.negate() : atStake);
            if (isAheadOfTicks && !kind.isOption() && isOfRightSize(terms, price, mark)) {
                early.add(new Early(account, reason, terms, price));
            }
        }
    }

    void judgeEarlyFillsAgain(Predicate<String> instruments, ToLongFunction<String> marks) {
        for (Early fill : List.copyOf(early)) {
            long mark = marks.applyAsLong(fill.terms.instrument());
            if (instruments.test(fill.terms.instrument())
                    && isOfRightSize(fill.terms, fill.price, mark)
                    && isWithinMaxMove(fill.terms, fill.price, mark)) {
                early.remove(fill);
                ofFills.get(fill.account).remove(fill.reason);
            }
        }
    }

    private boolean isOfRightSize(Instrument terms, long price, long mark) {
        Kind kind = terms.kind();
        String judgedBy = kind.isOption() ? terms.underlying() : terms.instrument();
        long trusted = jumpedTo.containsKey(judgedBy) ? references.get(judgedBy) : mark;
        return Stream.of(mark, trusted)
                .anyMatch(other -> kind.isOption()
                        ? price <= ceiling(kind, terms.strike(), other)
                        : isAtMostTimes(2, other, price) || isSmallMove(kind, other, price));
    }

    private boolean isWithinMaxMove(Instrument terms, long price, long mark) {
        return isNear(terms.kind(), mark, price)
                || isNear(terms.kind(), references.getOrDefault(terms.instrument(), mark), price);
    }

    static String aboveCeiling(long price) {
        return Decimals.format(price) + " is more than the option could ever pay";
    }

    /** The largest come first, and those of opening positions last. */
    Stream<Reason> ofAccount(String account) {
        return ofFills.getOrDefault(account, Map.of()).entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey);
    }

    List<Reason> ofInstrument(String name) {
        if (!jumpedTo.containsKey(name)) {
            return List.of();
        }
        String detail = "from " + Decimals.format(references.get(name)) + " to " + Decimals.format(jumpedTo.get(name));
        return List.of(new Reason(Reason.Cause.SUSPECT_MARK, name, "", "", detail));
    }

    private static boolean isNear(Kind kind, long reference, long mark) {
        int percent = kind == Kind.STOCK ? 40 : kind == Kind.FX ? 15 : 30;
        return 100 * Math.abs(mark - reference) <= percent * Math.abs(reference) || isSmallMove(kind, reference, mark);
    }

    private static boolean isSmallMove(Kind kind, long from, long to) {
        long move = Math.abs(to - from);
        return (kind == Kind.FUTURE && move <= SMALL_MOVE_OF_OIL)
                || (kind == Kind.STOCK && move <= ONE / 10 && (from == 0 || isAtMostTimes(10, from, to)));
    }

    private static boolean isAtMostTimes(int times, long one, long other) {
        return Long.signum(one) == Long.signum(other)
                && Math.max(Math.abs(one), Math.abs(other)) <= times * Math.min(Math.abs(one), Math.abs(other));
    }
}
