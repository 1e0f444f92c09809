package org.shortfall.harness.history.clients;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.shortfall.client.Ack;
import org.shortfall.model.Answer;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.Fill;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.Token;
import org.shortfall.model.Trade;

/** The HTTP API's bodies, read and written as a user would, with none of the gateway's code. */
final class HttpJson {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private HttpJson() {}

    static JsonNode parse(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String trades(List<Trade> trades) {
        return write(trades.stream().map(HttpJson::row).toList());
    }

    private static Map<String, Object> row(Trade trade) {
        Map<String, Object> row = new HashMap<>(Map.of(
                "account", trade.account(),
                "book", trade.book(),
                "instrument", trade.instrument(),
                "quantity", trade.quantity(),
                "price", Decimals.format(trade.price()),
                "time", Times.toInstant(trade.timeNs()).toString()));
        row.putAll(
                switch (trade) {
                    case Fill fill -> Map.of("source", fill.source(), "sequence", fill.sequence());
                    case Execution execution ->
                        Map.of(
                                "source", execution.id().source(),
                                "trade_date", execution.id().tradeDate().toString(),
                                "exec_id", execution.id().execId(),
                                "side", "buy");
                });
        return row;
    }

    static String feedMessage(String feed, long sequence, boolean image, long watermarkNs, List<Tick> ticks) {
        List<Map<String, String>> rows = ticks.stream()
                .map(tick -> Map.of(
                        "instrument", tick.instrument(),
                        "price", Decimals.format(tick.price()),
                        "time", Times.toInstant(tick.timeNs()).toString()))
                .toList();
        String time = Times.toInstant(watermarkNs).toString();
        return write(Map.of("feed", feed, "sequence", sequence, "image", image, "time", time, "ticks", rows));
    }

    static List<Ack> acks(JsonNode body) {
        Token token = token(body);
        return body.required("results")
                .valueStream()
                .map(result ->
                        Outcome.valueOf(result.required("status").asText().toUpperCase(Locale.ROOT)))
                .map(outcome -> new Ack(outcome, "", token, null))
                .toList();
    }

    static Answer answer(JsonNode body) {
        Margin margin = new Margin(
                new BigDecimal(body.required("equity").asText()),
                new BigDecimal(body.required("requirement").asText()),
                body.required("incomplete").asBoolean(),
                body.required("overridden").asBoolean(),
                reasons(body, Reason.Flag.INCOMPLETE));
        return new Answer(
                body.required("account").asText(),
                margin,
                tag(body),
                body.required("price_age_ms").asInt(),
                body.required("stale").asBoolean(),
                reasons(body, Reason.Flag.STALE));
    }

    /** They have no detail, which HTTP gives only as part of a message. */
    private static List<Reason> reasons(JsonNode body, Reason.Flag flag) {
        return body.required("reasons")
                .valueStream()
                .filter(reason -> reason.required("flag").asText().equals(flag.label()))
                .map(reason -> Reason.of(
                                Reason.Cause.named(reason.required("reason").asText()))
                        .withInstrument(reason.path("instrument").asText())
                        .withFeed(reason.path("feed").asText())
                        .withInput(reason.path("input").asText()))
                .toList();
    }

    static Tag tag(JsonNode body) {
        return new Tag(
                body.required("shard").asInt(),
                body.required("position").asLong(),
                body.required("epoch").asLong());
    }

    static Token token(JsonNode body) {
        return Token.parse(body.required("token").asText());
    }

    private static String write(Object value) {
        return MAPPER.valueToTree(value).toString();
    }
}
