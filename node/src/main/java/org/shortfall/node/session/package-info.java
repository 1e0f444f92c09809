/** The node's side of the client protocol. */
@NullMarked
package org.shortfall.node.session;

import org.jspecify.annotations.NullMarked;
