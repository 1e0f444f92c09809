package org.shortfall.gateway;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.client.NodeReport;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

/** The public field names, in order, as {@link Json} writes them. */
public final class JsonViews {
    private JsonViews() {}

    public static Map<String, Object> answer(Answer answer) {
        Map<String, Object> fields = Json.object("account", answer.account());
        fields.putAll(margin(answer.margin()));
        fields.putAll(tag(answer.tag()));
        fields.put("price_age_ms", answer.priceAgeMs());
        fields.put("stale", answer.stale());
        fields.put("incomplete", answer.margin().incomplete());
        fields.put("overridden", answer.margin().overridden());
        return fields;
    }

    public static Map<String, Object> status(ClusterConfig cluster, List<NodeReport> reports) {
        return Json.object(
                "nodes", reports.stream().map(report -> node(cluster, report)).toList());
    }

    static Map<String, Object> age(long ageMs, boolean stale) {
        return Json.object(
                "price_age_ms", Math.min(ageMs, Answer.UNKNOWN_AGE), "stale", stale || ageMs > Limits.FRESH_MS);
    }

    static Map<String, Object> margin(Margin margin) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("equity", margin.equity());
        fields.put("requirement", margin.requirement());
        fields.put("excess", margin.excess());
        fields.put("shortfall", margin.shortfall());
        return fields;
    }

    static Map<String, Object> tag(Tag tag) {
        return Json.object("shard", tag.shard(), "position", tag.position(), "epoch", tag.epoch());
    }

    private static Map<String, Object> node(ClusterConfig cluster, NodeReport report) {
        Map<String, Object> fields = Json.object(
                "name", report.node().name(),
                "site", report.node().site(),
                "url", cluster.url(report.node()),
                "up", report.isUp(),
                "shards", report.status() == null ? List.of() : List.of(report.status()));
        if (!report.isUp()) {
            fields.put("problem", report.problem());
        }
        return fields;
    }
}
