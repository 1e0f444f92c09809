package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.shortfall.model.Reason.Cause.CONTRADICTED_RATES;
import static org.shortfall.model.Reason.Cause.NO_MODEL_PRICE;
import static org.shortfall.model.Reason.Cause.UNQUOTED_OPTION;

import java.time.LocalDate;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** The model reproduces an option's mark, or its holders are flagged. The right figures were worked out with mpmath. */
class ModelFitsTheMarkTest {
    private static final int CASES = 500;
    private static final String TODAY = "2027-02-19";
    private static final String MOVES = " move_down=0.08 move_up=0.06";
    private static final String INDEX = "X kind=index price=6000" + MOVES;
    private static final String RATES = " interest_rate=0.045 yield=0.013";
    private static final String FUND = "F kind=stock price=600 class=X" + MOVES;
    private static final String FOR_A_YEAR = " underlying=X expiry=2028-02-19 settles=pm";
    private static final String PUT = "P kind=put strike=6600 price=591.21" + FOR_A_YEAR;
    private static final String HEDGED = "F=10000 P=10";
    private static final String STOCK = "X kind=stock price=100";
    private static final String SHORT_PUT = "P kind=put underlying=X strike=85 expiry=2027-04-20 price=";

    /** From version 8 the missing rate flags the holders by itself. */
    private static PortfolioDesk withNoRateInVersion7() {
        return new PortfolioDesk(Version.V7, TODAY, INDEX, FUND, PUT.replace("591.21", "620"));
    }

    @Test
    void anIndexPutUnderItsIntrinsicValueIsPricedAsEuropeanFromTheUpgradeOn() {
        PortfolioDesk market = new PortfolioDesk(Version.V5, TODAY, INDEX + RATES, FUND, PUT);
        String hedged = market.open("portfolio", HEDGED);
        assertThat(market.requirement(hedged)).isEqualTo(375);

        market.desk.rig.apply(new Activation(Version.V6));

        assertThat(market.requirement(hedged)).isEqualTo(134_059.63);
        assertThat(market.margin(hedged).reasons()).isEmpty();
        market.desk.restart();
        assertThat(market.requirement(hedged)).isEqualTo(134_059.63);
    }

    @Test
    void aBoxNeedsOnlyItsMinimum() {
        PortfolioDesk market = new PortfolioDesk(
                INDEX + RATES,
                "C1 kind=call strike=6000 price=495.08" + FOR_A_YEAR,
                "P1 kind=put strike=6000 price=308.56" + FOR_A_YEAR,
                "C2 kind=call strike=7000 price=96.37" + FOR_A_YEAR,
                "P2 kind=put strike=7000 price=865.85" + FOR_A_YEAR);

        assertThat(market.requirement("portfolio", "C1=-10 P1=10 C2=10 P2=-10")).isEqualTo(1_500);
    }

    @ParameterizedTest
    @CsvSource({"index, american, 375, 880000", "stock, european, 134059.63, 865850", "stock, american, 375, 880000"})
    void aStatedStyleDecidesTheModelAndTheFloorWhateverTheUnderlying(
            String kind, String style, double hedged, double deepValue) {
        PortfolioDesk market = new PortfolioDesk(
                INDEX.replace("index", kind) + RATES,
                FUND,
                PUT + " style=" + style,
                "DEEP kind=put strike=7000 price=865.85 style=" + style + FOR_A_YEAR);

        assertThat(market.requirement("portfolio", HEDGED)).isEqualTo(hedged);
        assertThat(market.margin(market.open("rules", "DEEP=10")).equity().doubleValue())
                .isEqualTo(deepValue);
    }

