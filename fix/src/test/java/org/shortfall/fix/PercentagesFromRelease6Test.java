package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.TradeColumns;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.Input;
import org.shortfall.model.Version;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;

/** A node of shard 1 books a commission in percent in shard 2, which is upgraded first. The price is corrected once both are. */
class PercentagesFromRelease6Test {
    private static final String CHARGED = "17=1|12=0.02|13=2";

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time, Version.V6);
    private final LedgerShard second = cluster.shards.getLast();
    private final String account = VenueRun.ACCOUNTS.stream()
            .filter(each -> cluster.shardOf(each).equals(second))
            .findFirst()
            .orElseThrow();
    private final ShortfallClient upgraded = cluster.start(
                    "a1", VenueRun.SESSION, new SimulatedNode.Disk(VenueRun.SESSION))
            .client();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aCorrectedPriceFlagsOneThatCameBeforeThatShardsUpgrade() {
        book(release6(), CHARGED);
        upgrade(second);
        assertThatACorrectedPriceFlags();
    }

    @Test
    void andOneThatAnUpgradedNodeSent() {
        upgrade(second);
        book(upgraded, CHARGED);
        assertThatACorrectedPriceFlags();
    }

    private void assertThatACorrectedPriceFlags() {
        upgrade(cluster.shards.getFirst());
        boolean wasFlagged = second.margin(account).incomplete();
        book(upgraded, "17=C|150=G|19=1|31=51");
        // The commission is still 10, and not 10.20.
        if (wasFlagged || second.figures(account).get(LedgerShard.CASH) != -520L) {
            throw new IllegalStateException("not booked as expected: " + second.figures(account));
        }
        time.pass(VenueRun.PROMISED);
        assertThat(second.margin(account).reasons()).isNotEmpty();
    }

    /** A simulated shard dates its upgrade by its latest epoch. */
    private void upgrade(LedgerShard shard) {
        time.pass(Duration.ofSeconds(1));
        shard.apply(Epoch.of(time.nowNs(), Marks.NONE));
        shard.upgrade();
    }

    /** It leaves out the fields that version 7 added. */
    private ShortfallClient release6() {
        return (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ShortfallClient.class}, (_, method, args) -> {
                    if (method.getName().equals("submitAll") && !(args[0] instanceof TradeColumns)) {
                        List<Input> inputs = ((List<?>) args[0])
                                .stream().map(Input.class::cast).toList();
                        args[0] = inputs.isEmpty()
                                ? inputs
                                : new Records(1, inputs).asIn(Version.V6).inputs();
                    }
                    return method.invoke(upgraded, args);
                });
    }

    private void book(ShortfallClient node, String fields) {
        time.pass(Duration.ofMillis(10));
        String usual =
                "35=8|37=O|150=F|55=ELM|54=1|32=10|31=50|1=" + account + "|60=" + ModelTrades.TIME.format(time.now());
        new Booker(VenueRun.SESSION, node, new ClusterDirectory(node, 1))
                .book(List.of(Texts.message(usual, fields)))
                .join();
    }
}
