package org.shortfall.replica.queries;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryTurnsTest {
    private final QueryTurns turns = new QueryTurns();
    private final List<String> started = new ArrayList<>();

    @Test
    void aCallAboutAnotherAccountPassesAllButOneOfAQueue() {
        for (int call = 0; call < 20; call++) {
            ask("large");
        }
        ask("small");
        assertThat(started).containsExactly("large");
        turns.end();
        turns.end();
        assertThat(started).containsExactly("large", "large", "small");
    }

    @Test
    void theQueueIsBoundedAndEveryCallInItRuns() {
        for (int call = 0; call <= QueryTurns.MOST_WAITING; call++) {
            assertThat(ask("A" + call % 3)).isTrue();
        }
        assertThat(ask("one too many")).isFalse();
        for (int call = 0; call <= QueryTurns.MOST_WAITING; call++) {
            turns.end();
        }
        assertThat(started).hasSize(QueryTurns.MOST_WAITING + 1);
        assertThat(ask("next")).isTrue();
        assertThat(started).endsWith("next");
    }

    private boolean ask(String subject) {
        return turns.ask(subject, () -> started.add(subject));
    }
}
