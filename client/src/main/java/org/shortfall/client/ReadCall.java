package org.shortfall.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** A batch of reads of one shard, behind one gate. */
final class ReadCall extends Call {
    private final Context context;
    private final Lane lane;
    private final Gate gate;
    private final boolean session;
    private final Waiters<Optional<Answer>> waiters;

    ReadCall(Context context, Lane lane, Gate gate, boolean session, Waiters<Optional<Answer>> waiters) {
        super(null);
        this.context = context;
        this.lane = lane;
        this.gate = gate;
        this.session = session;
        this.waiters = waiters;
    }

    static long newestPosition(@Nullable Answer[] answers) {
        long newest = 0;
        for (Answer answer : answers) {
            newest = answer == null ? newest : Math.max(newest, answer.tag().position());
        }
        return newest;
    }

    @Override
    void sendOn(Link link) {
        link.send(new Request.Read(id, gate, waiters.accounts()));
    }

    @Override
    void onResponse(Link from, Response response) {
        @Nullable Answer[] answers = ((Response.Answered) response).answers();
        context.saw(lane.shard(), gate, newestPosition(answers));
        long nowNs = System.nanoTime();
        long elapsedMs = toMs(sinceSentNs(from));
        for (int row = 0; row < waiters.size(); row++) {
            Answer answer = answers[row];
            if (answer != null) {
                answer = waiters.named(row, answer, elapsedMs);
                answer = session ? lane.latest().inOrder(answer, nowNs) : answer;
            }
            waiters.deliver(row, Optional.ofNullable(answer));
        }
    }

    @Override
    void fail(ShortfallException failure) {
        waiters.failAll(failure);
    }

    @Override
    long oldestAnswerPosition() {
        return session ? gate.position() : Long.MAX_VALUE;
    }
}
