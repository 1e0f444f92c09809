package org.shortfall.transport;

/** Messages in order between a client and a node. Any thread may call it; its listener runs on its loop. */
public sealed interface Connection permits SocketConnection, MemoryConnection {
    int MAX_MESSAGE_BYTES = Frames.MAX_MESSAGE_BYTES;

    /** The certificate that a caller has shown. */
    public enum Credential {
        NONE,
        /** A node's, from before the latest renewal that this node knows of. */
        REPLACED,
        PRESENT
    }

    public interface Listener {
        /** The listener may keep the array. If it throws, the connection closes with that reason. */
        void onMessage(byte[] message);

        /** A message that {@link MemoryConnection#sendDecoded} has passed without encoding it. */
        default void onDecoded(Object message, int sizeBytes) {
            throw new UnsupportedOperationException("this listener takes only bytes");
        }

        /** Bytes have come, which on a slow link may be only part of a message. */
        default void onBytes() {}

        /** {@link #isWritable} has turned true again. */
        default void onWritable() {}

        /** Called once, and last. */
        void onClosed(String reason);
    }

    void send(byte[] message);

    /**
     * Call on the loop once the other end has shown who it is. Until then its messages must be short.
     *
     * @param caller the same for all connections that share a credential
     */
    void trust(String caller);

    /**
     * Counts memory that is kept for the other end against its port's {@link CallerMemory}, until it is released.
     *
     * @return false, having counted nothing, if the connection has closed or is closed for this
     */
    boolean hold(long bytes);

    void release(long bytes);

    /** Whether the port's callers hold so much that those with calls in flight should wait. */
    boolean isMemoryScarce();

    /** False from when 1 MiB is unsent until half of that has gone, and once closed. */
    boolean isWritable();

    boolean isOpen();

    /** Runs the task on the loop once the connection has closed. */
    void whenClosed(Runnable task);

    /** Stops or resumes reading, which pushes back on the other end. Messages already read still arrive. */
    void setReading(boolean reading);

    NetworkLoop loop();

    Credential credential();

    String remoteAddress();

    /** Whether the caller has shown this very node's key. An address proves nothing, as a proxy may run on the host. Without TLS, a cluster has one host. */
    boolean isFromThisHost();

    void close();
}
