package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;
import static org.shortfall.prices.Durations.SECOND;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.protocol.Epoch;

/** A node that has heard no other replica, and whose first witness to answer has a slow clock. */
class WitnessClockTest implements PriceDesk.Output {
    private final FakeShard clocks = new FakeShard(1);
    private final Map<Integer, WitnessClock> witnesses = new TreeMap<>();
    private final PriceDesk desk =
            new PriceDesk(new PriceDesk.Options(A, 3, 1), Runnable::run, clocks.site(A), () -> 0, this);

    @BeforeEach
    void startASlowWitness() {
        clocks.site(B).wallErrorNs = -5 * SECOND;
        clocks.time.every(MS, desk::tick);
        startWitnessAt(B);
        assertThat(desk.agreedClock().settledNs()).isEmpty();
    }

    @Test
    void theOtherSitesWitnessOutvotesIt() {
        startWitnessAt(C);
        assertThat(desk.agreedClock().settledNs()).hasValue(clocks.time.nowNs);
    }

    @Test
    void itCountsAgainOnceItIsCorrectedAndRestarted() {
        clocks.site(B).wallErrorNs = 0;
        startWitnessAt(B);
        assertThat(desk.agreedClock().settledNs()).hasValue(clocks.time.nowNs);
    }

    private void startWitnessAt(int site) {
        witnesses.put(3 + site, new WitnessClock(clocks.site(site)));
        clocks.time.runMs(3_000);
    }

    @Override
    public void propose(long term, Epoch epoch) {}

    @Override
    public void send(int member, byte[] message) {
        if (witnesses.containsKey(member)) {
            witnesses
                    .get(member)
                    .answer(message)
                    .ifPresent(pong -> clocks.time.after(MS, () -> desk.fromPeer(member, pong)));
        }
    }

    @Override
    public List<Integer> witnessesElsewhere() {
        return List.copyOf(witnesses.keySet());
    }
}
