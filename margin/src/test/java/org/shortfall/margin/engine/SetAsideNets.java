package org.shortfall.margin.engine;

import java.util.Set;

/** Lets a test see whether a book's {@link ListCache} had to take its slow path. */
final class SetAsideNets {
    private SetAsideNets() {}

    static Set<String> sortsIn(Book book) {
        return ((ListCache) book.cache()).sortsSetAside();
    }
}
