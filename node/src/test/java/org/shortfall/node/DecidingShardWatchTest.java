package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.model.Clock;
import org.shortfall.model.Timing;
import org.shortfall.model.Token;
import org.shortfall.model.Version;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.service.PropagationStatus;
import org.shortfall.replica.PropagationLag;
import org.shortfall.replica.ReplicaState;
import org.shortfall.storage.identities.IdentityStore;

/** A node of shard 2, on simulated time, that has just heard that shard 1 has accepted nothing. */
class DecidingShardWatchTest {
    private static final long BORNE_MS = 2000 + TimeUnit.NANOSECONDS.toMillis(Timing.SLACK_NS);

    private final IdentityStore store = IdentityStore.temporary();
    private final Ledger ledger = new Ledger(2, _ -> {}, List.of(_ -> {}), new LedgerListener() {}, store);
    private final ReplicaState replica = new ReplicaState();
    private final List<PropagationStatus> doubted = new ArrayList<>();
    private final DecidingShardWatch watch;
    private Function<Consistency, CompletableFuture<?>> shardOne = _ -> accepted(0);
    private long nowNs;

    DecidingShardWatchTest() {
        replica.setLatest(ledger);
        replica.setReadable(true);
        ShortfallClient client = (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShortfallClient.class},
                (_, _, args) -> shardOne.apply((Consistency) args[2]));
        Clock clock = new Clock() {
            @Override
            public long monotonicNs() {
                return nowNs;
            }

            @Override
            public long wallNs() {
                return nowNs;
            }
        };
        watch = new DecidingShardWatch(client, new PropagationLag(replica), doubted::add, clock);
        var _ = watch.review();
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void itIsFreshWhileShardOneAnswers() {
        assertThat(isEverStaleWithin(12_000)).isFalse();
    }

    @Test
    void itIsStaleOnceShardOneHasBeenOutOfReachForTwoSeconds() {
        shardOne = _ -> unavailable();

        assertThat(isEverStaleWithin(BORNE_MS)).isFalse();
        assertThat(isEverStaleWithin(100)).isTrue();
    }

    @Test
    void soItIsWhileOnlyACutOffNodeOfShardOneAnswers() {
        shardOne = asked -> asked.equals(Consistency.STALE_OK) ? accepted(0) : unavailable();

        assertThat(isEverStaleWithin(BORNE_MS + 100)).isTrue();
    }

    @Test
    void andAtOnceAfterItsProcessHasStoodStill() {
        assertThat(replica.isDecidingShardSilent(TimeUnit.SECONDS.toNanos(3) + Timing.SLACK_NS))
                .isTrue();
    }

    @Test
    void anAnswerThatWasHeldUpCountsFromWhenItWasAskedFor() {
        CompletableFuture<Object> late = new CompletableFuture<>();
        shardOne = _ -> late;
        assertThat(isEverStaleWithin(BORNE_MS + 900)).isTrue();

        late.complete(accepted(0).join());

        assertThat(replica.isDecidingShardSilent(nowNs)).isTrue();
    }

    @Test
    void aBatchThatIsOverdueFlagsOnlyItsHolders() {
        shardOne = _ -> accepted(7);

        assertThat(isEverStaleWithin(1000)).isFalse();
        assertThat(doubted).isEmpty();
        assertThat(isEverStaleWithin(11_000)).isFalse();
        assertThat(doubted).isNotEmpty();
    }

    @Test
    void itStaysFreshAndAsksNothingWhileAllOfShardOneIsDownWithItsNoticeClosed() {
        take(Notice.Kind.CLOSE);
        shardOne = _ -> {
            throw new AssertionError("shard 1 was asked");
        };

        assertThat(isEverStaleWithin(60_000)).isFalse();
    }

    @Test
    void theTwoSecondsBeginWhenTheNoticeOpens() {
        shardOne = _ -> unavailable();
        take(Notice.Kind.CLOSE);
        assertThat(isEverStaleWithin(60_000)).isFalse();

        take(Notice.Kind.OPEN);

        assertThat(isEverStaleWithin(BORNE_MS)).isFalse();
        assertThat(isEverStaleWithin(100)).isTrue();
    }

    private void take(Notice.Kind notice) {
        ledger.notices().take(new Carried(1, 1, 0, Version.CURRENT, 1, List.of(), List.of(), notice));
    }

    private boolean isEverStaleWithin(long milliseconds) {
        boolean isStale = false;
        for (int passed = 0; passed < milliseconds; passed += 100) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(100);
            replica.setCurrentAt(nowNs);
            isStale |= replica.isDecidingShardSilent(nowNs);
            var _ = watch.review();
        }
        return isStale;
    }

    private static CompletableFuture<?> accepted(long batch) {
        return CompletableFuture.completedFuture(
                new Seen<>(new PropagationStatus(0, 0, batch, List.of(), false), Token.empty("test", 2)));
    }

    private static CompletableFuture<?> unavailable() {
        return CompletableFuture.failedFuture(
                new ShortfallException(ShortfallException.Reason.UNAVAILABLE, "it did not answer"));
    }
}
