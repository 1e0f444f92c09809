/**
 * The benchmark's book and traffic. Everything here is a pure function of a seed and a schedule, so that generators on
 * different hosts agree without talking, and a checker can replay what they sent.
 */
@NullMarked
package org.shortfall.harness.workload;

import org.jspecify.annotations.NullMarked;
