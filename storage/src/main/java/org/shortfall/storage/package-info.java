/** Segments, checksums and snapshot files. */
@NullMarked
package org.shortfall.storage;

import org.jspecify.annotations.NullMarked;
