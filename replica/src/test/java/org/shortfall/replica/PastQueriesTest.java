package org.shortfall.replica;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.shortfall.model.InvalidInputException;

class PastQueriesTest {
    @Test
    void aReplayThatCouldExhaustTheHeapIsRefused() {
        long heapBytes = 3584L << 20;
        PastQueries.requireRoom(60_000, heapBytes);
        assertThatThrownBy(() -> PastQueries.requireRoom(1_200_000, heapBytes))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("recompute");
    }
}
