/** What each account holds. It is the replicated state, and has no figure that depends on a mark. */
@NullMarked
package org.shortfall.margin.accounts;

import org.jspecify.annotations.NullMarked;
