/** A node's threads, sockets and client sessions. */
@NullMarked
package org.shortfall.node;

import org.jspecify.annotations.NullMarked;
