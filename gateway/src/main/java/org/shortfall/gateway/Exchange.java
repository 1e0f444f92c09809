package org.shortfall.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request, from its head to its reply. Once it is refused, the rest of its body is read and dropped. */
final class Exchange {
    static final int MAX_BODY_BYTES = 32 << 20;

    /** Reading this much takes about half a millisecond, and a hand-off to another thread on a busy node takes longer. */
    private static final int QUICK_BODY_BYTES = 256 << 10;

    private final BodyRoom.Share room;
    private @Nullable HttpCall call;
    private @Nullable HttpFailure refusal;
    private int mostBytes = MAX_BODY_BYTES;

    Exchange(HttpRequest head, HttpCaller caller, Router router, BodyRoom bodyRoom) {
        room = bodyRoom.new Share();
        try {
            call = router.admit(head, caller, room);
            requireSize(HttpUtil.getContentLength(head, 0L));
            mostBytes = HttpUtil.getContentLength(head, MAX_BODY_BYTES);
        } catch (RuntimeException e) {
            refuse(HttpFailure.of(e));
        }
    }

    boolean isRefused() {
        return refusal != null;
    }

    void append(ByteBuf piece) {
        int size = piece.readableBytes();
        if (call == null || size == 0) {
            return;
        }
        try {
            requireSize((long) call.bodyBytes() + size);
            call.append(piece, mostBytes);
        } catch (HttpFailure e) {
            refuse(e);
        }
    }

    /** Calls back once, on the connection's thread if the route is quick and the body short, and otherwise on a worker. */
    void answer(Executor connectionThread, Consumer<HttpReply> done) {
        HttpCall admitted = call;
        if (admitted == null) {
            done.accept(Objects.requireNonNull(refusal).reply());
            return;
        }
        boolean isQuick = admitted.route.quick() && admitted.bodyBytes() <= QUICK_BODY_BYTES;
        Executor executor = isQuick ? connectionThread : Gateway.WORKERS;
        var _ = CompletableFuture.completedFuture(admitted)
                .thenComposeAsync(HttpCall::answer, isQuick ? Runnable::run : executor)
                .thenApplyAsync(HttpReply::encodedNow, executor)
                .whenComplete((reply, failure) -> done.accept(
                        failure == null ? reply : HttpFailure.of(failure).reply()));
    }

    void release() {
        room.release();
    }

    private void requireSize(long bytes) {
        // Only a caller with a token may take up room.
        int most = call != null && call.route.role() != null ? MAX_BODY_BYTES : 0;
        if (bytes > most) {
            throw new HttpFailure(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "this call's body may have at most " + most + " bytes");
        }
    }

    private void refuse(HttpFailure failure) {
        refusal = failure;
        call = null;
        release();
    }
}
