package org.shortfall.margin.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.margin.pricing.OptionBatch;
import org.shortfall.margin.simd.NodeJvm;
import org.shortfall.margin.simd.Simd;
import org.shortfall.model.Gains;
import org.shortfall.model.Rates;
import org.shortfall.model.Scenarios;

/** The engine's quicker ways to gains give exactly what the plain ones do. */
class VectorPricerTest {
    /** One pricer serves every try, so that the later ones run its compiled loops, and find what earlier batches left. */
    private static final VectorPricer PRICER = new VectorPricer();

    @Property(tries = 5_000, seed = "1", shrinking = ShrinkingMode.OFF)
    void aBatchGetsTheGainsThatEachOptionWouldAlone(@ForAll long seed) {
        Random random = new Random(seed);
        List<Anchor> anchors = anchors(random, random.nextInt(2 * OptionBatch.CAPACITY));
        assertThat(priceTogether(anchors))
                .isEqualTo(anchors.stream().map(Anchor::gains).toList());
    }

    @Property(tries = 5_000, seed = "2", shrinking = ShrinkingMode.OFF)
    void aStocksGainsTogetherAreItsGainsOneByOne(@ForAll long seed) {
        Random random = new Random(seed);
        Rates rates = RandomAnchors.rates(random);
        long mark = RandomAnchors.price(random) * (random.nextInt(8) == 0 ? -1 : 1);
        long[] gains = new long[1 + Scenarios.POINTS];
        Rules.stockGains(rates, mark, gains, 1);
        for (int point = 0; point < Scenarios.POINTS; point++) {
            assertThat(gains[1 + point]).isEqualTo(Rules.stockGain(rates, mark, point));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"MaxVectorSize=64", "MaxVectorSize=32", "UseAVX=2", "MaxVectorSize=16"})
    void compiledKernelsGiveTheSameGainsAtEachWidthAndAllocateNothing(String option) throws Exception {
        assertThat(NodeJvm.run(CompiledPricer.class, "-XX:" + option))
                .contains("wrong gains: 0;")
                .containsAnyOf("SIMD: false", "SIMD: true; bytes allocated: 0;");
    }

    /** Prices until the kernels have been compiled, and prints what the test checks. */
    static final class CompiledPricer {
        private static final int OPTIONS = 1_000;

        private CompiledPricer() {}

        public static void main(String[] args) {
            long allocated = NodeJvm.bytesAllocatedOnceCompiled(ordinaryOptions(), 0);
            Random random = new Random(3);
            long wrong = 0;
            for (int round = 0; round < 200; round++) {
                List<Anchor> anchors = anchors(random, OPTIONS);
                List<Gains> gains = priceTogether(anchors);
                wrong += IntStream.range(0, OPTIONS)
                        .filter(i -> !gains.get(i).equals(anchors.get(i).gains()))
                        .count();
            }
            System.out.println(
                    "wrong gains: " + wrong + "; SIMD: " + Simd.ENABLED + "; bytes allocated: " + allocated + ";");
        }

        /** Their volatilities are stated, implied or nothing, and some have rates. None needs the normal model. */
        private static Runnable ordinaryOptions() {
            Random random = new Random(4);
            Anchor[] anchors = Stream.generate(() -> RandomAnchors.anchor(random))
                    .filter(each -> each.isCalibrated()
                            && !each.isOnFuture()
                            && each.option().deliverable() == null)
                    .filter(each -> each.underlyingMark() < 1L << 40)
                    .filter(each -> 2 * Math.abs(each.mark())
                            < Math.min(each.underlyingMark(), each.option().strike()))
                    .limit(OPTIONS)
                    .toArray(Anchor[]::new);
            long[][] inputs = new long[OPTIONS][VectorPricer.INPUTS];
            IntStream.range(0, OPTIONS).forEach(i -> VectorPricer.writeInputs(anchors[i], inputs[i], 0));
            long[] gains = new long[Scenarios.POINTS];
            return () -> {
                for (int i = 0; i < OPTIONS; i++) {
                    Anchor anchor = anchors[i];
                    PRICER.onStock(anchor.underlying().rates(), anchor.underlyingMark(), anchor.underlyingMark());
                    PRICER.add(inputs[i], 0, anchor.mark(), anchor.mark(), gains, 0);
                }
                PRICER.flush();
            };
        }
    }

    private static List<Anchor> anchors(Random random, int count) {
        return Stream.generate(() -> RandomAnchors.anchor(random)).limit(count).toList();
    }

    private static List<Gains> priceTogether(List<Anchor> anchors) {
        long[][] gains = new long[anchors.size()][];
        for (int i = 0; i < gains.length; i++) {
            gains[i] = new long[anchors.get(i).isOnFuture() ? FuturesScan.SCENARIOS : Scenarios.POINTS];
            PRICER.add(anchors.get(i), gains[i], 0);
        }
        PRICER.flush();
        return Stream.of(gains).map(Gains::owning).toList();
    }
}
