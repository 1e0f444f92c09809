package org.shortfall.model;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * An account's margin at one tag.
 *
 * @param priceAgeMs an upper bound on the age of the prices behind it, or {@link #UNKNOWN_AGE}
 * @param staleReasons why it is stale; see {@link #reasons} for those of both flags
 * @param notes the dates of the prices set by hand that it uses, which {@code priceAgeMs} does not cover
 */
public record Answer(
        String account,
        Margin margin,
        Tag tag,
        int priceAgeMs,
        boolean stale,
        List<Reason> staleReasons,
        List<Reason> notes) {
    public static final int UNKNOWN_AGE = Integer.MAX_VALUE;

    public Answer {
        staleReasons = List.copyOf(staleReasons);
        stale |= !staleReasons.isEmpty();
        notes = List.copyOf(notes);
    }

    /** @param ofAges why it is stale, and then any notes */
    public Answer(String account, Margin margin, Tag tag, int priceAgeMs, boolean stale, List<Reason> ofAges) {
        this(account, margin, tag, priceAgeMs, stale, Reason.withoutNotes(ofAges), Reason.notesOf(ofAges));
    }

    public Answer(String account, Margin margin, Tag tag, int priceAgeMs, boolean stale) {
        this(account, margin, tag, priceAgeMs, stale, List.of());
    }

    /** It is stale if there are reasons. */
    public Answer(String account, Margin margin, Tag tag, int priceAgeMs, List<Reason> staleReasons) {
        this(account, margin, tag, priceAgeMs, false, staleReasons);
    }

    /** An answer that was worked out from the journal, whose prices have no known age. */
    public static Answer ofThePast(String account, Margin margin, Tag tag) {
        return new Answer(account, margin, tag, UNKNOWN_AGE, List.of(Reason.of(Reason.Cause.PAST)));
    }

    /** Why it is incomplete, then why it is stale, and then its notes. */
    public List<Reason> reasons() {
        List<Reason> ofAges = reasonsOfAges();
        return ofAges.isEmpty()
                ? margin.reasons()
                : Stream.concat(margin.reasons().stream(), ofAges.stream()).toList();
    }

    /** Why it is stale, and then its notes. */
    public List<Reason> reasonsOfAges() {
        return Reason.join(staleReasons, notes);
    }

    /** The same answer, stale for these reasons too. */
    public Answer staleFor(List<Reason> more) {
        return more.isEmpty()
                ? this
                : new Answer(account, margin, tag, priceAgeMs, true, Reason.join(staleReasons, more), notes);
    }

    /** The same answer once more time has passed, such as the time that a call took. */
    public Answer agedBy(long elapsedMs) {
        int ageMs = (int) Math.min(UNKNOWN_AGE, priceAgeMs + elapsedMs);
        return new Answer(account, margin, tag, ageMs, stale, Reason.atAge(ageMs, staleReasons), notes);
    }

    /** A list that is yet to be made stays so. */
    public static List<Answer> agedBy(List<Answer> answers, long elapsedMs) {
        Supplier<List<Answer>> aged =
                () -> answers.stream().map(answer -> answer.agedBy(elapsedMs)).toList();
        return answers instanceof LazyList ? new LazyList<>(answers.size(), aged) : aged.get();
    }
}
