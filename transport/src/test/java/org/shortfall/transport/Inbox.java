package org.shortfall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** What a listener heard, for the test's thread to wait on. */
final class Inbox<T> {
    private final BlockingQueue<T> items = new LinkedBlockingQueue<>();

    void add(T item) {
        items.add(item);
    }

    T take() throws InterruptedException {
        T item = items.poll(20, TimeUnit.SECONDS);
        assertThat(item).as("something heard within 20 s").isNotNull();
        return item;
    }

    boolean isEmpty() {
        return items.isEmpty();
    }
}
