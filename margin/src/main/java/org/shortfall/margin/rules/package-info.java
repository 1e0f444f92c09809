/** The margin rules, and the reference calculation of one account from scratch. */
@NullMarked
package org.shortfall.margin.rules;

import org.jspecify.annotations.NullMarked;
