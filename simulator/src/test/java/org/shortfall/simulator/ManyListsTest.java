package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;

class ManyListsTest {
    /** Each holds every account in shortfall until it is answered, so a slow answer must put off the next list. */
    @Test
    void listsThatAreAskedForTogetherAreCollectedInTurn() {
        Scenario.play(1, s -> {
            Machine machine = s.simulation.machines.getFirst();
            machine.queryDelayNs = 10 * Timeline.MS;
            List<Tag> tags = new ArrayList<>();

            machine.call(service -> {
                for (int list = 0; list < 60; list++) {
                    service.query(
                            new Query.Shortfalls(1),
                            Gate.after(1),
                            Reply.of(listing -> tags.add(listing.tag()), _ -> {}));
                }
            });
            s.run(2000);

            assertThat(tags).hasSize(60);
            assertThat(tags.getLast().timeNs() - tags.getFirst().timeNs()).isGreaterThan(400 * Timeline.MS);
            machine.queryDelayNs = 0;
        });
    }
}
