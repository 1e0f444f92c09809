package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.model.Clock;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Input;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Environment;
import org.shortfall.replica.ReplicaState;
import org.shortfall.storage.identities.IdentityStore;

class RepeatFilterTest {
    private final Queue<Runnable> ledgersWork = new ArrayDeque<>();
    private final ReplicaState progress = new ReplicaState();

    @AutoClose
    private final IdentityStore store = IdentityStore.temporary();

    private Submissions submissions;
    private RepeatFilter filter;

    @BeforeEach
    void start() {
        progress.setLatest(new Ledger(1, ledgersWork::add, List.of(Runnable::run), new LedgerListener() {}, store));
        progress.setReadable(true);
        Environment unused = (Environment) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Environment.class}, (_, _, _) -> null);
        submissions = new Submissions(1, 0, null, Clock.SYSTEM, unused);
        filter = new RepeatFilter(submissions, progress, null, null, Runnable::run, Clock.SYSTEM);
        ledgersWork.clear();
    }

    /** Loading a snapshot closes the old ledger's files, and reading those would end the node. */
    @Test
    void aBatchThatWaitedWhileASnapshotBeganToLoadIsNotCheckedByTheOldLedger() {
        filter.add(longBacklog());
        filter.add(longBacklog());
        assertThat(ledgersWork).as("the second batch waits").hasSize(1);

        progress.dropLatest();
        ledgersWork.remove().run();

        assertThat(ledgersWork).isEmpty();
    }

    @Test
    void onceALateBatchProvesNewThoseBehindItGoOnUnchecked() {
        IntStream.range(0, 10).forEach(_ -> filter.add(longBacklog()));

        ledgersWork.remove().run();

        assertThat(ledgersWork).isEmpty();
        assertThat(submissions.claim(new InputBatch(1, 10, ByteBuffer.allocate(0))))
                .isNotNull();
    }

    private static Submissions.Call longBacklog() {
        List<Input> inputs = IntStream.range(0, 1000)
                .<Input>mapToObj(i -> new CloseSource("%0100d".formatted(i)))
                .toList();
        return new Submissions.Call(
                new Records(1, inputs).encode(),
                1,
                Priority.BACKLOG,
                null,
                1,
                false,
                Reply.of(_ -> {}, _ -> {}),
                () -> false);
    }
}
