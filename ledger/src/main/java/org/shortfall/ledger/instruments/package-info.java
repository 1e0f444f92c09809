/**
 * Each instrument's terms and latest mark, and copies of them that any thread may read.
 */
@NullMarked
package org.shortfall.ledger.instruments;

import org.jspecify.annotations.NullMarked;
