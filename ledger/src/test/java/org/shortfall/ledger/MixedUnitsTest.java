package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Reason.Cause.MIXED_UNITS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;

class MixedUnitsTest {
    private static final String YEN = "JPY kind=fx price=0.0065";
    private static final String CALL =
            "C kind=call underlying=X strike=70 price=3 expiry=2027-06-18 multiplier=100 currency=USD";

    private static List<Reason.Cause> doubts(PortfolioDesk market, String account) {
        market.desk.restart();
        return market.margin(account).reasons().stream().map(Reason::cause).toList();
    }

    @ParameterizedTest
    @CsvSource({
        "kind=stock currency=JPY, C currency=JPY",
        "kind=stock currency=JPY, X currency=USD",
        "kind=future multiplier=1000 contract_margin=7000, C multiplier=1000",
        "kind=future multiplier=1000 contract_margin=7000, C deliverable=100"
    })
    void anOptionInOtherUnitsThanItsUnderlyingIsFlaggedUntilTheyAgree(String underlying, String remedy) {
        PortfolioDesk market = new PortfolioDesk(Version.V6, "2027-02-19", YEN, "X price=70 " + underlying, CALL);
        String seller = market.open("rules", "C=-10");
        assertThat(doubts(market, seller)).doesNotContain(MIXED_UNITS);

        market.desk.rig.apply(new Activation(Version.V7));
        assertThat(doubts(market, seller)).contains(MIXED_UNITS);

        market.define(remedy);
        assertThat(doubts(market, seller)).doesNotContain(MIXED_UNITS);
    }

    @Test
    void soIsOneThatItsUnderlyingLeavesBehindInTheOldCurrency() {
        PortfolioDesk market = new PortfolioDesk(YEN, "X kind=stock price=70", CALL);
        market.define("X currency=JPY");

        assertThat(doubts(market, market.open("rules", "C=1"))).contains(MIXED_UNITS);
    }

    @ParameterizedTest
    @CsvSource({"rules", "portfolio"})
    void anIndexNeedNotStateItsOptionsCurrency(String method) {
        String call = CALL.replace("USD", "JPY") + " settles=pm";
        PortfolioDesk unstated = new PortfolioDesk(YEN, "X kind=index price=70 interest_rate=0", call);
        PortfolioDesk stated = new PortfolioDesk(YEN, "X kind=index price=70 interest_rate=0 currency=JPY", call);
        String seller = unstated.open(method, "C=-1000");

        assertThat(doubts(unstated, seller)).isEmpty();
        assertThat(unstated.requirement(seller)).isEqualTo(stated.requirement(method, "C=-1000"));
    }

    @Test
    void theFlagSaysHowToChangeHeldTerms() {
        PortfolioDesk market = new PortfolioDesk("X kind=future price=70 multiplier=1000 contract_margin=7000", CALL);

        assertThat(market.margin(market.open("rules", "C=-1")).reasons())
                .anyMatch(reason -> reason.detail().contains("reverse its positions"));
    }

    @Test
    void noCurrencyCanTakeTheDollarsName() {
        Desk desk = new PortfolioDesk(YEN).desk;

        assertThat(List.of(
                        Rows.terms("USD kind=fx price=1"),
                        Rows.of(RowKind.ALIASES, "instrument=JPY alias=USD"),
                        Rows.of(RowKind.SYMBOL_CHANGES, "instrument=JPY new_symbol=USD")))
                .map(desk::refusal)
                .allMatch(reason -> reason.contains("base currency"));
    }

    @Test
    void aBalanceInASecondDollarThatVersion6TookIsFlaggedUntilItIsSold() {
        PortfolioDesk market = new PortfolioDesk(Version.V6, "2027-02-19", "USD kind=fx price=1");
        String holder = market.open("rules", "USD=1000");
        market.desk.rig.apply(new Activation(Version.V7));
        assertThat(doubts(market, holder)).containsExactly(MIXED_UNITS);

        market.waitHours(1);
        market.desk.fill(holder, "USD", -1000, "1", market.nowS);

        assertThat(doubts(market, holder)).isEmpty();
        assertThat(market.requirement(holder)).isZero();
        assertThat(market.margin(holder).equity()).isEqualByComparingTo("1000");
    }
}
