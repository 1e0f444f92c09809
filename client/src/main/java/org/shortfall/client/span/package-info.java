/** Reads SPAN risk parameter files. */
@NullMarked
package org.shortfall.client.span;

import org.jspecify.annotations.NullMarked;
