package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Times;
import org.shortfall.model.rows.RowKind;

/** Whatever the quick reader takes, the general one must take too, and read alike. */
class PlainRowsTest {
    private static final OptionalLong NOW = OptionalLong.of(Times.toNs(Instant.parse("2027-03-19T15:00:00Z")));
    private static final String DAMAGE = "\"\\{}[],:.-+eE019 \n\t\0\u007fénZT#";
    private static final List<String> ODD = List.of(
            "null",
            "true",
            "false",
            "\"\"",
            "\" \"",
            "\" A\"",
            "\"A \"",
            "\"#N/A\"",
            "\"é\"",
            "\"a\\\"b\"",
            "[]",
            "{}",
            "0",
            "-0",
            "01",
            "1.",
            "\"1.\"",
            "\".5\"",
            "\"-\"",
            "\"+1\"",
            "\"007\"",
            "1e3",
            "\"1E3\"",
            "-5",
            "2.0",
            "0.0000001",
            "0.123456785",
            "1000000000000",
            "1000000000001",
            "100000000.00000001",
            "999999999999999999",
            "9223372036854775807",
            "\"" + "x".repeat(128) + "\"",
            "\"" + "x".repeat(129) + "\"",
            "\"2027-03-23\"",
            "\"2027-03-24\"",
            "\"1969-12-31\"",
            "\"2027-02-30\"",
            "\"2027-03-19T14:30:60Z\"",
            "\"2027-03-19T14:30:00.Z\"",
            "\"2027-03-19T14:30:00.1234567891Z\"",
            "\"2027-03-19t14:30:00z\"",
            "\"2027-03-19 14:30:00.5Z\"",
            "\"2027-03-19T14:30:00\"",
            "\"2027-03-19T14:30:00.5\"",
            "\"2200-01-01T00:00:00Z\"",
            "\"2200-01-01T00:00:00.5Z\"",
            "\"Sell Short\"",
            "\"BOT\"");

    private final Random random = new Random(11);
    private final BodyRoom room = new BodyRoom(8 << 20);

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String usual(String field) {
        return switch (field) {
            case "sequence" -> oneOf("%d", "\"%d\"").formatted(random.nextInt(1000));
            case "quantity" -> oneOf("100", "\"2.5\"", "0", "0.000001");
            case "price" -> oneOf("10", "\"101.25\"", "-37.63", "0.00000001", "101.23000000000001");
            case "side" -> oneOf("\"buy\"", "\"sell\"", "\"SELL\"", "\"short\"");
            case "trade_date" -> oneOf("\"2027-03-19\"", "\"2027-03-18\"");
            case "image" -> oneOf("true", "false", "null");
            case "book" -> oneOf("\"\"", "null", "\"hedge\"");
            case "time" ->
                "\"2027-03-19T14:30:0" + random.nextInt(2) + oneOf("", ".5", ".000250", ".123456789")
                        + oneOf("Z", "Z", "Z", "+01:00", "-01:00", "-00:00") + '"';
            case "ticks" -> array(FeedBody.TICK_FIELDS);
            default -> oneOf("\"N%d\"", "\"BRK B/%d\"", "%d").formatted(random.nextInt(20));
        };
    }

    private boolean isFaulty;

    private String object(List<String> fields) {
        List<String> names = new ArrayList<>(fields);
        if (random.nextInt(4) == 0) {
            Collections.shuffle(names, random);
        }
        if (isFaulty && random.nextInt(10) == 0) {
            names.set(random.nextInt(names.size()), oneOf(names.getFirst(), "other"));
        }
        if (isFaulty && random.nextInt(10) == 0) {
            names.remove(random.nextInt(names.size()));
        }
        String space = oneOf("", "", " ", "\r\n\t");
        return names.stream()
                .map(name -> '"'
                        + name
                        + '"'
                        + space
                        + ':'
                        + space
                        + (isFaulty && random.nextInt(15) == 0 ? ODD.get(random.nextInt(ODD.size())) : usual(name)))
                .collect(Collectors.joining(space + ',' + space, '{' + space, space + '}'));
    }

    private String array(List<String> fields) {
        return Stream.generate(() -> object(fields))
                .limit(random.nextInt(4))
                .collect(Collectors.joining(", ", "[", "]"));
    }

    private String damaged(String body) {
        int at = random.nextInt(body.length() + 1);
        int end = random.nextInt(20) == 0 ? body.length() : Math.min(body.length(), at + random.nextInt(2));
        String put = oneOf("", String.valueOf(DAMAGE.charAt(random.nextInt(DAMAGE.length()))));
        return body.substring(0, at) + put + body.substring(end);
    }

    private void compare(Supplier<String> bodies, Function<PlainRows, Object> plain, JsonBody.Reading<?> general) {
        int declined = 0;
        for (int round = 0; round < 60_000; round++) {
            isFaulty = round % 3 == 1;
            String body = round % 3 == 2 ? damaged(bodies.get()) : bodies.get();
            byte[] bytes = body.getBytes(UTF_8);
            BodyRoom.Share share = room.new Share();
            Object read = plain.apply(new PlainRows(bytes, share, NOW));
            if (read == null) {
                assertThat(round % 3).as(body).isNotZero();
                declined++;
            } else {
                assertThat(read).as(body).isEqualTo(JsonBody.read(bytes, share, NOW, general));
            }
            share.release();
        }
        assertThat(declined).isGreaterThan(10_000);
    }

    private void compare(RowKind kind, Function<PlainRows, Object> plain) {
        compare(
                () -> array(kind.columns()),
                plain,
                body -> body.rows(kind.columns(), row -> {
                    assertThat(row.has("time")).isTrue();
                    return kind.read(row);
                }));
    }

    @Test
    void fills() {
        compare(RowKind.FILLS, PlainRows::fills);
    }

    @Test
    void executions() {
        compare(RowKind.EXECUTIONS, PlainRows::executions);
    }

    @Test
    void aFeedsMessages() {
        compare(
                () -> object(FeedBody.FIELDS),
                rows -> meaning(rows.feedMessage()),
                body -> meaning(FeedBody.read(body)));
    }

    private static Object meaning(FeedBody body) {
        return body == null
                ? null
                : List.of(
                        body.ticks(),
                        body.header().texts().entrySet().stream()
                                .filter(field -> body.header().has(field.getKey()))
                                .collect(Collectors.toSet()));
    }

    @Test
    void aBodyThatIsDeclinedKeepsNoRoom() {
        String row = object(RowKind.FILLS.columns());
        byte[] body = ("[" + (row + ',').repeat(2000) + "1]").getBytes(UTF_8);
        BodyRoom.Share share = room.new Share();
        assertThat(new PlainRows(body, share, NOW).fills()).isNull();
        assertThatNoException().isThrownBy(() -> share.take(1 << 20));
    }
}
