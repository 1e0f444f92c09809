package org.shortfall.model;

import org.jspecify.annotations.Nullable;

/**
 * What a report stated of an instrument that was not defined yet, as {@link org.shortfall.model.naming.Claims} words it.
 * The account is in doubt unless the definition turns out to agree.
 *
 * @param forOneTrade the claim may be dropped if its own trade has been withdrawn. Otherwise it also stands for other rows of a file
 * @param longTerms stands in for {@code terms} if they are longer than a name
 */
public record StatedTerms(
        ExecutionId id,
        String instrument,
        String terms,
        @Added(since = Version.V6, dispensable = true) boolean forOneTrade,

        @Added(since = Version.V7, dispensable = true) @Nullable
        String longTerms)
        implements Input.ForAccount {
    /** The reason of a duplicate that raised no doubt, because its trade has been busted or moved. It speaks for no other trade. */
    public static final String WITHDRAWN = "its trade has been withdrawn";

    private static final int MOST_CHARACTERS = 2 * Limits.MAX_NAME_LENGTH;

    /** No definition meets these words. */
    private static final String TOO_MANY = "more terms than can be kept: compare them, and dismiss this";

    public StatedTerms {
        Limits.name("instrument", instrument);
        Limits.name("terms", terms);
        Limits.whole("the length of the terms", longTerms == null ? 0 : longTerms.length(), 0, MOST_CHARACTERS);
        longTerms = longTerms == null ? null : Reason.storable(longTerms);
    }

    public StatedTerms(ExecutionId id, String instrument, String terms, boolean forOneTrade) {
        this(id, instrument, terms, forOneTrade, null);
    }

    /** For words of any length. */
    public static StatedTerms ofTrade(ExecutionId id, String instrument, String words) {
        return words.length() <= Limits.MAX_NAME_LENGTH
                ? new StatedTerms(id, instrument, words, true)
                : new StatedTerms(id, instrument, TOO_MANY, true, words.length() <= MOST_CHARACTERS ? words : null);
    }

    public StatedTerms(ExecutionId id, String instrument, String terms) {
        this(id, instrument, terms, false);
    }

    @Override
    public String account() {
        return id.account();
    }
}
