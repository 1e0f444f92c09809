package org.shortfall.ledger;

import java.util.List;
import org.shortfall.model.Tag;

/** Accounts, all valued at one tag. The list may be sorted on first use, so read it away from the ledger's executors. */
public record Census(Tag tag, List<Valuation> accounts) {}
