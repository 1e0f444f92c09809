package org.shortfall.ledger;

/** A shard's names, in their four spaces. A name is here once the journal has mentioned it, defined or not. */
public record NameTables(Names accounts, Names instruments, Names books, Names sources) {
    NameTables() {
        this(new Names(), new Names(), new Names(), new Names());
    }
}
