/** FIX 4.2 and 4.4 drop copies. The gateway runs in a node's process, and reaches the cluster by the Java client. */
@NullMarked
package org.shortfall.fix;

import org.jspecify.annotations.NullMarked;
