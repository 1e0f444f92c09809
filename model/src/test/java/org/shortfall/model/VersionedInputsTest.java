package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Version.V5;
import static org.shortfall.model.Version.V6;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class VersionedInputsTest {
    private static final long NOON_NS = 1_800_000_000_000_000_000L;
    private static final RiskTerms GOOD_UNTIL = RiskTerms.ofGoodUntil(NOON_NS);

    private static final Instrument STOCK = Instrument.stock("ACME", Decimals.ONE);

    static Stream<Input> inputsThatStateAFieldOfVersion6() {
        return Stream.of(
                STOCK.statedAt(NOON_NS),
                STOCK.withRisk(GOOD_UNTIL),
                InstrumentChange.ofRisk("ACME", RiskTerms.ofClass("TECH").then(GOOD_UNTIL))
                        .statedAt(NOON_NS),
                InstrumentChange.ofRisk("PUT", RiskTerms.ofContract(ExerciseStyle.EUROPEAN, null, null)),
                Account.complete("FUND", Method.RULES, BigDecimal.TEN),
                new PriceOverride("ACME", Decimals.ONE, "ann", "halted", NOON_NS).goodUntil(NOON_NS),
                new SymbolChange("ACME", "BUYER", NOON_NS, SymbolChange.Type.MERGER),
                new Expiry("PUT", 0).fixedAt(Decimals.ONE),
                LoadNotice.endOfOpening("FUND"));
    }

    @ParameterizedTest
    @MethodSource("inputsThatStateAFieldOfVersion6")
    void whatASenderStatedIsNeverDroppedSoItsInputWaitsForItsVersion(Input input) {
        assertThat(VersionedInputs.neededBy(input)).isEqualTo(V6);
        assertThat(VersionedInputs.asIn(V6, input)).isSameAs(input);
        assertThat(VersionedInputs.asIn(V5, input)).isEqualTo(input);
    }

    @Test
    void theProductsOwnMarkOnAnUndatedRowIsLeftOutForAVersionThatLacksIt() {
        Input row = Stated.asRows(List.of(STOCK)).getFirst();

        assertThat(VersionedInputs.neededBy(row)).isEqualTo(V6);
        assertThat(VersionedInputs.asIn(V6, row)).isSameAs(row);
        assertThat(VersionedInputs.asIn(V5, row)).isEqualTo(STOCK);
        assertThat(VersionedInputs.neededBy(STOCK)).isLessThanOrEqualTo(V5);
    }
}
