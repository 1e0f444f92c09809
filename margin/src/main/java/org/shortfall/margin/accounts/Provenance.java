package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.shortfall.model.Accrual;

/** What statements need to know of an account's lots beside their quantities. No figure depends on it. */
public final class Provenance {
    public final OpeningQuantities openings = new OpeningQuantities();

    /** The price at which the latest statement carried each future. */
    final SortedMap<Key, Long> carriedAt = new TreeMap<>(Key.ORDER);

    /** What each lot held when it was turned into cash. */
    final SortedMap<Key, BigDecimal> settled = new TreeMap<>(Key.ORDER);

    /** What each recent dividend paid the account. Before version 6, a statement that included it ended that. */
    final NavigableMap<Accrual, BigDecimal> accruals = new TreeMap<>();

    List<TakenBreak> takenBreaks = List.of();

    private List<NotedDoubt> doubts = List.of();

    record Key(int instrument, int book) {
        static final Comparator<Key> ORDER = (one, other) -> one.instrument != other.instrument
                ? Integer.compare(one.instrument, other.instrument)
                : Integer.compare(one.book, other.book);
    }

    /** Oldest first. */
    public List<NotedDoubt> doubts() {
        return doubts;
    }

    /** It replaces one about the same action, so that a dismissal answers only for what came before it. */
    public void raise(NotedDoubt doubt) {
        end(doubt::isAbout);
        doubts = Stream.concat(doubts.stream(), Stream.of(doubt)).toList();
    }

    public void end(Predicate<NotedDoubt> chosen) {
        doubts = doubts.stream().filter(chosen.negate()).toList();
    }

    /** Accruals, taken breaks and doubts are stored under flags of their own. */
    boolean isEmptyButForAccruals() {
        return openings.isEmpty() && carriedAt.isEmpty() && settled.isEmpty();
    }

    void copyFrom(Provenance original) {
        openings.share(original.openings);
        carriedAt.putAll(original.carriedAt);
        settled.putAll(original.settled);
        accruals.putAll(original.accruals);
        takenBreaks = original.takenBreaks;
        doubts = original.doubts;
    }
}
