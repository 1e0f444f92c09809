/**
 * The names of accounts, books, sources and instruments, and the ids that stand for them.
 */
@NullMarked
package org.shortfall.ledger.names;

import org.jspecify.annotations.NullMarked;
