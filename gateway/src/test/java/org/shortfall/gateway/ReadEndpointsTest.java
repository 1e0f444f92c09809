package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadEndpointsTest {
    @Test
    void replaysThatTakeAllTheirTurnsLeaveExportsTheirOwn() {
        ReadEndpoints reads = new ReadEndpoints(null, 1);
        for (int turn = 0; turn < ReadEndpoints.MAX_COSTLY_CALLS; turn++) {
            assertThat(reads.costly(CompletableFuture::new)).isNotDone();
        }
        assertThatThrownBy(() -> reads.costly(CompletableFuture::new)).hasMessageContaining("about the past");

        for (int turn = 0; turn < ReadEndpoints.MAX_COSTLY_CALLS; turn++) {
            assertThat(reads.exporting(CompletableFuture::new)).isNotDone();
        }
        assertThatThrownBy(() -> reads.exporting(CompletableFuture::new)).hasMessageContaining("4 exports");
    }
}
