package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Outcome.DUPLICATE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Input;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/** When a supplied vector stands, and how the model follows the market otherwise. Its figures are worked out with SciPy. */
class RepricingTest {
    /** Of one put sold: by the vector below, and by the model at the opening marks. */
    private static final double SUPPLIED = 2000;

    private static final double MODELLED = 1120.48;

    private PortfolioDesk market = market(Version.CURRENT);
    private String seller = market.open("portfolio", "PUT=-1");

    private static PortfolioDesk market(Version version) {
        return new PortfolioDesk(
                version,
                "2027-02-19",
                "ACME kind=stock price=100",
                "PUT kind=put underlying=ACME strike=100 price=4 multiplier=100 expiry=2027-03-19");
    }

    private void useVersionFour() {
        market = market(Version.V4);
        seller = market.open("portfolio", "PUT=-1");
    }

    private static Input vector(String more) {
        return Rows.of(
                RowKind.SCENARIOS,
                "instrument=PUT down5=20 down4=8 down3=6 down2=4 down1=2 up1=-1 up2=-2 up3=-3 up4=-3 up5=-3" + more);
    }

    /** A replica that is restored now must say the same, and the test goes on with it. */
    private void assertCharged(double requirement) {
        assertThat(market.requirement(seller)).isCloseTo(requirement, within(0.011));
        market.desk.restart();
        assertThat(market.requirement(seller)).isCloseTo(requirement, within(0.011));
    }

    /** The morning's vector is the model's own, rounded. Version 1 goes on using it. */
    @ParameterizedTest
    @CsvSource({"V1, 58290", "V2, 422756.05"})
    void aSellerOfPutsIsChargedMoreAsTheStockFalls(Version version, double afterTheFall) {
        market = new PortfolioDesk(
                version,
                "2027-02-19",
                "ACME kind=stock price=100",
                "PUT kind=put underlying=ACME strike=80 price=0.00092284 multiplier=100");
        market.save(
                Rows.of(
                        RowKind.SCENARIOS,
                        "instrument=PUT down5=0.5829 down4=0.2143 down3=0.0672 down2=0.0177 down1=0.0035 up1=-0.0008 up2=-0.0009 up3=-0.0009 up4=-0.0009 up5=-0.0009"));
        seller = market.open("portfolio", "PUT=-1000");
        assertCharged(58_290);

        market.tick("ACME=90 PUT=0.10165785");
        assertCharged(afterTheFall);
    }

    @Test
    void aSuppliedVectorStandsWithinOnePercentOfItsPrice() {
        assertCharged(MODELLED);
        market.save(vector(" underlying_price=100"));
        assertCharged(SUPPLIED);
        market.tick("ACME=99 PUT=4.50");
        assertCharged(SUPPLIED);
        market.tick("ACME=98.99");
        assertCharged(1151.70);
        // Sent again, the morning's file must not pass for one that was worked out at this price.
        assertThat(market.desk.send(vector(""))).isEqualTo(DUPLICATE);
        assertCharged(1151.70);
        market.tick("ACME=99");
        assertCharged(SUPPLIED);
        market.tick("ACME=101.01 PUT=3.50");
        assertCharged(1089.13);
        market.tick("ACME=101");
        assertCharged(SUPPLIED);
    }

    @Test
    void aVectorMayStateItsPrice() {
        market.save(vector(" underlying_price=102"));
        assertCharged(MODELLED);
        assertThat(market.desk.send(vector(" underlying_price=102"))).isEqualTo(DUPLICATE);
        market.save(vector(" underlying_price=100.5"));
        assertCharged(SUPPLIED);
    }

    @Test
    void aSuppliedVectorStandsForADayAndCanThenBeGivenAgain() {
        market.save(vector(" underlying_price=100"));
        long lapseS = market.nowS + 24 * 3600;
        market.waitHours(23.9);
        assertCharged(SUPPLIED);
        assertThat(market.desk.rig.epochNeededAtNs).isEqualTo(lapseS * SECOND);
        market.waitHours(0.2);
        assertCharged(MODELLED);
        market.save(vector(" underlying_price=100"));
        assertCharged(SUPPLIED);
    }

    @Test
    void aSuppliedVectorStandsOnlyForTheMovesThatItWasFor() {
        market.save(vector(" underlying_price=100"));
        market.define("ACME long_rate=0.5");
        assertCharged(SUPPLIED);
        market.define("ACME move_down=0.2");
        assertCharged(1604.09);
        market.save(vector(" underlying_price=100"));
        assertCharged(SUPPLIED);
    }

