package org.shortfall.ledger;

import org.shortfall.ledger.state.ListedInstrument;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Method;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/** The effects that take more than one call on a {@link Book}. */
public final class BookEffects {
    private BookEffects() {}

    /** An undefined account is kept as an empty one, so that it is answered, listed and saved like any other. */
    public static void incomplete(Book book, int account, boolean incomplete) {
        if (!book.hasAccount(account)) {
            book.defineAccount(account, Method.RULES);
        }
        book.setIncomplete(account, incomplete);
    }

    public static void listed(Book book, ListedInstrument listing, Terms terms) {
        book.defineInstrument(listing.id(), terms, listing.mark());
        book.setMark(listing.id(), listing.mark());
    }

    public static void activated(Book book, Version version) {
        book.activate(version);
        if (version.has(RuleChange.STRICT_OPENINGS)) {
            book.keepProvenance();
        }
    }
}
