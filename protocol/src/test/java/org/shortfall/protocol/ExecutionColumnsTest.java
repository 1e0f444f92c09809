package org.shortfall.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;

class ExecutionColumnsTest {
    private final Random random = new Random(7);

    private Postings batch(int rows, int sources, IntFunction<String> execId, IntFunction<String> order) {
        Postings batch = new Postings(Postings.Type.EXECUTIONS, 0);
        for (int row = 0; row < rows; row++) {
            Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
            long millionths = side.signed(random.nextInt(3) * Quantity.ONE);
            batch.addExecution(random.nextInt(sources), 20_000 + random.nextInt(2), 1, side, 2, 3, millionths, 4, 5);
            batch.executions().execIds().add(execId.apply(row));
            batch.executions().orders().add(order.apply(row));
        }
        return batch;
    }

    private static List<List<?>> rows(Postings batch) {
        return IntStream.range(0, batch.size())
                .<List<?>>mapToObj(row -> List.of(
                        batch.executions().id(row, "source " + batch.ref(NameSpace.SOURCE, row), "A"),
                        batch.executions().orders().get(row),
                        batch.millionths(row)))
                .toList();
    }

    private String text(int leastLength) {
        String letters = random.nextBoolean() ? "aab" : "aéè漢";
        StringBuilder text = new StringBuilder();
        for (int left = leastLength + random.nextInt(random.nextInt(20) == 0 ? 114 : 6); left > 0; left--) {
            text.append(letters.charAt(random.nextInt(letters.length())));
        }
        return text.toString();
    }

    @Test
    void anyIdsComeBackInABatchThatIsUsedAgain() {
        Postings spare = new Postings(Postings.Type.FILLS, 0);
        for (int round = 0; round < 500; round++) {
            boolean hasOrders = random.nextBoolean();
            Postings sent =
                    batch(random.nextInt(80), 1 + random.nextInt(100), _ -> text(1), _ -> hasOrders ? text(0) : "");
            byte[] bytes = sent.encode();
            assertThat(Body.decode(bytes, 0, bytes.length, spare)).isSameAs(spare);
            assertThat(rows(spare)).isEqualTo(rows(sent));
            assertThat(spare.encode()).isEqualTo(bytes);
        }
    }

    @Test
    void anIdWithACounterTakesUnderTwoBytesAndAUuidUnderThirty() {
        assertThat(batch(1000, 1, row -> "0000e0d5.%08x.01.01".formatted(7777 + row), _ -> "")
                        .encode())
                .hasSizeLessThan(2000 + 625);
        assertThat(batch(1000, 1, _ -> new UUID(random.nextLong(), random.nextLong()).toString(), _ -> "")
                        .encode())
                .hasSizeLessThan(30_000);
    }

    @Test
    void aTimeAndAGenerationGoAroundThem() {
        Postings sent = batch(3, 1, row -> "E" + row, _ -> "");
        byte[] bytes = new Timed(9, new Translated(300, sent)).encode();
        assertThat(Body.mayBeFills(ByteBuffer.wrap(bytes))).isTrue();
        assertThat(Body.mayBeFills(ByteBuffer.wrap(new Timed(9, new Records(1, List.of())).encode())))
                .isFalse();
        Translated read = (Translated) ((Timed) Body.decode(bytes)).body();
        assertThat(read.generation()).isEqualTo(300);
        assertThat(rows(read.postings())).isEqualTo(rows(sent));
    }

    @Test
    void anIdThatNoExecutionMayHaveIsRefused() {
        for (String id : List.of("", "x".repeat(129))) {
            assertThatThrownBy(() -> Body.decode(
                            batch(2, 1, row -> row == 0 ? "x" : id, _ -> "").encode()))
                    .isInstanceOf(InvalidInputException.class);
        }
        Postings broken = batch(1, 1, _ -> "x", _ -> "");
        broken.executions().execIds().replaceLast(new byte[] {(byte) 0xC3}, 0, 1);
        assertThatThrownBy(() -> Body.decode(broken.encode())).hasMessageContaining("UTF-8");
    }

    @Test
    void damagedBytesAreRefusedOrGiveValidExecutions() {
        int refused = 0;
        for (int round = 0; round < 5000; round++) {
            byte[] bytes = batch(10, 2, _ -> text(1), _ -> text(0)).encode();
            bytes[1 + random.nextInt(bytes.length - 1)] = (byte) random.nextInt();
            Postings read;
            try {
                read = (Postings) Body.decode(bytes);
            } catch (InvalidInputException e) {
                refused++;
                continue;
            }
            assertThat(rows(read)).hasSize(read.size());
        }
        assertThat(refused).isBetween(1000, 4999);
    }
}
