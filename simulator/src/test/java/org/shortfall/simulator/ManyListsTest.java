package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Tag;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;

class ManyListsTest {
    /** Each holds every account in shortfall until it is answered, so lists that are all of one position were all held at once. */
    @Test
    void listsThatAreAskedForTogetherAreCollectedInTurn() {
        Scenario.play(1, s -> {
            Machine machine = s.simulation.machines.getFirst();
            List<Tag> tags = new ArrayList<>();

            machine.call(service -> {
                for (int list = 0; list < 60; list++) {
                    service.query(
                            new Query.Shortfalls(1),
                            Gate.after(1),
                            Reply.of(listing -> tags.add(listing.tag()), _ -> {}));
                }
                service.submit(new Records(100, List.of(new CloseSource("other"))), false, Reply.of(_ -> {}, _ -> {}));
            });
            s.run(2000);

            assertThat(tags).hasSize(60);
            assertThat(Set.copyOf(tags)).hasSizeGreaterThan(1);
        });
    }
}
