/**
 * Accounts and instruments as they are defined, changed, renamed and at last forgotten.
 */
@NullMarked
package org.shortfall.ledger.backoffice.definitions;

import org.jspecify.annotations.NullMarked;
