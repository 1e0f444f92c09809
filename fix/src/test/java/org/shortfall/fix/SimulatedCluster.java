package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;

import java.math.BigDecimal;
import java.util.List;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Account;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Method;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;

/** Two real ledgers on simulated time, with the model's instruments and accounts, and these FIX sessions declared. */
final class SimulatedCluster implements AutoCloseable {
    final List<LedgerShard> shards;
    private final Timeline time;
    private ClusterConfig config = VenueRun.CLUSTER;

    SimulatedCluster(Timeline time) {
        this(time, Version.CURRENT);
    }

    SimulatedCluster(Timeline time, Version version) {
        this.time = time;
        shards = List.of(new LedgerShard(1, time, version), new LedgerShard(2, time, version));
        shards.forEach(shard -> ModelTrades.INSTRUMENTS.forEach(shard::save));
        ACCOUNTS.forEach(account -> shardOf(account).save(new Account(account, Method.RULES, BigDecimal.ZERO)));
    }

    void declare(FixSession session) {
        config = config.withFixSession(session);
        declareAll();
    }

    /** A node declares its sessions again under each new version. */
    void upgrade() {
        shards.forEach(LedgerShard::upgrade);
        declareAll();
    }

    private void declareAll() {
        shards.forEach(shard -> shard.save(config.sessionDeclarations().asIn(shard.version())));
    }

    SimulatedNode start(String node, FixSession session, SimulatedNode.Disk disk) {
        return new SimulatedNode(config.node(node), disk, session, config, shards, time);
    }

    /** The venue sends its Logon to a node that has just started with an empty disk. */
    SimulatedNode beginLogon(ModelVenue venue, String name) {
        SimulatedNode node = start(name, venue.session, new SimulatedNode.Disk(venue.session));
        venue.beginLogon(node, false);
        return node;
    }

    SimulatedNode logOn(ModelVenue venue, String name) {
        SimulatedNode node = beginLogon(venue, name);
        assertThat(venue.awaitLogon()).isTrue();
        return node;
    }

    void dismiss(String gap) {
        shards.forEach(shard -> shard.save(new GapDismissal(gap, "ann", "reconciled")));
    }

    LedgerShard shardOf(String account) {
        return shards.get(config.shardOf(account) - 1);
    }

    /** The account's flags, other than those of the trades whose corrections the venue has really left unordered. */
    List<Reason> otherFlags(String account, VenueTrades trades) {
        return shardOf(account).margin(account).reasons().stream()
                .filter(reason -> trades.unorderedTrades()
                        .noneMatch(trade -> reason.input().startsWith("the corrections of execution " + trade + " ")))
                .toList();
    }

    List<Reason> otherFlags(VenueTrades trades) {
        return ACCOUNTS.stream()
                .flatMap(account -> otherFlags(account, trades).stream())
                .toList();
    }

    void assertFlagged() {
        assertThat(ACCOUNTS)
                .allMatch(account -> shardOf(account).margin(account).reasons().stream()
                        .anyMatch(reason -> reason.input().startsWith("gap ")));
    }

    void assertExactUnlessFlagged(VenueTrades trades) {
        for (String account : ACCOUNTS) {
            if (!shardOf(account).margin(account).incomplete()) {
                assertThat(shardOf(account).figures(account))
                        .as("unflagged figures of " + account)
                        .isEqualTo(trades.figures(account));
            }
        }
    }

    @Override
    public void close() {
        shards.forEach(LedgerShard::close);
    }
}
