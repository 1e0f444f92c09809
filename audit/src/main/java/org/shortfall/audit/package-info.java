/** Answers recomputed from a node's files. */
@NullMarked
package org.shortfall.audit;

import org.jspecify.annotations.NullMarked;
