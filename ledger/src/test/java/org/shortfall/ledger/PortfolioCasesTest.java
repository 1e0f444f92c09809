package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;

/** Classes and groups under the portfolio method, against published figures and ones worked out by hand. */
class PortfolioCasesTest {
    private static final String BROAD = " move_down=0.08 move_up=0.06";

    /**
     * The market of "Margin Requirement Examples for Sample Options-based Positions" (studylib.net/doc/11615061), at the close
     * of 23 February 2007. The sheet gives neither the index, which is worked back from its figure for a naked put, nor the
     * rates, which are our estimates for that day.
     */
    private static PortfolioDesk publishedMarket() {
        return publishedMarket(Version.CURRENT);
    }

    private static PortfolioDesk publishedMarket(Version version) {
        PortfolioDesk market = new PortfolioDesk(
                version,
                "2007-02-23",
                "IBM kind=stock price=97.73 interest_rate=0.053",
                "SPX kind=index price=1451.19 interest_rate=0.053 yield=0.018" + BROAD,
                "SPY kind=stock price=145.30 class=SPX" + BROAD);
        for (String option : new String[] {
            "IBM call 95 4.53", "IBM call 100 1.68", "IBM call 105 0.40", "IBM put 95 1.02", "IBM put 100 3.18",
            "SPX call 1450 27.57", "SPX call 1460 21.66", "SPX call 1500 5.96", "SPX put 1450 18.72",
                    "SPX put 1460 22.55"
        }) {
            market.define(
                    "%1$s-%2$s%3$s kind=%2$s underlying=%1$s strike=%3$s price=%4$s multiplier=100 expiry=2007-04-21"
                                    .formatted((Object[]) option.split(" ", -1))
                            + (option.startsWith("SPX") ? " settles=am" : ""));
        }
        return market;
    }

    /** The published figures come from OCC's own model and volatilities. Ours have only the marks to go by. */
    @ParameterizedTest
    @CsvSource({
        "IBM-call100=-100, 115429",
        "IBM-put100=-100, 137527",
        "IBM=10000 IBM-call100=-100, 129804",
        "IBM=10000 IBM-put95=100, 37538",
        "IBM-call100=100 IBM-put100=-100, 154313",
        "IBM-put95=100 IBM-call105=-100, 91118",
        "IBM=10000 IBM-put95=100 IBM-call105=-100, 33522",
        "IBM-call95=100 IBM-call105=-100, 40881",
        "IBM-put100=100 IBM-call100=100, 7500",
        "SPX-call1460=-100, 654514",
        "SPY=100000 SPX-call1460=-100, 948342",
        "SPX-put1450=100 SPX-call1500=-100, 625592",
        "SPX-call1450=100 SPX-call1500=-100, 210984",
        "SPX-put1450=100 SPX-call1450=100, 7500"
    })
    void theModelComesWithinOnePercentOfPublishedRequirements(String positions, double published) {
        assertThat(publishedMarket().requirement("portfolio", positions)).isCloseTo(published, withinPercentage(1));
    }

    /** OCC values a European put under its intrinsic value at the lowest point. Version 5 stopped there: its figures are from SciPy. */
    @ParameterizedTest
    @CsvSource({
        "SPX-put1460=-100, 948203, 1023552.00",
        "SPX-call1460=100 SPX-put1460=-100, 1162261, 1237526.38",
        "SPY=100000 SPX-put1450=100, 272402, 200548.00",
        "SPY=100000 SPX-put1450=100 SPX-call1500=-100, 212909, 142475.45"
    })
    void anIndexPutDeepInTheMoneyComesNearItsPublishedRequirement(String positions, double published, double before) {
        assertThat(publishedMarket().requirement("portfolio", positions)).isCloseTo(published, withinPercentage(2.2));
        assertThat(publishedMarket(Version.V5).requirement("portfolio", positions))
                .isCloseTo(before, within(0.02));
    }

    /** The call's gains at the two ends are worked back from the sheet's figures for it, covered and alone. */
    @Test
    void aFundNetsInFullWithItsIndexsOptions() {
        PortfolioDesk market = publishedMarket();
        market.save(
                Rows.of(
                        RowKind.SCENARIOS,
                        "instrument=SPX-call1460 underlying_price=1451.19 down5=-21.4058 down4=-21 down3=-20 down2=-17 down1=-10 up1=10 up2=22 up3=35 up4=50 up5=65.4514"));

        assertThat(market.requirement("portfolio", "SPY=100000 SPX-call1460=-100"))
                .isEqualTo(948_342);
        assertThat(market.requirement("portfolio", "SPX-call1460=-100")).isEqualTo(654_514);
    }

