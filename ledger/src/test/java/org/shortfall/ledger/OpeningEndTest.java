package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Inputs.stock;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CutOff;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

class OpeningEndTest {
    private Desk desk = deskOf(Version.CURRENT);

    private static Desk deskOf(Version version) {
        Desk desk = new Desk(version, stock("ELM", 50), stock("OAK", 50), currency("EUR", 2));
        desk.clock(100);
        return desk;
    }

    @ParameterizedTest
    @CsvSource({"V5, false", "V6, true"})
    void aCreditAndEachPartOfItsPositionsAreHalfAnAccount(Version version, boolean flagged) {
        desk = deskOf(version);
        open(1000);
        assertThat(isHalfLoaded()).isEqualTo(flagged);

        desk.send(new OpeningPosition("A", "", "ELM", -100));
        desk.fill("A", "OAK", 1, "50", 100);
        desk.restart();
        assertThat(desk.rig.margin("A").inShortfall()).isTrue();
        assertThat(isHalfLoaded()).isEqualTo(flagged);

        desk.send(new OpeningPosition("A", "", "OAK", 200));
        desk.send(LoadNotice.endOfOpening("A"));
        assertThat(isHalfLoaded()).isFalse();
    }

    @Test
    void anOpeningThatIsLoadedAgainStaysEnded() {
        open(1000);
        assertThat(desk.send(LoadNotice.endOfOpening("A"))).isEqualTo(Outcome.SAVED);

        open(1000);
        desk.send(new OpeningPosition("A", "", "ELM", 1));

        assertThat(isHalfLoaded()).isFalse();
        assertThat(desk.send(LoadNotice.endOfOpening("A"))).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void thePositionsAndTheEndMayComeBeforeTheAccount() {
        desk.rig.apply(new OpeningPosition("A", "", "ELM", 100), LoadNotice.endOfOpening("A"));
        desk.restart();
        open(-1000);

        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void aNewEmptyAccountHasNoOpening() {
        open(0);
        desk.send(new CashMovement("bank", 1, "A", BigDecimal.TEN, "USD", 100 * SECOND));
        desk.fill("A", "ELM", 1, "50", 100);

        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"cut-off", "position", "foreign balance"})
    void anOpeningNeedsNoCashToBegin(String part) {
        if (part.equals("cut-off")) {
            desk.send(CutOff.ofOpening("A", SECOND));
        }
        open(0);
        if (part.equals("position")) {
            desk.send(new OpeningPosition("A", "", "ELM", -100));
        } else if (part.equals("foreign balance")) {
            desk.send(new CashMovement("bank", 1, "A", BigDecimal.TEN, "EUR"));
        }

        assertThat(isHalfLoaded()).isTrue();
    }

    @Test
    void aStatementEndsIt() {
        open(1000);
        desk.send(new CutOff("A", SECOND, true));
        long at = desk.rig.ledger.applied().position();
        desk.send(new StatementAdjustment("A", SECOND, at, 1, 0, true, List.of(), List.of(), "ann", "Monday"));

        assertThat(isHalfLoaded()).isFalse();
    }

    @Test
    void anAccountFromBeforeTheUpgradeKeepsItsRule() {
        desk = deskOf(Version.V5);
        open(-1000);
        desk.rig.apply(new Activation(Version.V6));
        desk.restart();
        assertThat(isHalfLoaded()).isTrue();

        desk.send(new OpeningPosition("A", "", "ELM", 100));
        assertThat(isHalfLoaded()).isFalse();
    }

    @Test
    void anAccountFromBeforeTheUpgradeIsFlaggedWhileItsPositionsLoad() {
        desk = deskOf(Version.V5);
        open(1000);
        desk.rig.apply(new Activation(Version.CURRENT));

        desk.send(new OpeningPosition("A", "", "ELM", -100));

        assertThat(isHalfLoaded()).isTrue();
    }

    private void open(long cash) {
        desk.send(new Account("A", Method.RULES, BigDecimal.valueOf(cash)));
    }

    private boolean isHalfLoaded() {
        return desk.rig.margin("A").reasons().stream().anyMatch(reason -> reason.cause() == Reason.Cause.HALF_LOADED);
    }
}
