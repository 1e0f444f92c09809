/**
 * Opening positions and cash, and the accounts that may be only half loaded.
 */
@NullMarked
package org.shortfall.ledger.backoffice.openings;

import org.jspecify.annotations.NullMarked;
