package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Version;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Receipt;
import org.shortfall.protocol.service.Reply;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.replica.ReplicaSettings;
import org.shortfall.replica.peers.OldPeerException;
import org.shortfall.replica.peers.Topic;

class QuietUpgradeTest {
    private final Timeline timeline = new Timeline(1);
    private final List<Machine> machines = new ArrayList<>();
    private final Network network = new Network(timeline, 3, machines);

    QuietUpgradeTest() {
        for (int site = 0; site < 3; site++) {
            machines.add(new Machine(site, timeline, network, ReplicaSettings.SNAPSHOT_EVERY_BYTES, true));
        }
    }

    @Test
    void aShardWithNoFeedAndNoTradeTakesTheVersionThatItsLastNodeBrings() {
        startWithPeersReporting(7);
        assertThat(versions()).containsExactly(7, 7, 7);

        peersReport(Version.CURRENT.number());
        timeline.run(2 * SECOND);

        assertThat(versions()).hasSize(3).containsOnly(Version.CURRENT.number());
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void aNodeStopsBesideAMemberOfAnOlderRelease(int version) {
        assertThatThrownBy(() -> startWithPeersReporting(version))
                .isInstanceOf(OldPeerException.class)
                .hasMessageContainingAll("follows version " + version, "--upgrade");
    }

    @Test
    void aNodeThatIsStartedFromAnOldBuildDoesNotStopAShardThatHasPassedIt() {
        startWithPeersReporting(Version.CURRENT.number());

        peersReport(6);
        timeline.run(2 * SECOND);

        assertThat(machines).allMatch(Machine::isServing);
    }

    @Test
    void aShardThatWasOpenedWithUpgradeServesOnlyOnceVersion8IsActive() {
        startWithPeersReporting(7);
        assertThat(define("BEFORE")).isInstanceOf(Receipt.class);

        restartUpgraded();
        assertThat(machines).noneMatch(Machine::isServing);
        assertThat(define("DURING")).asString().contains("UNAVAILABLE", "until its upgrade has ended");
        assertThat(list()).asString().contains("older release");

        peersReport(Version.CURRENT.number());
        timeline.run(2 * SECOND);
        assertThat(machines).allMatch(Machine::isServing);
        assertThat(define("AFTER")).isInstanceOf(Receipt.class);
        assertThat(list()).isInstanceOf(Listing.class).asString().doesNotContain("older release");
    }

    private void restartUpgraded() {
        machines.forEach(Machine::kill);
        machines.forEach(Machine::markUpgraded);
        machines.forEach(Machine::start);
        timeline.run(5 * SECOND);
    }

    private void startWithPeersReporting(int version) {
        peersReport(version);
        machines.forEach(Machine::start);
        timeline.run(5 * SECOND);
    }

    private void peersReport(int version) {
        byte topic = Topic.VERSION.wrap(new byte[0]).getFirst()[0];
        machines.forEach(machine -> network.corruptTo(
                machine.site, message -> message[0] == topic ? new byte[] {topic, (byte) version} : message));
    }

    private Object define(String stock) {
        Records body = new Records(stock.hashCode(), List.of(Instrument.stock(stock, Decimals.ONE)));
        return this.<Receipt>outcomeOf((service, reply) -> service.submit(body, false, reply));
    }

    private Object list() {
        return this.<Listing>outcomeOf((service, reply) -> service.query(new Query.Export(), Gate.CONFIRMED, reply));
    }

    /** The result or the failure of a call. */
    private <T> Object outcomeOf(BiConsumer<ShardService, Reply<T>> call) {
        List<Object> outcomes = new ArrayList<>();
        machines.getFirst().call(service -> call.accept(service, Reply.of(outcomes::add, outcomes::add)));
        timeline.run(SECOND);
        return outcomes.getFirst();
    }

    private List<Integer> versions() {
        List<Integer> versions = new ArrayList<>();
        machines.forEach(machine -> machine.status(
                status -> versions.add(status.gauges().get("rules_version").intValue())));
        timeline.run(SECOND / 10);
        return versions;
    }
}
