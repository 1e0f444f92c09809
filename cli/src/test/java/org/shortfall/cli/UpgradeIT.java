package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.fix.Counterparty;
import org.shortfall.fix.Messages;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;
import org.shortfall.model.Version;
import org.shortfall.provision.Topologies;
import org.shortfall.testing.Waits;
import quickfix.Message;
import quickfix.field.MsgType;

/** This build's nodes on a folder that each release wrote. See the README beside it. */
@Timeout(400)
@Tag("network")
class UpgradeIT {
    private static final Path RELEASES = Shell.ROOT.resolve("cli/src/test/resources/released-cluster");
    private static final Set<String> OF_THE_MOMENT = Set.of("price_age_ms", "stale", "token");
    private static final String MONDAY = "2026-03-02T15:00:00Z";
    private static final String FILLS = "source,sequence,account,instrument,quantity,price,time\n";

    private JsonNode record;
    private UpCluster cluster;
    private ClusterFolder folder;
    private DaySite site;
    /** From 0.3.0, an account is flagged if a fill is dated before its load, as these are. */
    private String undated;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.5.0-version-6", "0.6.0"})
    void aReleasedClusterOpensWholeGoesOnAndKeepsItsPast(String version, @TempDir Path scratch) throws Exception {
        Path release = RELEASES.resolve(version);
        undated = version.compareTo("0.3.0") >= 0 ? "undated_opening" : "";
        record = new ObjectMapper().readTree(release.resolve("record.json").toFile());
        try (UpCluster unpacked = new UpCluster(scratch, unpack(release, scratch.resolve("cluster")), 2)) {
            cluster = unpacked;
            folder = ClusterFolder.open(cluster.path);
            if (isBeforeVersion7(version)) {
                assertThat(cluster.run("node", "a1").err()).contains("opens only with --upgrade");
                cluster.up("--upgrade");
            } else {
                cluster.up();
            }
            assertThat(folder.jvmOptions(folder.config().node("a1"))).content().contains("share this host");
            try (DaySite opened = new DaySite(folder, "b")) {
                site = opened;
                aDropCopyThatHadNotLoggedOutIsMissed(version);
                bothShardsTakeTheNewRules();
                onlyAccountsFromBeforeVersion7AreUnverified(version);
                recordedCallsHaveTheSameReplies();
                tokensAndCursorsHold(version);
                repeatsChangeNoFigure(version);
                oldTradesCanBeAmendedUnderNewRules();
                theDropCopyGoesOnFromItsNumbers(version);
                oldTagsHaveTheirOldFigures();
            }
            List<String> exported = cluster.exported("a");
            cluster.awaitFiles("a1", "b1", "c1", "a2", "b2", "c2");
            cluster.down();
            filesRecomputeToOldAndNewFigures(exported);
        }
    }

    /**
     * From 0.4.0 the journal knows that the drop copy had not logged out when the nodes were killed. The old configuration states
     * no hours, so the session is always due, and is absent until it has had a connection under version 5 or later.
     */
    private void aDropCopyThatHadNotLoggedOutIsMissed(String version) throws Exception {
        if (version.compareTo("0.4.0") >= 0) {
            dismissGap("");
        }
        if (version.compareTo("0.5.0") < 0) {
            dismissGap("absent-");
        }
        if (version.equals("0.6.0")) {
            // The venue's first Logon was overdue when this cluster was recorded, and that gap must outlast the
            // upgrade.
            dismissGap("reset-");
        }
    }

    private void dismissGap(String prefix) throws Exception {
        String gap = prefix + folder.config().fixSessions().getFirst().name();
        // These accounts are in different shards.
        for (String account : List.of("DESK", "FUND")) {
            Waits.await(account + "'s flag", () -> answer(account).toString(), it -> it.contains("gap " + gap));
        }
        cluster.output("dismiss", "--gap", gap, "--reason", "it has sent nothing since");
    }

    /** That follows the start of the last node, and {@code status} tells it only of a shard that serves at that moment. */
    private void bothShardsTakeTheNewRules() throws Exception {
        for (int shard : new int[] {1, 2}) {
            String line = "Shard %d follows version %d of the rules.".formatted(shard, Version.CURRENT.number());
            Waits.await(line, () -> cluster.output("status"), status -> status.contains(line));
        }
    }

    /** A statement would bring a cut-off, which the later steps' old trades can't pass. So the operator dismisses the flags. */
    private void onlyAccountsFromBeforeVersion7AreUnverified(String version) throws Exception {
        List<String> flagged = new ArrayList<>();
        for (JsonNode doubt : site.get("/v1/doubts").findParents("reason")) {
            if (doubt.get("reason").asText().equals("unverified")) {
                for (JsonNode holder : doubt.get("holders")) {
                    flagged.add(holder.asText());
                    String position = doubt.get("position").asText();
                    cluster.output("dismiss", holder.asText(), "--position", position, "--reason", "it is checked");
                }
            }
        }
        if (isBeforeVersion7(version)) {
            assertThat(flagged).containsAll(record.get("answers").findValuesAsText("account"));
        } else {
            assertThat(flagged).isEmpty();
        }
    }

