package org.shortfall.replica;

import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.Ledger;
import org.shortfall.model.Answer;
import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.service.Catalogue;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;

/** Answers the rare calls. Whatever takes long runs on the queries' executor, a bounded number at a time. */
final class Queries {
    private static final int MOST_RUNNING = 64;

    private final ReadGates gates;
    private final Answers answers;
    private final PastQueries past;
    private final StatusReport report;
    private final Commands commands;
    private final Stages stages;
    private final Semaphore room = new Semaphore(MOST_RUNNING);

    Queries(ReadGates gates, Answers answers, PastQueries past, StatusReport report, Commands commands, Stages stages) {
        this.gates = gates;
        this.answers = answers;
        this.past = past;
        this.report = report;
        this.commands = commands;
        this.stages = stages;
    }

    void answer(Query<?> query, Gate gate, Reply<Object> reply) {
        switch (query) {
            case Query.Status _ -> stages.sequencer().execute(() -> report.status(reply::succeed));
            case Query.Attest attest -> stages.sequencer().execute(() -> commands.attest(attest, reply));
            case Query.Export _ ->
                run(gate, reply, call -> call.ledger.census(all -> call.list(all, Integer.MAX_VALUE)));
            case Query.Shortfalls(int limit) ->
                run(gate, reply, call -> call.ledger.shortfalls(worst -> call.list(worst, Math.max(0, limit))));
            case Query.Detail detail ->
                run(
                        gate,
                        reply,
                        call -> call.ledger.copy(
                                detail.account(),
                                copy -> call.finish(
                                        () -> AccountDetails.of(detail, copy, call.ledger.names(), call::answer))));
            case Query.Instruments _ ->
                run(
                        gate,
                        reply,
                        call -> call.ledger.catalogue(all -> call.finish(() -> new Catalogue(all.stream()
                                .map(org.shortfall.ledger.Listing::terms)
                                .toList()))));
            case Query.AsOf asOf -> run(gate, reply, call -> call.finish(() -> past.asOf(asOf, call.ledger.applied())));
            case Query.Why why -> run(gate, reply, call -> call.finish(() -> past.why(why, call.ledger.applied())));
        }
    }

    private void run(Gate gate, Reply<Object> reply, Consumer<Call> start) {
        gates.pass(gate, reply.after(opening -> {
            if (room.tryAcquire()) {
                start.accept(new Call(opening.ledger(), opening.unordered(), reply));
            } else {
                reply.fail(Failure.unavailable("this node is already working on " + MOST_RUNNING + " queries"));
            }
        }));
    }

    private final class Call {
        final Ledger ledger;
        private final boolean unordered;
        private final Reply<Object> reply;

        Call(Ledger ledger, boolean unordered, Reply<Object> reply) {
            this.ledger = ledger;
            this.unordered = unordered;
            this.reply = reply;
        }

        Answer answer(org.shortfall.ledger.Valuation value) {
            return answers.now(unordered).answer(value);
        }

        void list(Census census, int limit) {
            finish(() -> answers.now(unordered).listing(census.tag(), census.accounts(), limit));
        }

        void finish(Supplier<Object> work) {
            stages.queries().execute(() -> {
                try {
                    reply.succeed(work.get());
                } catch (QueryException e) {
                    reply.fail(e.failure());
                } catch (InvalidInputException e) {
                    reply.fail(Failure.invalid(String.valueOf(e.getMessage())));
                } finally {
                    room.release();
                }
            });
        }
    }
}
