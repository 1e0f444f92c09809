package org.shortfall.client;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.shortfall.model.Token;
import org.shortfall.protocol.Smile;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.PropagationStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** Waits until one shard has taken a batch from the deciding shard. One call at a time serves all who wait. */
final class CarriedWaits {
    private record Awaited(long number, Handler<Token> handler) {}

    private final Context context;
    private final ShardRouter router;
    private final Queue<Awaited> awaited = new PriorityQueue<>(Comparator.comparingLong(Awaited::number));
    private boolean asking;
    private boolean isSilent;

    CarriedWaits(Context context, ShardRouter router) {
        this.context = context;
        this.router = router;
    }

    /**
     * Calls the handler once the shard has taken the batch with this number, with a token that covers it in this shard.
     */
    void await(long number, Handler<Token> handler) {
        awaited.add(new Awaited(number, handler));
        ask();
    }

    /** For inputs that change no answer yet. Their sender keeps to the shard's pace while that answers, and otherwise goes on without it. */
    void keepPace(long number, Handler<Token> handler) {
        if (isSilent) {
            handler.onResult(0, context.emptyToken());
            return;
        }
        await(number, new Handler<>() {
            @Override
            public void onResult(int index, Token token) {
                handler.onResult(index, token);
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                handler.onResult(index, context.emptyToken());
            }
        });
    }

    private void ask() {
        if (!asking && !awaited.isEmpty()) {
            asking = true;
            router.start(new Asking(awaited.element().number));
        }
    }

    private final class Asking extends Call {
        private final long number;

        Asking(long number) {
            super(null);
            this.number = number;
        }

        @Override
        void sendOn(NodeLink link) {
            link.send(new Request.Ask(id, Gate.carried(number), new Query.Propagation(Long.MAX_VALUE)));
        }

        @Override
        void onResponse(NodeLink from, Response response) {
            PropagationStatus status = Smile.decode(((Response.Result) response).smile(), PropagationStatus.class);
            isSilent = false;
            context.saw(router.shard(), status.position());
            Token token = context.emptyToken().including(router.shard(), status.position());
            while (!awaited.isEmpty() && awaited.element().number <= status.taken()) {
                awaited.remove().handler.onResult(0, token);
            }
            asking = false;
            ask();
        }

        @Override
        void fail(ShortfallException cause) {
            ShortfallException failure = ShortfallException.unavailable("the input is accepted, and shard "
                    + router.shard() + " will get it as soon as it can, but has not yet: " + cause.getMessage());
            List<Awaited> failed = List.copyOf(awaited);
            awaited.clear();
            isSilent = true;
            asking = false;
            failed.forEach(each -> each.handler.onFailure(0, failure));
        }
    }
}
