/** The checker's traders, feeds and subscribers, which use the Java client and plain HTTP. */
@NullMarked
package org.shortfall.harness.history.clients;

import org.jspecify.annotations.NullMarked;
