package org.shortfall.fix;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.shortfall.fix.FixCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Outcome;
import org.shortfall.model.Report;
import org.shortfall.model.Side;
import org.shortfall.model.Token;
import quickfix.FileStore;
import quickfix.FileStoreFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;

@Timeout(60)
class PipelineTest {
    private record Call(List<Report> reports, CompletableFuture<List<Ack>> acks) {
        void save() {
            Ack saved = new Ack(Outcome.SAVED, "", Token.empty("cluster", 1), null);
            acks.complete(reports.stream().map(_ -> saved).toList());
        }

        void fail(ShortfallException.Reason reason) {
            acks.completeExceptionally(new ShortfallException(reason, "no"));
        }
    }

    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private final List<String> settled = new CopyOnWriteArrayList<>();
    private FileStore files;
    private SequenceStore store;
    private Pipeline pipeline;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        SessionSettings settings = new SessionSettings();
        settings.setString(FileStoreFactory.SETTING_FILE_STORE_PATH, folder.toString());
        files = (FileStore) new FileStoreFactory(settings).create(new SessionID("FIX.4.4", "S", "V"));
        store = new SequenceStore(files);
        pipeline = new Pipeline(
                "test",
                reports -> {
                    Call call = new Call(reports, new CompletableFuture<>());
                    calls.add(call);
                    return call.acks;
                },
                store,
                (item, result) -> settled.add(item.number() + " " + result.outcome()));
    }

    @AfterEach
    void stop() throws IOException {
        pipeline.close();
        store.close();
    }

    private static Report report(int number) {
        return new ExecutionBust(new ExecutionId("v", LocalDate.of(2026, 3, 2), "B" + number, "A", Side.BUY), "T");
    }

    private void receive() {
        pipeline.add(report(store.getNextTargetMsgSeqNum()));
        store.incrNextTargetMsgSeqNum();
    }

    private Call receiveAndTakeCall() throws InterruptedException {
        receive();
        return calls.take();
    }

    private int stored() throws IOException {
        store.flush();
        return files.getNextTargetMsgSeqNum();
    }

    @Test
    void theStoredNumberStopsAtTheFirstUnsavedMessage() throws Exception {
        store.incrNextTargetMsgSeqNum();
        Call second = receiveAndTakeCall();
        receiveAndTakeCall().save();
        store.incrNextTargetMsgSeqNum();
        second.fail(ShortfallException.Reason.UNAVAILABLE);
        Call again = calls.take();
        assertThat(again.reports).containsExactly(report(2));
        assertThat(stored()).isEqualTo(2);

        again.save();
        store.awaitSaved();
        assertThat(stored()).isEqualTo(5);
        assertThat(settled).containsExactly("2 SAVED", "3 SAVED");
    }

    @Test
    void aResetWaitsForWhatIsUnsaved() throws Exception {
        Call call = receiveAndTakeCall();
        Thread reset = Thread.ofPlatform()
                .start(() -> assertThat(catchThrowable(store::reset)).isNull());
        await(() -> reset.getState() == Thread.State.WAITING);
        assertThat(store.getNextTargetMsgSeqNum()).isEqualTo(2);
        call.save();
        reset.join();
        assertThat(store.getNextTargetMsgSeqNum()).isEqualTo(1);
    }

    @Test
    void aBatchThatIsRefusedWholeCostsOnlyTheReportAtFault() throws Exception {
        int reports = 200;
        for (int i = 0; i < reports; i++) {
            receive();
        }
        while (settled.size() < reports) {
            Call call = calls.poll(10, MILLISECONDS);
            if (call != null && call.reports.contains(report(150))) {
                call.fail(ShortfallException.Reason.INVALID);
            } else if (call != null) {
                call.save();
            }
        }
        assertThat(settled).filteredOn(result -> !result.endsWith("SAVED")).containsExactly("150 REFUSED");
    }
}
