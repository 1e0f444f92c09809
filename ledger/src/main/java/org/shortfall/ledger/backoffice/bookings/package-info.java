/**
 * Fills, cash, busts and corrections: their identities, their booking, and their wait in suspense.
 */
@NullMarked
package org.shortfall.ledger.backoffice.bookings;

import org.jspecify.annotations.NullMarked;