    private void recordedCallsHaveTheSameReplies() throws Exception {
        // The one change of terms that version 2 makes here is to a currency's default rates.
        record.get("calls").findParents("kind").stream()
                .filter(terms -> terms.get("kind").asText().equals("fx"))
                .forEach(terms -> ((ObjectNode) terms).put("long_rate", "0.025").put("short_rate", "0.025"));
        // Version 3 makes the default of max_move depend on the kind.
        Map<String, String> maxMoves = Map.of("future", "0.3", "bond", "0.3", "fx", "0.15");
        record.get("calls")
                .findParents("max_move")
                .forEach(terms -> ((ObjectNode) terms)
                        .put("max_move", maxMoves.getOrDefault(terms.get("kind").asText(), "0.4")));
        for (JsonNode call : record.get("calls")) {
            String path = call.get("path").asText();
            boolean isGet = call.get("method").asText().equals("GET");
            JsonNode reply =
                    isGet ? site.get(path) : site.post(path, call.get("body").asText());
            if (path.equals("/v1/instruments")) {
                reply.path("instruments").forEach(terms -> addDefaultRates((ObjectNode) terms));
            }
            if (!path.startsWith("/v1/accounts/")) {
                // From 0.5.0 a list also names the present position, which has moved on.
                ((ObjectNode) call.get("reply")).remove(List.of("tag", "tags"));
            }
            if (path.equals("/v1/tokens")) {
                call.get("reply").findParents("name").stream()
                        .filter(token -> token.get("name").asText().equals("venue") && !token.has("scope"))
                        .forEach(token -> ((ObjectNode) token).put("state", "revoked"));
            }
            assertKept(call.get("reply"), reply, path);
        }
    }

    private void tokensAndCursorsHold(String version) throws Exception {
        String read = "/v1/accounts/FUND?after=" + record.get("token").asText();
        assertThat(site.settledStatusOf(read, secret("reader"))).isEqualTo(200);
        assertThat(site.settledStatusOf(read, secret("venue"))).isEqualTo(hasScopes(version) ? 403 : 401);
        assertThat(site.settledStatusOf(read, secret("leaver"))).isEqualTo(401);
        assertThat(site.firstEventAfter(record.get("cursor").asText())).isIn("gap", "enter", "leave", "flag");
    }

    private void repeatsChangeNoFigure(String version) throws Exception {
        for (JsonNode input : record.get("inputs")) {
            JsonNode rows = new ObjectMapper().readTree(input.get("body").asText());
            boolean isCash = input.get("path").asText().equals("/v1/cash");
            if (isCash) {
                rows.forEach(row -> ((ObjectNode) row).putIfAbsent("time", TextNode.valueOf(MONDAY)));
            }
            JsonNode reply = site.post(input.get("path").asText(), rows.toString());
            if (version.equals("0.1.0") && input.get("path").asText().equals("/v1/positions")) {
                // The release kept no opening quantity, so only that of a holding which has not moved can be compared.
                assertThat(reply.findValuesAsText("status")).containsOnly("duplicate", "conflict");
            } else if (isCash || (version.compareTo("0.5.0") < 0 && isOfTrades(input))) {
                // The cash had no time, and those releases kept 32 bits of a fingerprint, so each of these could be
                // new.
                assertThat(reply.findValuesAsText("status")).containsOnly("conflict");
                assertThat(reply.findValuesAsText("reason"))
                        .hasSize(rows.size())
                        .allMatch(it -> it.startsWith("possible copy: "));
                dismissUncheckedRepeats(rows.findValuesAsText("account"));
            } else {
                assertThat(reply.get("results").valueStream().map(JsonNode::toString))
                        .as(input.toString())
                        .containsOnly("{\"status\":\"duplicate\"}");
            }
        }
        for (JsonNode last : lastAnswers()) {
            JsonNode now = answer(last.get("account").asText());
            assertThat(now.get("equity")).isEqualTo(last.get("equity"));
            assertThat(now.get("overridden")).isEqualTo(last.get("overridden"));
        }
        assertThat(cluster.run("load", "fills", file(FILLS + "closed,2,BEAR,PLAIN,1,10," + MONDAY))
                        .err())
                .contains("closed");
        assertThat(cluster.run("load", "fills", file(FILLS + "oms,3,BEAR,THIN,-999,8.05," + MONDAY))
                        .out())
                .contains("1 conflict");
    }

