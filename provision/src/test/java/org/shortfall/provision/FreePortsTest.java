package org.shortfall.provision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("network")
class FreePortsTest {
    @Test
    void aProcessMayTakeMoreBlocksThanAMachineHasAndHoldsItsLatest() {
        List<Integer> bases =
                Stream.generate(Topologies::freeBasePort).limit(250).toList();

        assertThat(bases.stream().gather(Gatherers.windowSliding(12)))
                .allSatisfy(latest -> assertThat(latest).doesNotHaveDuplicates());
    }
}
