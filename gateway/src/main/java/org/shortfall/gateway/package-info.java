/** HTTP and the web console. */
@NullMarked
package org.shortfall.gateway;

import org.jspecify.annotations.NullMarked;
