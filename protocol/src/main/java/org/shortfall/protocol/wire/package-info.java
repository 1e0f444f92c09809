/** The frames that pass between a client and a node. */
@NullMarked
package org.shortfall.protocol.wire;

import org.jspecify.annotations.NullMarked;
