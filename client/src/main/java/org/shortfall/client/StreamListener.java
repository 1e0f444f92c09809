package org.shortfall.client;

/** Receives the shortfall stream on the client's thread, and must not block. If it throws, its subscription ends. */
@FunctionalInterface
public interface StreamListener {
    void onEvent(StreamEvent event);
}
