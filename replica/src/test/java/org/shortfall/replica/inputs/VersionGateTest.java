package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Decimals;
import org.shortfall.model.ExerciseStyle;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Version;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Failure;

class VersionGateTest {
    private static final Input STOCK = Instrument.stock("ACME", Decimals.ONE);
    private static final Input EUROPEAN =
            InstrumentChange.ofRisk("PUT", RiskTerms.ofContract(ExerciseStyle.EUROPEAN, null, null));

    @Test
    void aFieldOfALaterVersionWaitsForThatVersion() {
        Records records = new Records(1, List.of(STOCK, EUROPEAN));

        Failure refusal = VersionGate.refusalOf(VersionGate.fitted(records, Version.V5), Version.V5);

        assertThat(refusal.cause()).isEqualTo(Failure.Cause.UNAVAILABLE);
        assertThat(refusal.message()).contains("version 6");
        assertThat(VersionGate.refusalOf(records, Version.V6)).isNull();
    }

    @Test
    void whatThePreviousReleaseCanReadGoesOnUnchanged() {
        Records records = new Records(1, List.of(STOCK));

        assertThat(VersionGate.fitted(records, Version.V5)).isEqualTo(records);
        assertThat(VersionGate.refusalOf(records, Version.V5)).isNull();
        assertThat(VersionGate.refusalOf(records, Version.V1)).isNull();
    }

    @Test
    void aBatchFromAShardThatHasUpgradedWaitsForThisOne() {
        Carried carried = new Carried(1, 1, 0, Version.V6, List.of(STOCK));

        assertThat(VersionGate.refusalOf(carried, Version.V5)).isNotNull();
        assertThat(VersionGate.refusalOf(carried, Version.V6)).isNull();
    }
}
