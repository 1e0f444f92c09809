package org.shortfall.gateway;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;

/** An object's fields, in the order in which they were added. */
public final class JsonObject extends LinkedHashMap<String, Object> {
    /** A null is left out. */
    public JsonObject with(String name, @Nullable Object value) {
        if (value != null) {
            put(name, value);
        }
        return this;
    }

    /** For a price or a rate that is held as {@link Decimals}. */
    JsonObject withDecimal(String name, @Nullable Long value) {
        return with(name, value == null ? null : Decimals.format(value));
    }

    JsonObject withAll(Map<String, Object> more) {
        putAll(more);
        return this;
    }
}