    @ParameterizedTest
    @CsvSource({
        "'', '', 591.21, true",
        "'', '', 600, true",
        "'', ' volatility=0.3', 601, true",
        "' interest_rate=0.0045 yield=0.013', '', 591.21, true",
        "' interest_rate=0', '', 599, true",
        "' interest_rate=0', ' volatility=0.001', 591.21, true",
        "' interest_rate=0', ' volatility=0.04', 599, false",
        "' interest_rate=0.045 yield=0.013', ' volatility=0.001', 591.21, false",
        "'', '', 700, false"
    })
    void aEuropeanMarkThatTheRatesCannotGiveFlagsThoseWhoAreChargedByTheModel(
            String rates, String volatility, String mark, boolean isFlagged) {
        PortfolioDesk market = new PortfolioDesk(
                rates.isEmpty() ? Version.V7 : Version.CURRENT,
                TODAY,
                INDEX + rates,
                FUND,
                PUT.replace("591.21", mark) + volatility);
        FeedDesk feed = new FeedDesk(market);
        List<String> stressed = List.of(market.open("portfolio", HEDGED), market.open("portfolio", "P=-1"));
        String byRules = market.open("rules", "P=-1");
        market.desk.restart();

        for (String account : stressed) {
            assertThat(feed.doubts(account)).isEqualTo(isFlagged ? List.of(CONTRADICTED_RATES) : List.of());
        }
        assertThat(feed.doubts(byRules)).isEmpty();
    }

    @Test
    void soDoesARateThatIsWronglyStatedAsZero() {
        PortfolioDesk market = new PortfolioDesk(INDEX + " interest_rate=0", FUND, PUT);

        assertThat(new FeedDesk(market).doubts(market.open("portfolio", HEDGED)))
                .contains(CONTRADICTED_RATES);
    }

    /** Each mark is 10 under the option's value at no volatility, as a wide quote can be. */
    @ParameterizedTest
    @CsvSource({
        "0.08, 7800, 2028-02-19, 1524",
        "0.08, 6600, 2027-04-20, 554",
        "0.08, 6150, 2027-02-26, 136",
        "0.02, 6600, 2028-02-19, 377"
    })
    void anOptionThatWouldHaveLittleTimeValueAnywayFlagsNobody(String move, int strike, String expiry, int mark) {
        PortfolioDesk market = new PortfolioDesk(
                "X kind=index price=6000 move_down=%1$s move_up=%1$s".formatted(move) + RATES,
                FUND,
                "P kind=put underlying=X settles=pm strike=%d expiry=%s price=%d".formatted(strike, expiry, mark));

        assertThat(new FeedDesk(market).doubts(market.open("portfolio", HEDGED)))
                .isEmpty();
    }

    @Test
    void statingTheRatesEndsTheFlag() {
        PortfolioDesk market = new PortfolioDesk(INDEX, FUND, PUT);
        String hedged = market.open("portfolio", HEDGED);

        market.define("X" + RATES);

        assertThat(market.margin(hedged).reasons()).isEmpty();
        assertThat(market.requirement(hedged)).isEqualTo(134_059.63);
    }

    @ParameterizedTest
    @CsvSource({
        "X=5950; 5,",
        "X=5950; 5; P=660; 60,",
        "X=5950; 11, LAGGING_OPTION",
        "X=5950; 11; P=660,",
        "X=5950; 11; X=6000,",
        "X=5950; 11; P=620, CONTRADICTED_RATES",
        "X=5800; 11, LAGGING_OPTION",
        "X=5800; 11; X=5950, LAGGING_OPTION",
        "X=5950; 11; X=5800; X=5950, LAGGING_OPTION",
        "X=5800; 11; X=6000,",
        "X=5800; 11; P=820,",
        "X=5950; P=620, CONTRADICTED_RATES",
        "X=5950 P=620,",
        "X=5950 P=620; 1, CONTRADICTED_RATES",
        "X=5950 P=620; X=6000,",
        "X=5950 P=620; 1; P=660,"
    })
    void onAFeedTheQuoteHasTimeToFollowItsIndex(String steps, Reason.@Nullable Cause expected) {
        PortfolioDesk market = withNoRateInVersion7();
        FeedDesk feed = new FeedDesk(market);
        String hedged = market.open("portfolio", HEDGED);

        feed.play("X=6000 F=600 P=620; " + steps);

        List<Reason.Cause> causes = expected == null ? List.of() : List.of(expected);
        assertThat(feed.doubts(hedged)).isEqualTo(causes);
        market.desk.restart();
        assertThat(feed.doubts(hedged)).isEqualTo(causes);
        feed.play("X=6000 P=620; 1");
        assertThat(feed.doubts(hedged)).isEmpty();
    }

