package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.Input;

/** Books one account's reports in real ledgers, on simulated time. A report is a purchase of 10 ELM at 50 unless it says otherwise. */
abstract class SimulatedReports {
    static final String ACCOUNT = VenueRun.ACCOUNTS.getFirst();

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private final String usual =
            "35=8|37=O|150=F|55=ELM|54=1|32=10|31=50|1=" + ACCOUNT + "|60=" + ModelTrades.TIME.format(time.now());
    private Booker booker;

    @AfterEach
    void close() {
        cluster.close();
    }

    void define(Input... inputs) {
        cluster.shards.forEach(shard -> Stream.of(inputs).forEach(shard::save));
    }

    void start(FixSession session) {
        cluster.declare(session);
        SimulatedNode node = cluster.start("a1", session, new SimulatedNode.Disk(session));
        booker = new Booker(session, node.client(), new ClusterDirectory(node.client(), 1));
    }

    /** Returns the result of the last. */
    Result book(String... reports) {
        if (booker == null) {
            start(VenueRun.SESSION);
        }
        return Stream.of(reports)
                .map(fields -> booker.book(List.of(Texts.message(usual, fields)))
                        .join()
                        .getFirst()
                        .result())
                .toList()
                .getLast();
    }

    Map<String, Long> figures() {
        return cluster.shardOf(ACCOUNT).figures(ACCOUNT);
    }

    LedgerShard shard() {
        return cluster.shardOf(ACCOUNT);
    }

    void assertFlagged(boolean isFlagged) {
        time.pass(VenueRun.PROMISED);
        assertThat(shard().margin(ACCOUNT).incomplete())
                .as("%s", shard().margin(ACCOUNT).reasons())
                .isEqualTo(isFlagged);
    }
}
