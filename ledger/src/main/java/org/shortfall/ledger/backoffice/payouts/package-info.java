/**
 * Dividends, expiries, exercises and assignments, and operators' prices.
 */
@NullMarked
package org.shortfall.ledger.backoffice.payouts;

import org.jspecify.annotations.NullMarked;
