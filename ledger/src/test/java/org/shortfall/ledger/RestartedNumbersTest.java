package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Fill;
import org.shortfall.model.Outcome;
import org.shortfall.model.UnknownTime;
import org.shortfall.protocol.Original;

class RestartedNumbersTest {
    private static final long MONDAY_NS = Duration.ofDays(20_000).toNanos();
    private static final long TUESDAY_NS = MONDAY_NS + Duration.ofDays(1).toNanos();

    private Rig rig = new Rig(1, 1);

    @BeforeEach
    void saveMondays() {
        rig.apply(stock("X", 1), account("A", 0));
        assertThat(fill(MONDAY_NS)).isEqualTo(SAVED);
        assertThat(cash(MONDAY_NS)).isEqualTo(SAVED);
    }

    @Test
    void theSameFiguresOnAnotherDayAreAConflict() {
        assertThat(List.of(fill(TUESDAY_NS), cash(TUESDAY_NS))).containsOnly(CONFLICT);
        assertThat(rig.margin("A").incomplete()).isTrue();
        assertThat(Identities.isRepeatOf(new Original.Saved(7, MONDAY_NS), 7, TUESDAY_NS))
                .isFalse();
    }

    @Test
    void aCopyThatWasDatedAsItWasSentIsARepeat() {
        long laterNs = MONDAY_NS + Duration.ofMinutes(5).toNanos();
        assertThat(List.of(fill(laterNs), cash(laterNs), cash(0))).containsOnly(DUPLICATE);
    }

    @Test
    void aRowThatHadNoTimeIsARepeatOnAnyDay() {
        rig.apply(new UnknownTime("A", 0, TUESDAY_NS));
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);
        assertThat(fill(TUESDAY_NS)).isEqualTo(DUPLICATE);
    }

    private Outcome fill(long timeNs) {
        return rig.apply(Inputs.fills(List.of(new Fill("venue", 1, "A", "", "X", 1, ONE, timeNs))))
                .outcomes()
                .getFirst();
    }

    private Outcome cash(long timeNs) {
        return rig.apply(new CashMovement("venue", 2, "A", BigDecimal.TEN, "USD", timeNs))
                .outcomes()
                .getFirst();
    }
}
