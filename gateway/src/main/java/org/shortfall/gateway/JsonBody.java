package org.shortfall.gateway;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.shortfall.model.InvalidInputException;

/** Reads a request's JSON a row at a time. It refuses unknown fields, since a misspelt one would take its default. */
final class JsonBody {
    static final int MAX_ROWS = 250_000;

    /** What a row takes beyond its text: its input, its acknowledgement and its part of the reply. */
    static final int BYTES_PER_ROW = 320;

    @FunctionalInterface
    interface Reading<T> {
        /** Starts at the value's first token, and ends at its last. */
        T from(JsonBody body) throws IOException;
    }

    private final JsonParser parser;
    private final BodyRoom.Share room;
    private final OptionalLong agreedNs;

    private JsonBody(JsonParser parser, BodyRoom.Share room, OptionalLong agreedNs) {
        this.agreedNs = agreedNs;
        this.room = room;
        this.parser = parser;
    }

    static <T> T read(HttpCall call, Reading<T> reading) {
        return read(call.takeBody(), call.room, call.agreedNs(), reading);
    }

    static <T> T read(byte[] body, BodyRoom.Share room, OptionalLong agreedNs, Reading<T> reading) {
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            parser.nextToken();
            T value = reading.from(new JsonBody(parser, room, agreedNs));
            if (parser.nextToken() != null) {
                throw new InvalidInputException("the body has more after its JSON value");
            }
            return value;
        } catch (JsonProcessingException e) {
            String where = e.getLocation() == null ? "" : " (" + e.getLocation().offsetDescription() + ")";
            throw new InvalidInputException("the body is not valid JSON: " + e.getOriginalMessage() + where);
        } catch (IOException e) {
            throw new InvalidInputException("the body is not valid text: " + e.getMessage());
        }
    }

    /** An array of flat objects. */
    <T> List<T> rows(List<String> fields, Function<JsonRow, T> reader) throws IOException {
        expect(JsonToken.START_ARRAY, "an array of objects");
        List<T> rows = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (rows.size() == MAX_ROWS) {
                throw new HttpFailure(
                        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "a call may have at most " + MAX_ROWS + " rows");
            }
            room.take(BYTES_PER_ROW);
            try {
                rows.add(reader.apply(object(fields, Map.of())));
            } catch (InvalidInputException e) {
                throw HttpFailure.inRow(rows.size() + 1, e);
            }
        }
        return rows;
    }

    List<String> strings() throws IOException {
        expect(JsonToken.START_ARRAY, "an array of strings");
        List<String> strings = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            expect(JsonToken.VALUE_STRING, "an array of strings");
            room.take(BYTES_PER_ROW);
            strings.add(parser.getText());
        }
        return strings;
    }

    /** An object of plain values, but for those fields that have a reading of their own. Null counts as absent. */
    JsonRow object(List<String> fields, Map<String, Reading<?>> nested) throws IOException {
        expect(JsonToken.START_OBJECT, "an object");
        Map<String, String> texts = new HashMap<>();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String name = parser.currentName();
            if (!fields.contains(name)) {
                throw new InvalidInputException("'" + name + "' is not one of the fields " + String.join(", ", fields));
            }
            JsonToken value = parser.nextToken();
            Reading<?> reading = nested.get(name);
            if (value == JsonToken.VALUE_NULL) {
                continue;
            }
            if (reading != null) {
                reading.from(this);
            } else if (value.isScalarValue()) {
                texts.put(name, parser.getText());
            } else {
                throw new InvalidInputException(name + " must be a string or a number");
            }
        }
        return new JsonRow(texts, agreedNs);
    }

    private void expect(JsonToken token, String what) {
        if (parser.currentToken() != token) {
            throw new InvalidInputException("expected " + what);
        }
    }
}
