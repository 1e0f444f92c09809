package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Version;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Failure;

class VersionGateTest {
    private static final Input STOCK = Instrument.stock("ACME", Decimals.ONE);

    @Test
    void whatThePreviousReleaseCanReadGoesOnUnchanged() {
        Records records = new Records(1, List.of(STOCK));

        assertThat(VersionGate.fitted(records, Version.V7)).isEqualTo(records);
        assertThat(VersionGate.refusalOf(records, Version.V7)).isNull();
        assertThat(VersionGate.refusalOf(records, Version.V1)).isNull();
    }

    @Test
    void aBatchFromAShardThatHasUpgradedWaitsForThisOne() {
        Carried carried = new Carried(1, 1, 0, Version.V8, List.of(STOCK));

        Failure refusal = VersionGate.refusalOf(carried, Version.V7);

        assertThat(refusal.cause()).isEqualTo(Failure.Cause.UNAVAILABLE);
        assertThat(refusal.message()).contains("version 8");
        assertThat(VersionGate.refusalOf(carried, Version.V8)).isNull();
    }
}
