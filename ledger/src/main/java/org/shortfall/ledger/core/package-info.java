/**
 * The trading core: it books the fills to which no back-office rule applies, and counts positions. It knows the back
 * office only as a {@link org.shortfall.ledger.core.Clearance}.
 */
@NullMarked
package org.shortfall.ledger.core;

import org.jspecify.annotations.NullMarked;
