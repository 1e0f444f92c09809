package org.shortfall.ledger.names;

import org.shortfall.protocol.NameSpace;

/** A shard's names, in their four spaces. A name is here once the journal has mentioned it, defined or not. */
public record NameTables(Names accounts, InstrumentNames instruments, Names books, Names sources) {
    public NameTables() {
        this(new Names(), new InstrumentNames(), new Names(), new Names());
    }

    /** The table whose ids never change, which batches refer to. */
    public Names of(NameSpace space) {
        return switch (space) {
            case ACCOUNT -> accounts;
            case INSTRUMENT -> instruments.spellings();
            case BOOK -> books;
            case SOURCE -> sources;
        };
    }
}
