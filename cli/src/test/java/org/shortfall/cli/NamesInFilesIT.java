package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("network")
class NamesInFilesIT {
    private static final String PUT = "ELM710116P00040000";

    private final Instant now = Instant.now();

    @TempDir
    Path scratch;

    @Test
    void aFileMeansWhatItsNamesMeantAtItsOwnTime() throws Exception {
        try (UpCluster cluster = new UpCluster(scratch, 1)) {
            cluster.up();
            aMergedStockIsNotItsBuyer(cluster);
            anOsiSymbolFindsTheOptionOfItsDay(cluster);
        }
    }

    private void aMergedStockIsNotItsBuyer(UpCluster cluster) throws Exception {
        cluster.output("load", "instruments", file("instrument,kind,price", "TGT,stock,40", "BUY,stock,80"));
        cluster.output("load", "prices", file("instrument,price,time", "TGT,40," + ago(6), "BUY,80," + ago(6)));
        cluster.output(
                "load",
                "splits",
                file("source,sequence,instrument,new_shares,old_shares,effective", "actions,1,TGT,1,2," + ago(2)));
        cluster.output(
                "load", "symbol-changes", file("instrument,new_symbol,type,effective", "TGT,BUY,merger," + ago(2)));
        cluster.output("load", "accounts", file("account,cash", "A,0"), "--as-of", ago(6));

        cluster.output(
                "load",
                "positions",
                file("account,instrument,quantity", "A,TGT,100", "A,BUY,100"),
                "--as-of",
                ago(6),
                "--complete");
        Shell.Result statement = cluster.run(
                "reconcile",
                file("account,instrument,quantity", "A,TGT,300"),
                "--positions-only",
                "--as-of",
                ago(1),
                "--apply");

        assertThat(statement.err()).contains("held back");
        assertThat(cluster.output("export", "--positions")).contains("BUY,150");
    }

    private void anOsiSymbolFindsTheOptionOfItsDay(UpCluster cluster) throws Exception {
        cluster.output(
                "load",
                "instruments",
                file(
                        "instrument,kind,price,underlying,strike,expiry",
                        "ELM,stock,100,,,",
                        "ELM-P40,put,1,ELM,40,2071-01-16",
                        "ELM-P80,put,2,ELM,80,2071-01-16"));
        cluster.output("load", "prices", file("instrument,price,time", "ELM,100," + ago(5), PUT + ",1," + ago(5)));
        cluster.output(
                "load",
                "splits",
                file("source,sequence,instrument,new_shares,old_shares,effective", "actions,2,ELM,2,1," + ago(2)));
        cluster.output("load", "accounts", file("account,cash", "B,0"));

        cluster.output(
                "load",
                "executions",
                file(
                        "source,trade_date,exec_id,account,side,instrument,quantity,price",
                        "venue," + ago(4).substring(0, 10) + ",E1,B,buy," + PUT + ",5,1"));

        assertThat(cluster.output("export", "--positions")).contains("ELM-P40,10");
    }

    private String ago(int days) {
        return now.minus(Duration.ofDays(days)).toString();
    }

    private Path file(String... lines) throws IOException {
        return Files.writeString(Files.createTempFile(scratch, "rows", ".csv"), String.join("\n", lines) + "\n");
    }
}
