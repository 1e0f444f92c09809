package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Body;

/** A batch that reaches the journal twice is answered as if it had come once. */
class FirstCopiesTest {
    private final Desk desk = new Desk(stock("X", 10), account("A", 0));

    @Test
    void onlyWhatTheSameBatchSavedIsCalledSaved() {
        desk.send(fill(1, "A", "X", 1, 10));
        Body fills = Inputs.fills(List.of(fill(1, "A", "X", 1, 10), fill(2, "A", "X", 1, 10)));
        desk.rig.ledger.apply(Rig.bytes(fills), 7);

        assertThat(outcomes(fills, 7)).containsExactly(DUPLICATE, SAVED);
        assertThat(outcomes(fills, 7)).containsExactly(DUPLICATE, SAVED);
        assertThat(outcomes(fills, 8)).containsExactly(DUPLICATE, DUPLICATE);
        assertThat(desk.quantity("A", "X")).isEqualTo(2);
    }

    @Test
    void theSameHoldsWhereAWorkerHasTheLastWord() {
        desk.send(new OpeningPosition("A", "old", "X", 5));
        Body openings = Inputs.openings(
                List.of(new OpeningPosition("A", "old", "X", 5), new OpeningPosition("A", "new", "X", 5)));
        desk.rig.ledger.apply(Rig.bytes(openings), 7);

        assertThat(outcomes(openings, 7)).containsExactly(DUPLICATE, SAVED);
    }

    private List<Outcome> outcomes(Body body, long batch) {
        return desk.rig
                .<Applied>await(done -> desk.rig.ledger.apply(Rig.bytes(body), batch, false, done))
                .outcomes();
    }
}
