/**
 * The rules for every input but a plain fill, by subject. Its classes find each other in
 * {@link org.shortfall.ledger.state.Sections}, and reach accounts only by sending
 * {@link org.shortfall.ledger.effects.Effects}.
 */
@NullMarked
package org.shortfall.ledger.backoffice;

import org.jspecify.annotations.NullMarked;
