package org.shortfall.replica.queries;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.AccountCopies;
import org.shortfall.ledger.AccountCopy;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.engine.AccountExcerpt;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Supposition;
import org.shortfall.replica.Stages;

/**
 * Answers what-ifs and details of the present. Each goes to a thread that suits the number of lots that it values.
 *
 * @param breakdowns the turns of the calls that can take seconds
 */
record AccountQueries(QueryCall.Context context, Stages stages, QueryTurns breakdowns) {
    private static final int FEW_LOTS = 256;

    void whatIf(Query.WhatIf query, QueryCall call) {
        whatIf(query, call, false, call.position);
    }

    /** Like a read, it waits for late ticks only if its answer would otherwise be stale for them. */
    private void whatIf(Query.WhatIf query, QueryCall call, boolean needsEveryLot, long position) {
        NameTables names = call.ledger.names();
        AccountExcerpt.Scope scope = Forecasts.scopeOf(query.supposition(), names);
        call.ledger.excerpt(
                query.account(),
                needsEveryLot ? scope.everything() : scope,
                position,
                (excerpt, tag) -> call.finishOn(
                        excerpt == null || excerpt.part().lots().size() <= FEW_LOTS
                                ? stages.smallParts()
                                : stages.largeParts(),
                        () -> {
                            // A name may have gained another meaning since it was looked up, and a worker
                            // does not know what is settled.
                            if (excerpt == null
                                    || scope.traded().stream().anyMatch(call.ledger::isSettled)
                                    || !scope.equals(Forecasts.scopeOf(query.supposition(), names))) {
                                return new QueryCall.Next(
                                        () -> amongBreakdowns(query.account(), call, () -> whatIfOnCopy(query, call)));
                            }
                            Forecast forecast = Forecasts.of(query, excerpt, tag, names, call::answer);
                            if (forecast == null) {
                                return new QueryCall.Next(() -> whatIf(query, call, true, position));
                            }
                            return call.shouldAwaitLateTicks()
                                    ? new QueryCall.Next(() -> call.afterLateTicks(() -> call.ledger.whenApplied(
                                            reached -> whatIf(query, call, needsEveryLot, reached.position()))))
                                    : forecast;
                        }));
    }

    private void whatIfOnCopy(Query.WhatIf query, QueryCall call) {
        Supposition supposed = query.supposition();
        boolean onlyMovesPrices = supposed.fills().isEmpty() && supposed.cash().isEmpty();
        int account = call.ledger.names().accounts().id(query.account());
        call.afterLateTicks(() -> {
            if (onlyMovesPrices && account != Names.UNKNOWN) {
                call.ledger.copyWithValue(account, call.then(copies -> stress(query, copies, call)));
            } else {
                call.ledger.copy(query.account(), call.then(copy -> Forecasts.of(query, ifRoom(copy), call::answer)));
            }
        });
    }

    /** The reference calculation would keep hundreds of megabytes for the largest account, and the collector would pause fills to copy them. */
    private Forecast stress(Query.WhatIf query, AccountCopies copies, QueryCall call) {
        return copies.use(accounts -> {
            if (accounts.isEmpty()) {
                throw QueryException.noSuchAccount(query.account());
            }
            context.requireHeap(HeapCosts.ofRows(copies.names().instruments().size()));
            return new StressRun(
                            query.supposition().stockMove(), query.supposition().prices(), copies, stages.lentThreads())
                    .over(call.listing(copies.census(), 1), accounts, 1)
                    .worst()
                    .getFirst();
        });
    }

    /** An excerpt shows how large the account is, and so which thread should break it down. */
    void detail(Query.Detail query, QueryCall call) {
        Runnable breakDown = () -> call.afterLateTicks(() -> call.ledger.copy(
                query.account(), call.then(copy -> AccountDetails.of(query, ifRoom(copy), call::answer))));
        call.ledger.excerpt(
                query.account(),
                new AccountExcerpt.Scope(List.of(), List.of(), true),
                call.position,
                (excerpt, _) -> call.finish(() -> new QueryCall.Next(
                        excerpt != null && excerpt.part().lots().size() <= FEW_LOTS
                                ? breakDown
                                : () -> amongBreakdowns(query.account(), call, breakDown))));
    }

    private void amongBreakdowns(String account, QueryCall call, Runnable start) {
        call.changeTurn(breakdowns, account, stages.breakdowns(), start);
    }

    private @Nullable AccountCopy ifRoom(@Nullable AccountCopy copy) {
        context.requireHeap(copy == null ? 0 : HeapCosts.ofValuing(copy));
        return copy;
    }
}