    private static boolean isOfTrades(JsonNode input) {
        return List.of("/v1/fills", "/v1/busts", "/v1/corrections")
                .contains(input.get("path").asText());
    }

    private void dismissUncheckedRepeats(List<String> accounts) throws Exception {
        List<JsonNode> doubts = site.get("/v1/doubts").findParents("reason").stream()
                .filter(doubt -> doubt.get("reason").asText().equals("unchecked_repeat"))
                .toList();
        assertThat(doubts).map(doubt -> doubt.get("account").asText()).containsExactlyInAnyOrderElementsOf(accounts);
        for (JsonNode doubt : doubts) {
            cluster.output(
                    "dismiss",
                    doubt.get("account").asText(),
                    "--position",
                    doubt.get("position").asText(),
                    "--reason",
                    "it is a copy");
        }
    }

    private void oldTradesCanBeAmendedUnderNewRules() throws Exception {
        // Only version 2 takes fractions. These accounts are in different shards.
        cluster.load(
                "fills", FILLS + "new,1,DESK,PLAIN,0.5,8," + Instant.now() + "\nnew,2,FUND,ACME,100.5,147," + MONDAY);
        // 100.5 shares from before the 7 for 1 split cost 14,773.50, and are 703.5 at 21.50 beside the 9,100.
        // Its positions came with no cut-off, which releases record from 0.3.0, and this fill is dated before that.
        assertFigures("FUND", "81931.75", "94848.87", undated);
        // A currency's default rate is now 0.025: 100 x 50 x 1.0837 + 0.025 x 10,891.185.
        assertFigures("EURO", "15891.18", "5690.78", undated);
        assertThat(answer("OIL").findValuesAsText("reason")).contains("unsettled_expiry");

        cluster.load("busts", """
                source,sequence,fill_source,fill_sequence,account,instrument,quantity,price,fill_time
                desk,4,oms,6,DESK,PLAIN,100,9,%s""".formatted(MONDAY));
        // 10,000 - 10 x 8 - 20 x 7 - 0.5 x 8 + 30.5 x 10.
        assertFigures("DESK", "10081.00", "76.25", undated);

        cluster.load("instruments", "instrument,kind,price\nNEW,stock,21");
        assertFigures("WAITING", "1010.00", "52.50", ("suspense " + undated).strip());
        cluster.load("fills", FILLS + "oms,99,WAITING,PLAIN,7,10," + MONDAY);
        assertFigures("WAITING", "1010.00", "52.50", undated);
    }

    private void theDropCopyGoesOnFromItsNumbers(String version) throws Exception {
        List<String> sent =
                record.get("fix_sent").valueStream().map(JsonNode::asText).toList();
        Messages desk = Messages.buying("4.4", "DESK", "PLAIN").at(Instant.parse(MONDAY));
        try (Counterparty venue = new Counterparty(
                folder,
                "a1",
                folder.config().fixSessions().getFirst(),
                hasScopes(version)
                        ? secret("venue")
                        : cluster.output("token", "issue", "scoped", "--roles", "fills", "--sources", "venue")
                                .strip(),
                sent,
                record.get("fix_next_in").asInt())) {
            venue.send(
                    desk.fill("X1", 10, "8"), desk.fill("X3", 30, "6"), desk.bust("X5", "X2"), desk.fill("X6", 5, "9"));
            venue.awaitSaved();
            assertThat(venue.rejects()).isEmpty();
            assertThat(venue.disconnects()).isZero();
            if (version.compareTo("0.5.0") < 0) {
                dismissGap("reset-");
            }
            awaitDoubts("DESK", undated);
            // The two repeats change nothing: 10,000 - 10 x 8 - 0.5 x 8 - 5 x 9 + 15.5 x 10.
            assertFigures("DESK", "10026.00", "38.75", undated);
            assertThat(cluster.output("doubts")).doesNotContain("venue");

            Message capture = Messages.with(desk.fill("X7", 10, "8"), "571=R7");
            capture.getHeader().setString(MsgType.FIELD, MsgType.TRADE_CAPTURE_REPORT);
            venue.send(capture);
            venue.awaitSaved();
            if (version.compareTo("0.3.0") >= 0) {
                assertFigures("DESK", "10046.00", "63.75", undated);
            } else {
                // These releases kept no capture's ExecID, so they may have booked this trade.
                assertFigures("DESK", "10026.00", "38.75", "rejected_report");
            }
        }
    }

    private void oldTagsHaveTheirOldFigures() throws Exception {
        for (JsonNode old : record.get("answers")) {
            String path = "/v1/accounts/" + old.get("account").asText() + "?at=" + old.get("position");
            assertKept(old, site.get(path), path);
        }
    }

