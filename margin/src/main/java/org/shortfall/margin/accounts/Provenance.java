package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.shortfall.model.Accrual;

/**
 * What statements need to know of an account's lots beside their quantities. No figure depends on it. Its maps are sorted, and
 * each is made only when it is first changed, as most accounts need none.
 */
public final class Provenance {
    final OpeningQuantities openings = new OpeningQuantities();
    final PastLots pastLots = new PastLots();

    /** The price at which the latest statement carried each future. */
    Map<Key, Long> carriedAt = Collections.emptyMap();

    /** What each lot held when it was turned into cash. */
    Map<Key, BigDecimal> settled = Collections.emptyMap();

    /** What each recent dividend paid the account. Before version 6, a statement that included it ended that. */
    NavigableMap<Accrual, BigDecimal> accruals = Collections.emptyNavigableMap();

    List<TakenBreak> takenBreaks = List.of();

    private List<NotedDoubt> doubts = List.of();

    record Key(int instrument, int book) {
        static final Comparator<Key> ORDER = (one, other) -> one.instrument != other.instrument
                ? Integer.compare(one.instrument, other.instrument)
                : Integer.compare(one.book, other.book);
    }

    Map<Key, Long> carriedAtToChange() {
        carriedAt = carriedAt.isEmpty() ? new TreeMap<>(Key.ORDER) : carriedAt;
        return carriedAt;
    }

    Map<Key, BigDecimal> settledToChange() {
        settled = settled.isEmpty() ? new TreeMap<>(Key.ORDER) : settled;
        return settled;
    }

    NavigableMap<Accrual, BigDecimal> accrualsToChange() {
        accruals = accruals.isEmpty() ? new TreeMap<>() : accruals;
        return accruals;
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

    Provenance copy() {
        Provenance copy = new Provenance();
        copy.openings.share(openings);
        pastLots.copyTo(copy.pastLots);
        carriedAt.forEach((lot, price) -> copy.carriedAtToChange().put(lot, price));
        settled.forEach((lot, held) -> copy.settledToChange().put(lot, held));
        accruals.forEach((accrual, paid) -> copy.accrualsToChange().put(accrual, paid));
        copy.takenBreaks = takenBreaks;
        copy.doubts = doubts;
        return copy;
    }
}
