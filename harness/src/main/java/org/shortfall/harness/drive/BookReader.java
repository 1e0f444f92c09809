package org.shortfall.harness.drive;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.Handler;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.workload.Source;
import org.shortfall.harness.workload.WorkloadAccounts;
import org.shortfall.model.Answer;
import org.shortfall.protocol.service.Listing;

/** Reads every account each few seconds. The sites take turns, and now and then one also asks for an export. */
final class BookReader extends Actor implements Handler<Optional<Answer>> {
    private static final int TURNS_PER_EXPORT = 10;

    private final WorkloadAccounts accounts;
    private final Semaphore replies = new Semaphore(0);

    BookReader(Stage stage) {
        super(stage);
        accounts = stage.workload().accounts();
    }

    @Override
    void work() {
        long everyNs = stage.shape().readOfAllEveryMs() * 1_000_000L;
        long endNs = stage.schedule().endNs();
        try (ShortfallClient client = stage.openClient()) {
            for (long turn = 1L + stage.siteIndex(); turn * everyNs < endNs; turn += Source.SITES) {
                // A site that was cut off skips the turns that it missed.
                if (stage.clock().nowNs() < (turn + 1) * everyNs) {
                    stage.clock().sleepUntil(turn * everyNs);
                    readAll(client, turn * everyNs);
                    if (turn % TURNS_PER_EXPORT == 0) {
                        export(client);
                    }
                }
            }
        } catch (CompletionException e) {
            check.failed(e);
        }
    }

    private void readAll(ShortfallClient client, long dueNs) {
        client.readAll(
                IntStream.range(0, accounts.count()).mapToObj(accounts::name).toList(), this);
        replies.acquireUninterruptibly(accounts.count());
        meter.time(Measure.READ_OF_ALL, dueNs, stage.clock().nowNs());
    }

    private void export(ShortfallClient client) {
        long askedNs = stage.clock().nowNs();
        List<Listing> shards = exportAskingTwice(client);
        long nowNs = stage.clock().nowNs();
        @Nullable Answer[] exported = new Answer[accounts.count()];
        shards.stream().flatMap(shard -> shard.answers().stream()).forEach(answer -> {
            int account = accounts.indexOf(answer.account());
            if (account >= 0) {
                exported[account] = answer;
            }
        });
        boolean stale = false;
        for (int account = 0; account < exported.length; account++) {
            stale |= check.checkAndTellIfStale(account, exported[account], nowNs);
        }
        meter.time(Measure.EXPORT, askedNs, nowNs);
        meter.count(Count.EXPORTS, nowNs);
        if (stale) {
            meter.count(Count.STALE_EXPORTS, nowNs);
        }
    }

    /** The client does not carry a heavy query from a node that died with it to another. That is its caller's choice. */
    private static List<Listing> exportAskingTwice(ShortfallClient client) {
        return client.export(Consistency.CONFIRMED)
                .exceptionallyCompose(failure -> ShortfallException.is(ShortfallException.Reason.UNAVAILABLE, failure)
                        ? client.export(Consistency.CONFIRMED)
                        : CompletableFuture.failedFuture(failure))
                .join()
                .value();
    }

    @Override
    public void onResult(int account, Optional<Answer> answer) {
        long nowNs = stage.clock().nowNs();
        check.countFirst(answer.orElse(null), nowNs);
        check.checkAndTellIfStale(account, answer.orElse(null), nowNs);
        replies.release();
    }

    @Override
    public void onFailure(int account, ShortfallException failure) {
        check.failed(failure);
        replies.release();
    }
}
