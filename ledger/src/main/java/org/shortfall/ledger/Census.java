package org.shortfall.ledger;

import java.util.List;
import org.shortfall.model.Tag;

/** Accounts, all valued at one tag. */
public record Census(Tag tag, List<Valuation> accounts) {}