    private void filesRecomputeToOldAndNewFigures(List<String> exported) {
        record.get("answers")
                .valueStream()
                .collect(Collectors.groupingBy(old -> List.of(old.get("shard"), old.get("position"))))
                .forEach((tag, answers) -> assertThat(UpCluster.money(Shell.output(
                                "recompute", cluster.data("c" + tag.getFirst()), "--position", tag.getLast())))
                        .containsAll(answers.stream().map(DayFigures::csv).toList()));
        for (String name : UpCluster.SITES) {
            assertThat(cluster.recomputed(name)).containsExactlyInAnyOrderElementsOf(exported);
        }
    }

    /** Terms now leave out a rate that was never stated. It must be one for which the old reply had the default. */
    private static void addDefaultRates(ObjectNode terms) {
        Kind kind = Kind.valueOf(terms.get("kind").asText().toUpperCase(Locale.ROOT));
        Rates rates = RatesChange.ofLeverage(
                        Decimals.parse("leverage", terms.get("leverage").asText()))
                .applyTo(Rates.DEFAULT)
                .inForce(kind);
        Map.of(
                        "long_rate",
                        rates.longRate(),
                        "short_rate",
                        rates.shortRate(),
                        "option_rate",
                        rates.optionRate(),
                        "move_down",
                        rates.moveDown(),
                        "move_up",
                        rates.moveUp(),
                        "max_move",
                        rates.maxMove(kind, Version.CURRENT))
                .forEach((name, rate) -> terms.putIfAbsent(name, terms.textNode(Decimals.format(rate))));
    }

    /** A reply may have gained fields, but each that it had must be as it was. */
    private static void assertKept(JsonNode old, JsonNode now, String where) {
        if (where.endsWith(" reasons")) {
            assertThat(causesOfDoubt(now)).as(where).isEqualTo(causesOfDoubt(old));
        } else if (old.isObject()) {
            old.propertyStream()
                    .filter(field -> !OF_THE_MOMENT.contains(field.getKey()))
                    .forEach(field ->
                            assertKept(field.getValue(), now.path(field.getKey()), where + " " + field.getKey()));
        } else if (old.isArray()) {
            assertThat(now.size()).as(where + ": " + now).isEqualTo(old.size());
            for (int i = 0; i < old.size(); i++) {
                assertKept(old.get(i), now.get(i), where + " " + i);
            }
        } else {
            assertThat(now.toString()).as(where).isEqualTo(old.toString());
        }
    }

    /** A reason to be stale is of the moment, and any reason's words may change. */
    private static List<String> causesOfDoubt(JsonNode reasons) {
        return reasons.valueStream()
                .filter(reason -> reason.get("flag").asText().equals("incomplete"))
                .map(reason -> reason.get("reason").asText() + " "
                        + reason.path("instrument").asText())
                .toList();
    }

    private void assertFigures(String account, String equity, String requirement, String doubts) throws Exception {
        JsonNode answer = answer(account);
        assertThat(List.of(
                        answer.get("equity").asText(), answer.get("requirement").asText(), DayFigures.doubts(answer)))
                .as("%s", answer)
                .containsExactly(equity, requirement, doubts);
    }

    private void awaitDoubts(String account, String doubts) throws Exception {
        Waits.await(account + "'s doubts", () -> DayFigures.doubts(answer(account)), doubts::equals);
    }

    private JsonNode answer(String account) throws Exception {
        return site.get("/v1/accounts/" + account);
    }

    private List<JsonNode> lastAnswers() {
        List<JsonNode> all = record.get("answers").valueStream().toList();
        int accounts =
                Set.copyOf(record.get("answers").findValuesAsText("account")).size();
        return all.subList(all.size() - accounts, all.size());
    }

    private static boolean isBeforeVersion7(String version) {
        return version.compareTo("0.6.0") < 0;
    }

    /** The upgrade ends an earlier release's token with the role fills. */
    private static boolean hasScopes(String version) {
        return version.compareTo("0.5.0") >= 0;
    }

    private String secret(String token) {
        return record.get(token).get("secret").asText();
    }

    private Path file(String text) throws IOException {
        return Files.writeString(cluster.path.resolveSibling("rows.csv"), text);
    }

    /** Only the ports are changed, to free ones. */
    private static Path unpack(Path release, Path to) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(release.resolve("cluster.zip"));
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(file.toString().substring(1)));
            }
        }
        Path config = to.resolve("cluster.toml");
        AtomicInteger port = new AtomicInteger(Topologies.freeBasePort());
        Files.writeString(
                config,
                Pattern.compile("_port = [0-9]+")
                        .matcher(Files.readString(config))
                        .replaceAll(_ -> "_port = " + port.getAndIncrement()));
        return to;
    }
}
