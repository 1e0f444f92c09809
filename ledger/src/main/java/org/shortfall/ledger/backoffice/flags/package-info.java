/**
 * Raises and ends the doubts that flag accounts, such as for a suspect fill or a gap in a session.
 */
@NullMarked
package org.shortfall.ledger.backoffice.flags;

import org.jspecify.annotations.NullMarked;
