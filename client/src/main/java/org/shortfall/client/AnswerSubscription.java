package org.shortfall.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Scope;
import org.shortfall.model.Timing;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.ChangePage;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.Response;

/** Keeps one call for changed accounts open at each shard. The calls change site as reads do. It runs on the client's loop. */
final class AnswerSubscription {
    private final Context context;
    private final Dispatcher dispatcher;
    private final Inbox inbox;
    private final Consistency consistency;
    private final Scope scope;
    private final AnswerListener listener;
    private final List<OfShard> shards;
    private Token cursor;
    private boolean isStopped;

    AnswerSubscription(
            Context context,
            Dispatcher dispatcher,
            Inbox inbox,
            Token after,
            Consistency consistency,
            Scope scope,
            AnswerListener listener) {
        this.context = context;
        this.dispatcher = dispatcher;
        this.inbox = inbox;
        this.consistency = consistency;
        this.scope = scope;
        this.listener = listener;
        cursor = context.emptyToken().merge(after);
        shards = IntStream.rangeClosed(1, context.cluster().shardCount())
                .mapToObj(OfShard::new)
                .toList();
    }

    void start() {
        if (consistency.isSession()) {
            context.listed().startNoting();
        }
        shards.forEach(OfShard::ask);
    }

    void stop() {
        isStopped = true;
    }

    private void end(ShortfallException failure) {
        if (!isStopped) {
            stop();
            listener.onFailure(failure);
        }
    }

    private final class OfShard {
        private final int shard;
        private int nextAccount = ChangePage.END;

        /** The position of the present pass's first page. What changed after it may have missed that page. */
        private long passPosition;

        /** No later page may be older than this, at any site. */
        private long newestPosition;

        private boolean hasHadAPage;
        private boolean isAwaited = true;
        private long awaitedSinceNs = System.nanoTime();
        private List<Reason> behind = List.of();

        OfShard(int shard) {
            this.shard = shard;
            newestPosition = cursor.position(shard);
        }

        void ask() {
            if (isStopped) {
                return;
            }
            awaitedSinceNs = isAwaited ? awaitedSinceNs : System.nanoTime();
            isAwaited = true;
            Token floor = context.floor(consistency).merge(cursor).including(shard, newestPosition);
            Gate gate = hasHadAPage ? Gate.after(floor.position(shard)) : consistency.gate(floor, shard);
            dispatcher
                    .router(shard)
                    .start(new PageCall(gate, new ChangePage.Wanted(cursor.position(shard), nextAccount)));
        }

        private void take(ChangePage page, long agedNs, long askedNs) {
            long position = page.envelope().tag().position();
            hasHadAPage = true;
            isAwaited = false;
            behind = Seen.of(page, cursor, page.envelope()).staleReasons();
            newestPosition = Math.max(position, page.answers().newestPosition());
            passPosition = nextAccount == ChangePage.END ? position : passPosition;
            nextAccount = page.nextAccount();
            if (nextAccount == ChangePage.END) {
                cursor = cursor.including(shard, passPosition).confirmed(shard);
            }
            AnswerUpdate update = new AnswerUpdate(
                    shard,
                    answersOf(page, agedNs),
                    cursor,
                    shards.stream().flatMap(OfShard::staleReasons).toList());
            var _ = CompletableFuture.completedFuture(update)
                    .thenCompose(listener::onUpdate)
                    .whenComplete((_, failure) -> onLoop(() -> goOn(askedNs, failure)));
        }

        private Stream<Reason> staleReasons() {
            return isAwaited && System.nanoTime() - awaitedSinceNs > Timing.FRESH_NS
                    ? Stream.of(Reason.of(Reason.Cause.SHARD_SILENT).withDetail("shard " + shard))
                    : behind.stream();
        }

        private List<Answer> answersOf(ChangePage page, long agedNs) {
            AnswerRows rows = page.answers();
            if (consistency.isSession()) {
                int[] numbers = new int[rows.size()];
                Arrays.setAll(
                        numbers,
                        row -> rows.has(row)
                                ? context.dictionary()
                                        .numberOfExisting(page.accounts().get(row))
                                : NameNumbers.UNKNOWN);
                context.latest().putInOrder(rows, numbers, agedNs);
            }
            long elapsedMs = Call.toMs(System.nanoTime() - agedNs);
            List<Answer> answers = new ArrayList<>(rows.size());
            for (int row = 0; row < rows.size(); row++) {
                String account = page.accounts().get(row);
                if (rows.has(row) && scope.namesAccount(account)) {
                    answers.add(rows.answer(row, account).agedBy(elapsedMs));
                }
            }
            return answers;
        }

        /** Each pass wakes every worker of a node, so passes are spaced as inputs are. */
        private void goOn(long askedNs, @Nullable Throwable failure) {
            long restNs = askedNs + Timing.SPACING_NS - System.nanoTime();
            if (failure != null) {
                end(ShortfallException.invalid(new IllegalStateException("the listener failed", failure)));
            } else if (nextAccount == ChangePage.END && restNs > 0) {
                context.loop().after(restNs, this::ask);
            } else {
                ask();
            }
        }

        private void onLoop(Runnable task) {
            if (context.loop().inLoop()) {
                task.run();
            } else if (!inbox.offer(task)) {
                end(ShortfallException.closed());
            }
        }

        private final class PageCall extends Call {
            private final Gate gate;
            private final ChangePage.Wanted wanted;

            PageCall(Gate gate, ChangePage.Wanted wanted) {
                super(null);
                this.gate = gate;
                this.wanted = wanted;
            }

            @Override
            void sendOn(NodeLink link) {
                link.send(new Request.ReadChanges(id, gate, wanted));
            }

            @Override
            void onResponse(NodeLink from, Response response) {
                if (isStopped) {
                    return;
                }
                Response.Changed changed = (Response.Changed) response;
                ChangePage page = changed.page();
                context.saw(page.envelope(), gate, startedNs);
                context.saw(shard, gate, page.answers().newestPosition());
                take(page, agedNs(from, changed.agedAtNs()), startedNs);
            }

            @Override
            void fail(ShortfallException failure) {
                if (failure.reason() == ShortfallException.Reason.UNAVAILABLE
                        && !dispatcher.router(shard).isClosed()) {
                    context.loop().after(Timing.PROBATION_NS, OfShard.this::ask);
                } else {
                    end(failure);
                }
            }
        }
    }
}
