package org.shortfall.client;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.Scope;
import org.shortfall.model.Token;
import org.shortfall.protocol.Smile;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** A rare call, with a result that may be long. */
final class QueryCall<R> extends Call {
    private final Context context;
    private final Query<R> query;
    private final Scope scope;
    private final Token floor;
    private final Gate gate;
    private final Handler<Seen<R>> handler;

    QueryCall(
            Context context,
            @Nullable NodeLink only,
            Query<R> query,
            Scope scope,
            Token floor,
            Gate gate,
            Handler<Seen<R>> handler) {
        super(only);
        this.context = context;
        this.query = query;
        this.scope = scope;
        this.floor = floor;
        this.gate = gate;
        this.handler = handler;
    }

    @Override
    void sendOn(NodeLink link) {
        link.send(new Request.Ask(id, gate, query, scope));
    }

    @Override
    void onResponse(NodeLink from, Response response) {
        Envelope envelope = response instanceof Response.Listed listed
                ? listed.envelope()
                : ((Response.Result) response).envelope();
        long agedNs = agedNs(
                from,
                response instanceof Response.Listed listed
                        ? listed.agedAtNs()
                        : ((Response.Result) response).agedAtNs());
        if (envelope != null) {
            context.saw(envelope, gate, startedNs);
        }
        // Decoding a long result on the loop would hold up acknowledgements.
        Thread.startVirtualThread(() -> {
            try {
                R result = decode(response);
                context.listed().note(result, agedNs);
                Seen<R> seen = envelope == null ? new Seen<>(result, floor) : Seen.of(result, floor, envelope);
                handler.onResult(0, seen.valuedAt(agedNs).now());
            } catch (RuntimeException e) {
                fail(ShortfallException.invalid(e));
            }
        });
    }

    private R decode(Response response) {
        return response instanceof Response.Listed listed
                ? query.resultType().cast(listed.listing())
                : Smile.decode(((Response.Result) response).smile(), query.resultType());
    }

    @Override
    void fail(ShortfallException failure) {
        handler.onFailure(0, failure);
    }

    @Override
    boolean isHeavy() {
        return query instanceof Query.Heavy;
    }

    @Override
    boolean mayRunLong() {
        return !(query instanceof Query.Status);
    }
}
