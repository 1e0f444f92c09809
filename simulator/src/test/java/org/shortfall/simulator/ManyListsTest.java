package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.CataloguePart;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.protocol.service.StreamSink;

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

    @Test
    void theListOfAllDoubtsDoesNotWaitBehindAQuestionAboutThePast() {
        assertPassesAReplay(new Query.Doubts(10, 10, null));
    }

    @Test
    void anExportOfPositionsDoesNotWaitBehindAQuestionAboutThePast() {
        assertPassesAReplay(Query.Holdings.ALL);
    }

    private static void assertPassesAReplay(Query<?> query) {
        Scenario.play(1, s -> {
            Machine machine = s.simulation.machines.getFirst();
            machine.replayDelayNs = 1000 * Timeline.MS;
            List<String> answered = new ArrayList<>();

            machine.call(service -> {
                service.query(
                        new Query.ExportAt(1),
                        Gate.after(1),
                        Reply.of(_ -> answered.add("past"), _ -> answered.add("past")));
                service.query(query, Gate.after(1), Reply.of(_ -> answered.add("present"), _ -> {}));
            });
            s.run(500);

            assertThat(answered).containsExactly("present");
            machine.replayDelayNs = 0;
        });
    }

    /** A drop copy's fills wait for them. */
    @Test
    void theInstrumentsDoNotWaitBehindAnExport() {
        Scenario.play(1, s -> {
            Machine machine = s.simulation.machines.getFirst();
            machine.exportDelayNs = 1000 * Timeline.MS;
            List<CataloguePart> parts = new ArrayList<>();
            machine.call(service ->
                    service.query(new Query.InstrumentsPart(0), Gate.after(1), Reply.of(parts::add, _ -> {})));
            s.run(500);

            assertThat(parts).hasSize(1);
            machine.exportDelayNs = 0;
        });
    }

    @Test
    void theShortfallsAreNotListedAgainWhileASubscriberIsBusyWithTheLastList() {
        Scenario.play(1, s -> {
            Busy sink = new Busy();
            s.simulation
                    .machines
                    .getFirst()
                    .call(service -> service.subscribe(OptionalLong.empty(), Gate.after(1), sink));
            s.run(2000);
            assertThat(sink.lists).isOne();

            sink.isBusy = false;
            s.run(2000);
            assertThat(sink.lists).isEqualTo(2);
        });
    }

    private static final class Busy implements StreamSink {
        boolean isBusy;
        int lists;

        @Override
        public boolean wantsShortfalls() {
            return true;
        }

        @Override
        public boolean isBusyWithShortfalls() {
            return isBusy;
        }

        @Override
        public void onShortfalls(Tag tag, List<Answer> accounts, long agedAtNs) {
            lists++;
            isBusy = true;
        }

        @Override
        public void onList(Tag tag, List<Answer> accounts, List<Answer> doubtful, long agedAtNs) {}

        @Override
        public void onChanges(Tag tag, List<Answer> changes, List<Answer> flagged, long agedAtNs) {}

        @Override
        public void onHeartbeat(Tag tag, int priceAgeMs, List<Reason> staleReasons, long agedAtNs) {}

        @Override
        public void onGap(String reason) {}

        @Override
        public void onFailure(Failure failure) {}
    }
}
