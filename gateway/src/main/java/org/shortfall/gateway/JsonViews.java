package org.shortfall.gateway;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.shortfall.client.FirmDoubts;
import org.shortfall.client.NodeReport;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallPage;
import org.shortfall.client.WitnessReport;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Activity;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Margin;
import org.shortfall.model.Movement;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.Forecast;

/** The public field names, in order, as {@link Json} writes them. */
public final class JsonViews {
    /** A reply with one of these is of one shard, whose tag it gives there. Any other has a tag for each shard. */
    private static final Set<String> OF_ONE_SHARD = Set.of("position", "actual", "to", "tag");

    private JsonViews() {}

    public static JsonObject answer(Answer answer) {
        return Json.fields(field -> answer(answer, field));
    }

    static void answer(Answer answer, Json.Fields field) {
        field.add("account", answer.account());
        margin(answer.margin(), field);
        tag(answer.tag(), field);
        field.add("price_age_ms", answer.priceAgeMs());
        field.add("stale", answer.stale());
        field.add("incomplete", answer.margin().incomplete());
        field.add("overridden", answer.margin().overridden());
        field.add("reasons", reasons(answer.reasons()));
        field.add("time", Times.format(answer.tag().timeNs()));
    }

    /** A margin that stands alone, with no age. */
    static void marginWithFlags(Margin margin, Json.Fields field) {
        margin(margin, field);
        field.add("incomplete", margin.incomplete());
        field.add("overridden", margin.overridden());
        field.add("reasons", reasons(margin.reasons()));
    }

    static List<JsonObject> reasons(List<Reason> reasons) {
        return reasons.isEmpty()
                ? List.of()
                : reasons.stream().map(JsonViews::reason).toList();
    }

    static JsonObject reason(Reason reason) {
        JsonObject fields = Json.object("reason", reason.cause().label())
                .with("flag", reason.flag().label())
                .with("instrument", reason.instrument())
                .with("feed", reason.feed())
                .with("input", reason.input())
                .with("message", reason.message());
        fields.values().removeIf(""::equals);
        return fields;
    }

    public static JsonObject status(ClusterConfig cluster, List<NodeReport> reports) {
        return Json.object(
                        "nodes",
                        reports.stream().map(report -> node(cluster, report)).toList())
                .with(
                        "witnesses",
                        WitnessReport.from(cluster, reports).stream()
                                .map(JsonViews::witness)
                                .toList());
    }

    static JsonObject addresses(ClusterConfig cluster) {
        return Json.object(
                "nodes",
                cluster.nodes().stream().map(node -> address(cluster, node)).toList());
    }

    static JsonObject age(long ageMs, boolean stale, List<Reason> reasons) {
        return Json.object("price_age_ms", Math.min(ageMs, Answer.UNKNOWN_AGE))
                .with("stale", stale || ageMs > Limits.FRESH_MS)
                .with("reasons", reasons(Reason.atAge(ageMs, reasons)));
    }

    /**
     * A view with what every reply to a read has. One that holds answers has its own tags and marks, to which this
     * adds the envelope's reasons that they lack.
     */
    public static <T> JsonObject enveloped(Seen<T> seen, Function<T, JsonObject> view) {
        JsonObject fields = view.apply(seen.value());
        if (Collections.disjoint(fields.keySet(), OF_ONE_SHARD)) {
            fields.putIfAbsent("tags", seen.tags());
        }
        List<?> own = (List<?>) fields.getOrDefault("reasons", List.of());
        List<?> given =
                own.stream().map(reason -> ((JsonObject) reason).get("reason")).toList();
        Stream<JsonObject> added = seen.staleReasons().stream()
                .filter(reason -> !given.contains(reason.cause().label()))
                .map(JsonViews::reason);
        return fields.with(
                        "stale",
                        Objects.equals(fields.get("stale"), true)
                                || !seen.staleReasons().isEmpty())
                .with("reasons", Stream.concat(own.stream(), added).toList())
                .with("partial_shards", seen.isBehind() ? seen.behind().keySet() : null)
                .with("token", seen.token());
    }

