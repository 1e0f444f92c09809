package org.shortfall.replica.queries;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryTurnsTest {
    private final QueryTurns turns = new QueryTurns(1);
    private final List<String> started = new ArrayList<>();
    private final List<String> refused = new ArrayList<>();

    @Test
    void aCallAboutAnotherAccountPassesAllButOneOfAQueue() {
        for (int call = 0; call < 20; call++) {
            ask("large");
        }
        ask("small");
        assertThat(started).containsExactly("large");
        turns.end("large");
        turns.end("large");
        assertThat(started).containsExactly("large", "large", "small");
    }

    @Test
    void theQueueIsBoundedAndEveryCallInItRuns() {
        for (int call = 0; call <= QueryTurns.MOST_WAITING; call++) {
            assertThat(ask("A" + call % 3)).isTrue();
        }
        assertThat(ask("one too many")).isFalse();
        for (int call = 0; call <= QueryTurns.MOST_WAITING; call++) {
            turns.end(started.getLast());
        }
        assertThat(started).hasSize(QueryTurns.MOST_WAITING + 1);
        assertThat(ask("next")).isTrue();
        assertThat(started).endsWith("next");
    }

    @Test
    void aFloodAboutOneSubjectGetsOnlyItsOwnCallsRefused() {
        for (int call = 0; call <= QueryTurns.MOST_WAITING; call++) {
            assertThat(ask("large")).isTrue();
        }

        assertThat(ask("large")).isFalse();
        assertThat(ask("small")).isTrue();
        assertThat(refused).containsExactly("large", "large");
        for (int call = 0; call <= QueryTurns.MOST_WAITING; call++) {
            turns.end(started.getLast());
        }
        assertThat(started).hasSize(QueryTurns.MOST_WAITING + 1).containsOnlyOnce("small");
    }

    @Test
    void subjectsRunSideBySideButEachOneCallAtATime() {
        QueryTurns two = new QueryTurns(2);
        List.of("A", "A", "B", "C")
                .forEach(subject -> two.ask(subject, () -> started.add(subject), () -> refused.add(subject)));
        assertThat(started).containsExactly("A", "B");

        two.end("B");
        assertThat(started).containsExactly("A", "B", "C");

        two.end("A");
        assertThat(started).containsExactly("A", "B", "C", "A");
    }

    private boolean ask(String subject) {
        int before = refused.size();
        turns.ask(subject, () -> started.add(subject), () -> refused.add(subject));
        return refused.lastIndexOf(subject) < before;
    }
}
