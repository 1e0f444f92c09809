package org.shortfall.margin.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.sheet.MarketDelta;
import org.shortfall.margin.simd.NodeJvm;
import org.shortfall.margin.simd.Simd;
import org.shortfall.model.Decimals;

/** A kernel that the compiler fails to optimize allocates each of its vectors, and is then many times slower. */
class RoundAllocationTest {
    /** A round makes one small object for each of the rehearsal's 256 underlyings, and none for its thousands of nets. */
    private static final long MOST_BYTES = 14_000;

    @ParameterizedTest
    @ValueSource(strings = {"MaxVectorSize=64", "MaxVectorSize=32", "UseAVX=2", "MaxVectorSize=16"})
    void compiledRoundsEqualTheReferenceAtEachWidthAndAllocateNoVectors(String option) throws Exception {
        assertThat(NodeJvm.run(RoundAllocationTest.class, "-XX:" + option))
                .contains("wrong values: 0;")
                .containsAnyOf("SIMD: false", "SIMD: true; allocates little: true");
    }

    public static void main(String[] args) {
        Book book = CrashRehearsal.rehearsed();
        int[] underlyings = IntStream.range(0, 256).toArray();
        long[] marks = IntStream.of(underlyings)
                .mapToLong(id -> book.market().listing(id).mark())
                .toArray();
        MarketDelta delta = new MarketDelta(1, underlyings, marks, new int[0], new RiskVector[0]);
        long bytes = NodeJvm.bytesAllocatedOnceCompiled(
                () -> {
                    Arrays.setAll(marks, id -> marks[id] + Decimals.ONE / 10_000);
                    var _ = book.reprice(delta, Integer.MAX_VALUE);
                },
                MOST_BYTES);
        long wrong = IntStream.iterate(0, book::hasAccount, account -> account + 1)
                .filter(account -> !book.value(account).equals(Reference.value(book.holdings(account), book.market())))
                .count();
        System.out.printf(
                "wrong values: %s; SIMD: %s; allocates little: %s (%s bytes)%n",
                wrong, Simd.ENABLED, bytes <= MOST_BYTES, bytes);
    }
}
