/** Creates a cluster's folder. It stands apart so that clients don't depend on a certificate library. */
@NullMarked
package org.shortfall.provision;

import org.jspecify.annotations.NullMarked;