    @Test
    void aVectorFromVersionOneIsTakenToBeForTheMarkAndTheDayOfTheActivation() {
        market = market(Version.V1);
        seller = market.open("portfolio", "PUT=-1");
        assertThat(market.desk.refusal(vector(" underlying_price=100"))).contains("needs version 2");
        market.save(vector(""));
        market.tick("ACME=98.99 PUT=4.50");
        market.waitHours(72);
        market.desk.rig.apply(new Activation(Version.V2));
        assertCharged(SUPPLIED);

        market.waitHours(48);
        market.tick("ACME=98.5");
        assertCharged(SUPPLIED);
        market.tick("ACME=98.99");
        market.waitHours(24.1);
        assertCharged(1151.70);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, 50, 49", "1, 10, 1000, 980", "3, 2, 66.66666666, 65.33333333"})
    void aSplitChangesNoCharge(long shares, long old, String same, String lower) {
        market.save(vector(" underlying_price=100"));
        market.save(Split.inEffect("actions", 1, "ACME", shares, old, ++market.nowS * SECOND));
        market.tick("ACME=" + same);
        assertCharged(SUPPLIED);

        market.tick("ACME=" + lower + " PUT=" + (shares == 2 ? "2.50" : "5"));
        assertCharged(1181.66);
    }

    @Test
    void versionFourKeepsAVectorUntilAMarkLeavesItsBand() {
        useVersionFour();
        market.tick("ACME=99.86 PUT=4.11");
        assertCharged(MODELLED);
        market.tick("ACME=99.84");
        assertCharged(1123.10);
        market.tick("PUT=6");
        assertCharged(1006.63);
    }

    @Test
    void versionFourTakesUpAFeedsBounceOfTwoCentsWithinASecondAndAnyMoreAtOnce() {
        useVersionFour();
        market.tick("ACME=130 PUT=0.10");
        double atTen = market.requirement(seller);
        long startNs = market.nowS * SECOND;
        quote(1, "0.10", startNs + 100_000_000);
        quote(1, "0.12", startNs + 200_000_000);
        quote(1, "0.08", startNs + 999_000_000);
        assertCharged(atTen);

        // The put's id is 1, so its turn is each second's first millisecond.
        market.desk.rig.apply(Epoch.of(startNs + 1_001_000_000, Marks.NONE));
        assertCharged(142.35);
        quote(1, "0.11", startNs + 1_002_000_000);
        assertCharged(157.32);
    }

    @Test
    void versionFourDefersACheapStocksBounceButNotADearOnes() {
        useVersionFour();
        market.define("ACME max_move=10", "PUT strike=5");
        market.tick("ACME=5 PUT=0.20");
        long startNs = market.nowS * SECOND;
        quote(0, "5", startNs + 100_000_000);
        quote(0, "4.98", startNs + 200_000_000);
        assertCharged(56.03);
        market.desk.rig.apply(Epoch.of(startNs + SECOND, Marks.NONE));
        assertCharged(57.42);

        market.define("PUT strike=100");
        market.nowS++;
        market.tick("ACME=100 PUT=4");
        quote(0, "100", startNs + 4_100_000_000L);
        quote(0, "99.84", startNs + 4_200_000_000L);
        assertCharged(1131.48);
    }

    private void quote(int instrument, String price, long timeNs) {
        market.desk.rig.apply(Epoch.of(
                timeNs,
                new Marks.Builder(1).add(instrument, Desk.price(price), timeNs).build()));
    }

    /** There are 28 days to run at first. */
    @Test
    void underVersionFiveAStatedVolatilityAndRatesFollowTheDateAndNotTheMark() {
        market = market(Version.V5);
        seller = market.open("portfolio", "PUT=-1");
        market.define("PUT volatility=0.6", "ACME interest_rate=0.05 yield=0.02");
        assertCharged(961.69);
        market.tick("PUT=1");
        assertCharged(961.69);
        market.waitHours(24 * 21);
        assertCharged(1172.82);
        market.waitHours(24 * 7);
        assertCharged(1411.62);
    }

    /** With 28 days to run the put is worth 6.49 at that volatility, and with 7 days 3.28. */
    @Test
    void aStatedVolatilityStandsWhileItGivesTheMark() {
        market.define("PUT volatility=0.6", "ACME interest_rate=0.05 yield=0.02");
        market.tick("PUT=6.2");
        assertCharged(961.69);
        market.tick("PUT=7");
        assertCharged(961.69);
        market.waitHours(24 * 21);
        assertThat(market.requirement(seller)).isLessThan(961.69);
        market.tick("PUT=3.3");
        assertCharged(1172.82);
    }

    @Test
    void aMarkOfZeroFlagsOnlyThoseWhoAreShortAndChargedByTheVector() {
        String buyer = market.open("portfolio", "PUT=1");
        String byRules = market.open("rules", "PUT=-1");
        market.tick("PUT=0");
        market.save(new PriceConfirmation("PUT", "kim", "no bid", market.nowS * Desk.SECOND));
        assertCharged(100 * 15);
        assertThat(market.margin(seller).reasons()).singleElement().satisfies(reason -> {
            assertThat(reason.cause()).isEqualTo(Reason.Cause.NO_MODEL_PRICE);
            assertThat(reason.instrument()).isEqualTo("PUT");
        });
        assertThat(market.margin(buyer).incomplete()).isFalse();
        assertThat(market.margin(byRules).incomplete()).isFalse();
        market.desk.fill(buyer, "PUT", -2, "0", market.nowS);
        assertThat(market.margin(buyer).incomplete()).isTrue();

        market.tick("PUT=0.01");
        assertThat(market.margin(seller).incomplete()).isFalse();
        market.tick("PUT=0");
        market.save(vector(" underlying_price=100"));
        assertThat(market.margin(seller).incomplete()).isFalse();
        market.tick("ACME=102");
        assertThat(market.margin(seller).incomplete()).isTrue();
        market.define("PUT volatility=0.3");
        assertThat(market.margin(seller).incomplete()).isTrue();
        market.define("PUT volatility=0.03");
        assertThat(market.margin(seller).incomplete()).isFalse();
    }

    @Test
    void aMarkThatLagsACrashIsTakenToHaveNoTimeValue() {
        market.tick("ACME=80");
        assertCharged(100 * 12);
        assertThat(market.margin(seller).reasons()).isEmpty();
    }
}
