package org.shortfall.gateway;

import java.util.List;
import java.util.function.BiConsumer;
import org.shortfall.client.FirmExposure;
import org.shortfall.client.FirmStress;

/** The public fields of a stress and of an exposure. Each row is an answer with a few more. */
public final class FirmViews {
    private FirmViews() {}

    /** A row has the figures under the shock, and the real ones as {@code actual}. */
    public static JsonObject stress(FirmStress stress) {
        JsonObject fields = JsonViews.list(stress.summary());
        fields.put("accounts", rows(stress.worst(), (forecast, field) -> {
            JsonViews.answer(forecast.supposedAnswer(), field);
            field.add(
                    "actual",
                    Json.streamed(actual -> JsonViews.margin(forecast.actual().margin(), actual)));
        }));
        return fields.with("in_shortfall", stress.inShortfall()).with("total_shortfall", stress.shortfall());
    }

    public static JsonObject exposure(String instrument, FirmExposure exposure) {
        JsonObject fields = Json.object("instrument", instrument).withAll(JsonViews.shortfalls(exposure.summary()));
        fields.put("accounts", rows(exposure.largest(), (holder, field) -> {
            JsonViews.answer(holder.answer(), field);
            field.add("quantity", holder.quantity());
            field.add("value", holder.value());
            field.add("options", holder.options());
        }));
        return fields.with("long", exposure.longs())
                .with("short", exposure.shorts())
                .with("net", exposure.net());
    }

    private static <T> List<Object> rows(List<T> items, BiConsumer<T, Json.Fields> view) {
        return items.stream()
                .map(item -> Json.streamed(field -> view.accept(item, field)))
                .toList();
    }
}
