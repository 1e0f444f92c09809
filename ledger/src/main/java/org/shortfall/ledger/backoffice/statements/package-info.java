/**
 * Cut-offs and adjustments, and the record of what came after a cut-off.
 */
@NullMarked
package org.shortfall.ledger.backoffice.statements;

import org.jspecify.annotations.NullMarked;
