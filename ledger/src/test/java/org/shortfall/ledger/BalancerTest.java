package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.state.Names;
import org.shortfall.model.Method;
import org.shortfall.model.Tag;

/** {@link Rig} moves accounts at random, so the ledger's other tests show that a move changes no answer or event. */
class BalancerTest {
    private static final long MS = 1_000_000;
    private static final int ACCOUNTS = 60;
    private static final Tag START = new Tag(1, 0, 0);

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nowNs;
    private final Partitions partitions =
            new Partitions(tasks::add, Collections.<Executor>nCopies(3, tasks::add), START, () -> nowNs);
    private final Balancer balancer = new Balancer(tasks::add, partitions, () -> nowNs);

    BalancerTest() {
        IntStream.range(0, ACCOUNTS).forEach(account -> {
            Partition partition = partitions.all().get(partitions.indexOf(account));
            partition.noteChange(account);
            partition.submit(START, START, false, book -> book.defineAccount(account, Method.RULES));
        });
        settle();
    }

    @Test
    void theBusiestPartitionGivesAccountsToTheIdlest() {
        work(20, 10, 2);

        assertThat(accountsIn(0)).isLessThan(ACCOUNTS / 3);
        assertThat(accountsIn(1)).isEqualTo(ACCOUNTS / 3);
        assertThat(accountsIn(2)).isEqualTo(2 * ACCOUNTS / 3 - accountsIn(0));
    }

    @Test
    void aSmallDifferenceMovesNothing() {
        work(11, 10, 10);

        assertThat(IntStream.range(0, 3).mapToLong(this::accountsIn)).containsOnly(ACCOUNTS / 3L);
    }

    @Test
    void aReadFindsAnAccountThatIsBetweenPartitions() {
        List<Valuations> read = new ArrayList<>();

        partitions.move(new int[] {0}, 0, 1);
        partitions.read(new Names(), new int[] {0}, START, 0, read::add);
        settle();

        assertThat(read).singleElement().matches(values -> !values.missedAny());
    }

    /** For ten epochs, each partition works for so many milliseconds in turn. */
    private void work(int... ms) {
        for (int epoch = 0; epoch < 10; epoch++) {
            for (int index = 0; index < ms.length; index++) {
                long ns = ms[index] * MS;
                var _ = partitions.all().get(index).allWork.time(() -> nowNs += ns);
            }
            balancer.review();
            settle();
        }
    }

    private long accountsIn(int partition) {
        return IntStream.range(0, ACCOUNTS)
                .filter(account -> partitions.indexOf(account) == partition)
                .count();
    }

    private void settle() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
