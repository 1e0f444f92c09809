package org.shortfall.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.model.Grant.Knowledge;
import org.shortfall.storage.identities.IdentityStore;

/** A replica is out of touch for three seconds, in which another shard may have revoked a token. */
class ReturnTest {
    private static final long SECOND = 1_000_000_000;

    private final ReplicaState progress = new ReplicaState();
    private final PropagationLag lag = new PropagationLag(progress);

    @BeforeEach
    void catchUp() {
        progress.setLatest(
                new Ledger(1, _ -> {}, List.of(_ -> {}), new LedgerListener() {}, IdentityStore.temporary()));
        progress.setReadable(true);
        progress.setCurrentAt(0);
    }

    @Test
    void itVouchesForNoTokenUntilItHasAskedTheOtherShardsSinceItsReturn() {
        AtomicInteger calls = new AtomicInteger();
        lag.whenBack(calls::incrementAndGet);
        assertThat(inTouchAt(SECOND)).isEqualTo(Knowledge.CURRENT);
        Runnable askedBefore = lag.beginAsking();

        assertThat(inTouchAt(4 * SECOND)).isEqualTo(Knowledge.BEHIND);
        assertThat(calls).hasValue(1);
        askedBefore.run();
        assertThat(inTouchAt(4 * SECOND)).isEqualTo(Knowledge.BEHIND);
        lag.beginAsking().run();
        assertThat(inTouchAt(4 * SECOND)).isEqualTo(Knowledge.CURRENT);
    }

    @Test
    void anOnlyShardHasNobodyToAsk() {
        assertThat(inTouchAt(3 * SECOND)).isEqualTo(Knowledge.CURRENT);
    }

    private Knowledge inTouchAt(long nowNs) {
        progress.setCurrentAt(nowNs);
        return progress.grantOf("hash", nowNs).knowledge();
    }
}
