package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.shortfall.model.Version.V5;
import static org.shortfall.model.Version.V6;

import java.math.BigDecimal;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class VersionedInputsTest {
    private static final long NOON_NS = 1_800_000_000_000_000_000L;
    private static final RiskTerms GOOD_UNTIL = RiskTerms.ofGoodUntil(NOON_NS);

    static Stream<Arguments> inputsAndTheirFormsInVersion5() {
        Instrument stock = Instrument.stock("ACME", Decimals.ONE);
        RiskTerms ofClass = RiskTerms.ofClass("TECH");
        PriceOverride override = new PriceOverride("ACME", Decimals.ONE, "ann", "halted", NOON_NS);
        return Stream.of(
                arguments(stock.statedAt(NOON_NS), stock),
                arguments(stock.withRisk(GOOD_UNTIL), stock),
                arguments(
                        InstrumentChange.ofRisk("ACME", ofClass.then(GOOD_UNTIL))
                                .statedAt(NOON_NS),
                        InstrumentChange.ofRisk("ACME", ofClass)),
                arguments(
                        Account.complete("FUND", Method.RULES, BigDecimal.TEN).statedAt(NOON_NS),
                        new Account("FUND", Method.RULES, BigDecimal.TEN)),
                arguments(override.goodUntil(NOON_NS), override),
                arguments(LoadNotice.endOfOpening("FUND"), new LoadNotice("FUND", 1, true)));
    }

    @ParameterizedTest
    @MethodSource("inputsAndTheirFormsInVersion5")
    void anEarlierVersionGetsAnInputWithoutItsDispensableFields(Input input, Input inVersion5) {
        assertThat(VersionedInputs.neededBy(input)).isEqualTo(V6);
        assertThat(VersionedInputs.asIn(V6, input)).isSameAs(input);
        assertThat(VersionedInputs.asIn(V5, input)).isEqualTo(inVersion5);
        assertThat(VersionedInputs.neededBy(inVersion5)).isLessThanOrEqualTo(V5);
    }

    @Test
    void aFieldThatIsNotDispensableStaysSoItsInputStillNeedsItsVersion() {
        RiskTerms european = RiskTerms.ofContract(ExerciseStyle.EUROPEAN, null, null);

        Input fitted = VersionedInputs.asIn(
                V5, InstrumentChange.ofRisk("PUT", european.then(GOOD_UNTIL)).statedAt(NOON_NS));

        assertThat(fitted).isEqualTo(InstrumentChange.ofRisk("PUT", european));
        assertThat(VersionedInputs.neededBy(fitted)).isEqualTo(V6);
    }
}