    @ParameterizedTest
    @CsvSource({
        // At -8%, 80,000 is lost and 90% of 80,000 gained.
        "BIG=10000 WIDE=-20000, 8000",
        "BIG=-10000 WIDE=20000, 8000",
        // At +6%, 120,000 is lost and 90% of 60,000 gained.
        "BIG=10000 WIDE=-40000, 66000",
        "BIG=10000, 80000",
        // One class, whose group only the index states.
        "BIG=10000 TWIN=-5000, 0",
        "TWIN=5000 WIDE=-20000, 8000",
        // Another group, no group and another currency give nothing.
        "BIG=10000 SMALL=-10000, 140000",
        "BIG=10000 ACME=-10000, 230000",
        // The euros' 2.5% is 25,000.
        "BIG=10000 EURO=-5000, 165000"
    })
    void aGroupOffsetsItsClassesGainsInPart(String positions, double requirement) {
        PortfolioDesk market = new PortfolioDesk(
                "INDEX kind=index price=1000 group=BROAD offset=0.9" + BROAD,
                "BIG kind=stock price=100 class=INDEX" + BROAD,
                "TWIN kind=stock price=200 class=INDEX" + BROAD,
                "WIDE kind=stock price=50 group=BROAD offset=0.9" + BROAD,
                "SMALL kind=stock price=100 group=NARROW offset=0.9" + BROAD,
                "ACME kind=stock price=100",
                "EUR kind=fx price=2",
                "EURO kind=stock price=100 currency=EUR group=BROAD offset=0.9" + BROAD);

        assertThat(market.requirement("portfolio", positions)).isEqualTo(requirement);
    }

    @Test
    void aGroupIsChargedAtLeastItsClassesMinimums() {
        PortfolioDesk market = new PortfolioDesk(
                "ONE kind=index price=100 group=G offset=0.9",
                "TWO kind=index price=100 group=G offset=0.9",
                "FAR kind=put underlying=ONE strike=40 price=0.01 multiplier=100",
                "OUT kind=call underlying=TWO strike=250 price=0.02 multiplier=100");

        assertThat(market.requirement("portfolio", "FAR=-10 OUT=10")).isEqualTo(375 + 20);
    }

    @Test
    void anyMemberStatesTheGroupOfAClassThatIsOnlyAName() {
        PortfolioDesk market = new PortfolioDesk(
                "INDEX kind=index price=1000 class=LARGE",
                "BIG kind=stock price=100 class=LARGE",
                "WIDE kind=stock price=50 group=BROAD offset=0.5");
        String account = market.open("portfolio", "BIG=100 WIDE=-200");
        assertThat(market.requirement(account)).isEqualTo(3000);

        market.define("INDEX group=BROAD offset=0.9");
        assertThat(market.requirement(account)).isEqualTo(750);
        market.desk.restart();
        assertThat(market.requirement(account)).isEqualTo(750);
        market.define("INDEX group=OTHER");
        assertThat(market.requirement(account)).isEqualTo(3000);
    }

    @ParameterizedTest
    @CsvSource({
        "TRIPLE=100, 4500",
        "TRIPLE=100 FUND=-300, 0",
        "INVERSE=100 FUND=200, 0",
        "INVERSE=100 FUND=-200, 6000",
        // A put deep in the money on the inverse fund moves as 200 of the fund do, which leaves its minimum.
        "FUND=-200 PUT=1, 37.5",
        // A stock with no loan value is paid for in full, and hedges nothing. Short, it is stressed like any other.
        "PAID=100, 10000",
        "PAID=100 FUND=-100, 11500",
        "PAID=-100 FUND=100, 0"
    })
    void leverageScalesTheMovesAndAStockWithNoLoanValueStaysOut(String positions, double requirement) {
        PortfolioDesk market = new PortfolioDesk(
                "FUND kind=stock price=100",
                "TRIPLE kind=stock price=100 class=FUND leverage=3",
                "INVERSE kind=stock price=100 class=FUND leverage=-2",
                "PUT kind=put underlying=INVERSE strike=160 price=60 multiplier=100",
                "PAID kind=stock price=100 class=FUND long_rate=1");

        assertThat(market.requirement("portfolio", positions)).isEqualTo(requirement);
    }
}
