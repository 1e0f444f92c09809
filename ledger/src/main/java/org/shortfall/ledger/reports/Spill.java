package org.shortfall.ledger.reports;

import java.nio.ByteBuffer;

/** Gives memory for state that is too large for the heap. None of it need survive the process. */
public interface Spill {
    Spill HEAP = ByteBuffer::allocate;

    /** A block of zeros, which is given back by dropping the reference to it. */
    ByteBuffer allocate(int sizeBytes);
}
