package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;

import java.math.BigDecimal;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.margin.rules.RiskProfile;
import org.shortfall.model.CashMovement;
import org.shortfall.model.ExerciseStyle;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;

/** The terms that version 2's margin rules brought, from a row to an answer and through a snapshot. */
class MarginTermsTest {
    private final Desk desk = new Desk(
            terms("SPX kind=index price=5000 option_rate=0.15"),
            terms("FUND kind=stock price=100"),
            account("A", 5_000));

    @Test
    void anIronCondorIsChargedItsWiderWingUntilItExpires() {
        at("2027-02-19T15:00:00Z");
        desk.send(terms("ELDER kind=stock price=400"));
        hold("P370 kind=put price=1 underlying=ELDER strike=370 expiry=2027-03-19", 1);
        hold("P380 kind=put price=2 underlying=ELDER strike=380 expiry=2027-03-19", -1);
        hold("C420 kind=call price=2.5 underlying=ELDER strike=420 expiry=2027-03-19", -1);
        hold("C435 kind=call price=0.5 underlying=ELDER strike=435 expiry=2027-03-19", 1);
        assertThat(desk.rig.margin("A").excess()).isEqualByComparingTo("3500");

        at("2027-03-20T05:59:59Z");
        assertRequirement("1200");

        // Nothing that has expired is a hedge, so each short needs 6,000 and the longs their 150.
        at("2027-03-20T06:00:00Z");
        assertRequirement("12150");
    }

    @Test
    void aLongOptionLosesItsLoanValueNineMonthsBeforeItExpires() {
        at("2027-02-19T15:00:00Z");
        hold("C kind=call price=12 underlying=FUND strike=100 expiry=2027-11-20", 1);
        assertRequirement("900");

        at("2027-02-20T15:00:00Z");
        assertRequirement("1200");
    }

