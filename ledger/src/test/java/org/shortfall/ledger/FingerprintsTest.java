package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.core.Fingerprints;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** Contents whose fingerprints have the same low half, which is all that versions before 5 saved. */
class FingerprintsTest {
    private static final List<Long> PRICES = alike(price -> Fingerprints.of(0, 0, 0, 1_000_000, price));
    private static final List<Long> AMOUNTS = alike(units -> Fingerprints.ofCash(0, -1, BigDecimal.valueOf(units, 8)));

    private Rig rig = opened(Version.V5);

    @Test
    void otherFiguresAreAConflict() {
        assertThat(List.of(send(fill(0)), send(cash(0)))).containsOnly(SAVED);
        restart();

        assertThat(List.of(send(fill(0)), send(cash(0)))).containsOnly(DUPLICATE);
        assertThat(List.of(send(fill(1)), send(cash(1)))).containsOnly(CONFLICT);
    }

    @Test
    void aBustMustRestateItsOwnFill() {
        send(fill(0));

        assertThat(send(new FillBust("desk", 1, fill(1)))).isEqualTo(REFUSED);
        assertThat(send(new FillBust("desk", 1, fill(0)))).isEqualTo(SAVED);
        restart();
        assertThat(send(new FillBust("desk", 1, fill(0)))).isEqualTo(DUPLICATE);
        assertThat(send(new FillBust("desk", 1, fill(1)))).isEqualTo(CONFLICT);
    }

    @Test
    void amountsThatDifferOnlyPast64BitsAreAConflict() {
        BigDecimal larger = BigDecimal.TEN.add(new BigDecimal(BigInteger.ONE.shiftLeft(Long.SIZE), 8));
        send(new CashMovement("venue", 2, "A", BigDecimal.TEN, "USD"));

        assertThat(send(new CashMovement("venue", 2, "A", larger, "USD"))).isEqualTo(CONFLICT);
    }

    @Test
    void whatVersion4SavedIsStillKnown() {
        rig = opened(Version.V4);
        FillBust bust = new FillBust("desk", 1, fill(0));
        assertThat(List.of(send(fill(0)), send(cash(0)), send(bust))).containsOnly(SAVED);
        assertThat(List.of(send(fill(1)), send(cash(1))))
                .as("they are alike in 32 bits")
                .containsOnly(DUPLICATE);
        rig.apply(new Activation(Version.V5));
        Fill later = new Fill("venue", 3, "A", "", "X", 1, ONE, 1);
        send(later);
        restart();

        assertThat(List.of(send(fill(0)), send(cash(0)), send(bust), send(later)))
                .containsOnly(DUPLICATE);
    }

    @Test
    void otherFiguresUnderANumberOfVersion4AreAConflict() {
        rig = opened(Version.V4);
        send(fill(0));
        rig.apply(new Activation(Version.CURRENT));

        assertThat(send(fill(1))).isEqualTo(CONFLICT);
        assertThat(rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void noInputOfVersion4CanBeProvedACopyAndItsFillCanStillBeBusted() {
        rig = opened(Version.V4);
        Fill busted = new Fill("venue", 3, "A", "", "X", 1, ONE, 1);
        FillBust bust = new FillBust("desk", 1, busted);
        assertThat(List.of(send(fill(0)), send(cash(0)), send(busted), send(bust)))
                .containsOnly(SAVED);
        rig.apply(new Activation(Version.CURRENT));

        assertThat(List.of(send(fill(0)), send(cash(1)), send(bust))).containsOnly(CONFLICT);
        assertThat(send(new FillBust("desk", 2, fill(0)))).isEqualTo(SAVED);
        assertThat(send(new FillBust("desk", 2, fill(0)))).isEqualTo(DUPLICATE);
    }

    private static List<Long> alike(LongUnaryOperator fingerprint) {
        Map<Integer, Long> seen = new HashMap<>();
        for (long value = ONE; ; value++) {
            Long other = seen.put((int) fingerprint.applyAsLong(value), value);
            if (other != null) {
                return List.of(other, value);
            }
        }
    }

    private static Rig opened(Version version) {
        Rig rig = new Rig(1, 1, version);
        rig.apply(stock("X", 1), account("A", 0));
        return rig;
    }

    private void restart() {
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);
    }

    private static Fill fill(int which) {
        return new Fill("venue", 1, "A", "", "X", 1, PRICES.get(which), 1);
    }

    private static CashMovement cash(int which) {
        return new CashMovement("venue", 2, "A", BigDecimal.valueOf(AMOUNTS.get(which), 8), "USD");
    }

    private Outcome send(Input input) {
        return (input instanceof Fill fill ? rig.apply(Inputs.fills(List.of(fill))) : rig.apply(input))
                .outcomes()
                .getFirst();
    }
}
