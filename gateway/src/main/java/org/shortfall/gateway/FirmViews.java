package org.shortfall.gateway;

import java.util.List;
import java.util.function.BiConsumer;
import org.shortfall.client.FirmExposure;
import org.shortfall.client.FirmStress;
import org.shortfall.client.Seen;

/** The public fields of a stress and of an exposure. Each row is an answer with a few more. */
public final class FirmViews {
    private FirmViews() {}

    /** A row has the figures under the shock, and the real ones as {@code actual}. */
    public static JsonObject stress(Seen<FirmStress> seen, long waitedMs) {
        FirmStress stress = seen.value();
        JsonObject fields = JsonViews.list(stress.summary(), waitedMs);
        fields.put("accounts", rows(stress.worst(), (forecast, field) -> {
            JsonViews.answer(forecast.supposedAnswer().agedBy(waitedMs), field);
            field.add(
                    "actual",
                    Json.streamed(actual -> JsonViews.margin(forecast.actual().margin(), actual)));
        }));
        return fields.with("in_shortfall", stress.inShortfall())
                .with("total_shortfall", stress.shortfall())
                .with("token", seen.token());
    }

    public static JsonObject exposure(String instrument, Seen<FirmExposure> seen, long waitedMs) {
        FirmExposure exposure = seen.value();
        JsonObject fields = Json.object("instrument", instrument).withAll(JsonViews.list(exposure.summary(), waitedMs));
        fields.put("accounts", rows(exposure.largest(), (holder, field) -> {
            JsonViews.answer(holder.answer().agedBy(waitedMs), field);
            field.add("quantity", holder.quantity());
            field.add("value", holder.value());
            field.add("options", holder.options());
        }));
        return fields.with("long", exposure.longs())
                .with("short", exposure.shorts())
                .with("net", exposure.net())
                .with("token", seen.token());
    }

    private static <T> List<Object> rows(List<T> items, BiConsumer<T, Json.Fields> view) {
        return items.stream()
                .map(item -> Json.streamed(field -> view.accept(item, field)))
                .toList();
    }
}
