package org.shortfall.client;

/**
 * Hears once about each item of a list, by its index, in any order. It runs on the client's thread, except that a call
 * which found no room fails on its caller's.
 */
public interface Handler<T> {
    void onResult(int index, T result);

    void onFailure(int index, ShortfallException failure);
}
