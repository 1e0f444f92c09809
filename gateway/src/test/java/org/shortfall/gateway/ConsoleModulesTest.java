package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The console's modules, called in a browser with fixed replies, so that nothing depends on timing. */
@Tag("network")
class ConsoleModulesTest {
    private static Browser browser;
    private static HttpCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        browser = new Browser();
        cluster = new HttpCluster(folder, 1, false);
    }

    @AfterAll
    static void close() {
        try (Browser _ = browser;
                HttpCluster _ = cluster) {
            // Closes those that were started, last first.
        }
    }

    @Test
    @ExpectedToFail(
            value = "Two charges with one subject and rule, and no legs, share their open state",
            withExceptions = AssertionError.class)
    void openingOneHouseChargeLeavesAnotherClosed() {
        assertThat(run("""
                const { drawCharges } = await import("/charges.js");
                const table = document.createElement("table");
                const charges = ["long_rate", "addon_rate"].map((working) => (
                  { subject: "ELM", rule: "house schedule", amount: "1", currency: "USD", legs: [], working }));
                drawCharges(table, charges);
                table.querySelector(".opener").click();
                drawCharges(table, charges);
                return [...table.querySelectorAll(".opener")].map((it) => it.ariaExpanded).join();
                """)).isEqualTo("true,false");
    }

    @Test
    @ExpectedToFail(
            value = "The note is drawn before the status is refused, and is never taken back",
            withExceptions = AssertionError.class)
    void aTokenThatMayNotSeeTheStatusIsNotToldThatNoFeedHasSentPrices() {
        assertThat(run("""
                const { ClusterPanel } = await import("/cluster-panel.js");
                const panel = new ClusterPanel({ call: () => Promise.reject({ status: 403 }) });
                panel.draw(true);
                while (!document.getElementById("node-troubles").textContent.includes("firm-wide token")) {
                  await new Promise((resolve) => setTimeout(resolve));
                  panel.draw(true);
                }
                const note = document.getElementById("feeds-empty");
                return note.hidden ? "" : note.textContent;
                """)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "The shards are known only from the status, which a token for some accounts may not see",
            withExceptions = AssertionError.class)
    void aListLacksASilentShardThoughTheStatusIsUnknown() {
        assertThat(run("""
                const { diagnose } = await import("/diagnosis.js");
                const stream = { reasons: [{ reason: "shard_silent", detail: "shard 2" }], hasListed: (shard) => shard === 1 };
                return diagnose(stream, { nodes: [], nodesElsewhere: [] }).missingShards.join();
                """)).isEqualTo("2");
    }

    @Test
    @ExpectedToFail(value = "The panel reads a node's peers only for their lag", withExceptions = AssertionError.class)
    void aDeadWitnessIsNamed() {
        assertThat(run("""
                const { ClusterPanel } = await import("/cluster-panel.js");
                const peers = [{ name: "a1-w1", silent_ms: 15000, witness_counts: false }];
                const replica = { name: "a1", site: "a", role: "leader", position: 1, serving: true, verified: true, feeds: [], peers };
                const nodes = [{ name: "a1", site: "a", shard: 1, url: location.origin, up: true, shards: [replica] }];
                const panel = new ClusterPanel({ call: async () => ({ nodes }) });
                while (panel.nodes.length === 0) await new Promise((resolve) => setTimeout(resolve));
                panel.draw(true);
                return ["nodes", "node-troubles"].map((id) => document.getElementById(id).textContent).join();
                """)).contains("a1-w1");
    }

    /** An error in the script is thrown as the driver's exception, so it is never taken for the expected failure. */
    private static String run(String script) {
        browser.open(cluster.folder.config().url(cluster.folder.config().node("a1")));
        return String.valueOf(browser.driver.executeScript("return (async () => {" + script + "})();"));
    }
}
