package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.fills;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Version;

class NumberedBustTest {
    private static final Fill FILL = fill(1, "A", "ACME", 100, 49);

    private final Rig rig = new Rig(2, 1);

    @BeforeEach
    void define() {
        rig.apply(stock("ACME", 50), account("A", 0), FILL);
    }

    private static FillBust bust(long sequence, Fill fill) {
        return new FillBust("desk", sequence, fill);
    }

    @Test
    void aWrongRestatementIsRefusedAndTheRightOneUndoesTheFillOnce() {
        Applied receipt = rig.apply(
                bust(1, fill(1, "A", "ACME", 99, 49)),
                bust(1, FILL),
                bust(1, FILL),
                bust(2, FILL),
                bust(1, fill(5, "A", "ACME", 1, 1)),
                FILL);
        assertThat(receipt.outcomes()).containsExactly(REFUSED, SAVED, DUPLICATE, SAVED, CONFLICT, DUPLICATE);
        assertThat(receipt.reasons().get(0)).contains("number 1 of source venue was saved with another");
        assertThat(rig.margin("A").equity()).isZero();
        assertThat(rig.margin("A").requirement()).isZero();
    }

    @Test
    void cashCanNotBeBusted() {
        assertThat(rig.apply(cash(2, "A", 5, "USD"), bust(1, fill(2, "A", "ACME", 1, 5)))
                        .outcomes())
                .containsExactly(SAVED, REFUSED);
    }

    @Test
    void aSettledRangeIsNoProofThatThisShardHasTheFill() {
        rig.apply(new SettledRange("venue", 0, 1000));
        Applied receipt =
                rig.apply(bust(1, fill(2, "A", "ACME", 7, 49)), bust(1, fill(900, "A", "ACME", 7, 49)), bust(1, FILL));
        assertThat(receipt.outcomes()).containsExactly(REFUSED, REFUSED, SAVED);
        assertThat(receipt.reasons().get(0)).isEqualTo("number 2 of source venue was not saved for account A");
        assertThat(rig.margin("A").requirement()).isZero();
    }

    @Test
    void theFirstVersionTrustedARestatementOncePastItsWindow() {
        Rig rig = new Rig(2, 1, Version.V1);
        rig.apply(stock("ACME", 50), account("A", 0), FILL);
        for (long first = 1; first <= 32_768; first += 1024) {
            rig.apply(fills(LongStream.range(first, first + 1024)
                    .mapToObj(page -> fill(64 * page, "A", "ACME", 0, 1))
                    .toList()));
        }
        rig.apply(new SettledRange("venue", 0, 63));
        Rig restarted = Rig.restored(rig.snapshot().chunks, 1, 1);
        assertThat(restarted.apply(fill(1, "A", "ACME", 99, 49)).outcomes()).containsExactly(DUPLICATE);
        Applied receipt = restarted.apply(bust(1, fill(1, "A", "UNDEFINED", 100, 49)), bust(1, FILL), bust(2, FILL));
        assertThat(receipt.outcomes()).containsExactly(REFUSED, SAVED, SAVED);
        assertThat(restarted.margin("A").equity()).isZero();
        assertThat(restarted.margin("A").requirement()).isZero();
    }

    @Test
    void anEarlyBustThatMisstatesItsFillUndoesNothingAndStaysInSight() {
        rig.apply(bust(1, fill(2, "A", "ACME", 11, 49)), fill(2, "A", "ACME", 10, 49));
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("110");
        assertThat(rig.suspense()).map(Suspended::waitsFor).containsExactly("number 2 of source venue");
        assertThat(rig.apply(new CloseSource("venue"), bust(2, FILL)).outcomes())
                .containsExactly(SAVED, REFUSED);
        assertThat(rig.margin("A").incomplete()).isTrue();
        assertThat(rig.suspense()).hasSize(1);
    }
}
