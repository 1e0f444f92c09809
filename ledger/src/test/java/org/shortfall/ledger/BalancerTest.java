package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.state.Names;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Method;
import org.shortfall.model.Tag;

/** {@link Rig} moves accounts at random, so the ledger's other tests show that a move changes no answer or event. */
class BalancerTest {
    private static final int ACCOUNTS = 3000;
    private static final int ROUND = 30_000;
    private static final Tag START = new Tag(1, 0, 0);

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Random random = new Random(1);
    private final Workers workers = new Workers(
            tasks::add, Collections.<Executor>nCopies(3, tasks::add), START, new LedgerListener() {}, () -> {});
    private final Balancer balancer = new Balancer(tasks::add, workers, ROUND);

    BalancerTest() {
        IntStream.range(0, ACCOUNTS)
                .forEach(account -> workers.all()
                        .get(workers.indexOf(account))
                        .submit(START, START, false, book -> book.defineAccount(account, Method.RULES)));
        settle();
    }

    @Test
    void aBusyAccountStaysAndOthersLeaveItsWorker() {
        IntSupplier oneInFour = () -> random.nextInt(4) == 0 ? 0 : random.nextInt(ACCOUNTS);

        trade(100, oneInFour);

        assertThat(workers.indexOf(0)).isZero();
        assertThat(IntStream.generate(oneInFour)
                        .limit(ROUND)
                        .filter(account -> workers.indexOf(account) == 0)
                        .count())
                .as("its worker's trades, which were half of all")
                .isBetween(ROUND * 30L / 100, ROUND * 39L / 100);
    }

    @Test
    void aWorkerGivesAwayNoMoreOfItsLotsThanItsExcessOfTrades() {
        Terms stock = Terms.of(Inputs.stock("X", 1), Terms.NO_UNDERLYING, Terms.USD, 0);
        workers.all()
                .forEach(worker -> worker.submit(START, START, false, book -> {
                    book.defineInstrument(0, stock, 1);
                    IntStream.range(0, ACCOUNTS)
                            .filter(book::hasAccount)
                            .forEach(account -> book.fill(account, 0, 0, 1, 1));
                }));

        trade(100, () -> random.nextInt(4) == 0 ? 0 : random.nextInt(ACCOUNTS));

        // With 2 in 7 of its accounts gone, it has 9 trades for every 7 of the mean.
        assertThat(IntStream.range(0, ACCOUNTS)
                        .filter(account -> workers.indexOf(account) == 0)
                        .count())
                .isBetween(650L, 750L);
    }

    @Test
    void evenTradesMoveNothing() {
        trade(100, () -> random.nextInt(ACCOUNTS));

        assertThat(IntStream.range(0, ACCOUNTS)).allMatch(account -> workers.indexOf(account) == account % 3);
    }

    @Test
    void aReadFindsAnAccountThatIsBetweenWorkers() {
        List<Valuations> read = new ArrayList<>();

        workers.move(new int[] {0}, 0, 1);
        workers.read(new Names(), new int[] {0}, START, 0, read::add);
        settle();

        assertThat(read).singleElement().matches(values -> !values.missedAny());
    }

    private void trade(int rounds, IntSupplier accounts) {
        for (int round = 0; round < rounds; round++) {
            IntStream.generate(accounts)
                    .limit(ROUND)
                    .forEach(account -> balancer.traded(workers.indexOf(account), account));
            balancer.review();
            settle();
        }
    }

    private void settle() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
