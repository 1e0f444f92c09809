package org.shortfall.replica.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The peer sends a beacon every 8 ms. Each is reported by the third member, and may come directly 2 ms later. */
class LinkHealthTest {
    private static final long MS = 1_000_000;

    private final LinkHealth link = new LinkHealth(0);
    private long serial = Long.MAX_VALUE - 5;
    private long nowNs;

    @Test
    void aDirectLinkThatIsSlowerThanTheWayRoundIsNotBroken() {
        pass(100, true);
        assertThat(link.isBroken()).isFalse();
    }

    @Test
    void aLinkThatWasCutMustWorkForAWhileBeforeItIsUsed() {
        pass(3, false);
        assertThat(link.isBroken()).isTrue();
        pass(100, false);
        pass(20, true);
        assertThat(link.isBroken()).isTrue();
        pass(10, true);
        assertThat(link.isBroken()).isFalse();
    }

    @Test
    void aCongestedLinkThatStillDeliversIsNotBroken() {
        for (int beacon = 0; beacon < 20; beacon++) {
            pass(1, false);
            link.onTraffic();
        }
        assertThat(link.isBroken()).isFalse();
    }

    @Test
    void aHiccupIsSoonForgiven() {
        pass(4, false);
        pass(4, true);
        assertThat(link.isBroken()).isFalse();
    }

    @Test
    void theDetourEndsWhenTheThirdMemberLosesThePeerToo() {
        pass(10, false);
        link.expire(nowNs + 300 * MS);
        assertThat(link.isBroken()).isFalse();
    }

    private void pass(int beacons, boolean comeDirectly) {
        for (int i = 0; i < beacons; i++) {
            nowNs += 8 * MS;
            link.onReport(++serial, nowNs);
            if (comeDirectly) {
                link.onBeacon(new Beacon(serial, 0, false, 0), nowNs + 2 * MS);
            }
        }
    }
}
