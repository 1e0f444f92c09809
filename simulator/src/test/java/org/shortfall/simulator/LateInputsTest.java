package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.MS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Reply;

/** Prices pass fills that wait, so answers must say so once a live fill has waited for a second, wherever it waits. */
class LateInputsTest {
    private static final int CAPACITY_PER_MS = 20;

    @Test
    void everySiteIsStaleWhileLiveFillsWaitInTheLeadersQueue() {
        play(s -> {
            Venue burst = venue(s, s.c).send(40_000, 200 * CAPACITY_PER_MS);
            s.run(900);
            assertEverySiteSays(s);
            s.run(400);
            assertEverySiteSays(s, Reason.Cause.FILLS_WAITING);

            s.simulation.await("the burst", () -> burst.answeredFills() == 40_000);
            s.run(400);
            assertEverySiteSays(s);
        });
    }

    @Test
    void andWhileTheyWaitOnAFollowersNarrowLinkToTheLeader() {
        play(s -> {
            s.simulation.machines.forEach(machine -> machine.inputCostNs = 0);
            s.network.setRate(s.b.site, s.a.site, 200);
            Venue burst = venue(s, s.b).send(40_000, 200 * CAPACITY_PER_MS);
            s.run(1300);
            assertThat(burst.answeredFills()).isLessThan(40_000);
            assertThat(causesAt(s, s.a)).containsExactly(Reason.Cause.FILLS_WAITING);
            assertThat(causesAt(s, s.c)).containsExactly(Reason.Cause.FILLS_WAITING);
        });
    }

    /** A FIX gateway is such a sender too. */
    @Test
    void andWhileTheyWaitInTheSendersOwnQueue() {
        play(s -> {
            int capacityPerMs = 5 * CAPACITY_PER_MS;
            s.simulation.machines.forEach(machine -> machine.inputCostNs = MS / capacityPerMs);
            Venue flood = venue(s, s.b).datingFillsWhenDue().send(300_000, 3 * capacityPerMs);
            s.run(2200);
            assertThat(flood.longestWaitNs).as("the wait within the cluster").isLessThan(900 * MS);
            assertEverySiteSays(s, Reason.Cause.FILLS_WAITING);

            s.simulation.await("the flood", () -> flood.answeredFills() == 300_000);
            s.run(1400);
            assertEverySiteSays(s);
        });
    }

    @Test
    void aLoadOfHistoryMakesNothingStaleHoweverLongItWaits() {
        play(s -> {
            Venue load = venue(s, s.b).lateBy(60_000).datingFillsWhenDue().send(60_000, 10 * CAPACITY_PER_MS);
            // These ledgers are so slow that the first admission window holds up an epoch.
            s.run(900);
            s.judge.startCounting();
            s.simulation.await("the load", () -> load.answeredFills() == 60_000);

            assertThat(load.longestWaitNs).isGreaterThan(1500 * MS);
            assertThat(s.judge.staleAnswers).isZero();
        });
    }

    @Test
    void aFollowerThatIsSlowToSeeItsFillsInTheJournalMakesNoOtherSiteStale() {
        play(s -> {
            s.clientsUse(s.a, s.c);
            s.run(700);
            s.judge.startCounting();
            s.network.throttleTo(s.b.site, 1);
            Venue venue = venue(s, s.b).send(1000, 10);
            venue.mayFail();
            s.run(1900);

            assertThat(venue.answeredFills()).isZero();
            assertThat(s.judge.staleAnswers).isZero();
            s.network.throttleTo(s.b.site, Network.USUAL_BYTES_PER_MS);
            s.restart(s.b, () -> {});
        });
    }

    private static void play(Consumer<Scenario> script) {
        Scenario.playAtFullSize(s -> {
            s.simulation.machines.forEach(machine -> machine.inputCostNs = MS / CAPACITY_PER_MS);
            s.run(300);
            script.accept(s);
        });
    }

    private static Venue venue(Scenario s, Machine site) {
        return new Venue(1, site, s.simulation.timeline);
    }

    private static void assertEverySiteSays(Scenario s, Reason.Cause... causes) {
        s.simulation.machines.forEach(site -> assertThat(causesAt(s, site)).containsExactly(causes));
    }

    private static List<Reason.Cause> causesAt(Scenario s, Machine site) {
        String account = Firm.account(1);
        List<List<Reason>> answers = new ArrayList<>();
        site.call(service -> service.read(
                AccountRefs.named(List.of(account)),
                Gate.after(0),
                Reply.of(rows -> answers.add(rows.answer(0, account).reasons()), failure -> {
                    throw new AssertionError(failure);
                })));
        s.simulation.await("an answer", () -> !answers.isEmpty());
        return answers.getFirst().stream()
                .filter(reason -> reason.flag() == Reason.Flag.STALE)
                .map(Reason::cause)
                .toList();
    }
}
