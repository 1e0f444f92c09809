/** What a shard keeps of trades, so that they can be busted or corrected. It lives outside the heap. */
@NullMarked
package org.shortfall.ledger.reports;

import org.jspecify.annotations.NullMarked;
