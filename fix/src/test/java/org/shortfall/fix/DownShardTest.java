package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.SESSION;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DownShardTest {
    @Test
    void aFillForItHoldsUpNoLaterReport() {
        assertThat(holdsUpTheSession("150=F|")).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "No later report is read until the bust's trade has been looked up",
            withExceptions = AssertionError.class)
    void norDoesABust() {
        assertThat(holdsUpTheSession("150=H|19=E0|")).isFalse();
    }

    private static boolean holdsUpTheSession(String event) {
        Timeline time = new Timeline(1);
        try (SimulatedCluster cluster = new SimulatedCluster(time)) {
            cluster.declare(SESSION);
            ModelVenue venue = new ModelVenue(time, SESSION, true);
            SimulatedNode node = cluster.logOn(venue, "a1");
            cluster.shardOf(ACCOUNTS.getLast()).goDown();
            String body = "37=O1|17=E1|%s1=%s|54=1|32=1|31=50|55=ELM|60=%s|"
                    .formatted(event, ACCOUNTS.getLast(), ModelTrades.TIME.format(time.now()));
            venue.send(new ModelTrades.Report("8", body), false);
            time.pass(Duration.ofSeconds(5));
            return node.hasWaitedForADownShard;
        }
    }
}
