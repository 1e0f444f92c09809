package org.shortfall.replica.queries;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.shortfall.audit.LentThreads;
import org.shortfall.ledger.AccountCopies;
import org.shortfall.margin.accounts.FrozenAccount;
import org.shortfall.margin.engine.Appraiser;
import org.shortfall.model.Answer;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Stress;

/** Values every account in the market that a what-if would use. */
final class StressRun {
    private final Appraiser appraiser;
    private final LentThreads lentThreads;

    StressRun(long stockMove, Map<String, Long> prices, AccountCopies copies, LentThreads lentThreads) {
        this.lentThreads = lentThreads;
        appraiser = new Appraiser(
                new NamedMarket<>(copies.market(), copies.names()).shocked(stockMove, prices),
                copies.market().valuable(),
                (count, task) -> lentThreads.share(count, () -> task));
    }

    /** {@code actual} has an answer for each of the accounts. */
    Stress over(Listing actual, List<FrozenAccount> accounts, int limit) {
        Forecast[] all = new Forecast[accounts.size()];
        lentThreads.share(
                all.length, () -> row -> all[row] = forecast(actual.answers().get(row), accounts.get(row)));
        return new Stress(
                Arrays.stream(all).sorted(Stress.WORST_FIRST).limit(limit).toList(),
                actual.withoutAnswers(),
                (int) Arrays.stream(all)
                        .filter(each -> each.supposed().inShortfall())
                        .count(),
                Arrays.stream(all)
                        .map(each -> each.supposed().shortfall())
                        .reduce(BigDecimal.valueOf(0, 2), BigDecimal::add));
    }

    private Forecast forecast(Answer actual, FrozenAccount account) {
        return new Forecast(actual, appraiser.value(account, actual.margin()));
    }
}
