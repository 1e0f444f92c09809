package org.shortfall.gateway;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.shortfall.client.FirmDoubts;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallPage;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Activity;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Margin;
import org.shortfall.model.Movement;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.DoubtList;

/** The public field names, in order, as {@link Json} writes them. */
public final class JsonViews {
    private JsonViews() {}

    public static Map<String, Object> answer(Answer answer) {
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
        field.add("reasons", reasons(margin.reasons()));
    }

    static List<Map<String, Object>> reasons(List<Reason> reasons) {
        return reasons.isEmpty()
                ? List.of()
                : reasons.stream().map(JsonViews::reason).toList();
    }

    static Map<String, Object> reason(Reason reason) {
        Map<String, Object> fields = Json.object(
                "reason",
                reason.cause().label(),
                "flag",
                reason.flag().label(),
                "instrument",
                reason.instrument(),
                "feed",
                reason.feed(),
                "input",
                reason.input(),
                "message",
                reason.message());
        fields.values().removeIf(""::equals);
        return fields;
    }

    public static Map<String, Object> status(ClusterConfig cluster, List<NodeReport> reports) {
        return Json.object(
                "nodes", reports.stream().map(report -> node(cluster, report)).toList());
    }

    static Map<String, Object> age(long ageMs, boolean stale, List<Reason> reasons) {
        return Json.object(
                "price_age_ms",
                Math.min(ageMs, Answer.UNKNOWN_AGE),
                "stale",
                stale || ageMs > Limits.FRESH_MS,
                "reasons",
                reasons(Reason.atAge(ageMs, reasons)));
    }

    static Map<String, Object> list(ShortfallPage page, long waitedMs) {
        Map<String, Object> fields = Json.object(
                "accounts", Answer.agedBy(page.accounts(), waitedMs),
                "total", page.total(),
                "tags", page.tags());
        fields.putAll(age(page.priceAgeMs() + waitedMs, page.stale(), page.reasons()));
        fields.put("incomplete", page.incomplete());
        fields.put("time", Times.format(page.timeNs()));
        return fields;
    }

    public static Map<String, Object> shortfalls(ShortfallPage page, long waitedMs) {
        Map<String, Object> fields = list(page, waitedMs);
        fields.put("doubtful", Answer.agedBy(page.doubtful(), waitedMs));
        fields.put("doubtful_total", page.doubtfulTotal());
        return fields;
    }

    public static Map<String, Object> movement(Movement movement) {
        Map<String, Object> fields = Json.fieldsOf(movement);
        fields.put("time", Times.format(movement.to().timeNs()));
        return fields;
    }

    public static Map<String, Object> activity(Activity activity) {
        return Json.object(
                "account",
                activity.account(),
                "from",
                activity.from(),
                "to",
                activity.to(),
                "time",
                Times.format(activity.to().timeNs()),
                "total",
                activity.total(),
                "items",
                activity.items().stream().map(JsonViews::booking).toList(),
                "cash_before",
                activity.cashBefore(),
                "cash_after",
                activity.cashAfter());
    }

    private static Map<String, Object> booking(Activity.Item item) {
        Map<String, Object> fields = Json.object(
                "position",
                item.tag().position(),
                "time",
                Times.format(item.tag().timeNs()),
                "kind",
                item.type());
        fields.putAll(Json.fieldsOf(item));
        fields.keySet().removeAll(List.of("tag", "type"));
        fields.values().removeIf(Objects::isNull);
        return fields;
    }

    public static Map<String, Object> doubts(FirmDoubts firm) {
        return Json.object(
                "doubts",
                firm.doubts().stream().map(JsonViews::doubt).toList(),
                "total",
                firm.total(),
                "tags",
                firm.tags());
    }

    private static Map<String, Object> doubt(FirmDoubts.Doubt doubt) {
        DoubtList.Item item = doubt.item();
        Map<String, Object> fields = reason(item.reason());
        fields.put("shard", doubt.shard());
        if (item.position() > 0) {
            fields.put("position", item.position());
        }
        if (item.account() != null) {
            fields.put("account", item.account());
        }
        fields.put("holders", item.holders());
        fields.put("holder_count", item.holderCount());
        DoubtList.Stake stake = item.stake();
        if (stake != null) {
            fields.put("at_stake", stake.amount());
            fields.put("trusted_price", stake.trustedPrice());
            fields.put("short_if_trusted", stake.shortAccounts());
            fields.put("short_if_trusted_count", stake.shortCount());
        }
        return fields;
    }

    static void margin(Margin margin, Json.Fields field) {
        field.add("equity", margin.equity());
        field.add("requirement", margin.requirement());
        field.add("excess", margin.excess());
        field.add("shortfall", margin.shortfall());
    }

    static Map<String, Object> tag(Tag tag) {
        Map<String, Object> fields = Json.fields(field -> tag(tag, field));
        fields.put("time", Times.format(tag.timeNs()));
        return fields;
    }

    private static void tag(Tag tag, Json.Fields field) {
        field.add("shard", tag.shard());
        field.add("position", tag.position());
        field.add("epoch", tag.epoch());
    }

    private static Map<String, Object> node(ClusterConfig cluster, NodeReport report) {
        Map<String, Object> fields = Json.object(
                "name", report.node().name(),
                "site", report.node().site(),
                "shard", report.node().shard(),
                "url", cluster.url(report.node()),
                "up", report.isUp(),
                "shards", report.status() == null ? List.of() : List.of(report.status()));
        if (!report.isUp()) {
            fields.put("problem", report.problem());
        }
        return fields;
    }
}
