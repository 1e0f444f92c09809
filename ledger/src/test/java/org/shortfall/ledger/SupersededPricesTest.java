package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;

import org.junit.jupiter.api.Test;
import org.shortfall.model.Dividend;
import org.shortfall.model.Instrument;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;

class SupersededPricesTest {
    private static Desk priced(Version version) {
        Desk desk = new Desk(version, Instrument.stock("X", price("100")), Inputs.account("A", 0));
        assertThat(desk.tick("X", "100", 200)).isEqualTo(Outcome.SAVED);
        return desk;
    }

    @Test
    void anOlderPriceIsRefusedWithBothTimes() {
        assertThat(priced(Version.CURRENT).refusal(new Tick("X", price("88"), 100 * SECOND)))
                .isEqualTo(
                        "superseded: this price is from 1970-01-01T00:01:40Z, and X already has one from 1970-01-01T00:03:20Z");
    }

    @Test
    void version5CalledItADuplicate() {
        assertThat(priced(Version.V5).tick("X", "88", 100)).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void theStandingPriceIsADuplicateEvenOnceADividendHasLoweredIt() {
        Desk desk = priced(Version.CURRENT);
        assertThat(desk.tick("X", "100", 200)).isEqualTo(Outcome.DUPLICATE);

        desk.clock(400);
        assertThat(desk.send(new Dividend("actions", 1, "X", price("1"), 300 * SECOND)))
                .isEqualTo(Outcome.SAVED);
        assertThat(desk.tick("X", "100", 200)).isEqualTo(Outcome.DUPLICATE);
    }
}
