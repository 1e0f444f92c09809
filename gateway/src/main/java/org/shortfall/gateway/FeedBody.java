package org.shortfall.gateway;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.shortfall.model.Tick;

/** A feed's message, as it is posted. */
record FeedBody(JsonRow header, List<Tick> ticks) {
    static final List<String> FIELDS = List.of("feed", "sequence", "image", "time", "ticks");
    static final List<String> TICK_FIELDS = List.of("instrument", "price", "time");

    static FeedBody read(JsonBody body) throws IOException {
        List<Tick> ticks = new ArrayList<>();
        JsonBody.Reading<?> readTicks = nested -> ticks.addAll(nested.rows(TICK_FIELDS, FeedBody::tick));
        return new FeedBody(body.object(FIELDS, Map.of("ticks", readTicks)), ticks);
    }

    private static Tick tick(JsonRow row) {
        return new Tick(row.name("instrument"), row.price("price"), row.timeNs("time"));
    }
}
