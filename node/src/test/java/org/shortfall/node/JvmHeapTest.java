package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class JvmHeapTest {
    @Test
    void onlyShenandoahIsRefused() {
        JvmHeap.requireMeasurable(List.of("G1 Young Generation", "ZGC Minor Cycles"));
        assertThatThrownBy(() -> JvmHeap.requireMeasurable(List.of("Shenandoah Pauses")))
                .hasMessageContaining("use G1");
    }
}
