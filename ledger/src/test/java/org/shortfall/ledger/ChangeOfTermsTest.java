package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;

import org.junit.jupiter.api.Test;
import org.shortfall.model.Instrument;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.rows.RowKind;

class ChangeOfTermsTest {
    private final Desk desk = new Desk(
            terms("JPY kind=fx price=0.0065 long_rate=0"),
            terms("SONY kind=stock price=3000 currency=JPY long_rate=0.4 feed=tokyo max_move=0.3"),
            terms("ES kind=future price=5000 multiplier=50 contract_margin=12000 expiry=2027-03-19"),
            account("A", 60_000));

    @Test
    void aNewContractMarginKeepsTheMultiplier() {
        desk.fill("A", "ES", 4, "5000", 0);

        assertThat(desk.send(terms("ES contract_margin=14000"))).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(terms("ES kind=future price=5000 contract_margin=14000")))
                .isEqualTo(Outcome.DUPLICATE);

        desk.tick("ES", "5010", 1);
        assertThat(desk.equity("A")).isEqualByComparingTo("62000");
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("56000");
        assertThat(given("ES").expiry()).isEqualTo("2027-03-19");
    }

    @Test
    void aNewRateKeepsTheCurrencyTheFeedAndTheOtherRates() {
        desk.send(new OpeningPosition("A", "", "SONY", 1000));
        desk.send(terms("SONY long_rate=0.5"));
        desk.restart();

        assertThat(desk.equity("A")).isEqualByComparingTo("79500");
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("9750");
        assertThat(given("SONY").feed()).isEqualTo("tokyo");
        assertThat(given("SONY").rates().ownMaxMove()).isEqualTo(Desk.price("0.3"));
    }

    @Test
    void aNewInstrumentMustStateWhatHasNoSafeDefault() {
        assertThat(desk.refusal(terms("TYPO long_rate=0.5"))).contains("TYPO is not defined yet", "kind");
        assertThat(desk.refusal(terms("X kind=stock"))).contains("needs a price");
        assertThat(desk.refusal(terms("T30 kind=bond price=98.5"))).contains("bond T30 needs a multiplier");
        assertThat(desk.refusal(terms("CL kind=future price=70 contract_margin=6000")))
                .contains("needs a multiplier");
        assertThat(desk.refusal(terms("CL kind=future price=70 multiplier=1000")))
                .contains("needs a contract_margin");
        assertThat(desk.refusal(terms("SONY kind=bond"))).contains("needs a multiplier");
    }

    @Test
    void anOptionTakesItsCurrencyAndOnAFutureItsMultiplier() {
        desk.send(terms("SONY-C kind=call price=90 underlying=SONY strike=3100"));
        desk.send(terms("ES-P kind=put price=40 underlying=ES strike=4900"));

        assertThat(given("SONY-C").currency()).isEqualTo("JPY");
        assertThat(given("SONY-C").exactMultiplier()).isEqualTo(Multiplier.of(100));
        assertThat(given("ES-P").exactMultiplier()).isEqualTo(Multiplier.of(50));
    }

    @Test
    void changesToAnOptionThatWaitsForItsUnderlyingAddUp() {
        desk.send(terms("NK-C kind=call price=300 underlying=NK strike=40000"));
        desk.send(terms("NK-C strike=41000"));
        desk.restart();
        desk.send(terms("NK kind=future price=39000 multiplier=500 contract_margin=900000 currency=JPY"));

        assertThat(desk.rig.suspense()).isEmpty();
        assertThat(given("NK-C").strike()).isEqualTo(Desk.price("41000"));
        assertThat(given("NK-C").currency()).isEqualTo("JPY");
        assertThat(given("NK-C").exactMultiplier()).isEqualTo(Multiplier.of(500));
    }

    @Test
    void anOptionIsNeverAnUnderlying() {
        desk.send(terms("SONY-C kind=call price=90 underlying=SONY strike=3100"));

        assertThat(desk.refusal(terms("C2 kind=call price=1 underlying=SONY-C strike=90")))
                .contains("itself an option");
        assertThat(desk.refusal(terms("SONY kind=put underlying=ES strike=1"))).contains("has options on it");

        desk.send(terms("P kind=put price=1 underlying=Q strike=1"));
        desk.send(terms("Q kind=put price=1 underlying=ES strike=1"));
        assertThat(given("P")).isNull();
        assertThat(desk.rig.suspense()).hasSize(1);
    }

    /** The shard was asked while nobody held it, so it must take the change. */
    @Test
    void aFillThatSlipsInBeforeANewMultiplierFlagsItsAccount() {
        Desk raced = new Desk(
                terms("NEW kind=future price=100 multiplier=5 contract_margin=10"),
                Inputs.account("A", 0),
                Inputs.account("FLAT", 0));
        raced.fill("A", "NEW", 2, "100", 1);
        raced.fill("FLAT", "NEW", 2, "100", 1);
        raced.fill("FLAT", "NEW", -2, "100", 1);
        raced.send(terms("NEW contract_margin=20"));
        assertThat(raced.rig.margin("A").incomplete()).isFalse();

        raced.send(terms("NEW multiplier=50"));

        assertThat(raced.rig.margin("A").reasons()).extracting(Reason::cause).contains(Reason.Cause.CHANGED_TERMS);
        assertThat(raced.rig.margin("FLAT").incomplete()).isFalse();
    }

    @Test
    void soDoesAnOpeningPosition() {
        desk.send(account("FLAT", 0));
        desk.send(Rows.of(RowKind.POSITIONS, "account=A instrument=ES quantity=5 price=4900 complete=true"));
        desk.fill("A", "ES", 1, "5000", 1);
        desk.fill("A", "ES", -1, "5000", 1);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();

        desk.send(terms("ES multiplier=500"));
        desk.restart();

        assertThat(desk.rig.margin("A").reasons()).extracting(Reason::cause).contains(Reason.Cause.UNCLEAR_ORDER);
        assertThat(desk.rig.margin("FLAT").incomplete()).isFalse();
    }

    @Test
    void anAccountKeepsItsMethod() {
        desk.send(Rows.of(RowKind.ACCOUNTS, "account=B method=portfolio cash=100"));
        desk.send(terms("X kind=stock price=100"));
        desk.fill("B", "X", 10, "100", 0);

        assertThat(desk.send(Rows.of(RowKind.ACCOUNTS, "account=B"))).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.rig.margin("B").requirement()).isEqualByComparingTo("150");
    }

    private Instrument given(String name) {
        return desk.rig.ledger.terms(desk.rig.ledger.names().instruments().id(name));
    }
}
