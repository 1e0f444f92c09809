package org.shortfall.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.shortfall.model.Clock;
import org.shortfall.model.LoadNotice;
import org.shortfall.protocol.wire.Wire;

/**
 * Flags accounts while their opening positions arrive in more than one batch, since half of an account can look like a
 * shortfall. Each call of a client does this by itself; use it around a load of several calls.
 */
public final class LoadNotices {
    private static final int AT_ONCE = 4096;

    private final ShortfallClient client;
    private final List<String> accounts;
    private final long startedNs = Clock.SYSTEM.wallNs();

    public LoadNotices(ShortfallClient client, Collection<String> accounts) {
        this.client = client;
        this.accounts = List.copyOf(accounts);
    }

    /** Whether so many opening positions, sent in one call, are applied together. */
    public static boolean fitOneBatch(long positions) {
        return positions <= Wire.MAX_POSTINGS;
    }

    /** Blocks until the accounts are flagged. */
    public void begin() {
        var _ = send(false);
        OpenLoads.begin(client, accounts);
    }

    /** Blocks until their flags have ended. If the load has failed, leave them for its next attempt to end. */
    public void end() {
        OpenLoads.end(client, accounts);
        var _ = send(true);
    }

    /** The notices that go first, for a caller that sends them itself. */
    List<LoadNotice> beginning() {
        return of(accounts, false);
    }

    List<Ack> send(boolean ended) {
        List<Ack> acks = new ArrayList<>();
        for (int from = 0; from < accounts.size(); from += AT_ONCE) {
            List<String> some = accounts.subList(from, Math.min(accounts.size(), from + AT_ONCE));
            acks.addAll(Gathered.acks(client, of(some, ended), false).join());
        }
        return acks;
    }

    private List<LoadNotice> of(List<String> some, boolean ended) {
        return some.stream()
                .map(account -> new LoadNotice(account, startedNs, ended))
                .toList();
    }
}
