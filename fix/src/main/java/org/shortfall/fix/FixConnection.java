package org.shortfall.fix;

import java.util.function.Supplier;

/** One connection, from a place ahead of the engine. Safe on any thread. */
interface FixConnection {
    /** For the messages that have come so far. */
    Supplier<Clearance> clearance();

    boolean isOpen();

    /** Gives the engine a message, unless the connection has closed. */
    void pass(String message);

    void closeOnceWritten();

    void close();
}
