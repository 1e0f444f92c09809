package org.shortfall.protocol.wire;

/** The version and the limits that both ends of a client connection keep to. */
public final class Wire {
    public static final int VERSION = 4;

    /** The id of a failure that concerns the whole connection, which the node then closes. Calls count from 1. */
    public static final long CONNECTION = 0;

    /** Of each kind, in a connection's dictionary. Further names travel as literals. */
    public static final int MAX_NAMES = 1 << 21;

    /** The total length of a dictionary's names. */
    public static final int MAX_NAME_CHARS = 1 << 26;

    /** Of fills or opening positions in a frame. With the longest names that is still a small journal entry. */
    public static final int MAX_POSTINGS = 1024;

    /** Of a client's batch, which must fit a journal entry and a message between peers with room to spare. */
    public static final int MAX_BATCH_BYTES = 4 << 20;

    public static final int MAX_NAMES_IN_FRAME = 1024;

    private Wire() {}
}