    /** The put has no time value left once the index and its quote add up to 6600. */
    @ParameterizedTest
    @CsvSource({
        "X=5999; X=5996; X=5981; 11,",
        "X=5999; X=5979; 11, LAGGING_OPTION",
        "X=5979.9; 11; X=5980.1,",
        "X=5999; X=5996; X=5981; X=5979.9; 11, LAGGING_OPTION",
        "X=5999; P=602; X=5997; 11, LAGGING_OPTION",
        "X=5999; P=600; X=6001; 11,"
    })
    void smallMovesOfTheIndexAreJudgedLikeLargeOnes(String steps, Reason.@Nullable Cause expected) {
        PortfolioDesk market = withNoRateInVersion7();
        FeedDesk feed = new FeedDesk(market, false);
        String hedged = market.open("portfolio", HEDGED);

        feed.play("X=6000 F=600 P=620; " + steps);

        assertThat(feed.doubts(hedged)).isEqualTo(expected == null ? List.of() : List.of(expected));
    }

    /** A restart empties the ledger's cache of the ranges within which an index's options need no check. */
    @Test
    void aRunningReplicaFlagsExactlyWhatARestartedOneDoes() {
        Random random = new Random(1);
        List<FeedDesk> feeds = Stream.of(false, true)
                .map(restarts -> new FeedDesk(new PortfolioDesk(INDEX, FUND, PUT.replace("591.21", "620")), restarts))
                .toList();
        List<String> hedged = feeds.stream()
                .map(feed -> feed.market().open("portfolio", HEDGED))
                .toList();
        feeds.forEach(feed -> feed.play("X=6000 F=600 P=620"));
        Set<List<Reason.Cause>> seen = new HashSet<>();
        for (int step = 0; step < 300; step++) {
            String next = switch (random.nextInt(5)) {
                case 0 -> "P=" + random.nextInt(595, 640);
                case 1 -> "11";
                default -> "X=" + random.nextInt(5970, 6015);
            };
            feeds.forEach(feed -> feed.play(next));
            List<Reason.Cause> expected = feeds.getLast().doubts(hedged.getLast());
            assertThat(feeds.getFirst().doubts(hedged.getFirst())).isEqualTo(expected);
            seen.add(expected);
        }
        assertThat(seen).hasSizeGreaterThan(2);
    }

    @Test
    void confirmingAnOldQuoteLeavesTheRatesInDoubt() {
        PortfolioDesk market = withNoRateInVersion7();
        FeedDesk feed = new FeedDesk(market);
        String hedged = market.open("portfolio", HEDGED);
        feed.play("X=6000 F=600 P=620; X=5950; 11");

        market.save(new PriceConfirmation("P", "kim", "the quote stands", market.nowS * Desk.SECOND));

        assertThat(feed.doubts(hedged)).containsExactly(CONTRADICTED_RATES);
    }

    /** The mark implies 0.6002. */
    @ParameterizedTest
    @CsvSource({"V6, 0.001, 48617.87", "V6, 9.5, 48617.87", "V6, 0.5, 48617.87", "V6, 0.57, 48030.76", "V5, 0.001, 3750"
    })
    void aStatedVolatilityStandsOnlyIfItGivesTheMark(Version version, String volatility, double requirement) {
        PortfolioDesk market = new PortfolioDesk(version, TODAY, STOCK, SHORT_PUT + "3.37 volatility=" + volatility);

        assertThat(market.requirement("portfolio", "P=-100")).isEqualTo(requirement);
    }

