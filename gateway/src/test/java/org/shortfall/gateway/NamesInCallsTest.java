package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("network")
class NamesInCallsTest {
    private static final String PUT = "ELM710116P00040000";

    private final Instant now = Instant.now();
    private HttpCluster cluster;

    @Test
    void aCallMeansWhatItsNamesMeantAtItsOwnTime(@TempDir Path folder) throws Exception {
        try (HttpCluster started = new HttpCluster(folder, 2, false)) {
            cluster = started;
            aCorrectionAndAStatementUseTheStrikesOfTheirDay();
            aMergedStocksPriceDoesNotStressItsBuyer();
            everyShardTakesTheLaterPriceOfTwoJoinedNames();
        }
    }

    private void aCorrectionAndAStatementUseTheStrikesOfTheirDay() throws Exception {
        stock("ELM", 100, 9);
        for (int strike : new int[] {40, 80}) {
            post(
                    "instruments",
                    "{'instrument':'ELM-P%1$d','kind':'put','price':'1','underlying':'ELM','strike':'%1$d','expiry':'2071-01-16'}"
                            .formatted(strike));
        }
        post("accounts", "{'account':'A'}");
        String trade = "{'source':'venue','trade_date':'" + ago(4).substring(0, 10)
                + "','account':'A','side':'buy','price':'1',";
        post("executions", trade + "'exec_id':'E1','instrument':'ELM-P40','quantity':5,'time':'" + ago(4) + "'}");
        post(
                "splits",
                "{'source':'actions','sequence':1,'instrument':'ELM','new_shares':2,'old_shares':1,'effective':'"
                        + ago(2) + "'}");

        post(
                "execution-corrections",
                trade + "'exec_id':'E2','ref_exec_id':'E1','instrument':'" + PUT + "','quantity':5,'time':'" + ago(1)
                        + "'}");

        assertThat(cluster.get("a1", "/v1/export/positions")
                        .ok()
                        .get("positions")
                        .findValuesAsText("instrument"))
                .containsExactly("ELM-P40");
        String statement =
                "{'positions':[{'account':'A','instrument':'" + PUT + "','quantity':5}],'as_of':'" + ago(3) + "'}";
        assertThat(cluster.post("a1", "/v1/reconcile", statement).ok().get("breaks"))
                .isEmpty();
    }

    private void aMergedStocksPriceDoesNotStressItsBuyer() throws Exception {
        stock("TGT", 80, 9);
        stock("BUY", 80, 9);
        post("symbol-changes", "{'instrument':'TGT','new_symbol':'BUY','type':'merger'}");

        cluster.post("a1", "/v1/stress", "{'prices':[{'instrument':'TGT','price':'1'}]}")
                .isError(400, "TGT has been merged into BUY");
    }

    private void everyShardTakesTheLaterPriceOfTwoJoinedNames() throws Exception {
        stock("OLD", 100, 9);
        stock("NEW", 92, 8);
        post("symbol-changes", "{'instrument':'OLD','new_symbol':'NEW','type':'rename'}");

        for (String account : new String[] {"UNDER", "THIN", "SAFE", "BEAR"}) {
            post("accounts", "{'account':'" + account + "'}");
            post("positions", "{'account':'" + account + "','instrument':'OLD','quantity':1}");
            assertThat(cluster.get("a1", "/v1/accounts/" + account).ok().findValuesAsText("equity"))
                    .containsOnly("92.00");
        }
        assertThat(cluster.get("a1", "/v1/export").ok().get("accounts").findValuesAsText("shard"))
                .contains("1", "2");
    }

    private void stock(String name, int price, int daysAgo) throws Exception {
        post(
                "instruments",
                "{'instrument':'%s','kind':'stock','price':'%d','feed':'manual','stated_at':'%s'}"
                        .formatted(name, price, ago(daysAgo)));
    }

    private String ago(int days) {
        return now.minus(Duration.ofDays(days)).toString();
    }

    private void post(String what, String row) throws Exception {
        assertThat(cluster.post("a1", "/v1/" + what, "[" + row + "]").ok().findValuesAsText("status"))
                .containsOnly("saved");
    }
}
