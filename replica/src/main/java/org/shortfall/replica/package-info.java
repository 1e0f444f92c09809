/** One shard replica, free of threads and sockets. */
@NullMarked
package org.shortfall.replica;

import org.jspecify.annotations.NullMarked;
