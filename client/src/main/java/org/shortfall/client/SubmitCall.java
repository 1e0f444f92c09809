package org.shortfall.client;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Outcome;
import org.shortfall.model.SpanPart;
import org.shortfall.model.Token;
import org.shortfall.model.Version;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.ExecutionColumns;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Smile;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** A batch of inputs on its way to one shard. */
final class SubmitCall extends Call {
    private static final String ANOTHER_COPY = "it was sent more than once, and another copy may be saved";

    private final Context context;
    private final ShardRouter router;
    private final SettledRanges settled;
    private final List<CarriedWaits> otherShards;
    private final Body body;
    private final boolean withAnswers;
    private final Waiters<Ack> waiters;

    private final long batch = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private final boolean isInLine;
    private @Nullable Body lastSent;
    private int copies;

    /** Whether the batch is all of one call, which may then be refused whole. */
    private final boolean isWholeCall;

    SubmitCall(
            Context context,
            ShardRouter router,
            SettledRanges settled,
            List<CarriedWaits> otherShards,
            Body body,
            boolean withAnswers,
            Waiters<Ack> waiters,
            boolean isWholeCall) {
        super(null);
        this.isWholeCall = isWholeCall;
        this.context = context;
        this.router = router;
        this.settled = settled;
        this.otherShards = otherShards;
        this.body = body;
        this.withAnswers = withAnswers;
        this.waiters = waiters;
        // A firm-wide input is declined for as long as another shard is down, and fills must not wait for that.
        isInLine = otherShards.isEmpty()
                || !(body instanceof Records records
                        && records.inputs().stream().anyMatch(FirmOrder::isOrdered));
    }

    @Override
    void sendOn(NodeLink link) {
        if (body instanceof Postings postings) {
            for (NameSpace space : postings.type().spaces()) {
                link.introduce(space, postings.size(), row -> postings.ref(space, row));
            }
            postings.executions().fitTo(link.readsUpTo());
        }
        copies++;
        lastSent = link.readsUpTo() != Version.CURRENT && body instanceof Records records
                ? records.asIn(link.readsUpTo())
                : body;
        link.send(new Request.Submit(
                id,
                batch,
                isInLine ? router.oldestInLine() : Request.Submit.UNORDERED,
                isWholeCall,
                withAnswers,
                lastSent));
    }

    @Override
    Optional<Version> olderVersionShownBy(Failure failure) {
        // A node of version 7 reads the mark of an inferred trade date as a sale, and so rejects a purchase that has
        // it.
        if (lastSent instanceof Postings && failure.message().equals(ExecutionColumns.WRONG_SIGN)) {
            return Optional.of(Version.V7);
        }
        return failure.message().startsWith(Smile.MALFORMED) && lastSent instanceof Records records
                ? records.neededVersion().previousAmongPeers()
                : Optional.empty();
    }

    @Override
    void onResponse(NodeLink from, Response response) {
        Receipt receipt = ((Response.Acked) response).receipt();
        long nowNs = System.nanoTime();
        lists.forEach(list -> list.advancedNs = nowNs);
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
                waiters.failAll(failure);
            }
        });
        if (body instanceof Records records
                && records.inputs().stream().allMatch(input -> input instanceof SpanPart part && !part.isLast())) {
            otherShards.forEach(shard -> shard.keepPace(receipt.number(), everywhere));
        } else {
            otherShards.forEach(shard -> shard.await(receipt.number(), everywhere));
        }
    }

    private void acknowledge(Receipt receipt, Token token, NodeLink from) {
        AnswerRows answers = receipt.answers();
        Ack plain = new Ack(Outcome.SAVED, "", token, null, copies > 1);
        long agedNs = agedNs(from, receipt.agedAtNs());
        long elapsedMs = toMs(System.nanoTime() - agedNs);
        if (answers != null) {
            context.latest().putInOrder(answers, waiters.accountNumbers(), agedNs);
        }
        boolean hasReasons = !receipt.reasons().isEmpty();
        for (int row = 0; row < waiters.size(); row++) {
            Answer answer = answers == null ? null : waiters.answer(answers, row, elapsedMs);
            boolean isPlain = answer == null
                    && receipt.outcomes()[row] == Outcome.SAVED
                    && !(hasReasons && receipt.reasons().containsKey(row));
            if (isPlain) {
                waiters.deliver(row, plain);
            } else {
                deliver(row, ack(receipt, row, token, answer));
            }
        }
    }

    /**
     * A shard remembers that it refused a record, though not why, and refuses its later copies too. It keeps no such memory
     * of a posting, so another copy of that may yet be taken.
     */
    private void deliver(int row, Ack ack) {
        if (ack.reason().equals(Records.REFUSED_BEFORE) || ack.reason().equals(Notice.LAPSED)) {
            waiters.fail(row, ShortfallException.unavailable(ack.reason()));
        } else if (ack.reason().startsWith(Receipt.OUT_OF_SCOPE)) {
            String why = ack.reason().substring(Receipt.OUT_OF_SCOPE.length());
            waiters.fail(row, new ShortfallException(ShortfallException.Reason.FORBIDDEN, why));
        } else if (ack.outcome() == Outcome.REFUSED && openCopies > 0 && body instanceof Postings) {
            waiters.fail(row, ShortfallException.unavailable(ack.reason() + "; " + ANOTHER_COPY));
        } else if (ack.reason().startsWith(Receipt.TURNED_DOWN)) {
            waiters.fail(
                    row, ShortfallException.of(Failure.invalid(ack.reason().substring(Receipt.TURNED_DOWN.length()))));
        } else {
            waiters.deliver(row, ack);
        }
    }

    private Ack ack(Receipt receipt, int row, Token token, @Nullable Answer answer) {
        Outcome outcome = receipt.outcomes()[row];
        String reason = receipt.reasons().getOrDefault(row, "");
        return new Ack(outcome, reason, answer == null ? token : token.including(answer.tag()), answer, copies > 1);
    }

    @Override
    void fail(ShortfallException failure) {
        waiters.failAll(openCopies > 0 ? failure.despite(ANOTHER_COPY) : failure);
    }

    @Override
    boolean isRefusedBy(Response response) {
        if (!(response instanceof Response.Acked(long _, Receipt receipt))) {
            return true;
        }
        return !receipt.reasons().isEmpty() && Arrays.asList(receipt.outcomes()).contains(Outcome.REFUSED);
    }

    @Override
    boolean isInLine() {
        return isInLine;
    }

    @Override
    int inputCount() {
        return Math.max(1, body.inputCount());
    }
}
