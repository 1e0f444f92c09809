/**
 * Splits and options' adjustments, from the day that they are announced until they have taken effect.
 */
@NullMarked
package org.shortfall.ledger.backoffice.splits;

import org.jspecify.annotations.NullMarked;
