/** The journal's writer, and taking, loading and passing on snapshots. */
@NullMarked
package org.shortfall.replica.files;

import org.jspecify.annotations.NullMarked;
