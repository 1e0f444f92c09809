/** What a node offers its client sessions, and the rare calls that travel as plain records. */
@NullMarked
package org.shortfall.protocol.service;

import org.jspecify.annotations.NullMarked;
