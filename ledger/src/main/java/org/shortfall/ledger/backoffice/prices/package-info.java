/**
 * What a tick does: it sets a mark, may have options priced again, and may raise a doubt about the price.
 */
@NullMarked
package org.shortfall.ledger.backoffice.prices;

import org.jspecify.annotations.NullMarked;
