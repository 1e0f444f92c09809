package org.shortfall.ledger;

import java.util.List;
import org.shortfall.model.Tag;

/**
 * Accounts, all valued at one tag. A list may be sorted on first use, so read it away from the ledger's executors.
 *
 * @param doubtful for a list of shortfalls, the flagged accounts that are not on it
 * @param otherFeeds for such a list, at least the feeds that the accounts which it leaves out depend on
 */
public record Census(Tag tag, List<TaggedValuation> accounts, List<TaggedValuation> doubtful, long otherFeeds) {
    public Census(Tag tag, List<TaggedValuation> accounts) {
        this(tag, accounts, List.of(), 0);
    }
}
