/** When a read may be answered, how old its answer is, and the stream of shortfalls. */
@NullMarked
package org.shortfall.replica.answers;

import org.jspecify.annotations.NullMarked;
