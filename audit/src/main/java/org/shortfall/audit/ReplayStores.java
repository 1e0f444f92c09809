package org.shortfall.audit;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.storage.History;
import org.shortfall.storage.identities.IdentityStore;

/** The stores of identities for one call's replays. They read the history's files, and their own go when the call ends. */
final class ReplayStores implements AutoCloseable {
    private final History history;
    private final List<IdentityStore> opened = new ArrayList<>();

    ReplayStores(History history) {
        this.history = history;
    }

    IdentityStore open() {
        opened.add(IdentityStore.forReplay(history.fillIndexes()));
        return opened.getLast();
    }

    @Override
    public void close() {
        opened.forEach(IdentityStore::close);
    }
}
