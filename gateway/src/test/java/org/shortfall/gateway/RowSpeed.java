package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.shortfall.model.Times;
import org.shortfall.model.rows.RowKind;

/** Prints the nanoseconds that each reader takes for a posted row, and what Jackson takes for its tokens alone. */
public final class RowSpeed {
    private static final int ROWS = 1000;
    private static final int BODIES = 500;
    private static final long NOW_NS = Times.toNs(Instant.parse("2027-03-19T15:00:00Z"));
    private static final OptionalLong NOW = OptionalLong.of(NOW_NS);

    private final Random random = new Random(1);
    private final BodyRoom.Share room = new BodyRoom(1L << 33).new Share();

    private RowSpeed() {}

    public static void main(String[] args) {
        new RowSpeed().run();
    }

    private void run() {
        byte[] fills = body("%s", row -> trade("'sequence':" + (5_000_000 + row)));
        byte[] executions = body("%s", row -> trade("'trade_date':'2027-03-19','exec_id':'X%019d'".formatted(row)));
        byte[] ticks = body("{'sequence':1,'ticks':%s}", _ -> "{" + priced() + "}");
        List<String> fillFields = RowKind.FILLS.columns();
        List<String> executionFields = RowKind.EXECUTIONS.columns();
        for (int round = 0; round < 5; round++) {
            print("fills", fills, rows -> rows.fills().size(), body -> body.rows(fillFields, RowKind.FILLS::read));
            print(
                    "executions",
                    executions,
                    rows -> rows.executions().size(),
                    body -> body.rows(executionFields, RowKind.EXECUTIONS::read));
            print(
                    "ticks",
                    ticks,
                    rows -> rows.feedMessage().ticks().size(),
                    body -> FeedBody.read(body).ticks());
        }
    }

    private String trade(String identity) {
        return "{'source':'venue%d',%s,'account':'ACCT%d','side':'%s','quantity':%d,%s}"
                .formatted(
                        random.nextInt(2),
                        identity,
                        random.nextInt(100_000),
                        random.nextBoolean() ? "buy" : "sell",
                        1 + random.nextInt(500),
                        priced());
    }

    private String priced() {
        return "'instrument':'STK%d','price':'%d.%02d','time':'%s'"
                .formatted(
                        random.nextInt(120_000),
                        random.nextInt(500),
                        random.nextInt(100),
                        Times.format(NOW_NS + random.nextInt(5_000_000)));
    }

    private static byte[] body(String around, IntFunction<String> row) {
        String rows = IntStream.range(0, ROWS).mapToObj(row).collect(Collectors.joining(",", "[", "]"));
        return around.replace("%s", rows).replace('\'', '"').getBytes(UTF_8);
    }

    private void print(String kind, byte[] body, ToIntFunction<PlainRows> plain, JsonBody.Reading<List<?>> general) {
        System.out.printf(
                "%s of %d bytes: plain %d, general %d, tokens alone %d%n",
                kind,
                body.length / ROWS,
                nsPerRow(body, bytes -> plain.applyAsInt(new PlainRows(bytes, room, NOW))),
                nsPerRow(body, bytes -> JsonBody.read(bytes, room, NOW, general).size()),
                nsPerRow(body, RowSpeed::readTokens));
    }

    private static int readTokens(byte[] body) {
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            while (parser.nextToken() != null) {
                var _ = parser.getTextCharacters();
            }
            return ROWS;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long nsPerRow(byte[] body, ToIntFunction<byte[]> reader) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long rows = 0;
        for (int i = 0; i < BODIES; i++) {
            rows += reader.applyAsInt(body);
            room.release();
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / rows;
    }
}
