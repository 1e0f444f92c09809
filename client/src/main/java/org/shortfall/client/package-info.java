/** The Java client. */
@NullMarked
package org.shortfall.client;

import org.jspecify.annotations.NullMarked;
