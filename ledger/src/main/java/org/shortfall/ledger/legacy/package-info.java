/** Rules that only earlier versions use. They stay so that old tags keep their figures, and the present rules never call them. */
@NullMarked
package org.shortfall.ledger.legacy;

import org.jspecify.annotations.NullMarked;