    @Test
    void aStatedRateStandsWhenLeverageChangesEvenAtItsDefault() {
        hold("FUND leverage=2", 100);
        assertRequirement("5000");
        desk.send(terms("FUND short_rate=0.3"));
        desk.restart();

        desk.send(terms("FUND leverage=-3"));
        assertRequirement("7500");
        desk.fill("A", "FUND", -200, "100", 0);
        assertRequirement("3000");
        assertThat(desk.send(terms("FUND leverage=-3 short_rate=0.3"))).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void aBondHeldByFaceNeedsSevenPercentOfItUnlessItsRateIsStated() {
        hold("JUNK kind=bond price=20 multiplier=0.01", 100_000);
        assertRequirement("7000");
        desk.tick("JUNK", "29", 1);
        assertRequirement("7250");

        desk.send(terms("JUNK long_rate=0.1"));
        assertRequirement("2900");
    }

    @Test
    void aCurrencyTakesItsNewDefaultWhenVersionTwoBegins() {
        Instrument euro = ((InstrumentChange) terms("EUR kind=fx price=1.2")).applyTo(null, _ -> null);
        Instrument pound = ((InstrumentChange) terms("GBP kind=fx price=1 long_rate=0.1")).applyTo(null, _ -> null);
        Desk old = new Desk(
                Version.V1,
                euro,
                pound,
                account("A", 0),
                new CashMovement("bank", 1, "A", BigDecimal.valueOf(10_000), "EUR"),
                new CashMovement("bank", 2, "A", BigDecimal.valueOf(1_000), "GBP"));
        assertThat(old.rig.margin("A").requirement()).isEqualByComparingTo("3100");

        old.rig.apply(new Activation(Version.V2));
        assertThat(old.rig.margin("A").requirement()).isEqualByComparingTo("400");
        old.restart();
        assertThat(old.rig.margin("A").requirement()).isEqualByComparingTo("400");
    }

    @Test
    void aHouseMultiplierIsKeptUntilItIsStatedAgain() {
        desk.send(new OpeningPosition("A", "", "FUND", 100));
        hold("C kind=call price=3 underlying=FUND strike=100", 1);
        assertThat(desk.send(accountRow("house_multiplier=1.5"))).isEqualTo(Outcome.SAVED);
        assertRequirement("4050");

        assertThat(desk.send(accountRow("method=rules"))).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.send(accountRow("house_multiplier=1.5"))).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.send(accountRow("house_multiplier=1"))).isEqualTo(Outcome.SAVED);
        assertRequirement("2800");
        assertThatThrownBy(() -> accountRow("house_multiplier=0.9")).hasMessageContaining("outside 1 to 10");
    }

    @Test
    void aHouseMultiplierSparesAClassOrAScanOfLongOptionsAlone() {
        desk.send(accountRow("method=portfolio"));
        desk.send(terms("CL kind=future price=70 multiplier=1000 contract_margin=6000"));
        hold("C kind=call price=3 underlying=FUND strike=100", 1);
        hold("P kind=put price=1 underlying=CL strike=65", 1);
        BigDecimal plain = desk.rig.margin("A").requirement();
        assertThat(plain).isBetween(new BigDecimal("1000"), new BigDecimal("1300"));

        desk.send(accountRow("house_multiplier=2"));
        assertRequirement(plain.toPlainString());

        // What is left is 100 shares that can lose 1,500.
        desk.fill("A", "FUND", 100, "100", 0);
        desk.fill("A", "C", -1, "3", 0);
        desk.fill("A", "P", -1, "1", 0);
        assertRequirement("3000");
    }

    @Test
    void anIndexCarriesOptionsButCannotBeHeld() {
        assertThat(desk.refusal(new Fill("venue", 1, "A", "", "SPX", 1, Desk.price("5000"), 0)))
                .contains("SPX is an index");
        assertThat(desk.refusal(new OpeningPosition("A", "", "SPX", 1))).contains("SPX is an index");

        hold("P kind=put price=20 underlying=SPX strike=4900", -1);
        assertRequirement("65000");
    }

    @Test
    void whatWaitedForANameThatBecameAnIndexIsNeverBooked() {
        desk.fill("A", "NDX", 1, "100", 0);
        desk.send(new OpeningPosition("A", "other", "NDX", 1));
        desk.send(terms("NDX kind=index price=100"));

        assertThat(desk.quantity("A", "NDX")).isZero();
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void eachTermIsKeptWhenAnotherChanges() {
        desk.send(terms("FUND class=SPX group=BROAD offset=0.9"));
        desk.send(terms("FUND interest_rate=-0.005 yield=0.013"));
        desk.send(terms("FUND volatility=0.2 spread_margin=0 long_rate=0.4"));
        desk.restart();

        assertThat(desk.listing("FUND").terms().risk())
                .isEqualTo(new RiskProfile(
                        id("SPX"), "BROAD", 90_000_000, 0, 20_000_000, -500_000, 1_300_000, 0, 0, false, null));
        assertThat(desk.send(terms("FUND class=SPX spread_margin=0"))).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void theTermsOfAContractSurviveASnapshot() {
        desk.send(terms("P kind=put price=1 underlying=FUND strike=90 expiry=2099-03-20"));
        RiskTerms contract = RiskTerms.ofContract(ExerciseStyle.EUROPEAN, 4_077_700_000_000_000_000L, 50_000_000L);
        assertThat(desk.send(InstrumentChange.ofRisk("P", contract))).isEqualTo(Outcome.SAVED);
        desk.restart();

        assertThat(desk.send(InstrumentChange.ofRisk("P", contract))).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.send(InstrumentChange.ofRisk("FUND", contract))).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void aLongThatSettlesInTheMorningDoesNotCoverAShortThatLastsToTheClose() {
        String call = " kind=call price=100 underlying=SPX strike=5000 expiry=2099-03-20 settles=pm";
        hold("MORNING" + call, 1);
        hold("EVENING" + call, -1);

        desk.send(terms("MORNING settles=am"));
        desk.send(terms("MORNING volatility=0"));
        desk.restart();
        // The short needs 15% of 500,000, and the long is paid for.
        assertRequirement("85000");

        desk.send(terms("MORNING settles=pm"));
        desk.restart();
        assertThat(desk.send(terms("MORNING settles=PM"))).isEqualTo(Outcome.DUPLICATE);
        assertRequirement("0");
    }

    @Test
    void aClassFollowsTheInstrumentThatComesToBearItsName() {
        desk.send(terms("FUND class=US500"));
        desk.send(new SymbolChange("SPX", "US500"));
        desk.restart();

        assertThat(desk.listing("FUND").terms().risk().riskClass()).isEqualTo(id("SPX"));
    }

    @Test
    void theStandardSeriesOfAnIndexSettlesInTheMorningUnlessItsRowSaysOtherwise() {
        String call = "990320C05000000 kind=call price=100 underlying=SPX strike=5000 expiry=2099-03-20";
        hold("SPX" + call, 1);
        hold("SPXW" + call, -1);
        assertRequirement("85000");
        assertThat(desk.send(terms("SPX" + call))).isEqualTo(Outcome.DUPLICATE);

        desk.send(terms("SPX" + call + " settles=pm"));
        desk.send(terms("SPX" + call));
        assertRequirement("0");
    }

    @Test
    void aFutureThatNamesAClassStatesItsSpreadMargin() {
        desk.send(terms("ESH kind=future price=5000 multiplier=50 contract_margin=12000"));

        assertThat(desk.refusal(terms("ESH class=ES"))).contains("needs a spread_margin");
        assertThat(desk.send(terms("ESH class=ES spread_margin=0"))).isEqualTo(Outcome.SAVED);
    }

    @ParameterizedTest
    @CsvSource({
        "leverage,0",
        "leverage,11",
        "offset,1.1",
        "offset,-0.1",
        "spread_margin,-1",
        "volatility,25",
        "interest_rate,5",
        "yield,2"
    })
    void aTermPastItsLimitIsRefusedByName(String column, String value) {
        assertThatThrownBy(() -> terms("FUND " + column + "=" + value))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(column);
    }

    private void hold(String row, long quantity) {
        assertThat(desk.send(terms(row))).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(new OpeningPosition("A", "", row.substring(0, row.indexOf(' ')), quantity)))
                .isEqualTo(Outcome.SAVED);
    }

    private void at(String time) {
        desk.clock(Instant.parse(time).getEpochSecond());
    }

    private int id(String name) {
        return desk.rig.ledger.names().instruments().id(name);
    }

    private static Input accountRow(String pairs) {
        return Rows.of(RowKind.ACCOUNTS, "account=A " + pairs);
    }

    /** Both as it is and after a restart. */
    private void assertRequirement(String expected) {
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo(expected);
        desk.restart();
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo(expected);
    }
}
