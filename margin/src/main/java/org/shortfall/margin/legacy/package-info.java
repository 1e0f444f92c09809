/** Rules that only earlier versions use. They are kept so that old tags keep their figures, and must not change. */
@NullMarked
package org.shortfall.margin.legacy;

import org.jspecify.annotations.NullMarked;
