package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.model.Clock;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Input;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Environment;
import org.shortfall.replica.ReplicaState;
import org.shortfall.storage.identities.IdentityStore;

class RepeatFilterTest {
    /** Loading a snapshot closes the old ledger's files, and reading those would end the node. */
    @Test
    void aBatchThatWaitedWhileASnapshotBeganToLoadIsNotCheckedByTheOldLedger() {
        Queue<Runnable> oldLedgersWork = new ArrayDeque<>();
        ReplicaState progress = new ReplicaState();
        try (IdentityStore store = IdentityStore.temporary()) {
            progress.setLatest(
                    new Ledger(1, oldLedgersWork::add, List.of(Runnable::run), new LedgerListener() {}, store));
            progress.setReadable(true);
            Environment unused = (Environment) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Environment.class}, (_, _, _) -> null);
            RepeatFilter filter = new RepeatFilter(
                    new Submissions(1, 0, null, Clock.SYSTEM, unused),
                    progress,
                    null,
                    null,
                    Runnable::run,
                    Clock.SYSTEM);
            oldLedgersWork.clear();
            filter.add(longBacklog());
            filter.add(longBacklog());
            assertThat(oldLedgersWork).as("the second batch waits").hasSize(1);

            progress.dropLatest();
            oldLedgersWork.remove().run();

            assertThat(oldLedgersWork).isEmpty();
        }
    }

    private static Submissions.Call longBacklog() {
        List<Input> inputs = IntStream.range(0, 1000)
                .<Input>mapToObj(i -> new CloseSource("%0100d".formatted(i)))
                .toList();
        return new Submissions.Call(
                new Records(1, inputs).encode(),
                1,
                Priority.BACKLOG,
                1,
                false,
                Reply.of(_ -> {}, _ -> {}),
                () -> false);
    }
}
