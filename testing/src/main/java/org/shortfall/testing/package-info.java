/** What the tests of real nodes share. */
@NullMarked
package org.shortfall.testing;

import org.jspecify.annotations.NullMarked;
