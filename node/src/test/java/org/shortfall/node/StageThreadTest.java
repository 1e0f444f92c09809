package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageThreadTest {
    private static final int CALLERS = 4;
    private static final int TASKS_EACH = 10_000;

    private final StageThread stage = new StageThread("stage", Runnable::run);

    @Test
    void queuedAndBorrowedTasksRunOneAtATimeAndInEachCallersOrder() throws InterruptedException {
        checkOrderAndClose(stage);
    }

    @Test
    void stagesThatCoverForEachOtherKeepTheirOwnOrders() throws Exception {
        List<StageThread> stages =
                List.of(stage, new StageThread("second", Runnable::run), new StageThread("third", Runnable::run));
        StageThread.coverForEachOther(stages);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<Boolean>> checks = stages.stream()
                    .map(each -> executor.submit(() -> {
                        checkOrderAndClose(each);
                        return true;
                    }))
                    .toList();
            for (Future<Boolean> check : checks) {
                check.get();
            }
        }
    }

    /** The second stage's task waits for one of the first stage's, so whichever thread runs it, the other must run that. */
    @Test
    void aThreadThatCoversForItsPeerIsCoveredForInTurn() throws Exception {
        StageThread second = new StageThread("second", Runnable::run);
        StageThread.coverForEachOther(List.of(stage, second));
        int swaps = 0;
        for (int tries = 0; tries < 200_000 && swaps < 100; tries++) {
            CompletableFuture<String> ranOn = new CompletableFuture<>();
            stage.execute(() -> second.execute(() -> {
                stage.execute(() -> ranOn.complete(Thread.currentThread().getName()));
                ranOn.join();
            }));
            swaps += ranOn.get(1, TimeUnit.MINUTES).equals("second") ? 1 : 0;
        }
        assertThat(swaps).isPositive();
        stage.close();
        second.close();
    }

    private static void checkOrderAndClose(StageThread stage) throws InterruptedException {
        List<Integer> unguarded = new ArrayList<>();
        List<Thread> callers = IntStream.range(0, CALLERS)
                .mapToObj(caller -> Thread.ofPlatform().start(() -> {
                    for (int i = 0; i < TASKS_EACH; i++) {
                        int number = i * CALLERS + caller;
                        Runnable task = () -> unguarded.add(number);
                        if (i % 100 == 0 || !stage.runIfIdle(task)) {
                            stage.execute(task);
                            LockSupport.parkNanos(1);
                        }
                    }
                }))
                .toList();
        for (Thread caller : callers) {
            caller.join();
        }
        stage.close();

        assertThat(unguarded).hasSize(CALLERS * TASKS_EACH);
        IntStream.range(0, CALLERS)
                .forEach(caller -> assertThat(unguarded.stream()
                                .filter(n -> n % CALLERS == caller)
                                .toList())
                        .isSorted());
    }

    @Test
    void aTaskQueuedDuringABorrowedTurnRunsAfterItOnTheStagesThread() {
        CompletableFuture<String> ranOn = new CompletableFuture<>();

        assertThat(stage.runIfIdle(() -> {
                    stage.execute(() -> ranOn.complete(Thread.currentThread().getName()));
                    assertThat(stage.runIfIdle(() -> {})).isFalse();
                    assertThat(ranOn).isNotDone();
                }))
                .isTrue();

        assertThat(ranOn.join()).isEqualTo("stage");
        stage.close();
        assertThat(stage.runIfIdle(() -> {})).isFalse();
    }
}
