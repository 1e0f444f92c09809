/** The way of clients' inputs into the journal: forwarding, the leader's queue and its window. */
@NullMarked
package org.shortfall.replica.inputs;

import org.jspecify.annotations.NullMarked;
