/**
 * One stream of messages over several TCP connections, called lanes, so that a lost packet holds up only its own lane.
 *
 * <p>The stream is cut into numbered segments, which take the lanes in turn. After each small group of segments comes
 * their XOR, the parity, from which the receiver rebuilds any one of them; the parity of a group of one is a copy.
 * Receipts tell the sender how far each lane has come. It avoids a lane that is late, and sends what is stuck there again
 * on another. Congestion control and encryption stay with TCP and TLS. Nothing here reads a clock or owns a socket.
 */
@NullMarked
package org.shortfall.transport.bundle;

import org.jspecify.annotations.NullMarked;
