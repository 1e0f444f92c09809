package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void aTokenThatMayNotSeeTheStatusIsNotToldThatNoFeedHasSentPrices() {
        assertThat(run("""
                const { ClusterPanel } = await import("/cluster-panel.js");
                const panel = new ClusterPanel({
                  call: async (url) => (url === "v1/status" ? Promise.reject({ status: 403 }) : { nodes: [] }) });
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
    void aListLacksASilentShardThoughTheStatusIsUnknown() {
        assertThat(run("""
                const { diagnose } = await import("/diagnosis.js");
                const reasons = [{ reason: "shard_silent", message: "a shard is silent (shard 2)" }];
                const stream = { reasons, hasListed: (shard) => shard === 1 };
                return diagnose(stream, { nodes: [], addresses: [], nodesElsewhere: [] }).missingShards.join();
                """)).isEqualTo("2");
    }

    @Test
    void aDeadWitnessIsNamed() {
        assertThat(run("""
                const { ClusterPanel } = await import("/cluster-panel.js");
                const peers = [{ name: "a1-w1", silent_ms: 15000, witness_counts: false }];
                const replica = { name: "a1", site: "a", role: "leader", position: 1, serving: true, verified: true, feeds: [], peers };
                const nodes = [{ name: "a1", site: "a", shard: 1, url: location.origin, up: true, shards: [replica] }];
                const panel = new ClusterPanel({ call: async () => ({ nodes, witnesses: [{ name: "a1-w1", state: "down" }] }) });
                while (panel.nodes.length === 0) await new Promise((resolve) => setTimeout(resolve));
                panel.draw(true);
                return ["nodes", "node-troubles"].map((id) => document.getElementById(id).textContent).join();
                """)).contains("a1-w1");
    }

    @Test
    void oneSlowReadEarnsNoLongRestButASecondDoes() {
        assertThat(run("""
                const { afterSweep, Poll } = await import("/poll.js");
                let clockMs = 0;
                Date.now = performance.now = () => clockMs;
                const tookMs = [10, 700, 700];
                const rests = [];
                await new Promise((resolve) => new Poll(
                  (...times) => {
                    if (rests.push(afterSweep(...times)) === tookMs.length) resolve();
                    return rests.at(-1);
                  },
                  async () => (clockMs += tookMs[rests.length])));
                return rests.join();
                """)).isEqualTo("1000,1000,30000");
    }

    @Test
    void aChargeIsRoundedAsTheCommandsRoundIt() {
        assertThat(run("""
                const { money } = await import("/decimal.js");
                return ["2348.0125", "-0.001", "7.10000", "0.999", "5", "-0.00"].map(money).join(" ");
                """)).isEqualTo("2,348.02 −0.01 7.10 1.00 5.00 0.00");
    }

    @Test
    void theChargeOfAGroupIsNotShownAsAHoldingOfNothing() {
        assertThat(run("""
                const { askWhy } = await import("/past-questions.js");
                const none = { equity: "0", requirement: "0", reasons: [], position: 0, quantity_before: "0" };
                const movement = Object.fromEntries("from to before after prices terms cash trades other".split(" ").map((it) => [it, none]));
                const instruments = [
                  { ...none, instrument: "OIL", requirement: "900", quantity_after: "0" },
                  { ...none, instrument: "CALL", quantity_after: "-5", mark_after: "3" }];
                const { tables } = await askWhy({ read: () => ({ ...movement, instruments, reasons: [] }) }, "A", { from: "5m", to: "" });
                return tables[1].rows.map(([name]) => name).join().replaceAll(String.fromCharCode(160), " ");
                """)).isEqualTo("OIL: charges,CALL: 0 → −5 at 3.00");
    }

    private static String run(String script) {
        browser.open(cluster.folder.config().url(cluster.folder.config().node("a1")));
        return String.valueOf(browser.driver.executeScript("return (async () => {" + script + "})();"));
    }
}
