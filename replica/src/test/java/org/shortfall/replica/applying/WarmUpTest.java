package org.shortfall.replica.applying;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.model.Clock;
import org.shortfall.prices.PriceDesk;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Watermark;
import org.shortfall.replica.ReplicaState;
import org.shortfall.storage.identities.IdentityStore;

/** A replica has caught up, and a feed is live but never fresh there. */
class WarmUpTest implements Clock {
    private static final long STEP_NS = 100_000_000;

    private final IdentityStore store = IdentityStore.temporary();
    private final ReplicaState progress = new ReplicaState();
    private long nowNs = 1_000 * STEP_NS;
    private WarmUp warmUp;

    @BeforeEach
    void catchUp() {
        progress.setLatest(new Ledger(1, _ -> {}, List.of(_ -> {}), new LedgerListener() {}, store));
        progress.setReadable(true);
        PriceDesk desk = new PriceDesk(new PriceDesk.Options(0, 3, 1), _ -> {}, this, () -> 0, null);
        warmUp = new WarmUp(desk.freshness(), progress, this);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void shortStallsDoNotBeginItsTenSecondsAgain() {
        run(60, true);
        run(10, false);
        assertThat(progress.isWarm()).isFalse();

        run(60, true);

        assertThat(progress.isWarm()).isTrue();
    }

    @Test
    void aLongAbsenceDoesNotUseThemUp() {
        run(10, true);
        run(200, false);
        run(10, true);

        assertThat(progress.isWarm()).isFalse();
    }

    private void run(int steps, boolean isInTouch) {
        for (int step = 0; step < steps; step++) {
            nowNs += STEP_NS;
            if (isInTouch) {
                progress.setCurrentAt(nowNs);
            }
            Watermark late = new Watermark(1, nowNs - 4 * STEP_NS, nowNs, 0);
            warmUp.onEpoch(new Epoch(nowNs, 0, 0, Epoch.KEEP_DATES, Marks.NONE, List.of(late)));
            warmUp.review(nowNs);
        }
    }

    @Override
    public long monotonicNs() {
        return nowNs;
    }

    @Override
    public long wallNs() {
        return nowNs;
    }
}
