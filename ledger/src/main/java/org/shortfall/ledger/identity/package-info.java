/** What the shard has seen before, so that every input is safe to send again. */
@NullMarked
package org.shortfall.ledger.identity;

import org.jspecify.annotations.NullMarked;