    @Test
    void aStatedVolatilityHidesNeitherAMissingMarkNorAnOldOne() {
        PortfolioDesk market = new PortfolioDesk(STOCK, SHORT_PUT + "0 volatility=0.6");
        FeedDesk feed = new FeedDesk(market);
        String seller = market.open("portfolio", "P=-100");
        assertThat(feed.doubts(seller)).containsExactly(NO_MODEL_PRICE);

        feed.play("X=100 P=3.37");
        assertThat(feed.doubts(seller)).isEmpty();
        feed.play("X=90; 1");
        assertThat(feed.doubts(seller)).containsExactly(UNQUOTED_OPTION);
    }

    /** At 45% a year the call could not be worth under 36. */
    @Test
    void ratesThatCannotGiveAnAmericanMarkAreLeftOut() {
        PortfolioDesk market =
                new PortfolioDesk(STOCK + " interest_rate=0.45", "C kind=call strike=100 price=5" + FOR_A_YEAR);

        assertThat(market.requirement("portfolio", "X=-100 C=1")).isCloseTo(410.43, within(0.01));
    }

    @Test
    void aLongOptionLosesNoMoreThanItCountsForInEquity() {
        PortfolioDesk market = new PortfolioDesk(STOCK, "C kind=call strike=90 price=7" + FOR_A_YEAR);
        String buyer = market.open("portfolio", "C=1");
        assertThat(market.margin(buyer).equity()).isEqualByComparingTo("800");
        assertThat(market.requirement(buyer)).isEqualTo(800);

        market.save(new PriceOverride("C", Desk.price("7"), "kim", "halted", market.nowS * Desk.SECOND));

        assertThat(market.requirement(buyer)).isEqualTo(700);
    }

    /** The right rates are 0.045 and 0.013, at which the fund needs over 100,000. */
    @Test
    void aWrongRateThatLeavesALittleTimeValueIsFlaggedToo() {
        PortfolioDesk market = new PortfolioDesk(INDEX + " interest_rate=0", FUND, PUT.replace("591.21", "605"));

        assertThat(new FeedDesk(market).doubts(market.open("portfolio", HEDGED)))
                .contains(CONTRADICTED_RATES);
    }

    @Test
    @ExpectedToFail(
            value = "a wrong rate that leaves a credible time value only changes the implied volatility",
            withExceptions = AssertionError.class)
    void soIsOneThatLeavesACredibleVolatility() {
        PortfolioDesk market = new PortfolioDesk(INDEX + " interest_rate=0", FUND, PUT.replace("591.21", "650"));

        assertThat(new FeedDesk(market).doubts(market.open("portfolio", HEDGED)))
                .contains(CONTRADICTED_RATES);
    }

    @Test
    void aShortAmericanOptionIsChargedWithinTheToleranceOfATreeOrFlagged() {
        Random random = new Random(1);
        int quiet = 0;
        for (int i = 0; i < CASES; i++) {
            Tree tree = new Tree(
                    random.nextBoolean() ? 1 : -1,
                    random.nextInt(70, 131),
                    (int) Math.pow(2, random.nextDouble(2, 9.5)),
                    random.nextDouble(0.15, 0.8),
                    random.nextInt(7) / 100.0,
                    random.nextInt(5) / 100.0);
            PortfolioDesk market = tree.market();
            String seller = market.open("portfolio", "P=-1");
            if (!market.margin(seller).incomplete()) {
                quiet++;
                assertThat(market.requirement(seller)).as("%s", tree).isGreaterThan(tree.sellersLoss() - 25);
            }
        }
        assertThat(quiet).isGreaterThan(CASES / 2);
    }

    @Test
    void aCallWhoseStrikeEarnsMoreThanItsStockYieldsIsNotFlagged() {
        assertQuietAndLikeItsTree(new Tree(1, 100, 180, 0.25, 0.045, 0.015));
    }

    @Test
    @ExpectedToFail(
            value = "early exercise is judged by a bound, and is not priced",
            withExceptions = AssertionError.class)
    void norIsAPutThatTheModelChargesRightly() {
        assertQuietAndLikeItsTree(new Tree(-1, 100, 180, 0.2, 0.045, 0));
    }

