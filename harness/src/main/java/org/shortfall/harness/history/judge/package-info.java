/** What the checker's clients sent and got back, and the rules that it must fit. Nothing here talks to a cluster. */
@NullMarked
package org.shortfall.harness.history.judge;

import org.jspecify.annotations.NullMarked;
