package org.shortfall.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

class PriceEncodingTest {
    private static final long NOON_NS = 1_800_000_000_000_000_000L;
    private static final Epoch EPOCH = new Epoch(
            NOON_NS,
            77,
            5_000_000,
            Epoch.KEEP_DATES,
            new Marks.Builder(0)
                    .add(0, 4_500_000_000L, NOON_NS - 1_000)
                    .add(1, -3_763_000_000L, NOON_NS - 4_000)
                    .add(2, 1_000_000, NOON_NS - 2_000)
                    .add(59_999, 19_600_000_000L, NOON_NS - 3_000_000)
                    .build(),
            List.of(new Watermark(3, NOON_NS - 500_000, 4_900_000, -9)));

    @Test
    void theStoredFormOfAnEpochNeverChanges() {
        String golden = "040000b49376e2fa184d00000000000000404b4c0000000000000400dcd403810108ffcad6841cc0843d8f08"
                + "47200000ad63680baff09fbbd29df1fa31e80701047900bc1d0103c0843dc09a0cf7ffffff";
        assertThat(HexFormat.of().formatHex(EPOCH.encode())).isEqualTo(golden);
        assertThat(Body.decode(HexFormat.of().parseHex(golden))).isEqualTo(EPOCH);
    }

    @Test
    void theStoredFormOfDeltasNeverChanges() {
        DeltaEpoch deltas = new DeltaEpoch(true, -5, EPOCH);
        String golden = "1501fbffffff0000b49376e2fa184d00000000000000404b4c0000000000000400dcd403810108c0843d04010d08"
                + "9a8c633d00408f0caff09fbbd29df1fa31e80701047900bc1d0103c0843dc09a0cf7ffffff00";
        assertThat(HexFormat.of().formatHex(deltas.encode())).isEqualTo(golden);
        assertThat(Body.decode(HexFormat.of().parseHex(golden))).isEqualTo(deltas);
    }

    @Test
    void marksOfEverySpreadSurviveTheCodec() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 3_000; run++) {
            Marks.Builder builder = new Marks.Builder(0);
            int spreadBits = random.nextInt(1, 64);
            boolean skewed = random.nextBoolean();
            long unit = random.nextBoolean() ? 1 : 250_000;
            int id = -1;
            for (int left = random.nextInt(400); left > 0; left--) {
                int bits = skewed && random.nextInt(30) > 0 ? random.nextInt(1, spreadBits / 8 + 2) : spreadBits;
                long value = random.nextLong() >>> (Long.SIZE - bits);
                id += 1 + (int) (value % 5_000_000);
                builder.add(
                        id, (Limits.MAX_PRICE - value % (2 * Limits.MAX_PRICE)) / unit * unit, Long.MAX_VALUE - value);
            }
            Epoch epoch = Epoch.of(NOON_NS, builder.build());
            assertThat(Body.decode(epoch.encode())).isEqualTo(epoch);
            DeltaEpoch asDeltas = new DeltaEpoch(skewed, run, epoch);
            assertThat(Body.decode(asDeltas.encode())).isEqualTo(asDeltas);
        }
    }

    @Test
    void wholeMicrosecondsAndCentsCostNothingForTheirZeros() {
        assertThat(bytesPerMark(1_000, 1_000_000))
                .isLessThan(bytesPerMark(1, 1) + 0.1)
                .isLessThan(4.5);
    }

    @Test
    void aDamagedEpochIsRefusedOrReadButNeverCrashesTheReader() {
        byte[] whole = Epoch.of(NOON_NS, typicalMarks(300, 1_000, 1_000_000)).encode();
        SplittableRandom random = new SplittableRandom(2);
        for (int run = 0; run < 20_000; run++) {
            byte[] damaged = whole.clone();
            damaged[random.nextInt(whole.length)] = (byte) random.nextInt();
            Throwable thrown = catchThrowable(() -> Body.decode(damaged));
            assertThat(thrown == null || thrown instanceof InvalidInputException)
                    .as("%s", thrown)
                    .isTrue();
        }
        assertThatThrownBy(() -> Body.decode(Arrays.copyOf(whole, whole.length / 2)))
                .hasMessageContaining("too early");
    }

    @Test
    void aFeedMessageSurvivesTheCodecAndChecksItsNames() {
        FeedMessage.Ticks ticks =
                new FeedMessage.Ticks(new int[] {7, ~0}, List.of("NEW"), new long[] {5, -6}, new long[] {NOON_NS, 0});
        ByteWriter out = new ByteWriter();
        FeedMessage message = new FeedMessage("main", 9, true, 2, false, NOON_NS, ticks);
        message.writeTo(out);
        assertThat(FeedMessage.read(new ByteReader(out.toArray())))
                .usingRecursiveComparison()
                .ignoringFields("ticks.encoded")
                .isEqualTo(message);
        assertThatThrownBy(() -> message.withInstruments(new int[] {7, ~1}, List.of("NEW")))
                .isInstanceOf(InvalidInputException.class);
    }

    private static double bytesPerMark(long timeUnit, long priceUnit) {
        return Epoch.of(NOON_NS, typicalMarks(3_000, timeUnit, priceUnit)).encode().length / 3_000.0;
    }

    private static Marks typicalMarks(int count, long timeUnit, long priceUnit) {
        SplittableRandom random = new SplittableRandom(3);
        Marks.Builder marks = new Marks.Builder(count);
        for (int row = 0; row < count; row++) {
            marks.add(
                    row * 18 + random.nextInt(18),
                    priceUnit * random.nextInt(1, 30_000),
                    NOON_NS + timeUnit * random.nextInt(5_000));
        }
        return marks.build();
    }
}
