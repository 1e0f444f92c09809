package org.shortfall.client;

import org.shortfall.protocol.Body;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** A body whose receipt is wanted whole. */
final class BodyCall extends Call {
    private final Body body;
    private final Handler<Receipt> handler;

    BodyCall(Body body, Handler<Receipt> handler) {
        super(null);
        this.body = body;
        this.handler = handler;
    }

    @Override
    void sendOn(NodeLink link) {
        link.send(new Request.Submit(id, false, body));
    }

    @Override
    void onResponse(NodeLink from, Response response) {
        handler.onResult(0, ((Response.Acked) response).receipt());
    }

    @Override
    void fail(ShortfallException failure) {
        handler.onFailure(0, failure);
    }

    @Override
    int inputCount() {
        return Math.max(1, body.inputCount());
    }
}
