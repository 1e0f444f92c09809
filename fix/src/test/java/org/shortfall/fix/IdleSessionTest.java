package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.PROMISED;
import static org.shortfall.fix.VenueRun.SESSION;

import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session with nothing to report. Time is simulated, as a machine that stalls would let its lease run out. */
class IdleSessionTest {
    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private final ModelTrades trades = new ModelTrades(time, ACCOUNTS);
    private final ModelVenue venue = new ModelVenue(time, SESSION, true);

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itFlagsNobodyUntilItsConnectionDies(boolean answersTestRequests) {
        if (!answersTestRequests) {
            venue.ignoreTestRequests();
        }
        logOnAndTrade();

        assertNeverFlagged();

        venue.cut(false);
        assertThat(time.passUntil(this::isFlagged, PROMISED)).isTrue();
    }

    @Test
    void itsLogoutFlagsNobody() {
        logOnAndTrade();

        venue.logOut();

        assertNeverFlagged();
    }

    @Test
    void aSecondLogonDoesNotDisplaceIt() {
        ModelVenue rival = new ModelVenue(time, SESSION, true);

        rival.beginLogon(logOnAndTrade(), true);

        assertNeverFlagged();
        assertThat(rival.isLoggedOn()).isFalse();
        assertThat(venue.isLoggedOn()).isTrue();
    }

    private SimulatedNode logOnAndTrade() {
        SimulatedNode node = cluster.logOn(venue, "a1");
        venue.send(trades.next(), false);
        return node;
    }

    private void assertNeverFlagged() {
        assertThat(time.passUntil(this::isFlagged, Duration.ofSeconds(30))).isFalse();
    }

    private boolean isFlagged() {
        return !cluster.otherFlags(trades).isEmpty();
    }
}
