package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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

/** Version 5's rule. {@link CorrectionOrderTest} has the present one. */
class SendingOrderTest {
    private static final ExecutionId TRADE = new ExecutionId("venue", LocalDate.EPOCH, "T", "A", Side.BUY);

    private final Desk desk =
            new Desk(Version.V5, Instrument.stock("X", 50 * ONE), new Account("A", Method.RULES, BigDecimal.ZERO));

    @BeforeEach
    void trade() {
        desk.send(new Execution(TRADE, "", "X", Quantity.of(100), 50 * ONE, Desk.SECOND));
    }

    @Test
    void whatWasSentIsRememberedAcrossARestart() {
        correct(1, 200, 4);
        correct(2, 200, 2);
        assertThat(isFlagged()).isFalse();
        desk.restart();

        correct(2, 900, 3);

        assertThat(desk.quantity("A", "X")).isEqualTo(200);
        assertThat(isFlagged()).isTrue();
    }

    @Test
    void aDismissalOutlastsRepeatsButNotANewCorrection() {
        correct(1, 200, 4);
        correct(2, 200, 2);
        correct(2, 900, 3);
        desk.send(new Dismissal("A", desk.rig.ledger.applied().position(), "ann", "the venue agrees"));
        assertThat(isFlagged()).isFalse();

        correct(1, 900, 5);
        correct(3, 900, 3);
        assertThat(isFlagged()).isFalse();

        correct(2, 300, 6);
        assertThat(isFlagged()).isTrue();
    }

    @Test
    void oneCopyIsQuietHoweverManyCorrectionsItResends() {
        for (int connection = 1; connection <= 3; connection++) {
            for (int step = 2; step < 40; step++) {
                correct(connection, step, step);
            }
        }
        assertThat(isFlagged()).isFalse();
    }

    private void correct(long connection, long shares, long sentAt) {
        ExecutionId id = TRADE.withExecId("to " + shares);
        long sentNs = sentAt * Desk.SECOND;
        desk.send(new ExecutionCorrection(id, "T", "", shares, 50 * ONE, sentNs));
        desk.send(new CorrectionSent(id, "V", connection, Desk.SECOND, sentNs, List.of()));
    }

    private boolean isFlagged() {
        return desk.rig.margin("A").incomplete();
    }
}
