package org.shortfall.ledger;

import org.shortfall.protocol.NameSpace;

/** A shard's names, in their four spaces. A name is here once the journal has mentioned it, defined or not. */
public record NameTables(Names accounts, Names instruments, Names books, Names sources) {
    NameTables() {
        this(new Names(), new Names(), new Names(), new Names());
    }

    public Names of(NameSpace space) {
        return switch (space) {
            case ACCOUNT -> accounts;
            case INSTRUMENT -> instruments;
            case BOOK -> books;
            case SOURCE -> sources;
        };
    }
}
