/** Links between nodes and to clients. */
@NullMarked
package org.shortfall.transport;

import org.jspecify.annotations.NullMarked;
