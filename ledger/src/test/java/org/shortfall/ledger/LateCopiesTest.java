package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.stock;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Split;
import org.shortfall.model.Version;
import org.shortfall.protocol.Records;

class LateCopiesTest {
    private static final Input OVERRIDE = new PriceOverride("NEWCO", Decimals.ONE, "ops", "bad print", 1);
    private static final Records FIRST =
            new Records(77, List.of(new Split("actions", 1, "NEWCO", 10, 1, 1, 2), OVERRIDE));

    @Test
    void whatWasRefusedStaysRefusedOnceItsCauseHasEndedAndThroughARestart() {
        Rig rig = new Rig(2, 1);
        assertThat(rig.apply(FIRST).outcomes()).containsOnly(Outcome.REFUSED);
        rig.apply(stock("NEWCO", 10));
        Rig restored = Rig.restored(rig.snapshot().chunks, 3, 2);

        assertThat(restored.apply(FIRST).reasons().values())
                .containsExactly(Records.REFUSED_BEFORE, Records.REFUSED_BEFORE);
        assertThat(restored.apply(new Records(78, FIRST.inputs())).outcomes()).containsOnly(Outcome.SAVED);
    }

    @Test
    void anOlderVersionStillJudgesALateCopyAfresh() {
        Rig rig = new Rig(2, 1, Version.V4);
        rig.apply(FIRST);
        rig.apply(stock("NEWCO", 10));

        assertThat(rig.apply(FIRST).outcomes()).containsOnly(Outcome.SAVED);
    }
}
