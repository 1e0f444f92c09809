package org.shortfall.fix;

import java.util.function.Supplier;
import org.apache.mina.core.filterchain.IoFilter.NextFilter;
import org.apache.mina.core.session.IoSession;
import org.jspecify.annotations.Nullable;

/**
 * One connection, from a place ahead of the engine.
 *
 * @param credential null if the node has dialled it
 */
record FixConnection(
        IoSession connection, NextFilter engine, @Nullable Credential credential) {
    FixConnection(IoSession connection, NextFilter engine) {
        this(connection, engine, null);
    }

    /** For the messages that have come so far. */
    Supplier<Clearance> clearance() {
        return credential == null ? () -> Clearance.GIVEN : credential.clearance();
    }

    boolean isOpen() {
        return !connection.isClosing();
    }

    /** The engine would take a closed connection's message for its successor's. */
    void pass(String message) {
        if (isOpen()) {
            engine.messageReceived(connection, message);
        }
    }

    void closeOnceWritten() {
        connection.closeOnFlush();
    }

    void close() {
        connection.closeNow();
    }
}
