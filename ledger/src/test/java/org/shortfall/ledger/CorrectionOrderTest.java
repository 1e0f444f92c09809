package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Account;
import org.shortfall.model.CorrectionSent;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

class CorrectionOrderTest {
    private static final ExecutionId TRADE = new ExecutionId("venue", LocalDate.EPOCH, "T", "A", Side.BUY);

    private Desk desk = deskWithTrade(Version.CURRENT);

    private static Desk deskWithTrade(Version version) {
        return new Desk(
                version,
                Instrument.stock("X", 50 * ONE),
                new Account("A", Method.RULES, BigDecimal.ZERO),
                new Execution(TRADE, "", "X", Quantity.of(100), 50 * ONE, Desk.SECOND));
    }

    @ParameterizedTest
    @CsvSource({
        "T, 2, 3, 900, false",
        "C1, 1, 1, 900, false",
        "T, 2, 2, 200, false",
        "T, 2, 2, 900, true",
        "T, 1, 3, 900, true"
    })
    void differentCorrectionsMustBeOrderedByAReferenceOrByTimesOfTheirOwn(
            String named, long firstAt, long secondAt, long shares, boolean isFlagged) {
        correct("C1", "T", 200, firstAt);
        desk.restart();
        correct("C2", named, shares, secondAt);
        assertThat(isFlagged()).isEqualTo(isFlagged);
    }

    @Test
    void aLongChainIsQuiet() {
        for (int step = 1; step < 40; step++) {
            correct("C" + step, step == 1 ? "T" : "C" + (step - 1), step, 1);
        }
        assertThat(isFlagged()).isFalse();
    }

    @Test
    void aDismissalOutlastsRepeatsButNotANewCorrection() {
        sendUntimed("C1", 200, 2);
        sendUntimed("C2", 900, 3);
        assertThat(isFlagged()).isTrue();
        desk.send(new Dismissal("A", desk.rig.ledger.applied().position(), "ann", "the venue agrees"));
        sendUntimed("C1", 200, 4);
        assertThat(isFlagged()).isFalse();
        sendUntimed("C3", 300, 5);
        assertThat(isFlagged()).isTrue();
    }

    @Test
    void aCorrectionFromBeforeTheUpgradeIsComparedToo() {
        desk = deskWithTrade(Version.V5);
        sendUntimed("C1", 200, 2);
        desk.rig.apply(new Activation(Version.V6));
        sendUntimed("C2", 900, 3);
        assertThat(isFlagged()).isTrue();
    }

    private void sendUntimed(String name, long shares, long sentAt) {
        correct(name, "T", shares, sentAt);
        desk.send(new CorrectionSent(TRADE.withExecId(name), sentAt * Desk.SECOND, List.of()));
    }

    private void correct(String name, String named, long shares, long timeS) {
        desk.send(new ExecutionCorrection(TRADE.withExecId(name), named, "", shares, 50 * ONE, timeS * Desk.SECOND));
    }

    private boolean isFlagged() {
        return desk.rig.margin("A").incomplete();
    }
}
