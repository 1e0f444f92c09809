/** The stored form of a shard's state: chunks of self-contained items, and the hash over them. */
@NullMarked
package org.shortfall.ledger.snapshot;

import org.jspecify.annotations.NullMarked;
