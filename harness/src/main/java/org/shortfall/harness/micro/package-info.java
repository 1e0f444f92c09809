/** Measurements of one stage alone. */
@NullMarked
package org.shortfall.harness.micro;

import org.jspecify.annotations.NullMarked;
