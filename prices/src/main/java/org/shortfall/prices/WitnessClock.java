package org.shortfall.prices;

import java.util.Optional;
import org.shortfall.model.Clock;
import org.shortfall.prices.PeerMessage.Ping;
import org.shortfall.prices.PeerMessage.Pong;

/** Answers the pings of a replica that has no other replica to compare its clock with. */
public final class WitnessClock {
    private final Clock clock;
    private final long boot;

    public WitnessClock(Clock clock) {
        this.clock = clock;
        boot = clock.wallNs();
    }

    /** Empty for any message but a ping. */
    public Optional<byte[]> answer(byte[] message) {
        if (!(PeerMessage.decode(message) instanceof Ping ping)) {
            return Optional.empty();
        }
        long nowNs = clock.monotonicNs();
        long offsetNs = clock.wallNs() - nowNs;
        return Optional.of(new Pong(boot, ping, nowNs, offsetNs, offsetNs, 0).encode());
    }
}
