/** The arithmetic of splits and expiries, and what they do to a worker's accounts. */
@NullMarked
package org.shortfall.ledger.actions;

import org.jspecify.annotations.NullMarked;
