package org.shortfall.margin.engine;

/** Hears from {@link Book#findHolders} what each account's value uses. */
public interface HolderListener {
    void usesMark(int account, int instrument);

    /** A bit for each, and perhaps none. */
    void usesFeeds(int account, long feeds);
}
