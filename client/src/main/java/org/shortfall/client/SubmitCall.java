package org.shortfall.client;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Outcome;
import org.shortfall.model.Token;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** A batch of inputs on its way to one shard. */
final class SubmitCall extends Call {
    private final Context context;
    private final ShardRouter router;
    private final SettledRanges settled;
    private final List<CarriedWaits> otherShards;
    private final Body body;
    private final boolean withAnswers;
    private final Waiters<Ack> waiters;

    private final long batch = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private int copies;

    SubmitCall(
            Context context,
            ShardRouter router,
            SettledRanges settled,
            List<CarriedWaits> otherShards,
            Body body,
            boolean withAnswers,
            Waiters<Ack> waiters) {
        super(null);
        this.context = context;
        this.router = router;
        this.settled = settled;
        this.otherShards = otherShards;
        this.body = body;
        this.withAnswers = withAnswers;
        this.waiters = waiters;
    }

    @Override
    void sendOn(NodeLink link) {
        if (body instanceof Postings postings) {
            for (NameSpace space : postings.type().spaces()) {
                link.introduce(space, postings.size(), row -> postings.ref(space, row));
            }
        }
        copies++;
        link.send(new Request.Submit(id, batch, withAnswers, body));
    }

    @Override
    void onResponse(NodeLink from, Response response) {
        Receipt receipt = ((Response.Acked) response).receipt();
        AnswerRows answers = receipt.answers();
        long position = Math.max(receipt.position(), answers == null ? 0 : answers.newestPosition());
        context.saw(router.shard(), position);
        settled.add(router.shard(), body, receipt.outcomes(), router.dictionary());
        Token token = context.emptyToken().including(router.shard(), position);
        if (receipt.number() == 0) {
            acknowledge(receipt, token, from);
            return;
        }
        Handler<Token> everywhere = new EveryShard<>(otherShards.size(), Token::merge, new Handler<>() {
            @Override
            public void onResult(int index, Token others) {
                acknowledge(receipt, token.merge(others), from);
            }

            @Override
            public void onFailure(int index, ShortfallException failure) {
                fail(failure);
            }
        });
        otherShards.forEach(shard -> shard.await(receipt.number(), everywhere));
    }

    private void acknowledge(Receipt receipt, Token token, NodeLink from) {
        AnswerRows answers = receipt.answers();
        Ack plain = new Ack(Outcome.SAVED, "", token, null, copies > 1);
        long agedNs = agedNs(from, receipt.agedAtNs());
        long elapsedMs = toMs(System.nanoTime() - agedNs);
        if (answers != null) {
            context.latest().putInOrder(answers, waiters.accountNumbers(), agedNs);
        }
        for (int row = 0; row < waiters.size(); row++) {
            Answer answer = answers == null ? null : waiters.answer(answers, row, elapsedMs);
            boolean isPlain = answer == null && receipt.outcomes()[row] == Outcome.SAVED;
            waiters.deliver(row, isPlain ? plain : ack(receipt, row, plain.token(), answer));
        }
    }

    private Ack ack(Receipt receipt, int row, Token token, @Nullable Answer answer) {
        Outcome outcome = receipt.outcomes()[row];
        String reason = receipt.reasons().getOrDefault(row, "");
        return new Ack(outcome, reason, answer == null ? token : token.including(answer.tag()), answer, copies > 1);
    }

    @Override
    void fail(ShortfallException failure) {
        // An earlier copy may have been saved by another node, so a refusal for
        // overload can't promise that nothing changed.
        boolean mayBeSaved = copies > 1 && failure.reason() == ShortfallException.Reason.OVERLOADED;
        waiters.failAll(
                mayBeSaved
                        ? ShortfallException.unavailable(failure.getMessage() + "; an earlier copy may be saved")
                        : failure);
    }

    @Override
    int inputCount() {
        return Math.max(1, body.inputCount());
    }
}