    static JsonObject list(ShortfallPage page) {
        return Json.object("accounts", page.accounts())
                .with("total", page.total())
                .with("tags", page.tags())
                .withAll(age(page.priceAgeMs(), page.stale(), page.reasons()))
                .with("incomplete", page.incomplete())
                .with("time", Times.format(page.timeNs()));
    }

    public static JsonObject shortfalls(ShortfallPage page) {
        return list(page).with("doubtful", page.doubtful()).with("doubtful_total", page.doubtfulTotal());
    }

    public static JsonObject forecast(Forecast forecast) {
        return Json.fieldsOf(forecast)
                .with("stale", forecast.actual().stale())
                .with("reasons", reasons(forecast.actual().reasonsOfAges()));
    }

    public static JsonObject movement(Movement movement) {
        return Json.fieldsOf(movement)
                .with("overridden", movement.isOverridden())
                .with("overridden_marks", movement.namedOverrides())
                .with("time", Times.format(movement.to().timeNs()));
    }

    public static JsonObject activity(Activity activity) {
        return Json.object("account", activity.account())
                .with("from", activity.from())
                .with("to", activity.to())
                .with("time", Times.format(activity.to().timeNs()))
                .with("total", activity.total())
                .with("items", activity.items().stream().map(JsonViews::booking).toList())
                .with("cash_before", activity.cashBefore())
                .with("cash_after", activity.cashAfter());
    }

    private static JsonObject booking(Activity.Item item) {
        JsonObject fields = Json.object("position", item.tag().position())
                .with("time", Times.format(item.tag().timeNs()))
                .with("kind", item.type());
        fields.putAll(Json.fieldsOf(item));
        fields.keySet().removeAll(List.of("tag", "type"));
        fields.values().removeIf(Objects::isNull);
        return fields;
    }

    public static JsonObject doubts(FirmDoubts firm) {
        return Json.object(
                        "doubts", firm.doubts().stream().map(JsonViews::doubt).toList())
                .with("total", firm.total())
                .with("tags", firm.tags());
    }

    private static JsonObject doubt(FirmDoubts.Doubt doubt) {
        DoubtList.Item item = doubt.item();
        JsonObject fields = reason(item.reason())
                .with("shard", doubt.shard())
                .with("position", item.position() > 0 ? item.position() : null)
                .with("account", item.account())
                .with("holders", item.holders())
                .with("holder_count", item.holderCount());
        DoubtList.Stake stake = item.stake();
        return stake == null || stake.trustedPrice() == null
                ? fields.with("at_stake", stake == null ? null : stake.amount())
                : fields.with("at_stake", stake.amount())
                        .with("trusted_price", stake.trustedPrice())
                        .with("short_if_trusted", stake.shortAccounts())
                        .with("short_if_trusted_count", stake.shortCount());
    }

    static void margin(Margin margin, Json.Fields field) {
        field.add("equity", margin.equity());
        field.add("requirement", margin.requirement());
        field.add("excess", margin.excess());
        field.add("shortfall", margin.shortfall());
    }

    static JsonObject tag(Tag tag) {
        return Json.fields(field -> tag(tag, field)).with("time", Times.format(tag.timeNs()));
    }

    private static void tag(Tag tag, Json.Fields field) {
        field.add("shard", tag.shard());
        field.add("position", tag.position());
        field.add("epoch", tag.epoch());
    }

    private static JsonObject witness(WitnessReport report) {
        return Json.object("name", report.witness().name())
                .with("state", report.state().name().toLowerCase(Locale.ROOT));
    }

    private static JsonObject address(ClusterConfig cluster, NodeConfig node) {
        return Json.object("name", node.name())
                .with("site", node.site())
                .with("shard", node.shard())
                .with("url", cluster.url(node));
    }

    private static JsonObject node(ClusterConfig cluster, NodeReport report) {
        return address(cluster, report.node())
                .with("up", report.isUp())
                .with("shards", report.status() == null ? List.of() : List.of(report.status()))
                .with("problem", report.isUp() ? null : report.problem());
    }
}
