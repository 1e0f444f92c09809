/**
 * Joins the core and the back office into one shard's state, and sends each body to the class that applies it. It runs
 * on one thread.
 */
@NullMarked
package org.shortfall.ledger.state;

import org.jspecify.annotations.NullMarked;
