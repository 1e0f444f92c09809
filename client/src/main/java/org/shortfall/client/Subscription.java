package org.shortfall.client;

/** A listener's hold on a stream of shortfalls or answers. */
public interface Subscription extends AutoCloseable {
    /** Stops the stream. An event that is being delivered may still arrive. */
    @Override
    void close();
}
