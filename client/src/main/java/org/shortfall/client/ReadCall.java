package org.shortfall.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.shortfall.model.Answer;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** A batch of reads of one shard, behind one gate. */
final class ReadCall extends Call {
    private final Context context;
    private final ShardRouter router;
    private final Gate gate;
    private final boolean session;
    private final Waiters<Optional<Answer>> waiters;

    ReadCall(Context context, ShardRouter router, Gate gate, boolean session, Waiters<Optional<Answer>> waiters) {
        super(null);
        this.context = context;
        this.router = router;
        this.gate = gate;
        this.session = session;
        this.waiters = waiters;
        if (session) {
            context.listed().startNoting();
        }
    }

    @Override
    void sendOn(NodeLink link) {

        Dictionary dictionary = context.dictionary();
        int[] numbers = waiters.accountNumbers();
        int[] refs = new int[waiters.size()];
        List<String> literals = new ArrayList<>();
        for (int row = 0; row < refs.length; row++) {
            refs[row] = dictionary.refOf(NameSpace.ACCOUNT, numbers[row]);
            if (refs[row] == Dictionary.FULL) {
                refs[row] = ~literals.size();
                literals.add(waiters.account(row));
            }
        }
        link.introduce(NameSpace.ACCOUNT, refs.length, row -> refs[row]);
        link.send(new Request.Read(id, gate, new AccountRefs(refs, literals)));
    }

    @Override
    void onResponse(NodeLink from, Response response) {
        Response.Answered answered = (Response.Answered) response;
        AnswerRows answers = answered.answers();
        context.saw(router.shard(), gate, answers.newestPosition(), startedNs);
        from.onAnswered(answers.newestPosition());
        long agedNs = agedNs(from, answered.agedAtNs());
        long elapsedMs = toMs(System.nanoTime() - agedNs);
        numberAccountsThatExist(answers);
        if (session) {
            context.latest().putInOrder(answers, waiters.accountNumbers(), agedNs);
        } else {
            context.latest().note(answers, waiters.accountNumbers(), agedNs);
        }
        for (int row = 0; row < waiters.size(); row++) {
            waiters.deliver(row, Optional.ofNullable(waiters.answer(answers, row, elapsedMs)));
        }
    }

    /**
     * Gives dictionary numbers only to accounts that exist. Otherwise reads of unknown accounts could fill the
     * dictionary.
     */
    private void numberAccountsThatExist(AnswerRows answers) {
        int[] numbers = waiters.accountNumbers();
        for (int row = 0; row < waiters.size(); row++) {
            if (numbers[row] == NameNumbers.UNKNOWN && answers.has(row)) {
                numbers[row] = context.dictionary().numberOfExisting(waiters.account(row));
            }
        }
    }

    @Override
    void fail(ShortfallException failure) {
        waiters.failAll(failure);
    }
}
