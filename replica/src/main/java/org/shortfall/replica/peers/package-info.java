/** The links to the other two members, and what they tell each other beside the log. */
@NullMarked
package org.shortfall.replica.peers;

import org.jspecify.annotations.NullMarked;
