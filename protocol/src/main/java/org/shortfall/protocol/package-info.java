/** Wire and journal encodings. */
@NullMarked
package org.shortfall.protocol;

import org.jspecify.annotations.NullMarked;
