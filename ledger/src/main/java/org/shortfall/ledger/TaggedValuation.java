package org.shortfall.ledger;

import java.util.List;
import org.shortfall.model.Margin;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;

/**
 * An account's replicated value at one tag: an answer, less the age of its prices.
 *
 * @param feeds a bit for each feed that the value depends on
 * @param staleReasons the doubts about the age of its marks, which are no part of the value
 * @param notes the dates of its prices by hand, which are none either
 */
public record TaggedValuation(
        String account, Margin margin, long feeds, Tag tag, List<Reason> staleReasons, List<Reason> notes) {
    /** @param ofAges the doubts, and then any notes */
    public TaggedValuation(String account, Margin margin, long feeds, Tag tag, List<Reason> ofAges) {
        this(account, margin, feeds, tag, Reason.withoutNotes(ofAges), Reason.notesOf(ofAges));
    }

    public static TaggedValuation of(String account, org.shortfall.margin.rules.Valuation value, Tag tag) {
        return new TaggedValuation(account, value.margin(), value.feedMask(), tag, value.staleReasons());
    }
}
