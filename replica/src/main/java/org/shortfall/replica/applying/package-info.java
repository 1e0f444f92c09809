/** Makes ledgers, and feeds them committed entries. */
@NullMarked
package org.shortfall.replica.applying;

import org.jspecify.annotations.NullMarked;
