/** Lists, details, what-ifs, stresses, the past and a node's status. */
@NullMarked
package org.shortfall.replica.queries;

import org.jspecify.annotations.NullMarked;
