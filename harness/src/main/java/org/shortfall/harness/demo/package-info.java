/** A short story told on a live cluster: shortfalls go on being known while a site is dark. */
@NullMarked
package org.shortfall.harness.demo;

import org.jspecify.annotations.NullMarked;
