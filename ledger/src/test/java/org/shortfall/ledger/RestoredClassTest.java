package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Decimals.ONE;

import org.junit.jupiter.api.Test;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.Times;

class RestoredClassTest {
    @Test
    void aClassWhoseNameAnOptionHasTakenIsRestoredAsItWas() {
        Desk desk = new Desk(
                terms("X kind=stock price=60"),
                terms("Y kind=stock price=60 class=NEW"),
                terms("C kind=call price=2 underlying=X strike=60"));
        desk.clock(100);
        long timeNs = 50 * Times.NS_PER_S;
        assertThat(desk.send(new OptionAdjustment("C", "NEW", 50 * ONE, null, null, timeNs, timeNs)))
                .isEqualTo(Outcome.SAVED);
        Long before = desk.rig.snapshot().hash;

        desk.restart();

        assertThat(desk.rig.snapshot().hash).isEqualTo(before);
    }
}
