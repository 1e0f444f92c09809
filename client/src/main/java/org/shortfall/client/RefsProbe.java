package org.shortfall.client;

import java.util.List;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** Asks whether a node takes references in a read. One that does not refuses this call alone, and is sent names. */
final class RefsProbe extends Call {
    private final Runnable onTaken;

    RefsProbe(Link link, Runnable onTaken) {
        super(link);
        this.onTaken = onTaken;
    }

    @Override
    void sendOn(Link link) {
        link.send(new Request.Read(id, Gate.STALE_OK, AccountRefs.named(List.of())));
    }

    @Override
    void onResponse(Link from, Response response) {
        onTaken.run();
    }

    @Override
    void fail(ShortfallException failure) {}
}
