package org.shortfall.replica.peers;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.shortfall.consensus.Settings;
import org.shortfall.model.Clock;
import org.shortfall.replica.Environment;
import org.shortfall.replica.Stages;
import org.shortfall.replica.index.IndexHost;

/** Takes the fill index's effects to the sequencer's thread, where the environment may be called. */
public record IndexLinks(
        int self, Stages stages, Environment environment, BooleanSupplier fetchesOriginals, Clock clock)
        implements IndexHost {
    @Override
    public List<Integer> peers() {
        return IntStream.range(0, Settings.VOTERS)
                .filter(member -> member != self)
                .boxed()
                .toList();
    }

    @Override
    public void send(int peer, byte[] message) {
        stages.sequencer().execute(() -> environment.send(peer, Topic.FILL_INDEX.wrap(message), false));
    }

    @Override
    public void after(long delayNs, Runnable task) {
        stages.sequencer()
                .execute(() -> environment.after(delayNs, () -> stages.index().execute(task)));
    }

    @Override
    public boolean isCaughtUp() {
        return fetchesOriginals.getAsBoolean();
    }

    @Override
    public long monotonicNs() {
        return clock.monotonicNs();
    }

    @Override
    public void log(String event) {
        stages.sequencer().execute(() -> environment.log(event));
    }
}
