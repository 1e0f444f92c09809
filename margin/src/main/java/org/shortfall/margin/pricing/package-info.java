/**
 * The option model, which gives the same bits on every machine. It uses only operations that Java specifies exactly and that the Vector API
 * has for each lane: the four basic ones, square roots, fused multiply-adds, comparisons and shifts of bits. So SIMD code that does the same
 * operations in the same order matches it. Nothing here may call {@code Math.exp} or {@code Math.log}, whose last digits depend on the
 * processor. Reordering an expression changes figures, and so needs a new version of the rules.
 */
@NullMarked
package org.shortfall.margin.pricing;

import org.jspecify.annotations.NullMarked;
