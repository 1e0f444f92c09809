/** A cluster's folder: topology, slots and credentials. */
@NullMarked
package org.shortfall.cluster;

import org.jspecify.annotations.NullMarked;
