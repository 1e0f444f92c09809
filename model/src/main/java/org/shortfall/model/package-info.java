/** The vocabulary: inputs, answers, tokens and limits. */
@NullMarked
package org.shortfall.model;

import org.jspecify.annotations.NullMarked;
