package org.shortfall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallerMemoryTest {
    private final CallerMemory memory = new CallerMemory(100);
    private final List<String> cutOff = new ArrayList<>();

    @Test
    void theCallerThatHoldsMostLosesItsLargestConnection() {
        CallerMemory.Share loader = open("loader", "one", 40);
        open("viewer", "small", 25);
        CallerMemory.Share large = open("viewer", "large", 30);

        assertThat(loader.hold(6)).isTrue();
        assertThat(loader.hold(6)).isTrue();
        assertThat(cutOff).containsExactly("large");
        assertThat(large.hold(1)).isFalse();
    }

    @Test
    void callsThatOutliveTheirConnectionCountAgainstTheirCallerAlone() {
        CallerMemory.Share gone = open("viewer", "gone", 90);
        gone.onClosed();
        open("loader", "one", 20);
        open("viewer", "back", 1);
        assertThat(cutOff).containsExactly("back");

        gone.end();
        open("viewer", "later", 70);
        assertThat(cutOff).containsExactly("back");
    }

    private CallerMemory.Share open(String caller, String name, long bytes) {
        CallerMemory.Share share = memory.open(() -> cutOff.add(name));
        share.belongTo(caller);
        share.hold(bytes);
        return share;
    }
}