    private static void assertQuietAndLikeItsTree(Tree tree) {
        PortfolioDesk market = tree.market();
        String seller = market.open("portfolio", "P=-1");

        assertThat(market.requirement(seller)).isCloseTo(tree.sellersLoss(), within(25.0));
        assertThat(new FeedDesk(market).doubts(seller)).isEmpty();
    }

    /** The mark is that of a volatility of 7%. */
    @Test
    @ExpectedToFail(
            value = "a mark that implies a very low volatility looks like one with wrong rates",
            withExceptions = AssertionError.class)
    void aCalmOptionDoesNotContradictTrueRates() {
        assertThat(doubtsOfACalmOption("")).isEmpty();
    }

    @Test
    void norDoesOneThatStatesItsVolatility() {
        assertThat(doubtsOfACalmOption(" volatility=0.07")).isEmpty();
    }

    private static List<Reason.Cause> doubtsOfACalmOption(String more) {
        PortfolioDesk market = new PortfolioDesk(
                "X kind=index price=100 interest_rate=0.03 yield=0.03",
                "C kind=call underlying=X strike=98.5 expiry=2027-08-18 settles=pm price=2.8" + more);
        return new FeedDesk(market).doubts(market.open("portfolio", "C=-1"));
    }

    @Test
    void earlyExerciseFlagsOnlyStressedSellersFromTheUpgradeUntilAVectorComes() {
        PortfolioDesk market = new PortfolioDesk(
                Version.V6,
                TODAY,
                STOCK + " interest_rate=0.045",
                "P kind=put underlying=X strike=115 expiry=2029-02-18 price=27.35");
        FeedDesk feed = new FeedDesk(market);
        String seller = market.open("portfolio", "P=-1");
        assertThat(feed.doubts(seller)).isEmpty();

        market.desk.rig.apply(new Activation(Version.V7));
        market.desk.restart();
        assertThat(feed.doubts(seller)).containsExactly(Reason.Cause.EARLY_EXERCISE);
        assertThat(feed.doubts(market.open("portfolio", "P=1"))).isEmpty();
        assertThat(feed.doubts(market.open("rules", "P=-1"))).isEmpty();

        market.save(new Scenarios("P", Collections.nCopies(Scenarios.POINTS, Desk.price("8.13")), Desk.price("100")));
        assertThat(feed.doubts(seller)).isEmpty();
        assertThat(market.requirement(seller)).isEqualTo(813);
    }

    /** Cox, Ross and Rubinstein's, for an American call if the sign is positive, or else a put. */
    private record Tree(int sign, int strike, int days, double volatility, double rate, double yield) {
        private static final int STEPS = 150;

        PortfolioDesk market() {
            return new PortfolioDesk(
                    STOCK + " interest_rate=" + rate + " yield=" + yield,
                    String.format(
                            Locale.ROOT,
                            "P kind=%s underlying=X strike=%d expiry=%s price=%.4f",
                            sign > 0 ? "call" : "put",
                            strike,
                            LocalDate.parse(TODAY).plusDays(days),
                            Math.max(0.01, valueAt(100))));
        }

        double sellersLoss() {
            return 100 * (valueAt(100 + 15 * sign) - valueAt(100));
        }

        double valueAt(double price) {
            double years = days / 365.0 / STEPS;
            double up = Math.exp(volatility * Math.sqrt(years));
            double chance = (Math.exp((rate - yield) * years) - 1 / up) / (up - 1 / up);
            double discount = Math.exp(-rate * years);
            double[] values = new double[STEPS + 2];
            for (int step = STEPS; step >= 0; step--) {
                for (int ups = 0; ups <= step; ups++) {
                    double held = discount * (chance * values[ups + 1] + (1 - chance) * values[ups]);
                    values[ups] = Math.max(held, sign * (price * Math.pow(up, 2 * ups - step) - strike));
                }
            }
            return values[0];
        }
    }
}
