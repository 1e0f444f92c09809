package org.shortfall.margin.rules;

import static java.math.BigDecimal.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.margin.rules.Fixtures.price;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Rates;
import org.shortfall.model.RatesChange;
import org.shortfall.model.Version;

class StrategiesTest {
    /** The stock is at 100, so a naked option at the money needs 20 a unit beside its value, and a long share 25. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # Nine months from the date are 273 days.
            +1 C100/273 @12 | long call | 0
            +1 C100/274 @12 | long call | -300
            +1 C100 @12 | long call | 0
            # The greater naked figure is the put's: 100 x (3 + 15 + 1).
            -1 P95/30 @3, -1 C110/60 @1 | short strangle | 1900
            -1 P100 @3, -1 C100 @4 | short straddle | 2700
            -3 P95/30 @3, -1 C110/30 @1 | short strangle, short put | 5500
            # The wider wing counts, and only once.
            +1 P90/30 @1, -1 P95/30 @2, -1 C105/30 @2, +1 C115/30 @1 | iron condor | 1000
            # Both of these can lose, one after the other.
            +1 P90/30 @1, -1 P95/30 @2, -1 C105/60 @2, +1 C110/60 @1 | put vertical spread, call vertical spread | 1000
            +1 C50/30 @50, -2 C100/30 @3, +1 C150/30 @0 | call butterfly | 0
            +2 C95/30 @7, -3 C100/30 @3, +1 C115/30 @0 | call spread | 500
            # A wing that is further than the naked figure of 100 x (2 + 15).
            -1 P95/30 @2, +1 P60/30 @0 | put vertical spread | 1700
            -1 C100/30 @3, +1 C105/60 @2 | call diagonal spread | 500
            -1 C100/30 @3, +1 C150/30 @0, +1 C100/60 @4 | call calendar spread, long call | 0
            # The long's loan of 1,100 leaves 100 x (0 + 10 - 11), which is less than a spread's 0.
            +1 C60/600 @44, -1 C120/30 @0 | call diagonal spread | -100
            +1 C100/30 @3, -2 C110/30 @1 | call vertical spread, short call | 1100
            -1 P100/30 @3, -1 P90/30 @1, +1 P105/30 @6 | put vertical spread, short put | 1100
            # With no expiry there is no spread, but stock still covers.
            -1 C100 @3, +1 C105 @1 | short call, long call | 2300
            -1 C100/30 @3, +1 C105 @1 | short call, long call | 2300
            -1 C100 @3, +1 C105/30 @1 | short call, long call | 2300
            +100 S, -1 C105 @1 | covered call | 2500
            # An option lasts through its last day, and then hedges nothing. It can still be hedged.
            -1 C100/0 @3, +1 C105/0 @1 | call vertical spread | 500
            -1 C100/-1 @3, +1 C105/-1 @1 | short call, long call | 2300
            +100 S, +1 P100/-1 @1 | long stock, long put | 2500
            -1 C100/-1 @3, -1 P100/30 @3 | short call, short put | 4600
            -1 C100/-1 @3, +1 C100/30 @4 | call calendar spread | 0
            +100 S, -1 C105/-1 @0 | covered call | 2500
            +100 S, -1 C90/30 @11 | covered call | 3250
            -100 S, -1 P110/30 @11 | covered put | 4000
            +100 S, +1 P95/30 @1 | protective put | 1450
            +100 S, +1 P50/30 @0 | protective put | 2500
            -100 S, +1 C105/30 @1 | protective call | 1550
            +100 S, +1 P90/30 @1, -1 C95/30 @6 | collar | 2400
            +100 S, +1 P50/30 @0, -1 C110/30 @1 | collar | 2750
            +100 S, +1 P95/10 @1, -1 C110/30 @1 | covered call, long put | 2500
            +100 S, +1 P105/30 @6, -1 C105/30 @1 | conversion | 1050
            -100 S, -1 P105/30 @6, +1 C105/30 @1 | reverse conversion | 1550
            # A collar's or a conversion's options expire together.
            +100 S, +1 P98/120 @3, -1 C105/30 @1 | covered call, long put | 2500
            +100 S, +1 P105/120 @6, -1 C105/30 @1 | covered call, long put | 2500
            -100 S, -1 P105/30 @6, +1 C105/120 @1 | covered put, long call | 3500
            +100 S, +1 P98/120 @3, +1 P95/30 @1, -1 C105/30 @1 | collar, long put | 1450
            # An option that settles in the morning expires before the others of its day, and after those of the day before.
            +1 C100/30am @3, -1 C100/30 @3 | long call, short call | 2300
            -1 C100/30am @3, +1 C100/30 @3 | call calendar spread | 0
            -1 C100/30am @3, +1 C105/30am @1 | call vertical spread | 500
            -1 C100/29 @3, +1 C105/30am @1 | call diagonal spread | 500
            +100 S, +1 P95/30am @1, -1 C105/30 @1 | covered call, long put | 2500
            +1 P90/30am @1, -1 P95/30am @2, -1 C105/30 @2, +1 C110/30 @1 | put vertical spread, call vertical spread | 1000
            +100 S, -1 P95/30 @2 | long stock, short put | 4200
            # Stock covers whole contracts.
            +95 S, -1 C110/30 @1 | long stock, short call | 3475
            +150.5 S, -2 C110/30 @1 | covered call, long stock, short call | 4862.5
            +50 S, -0.5 C110/30 @1 | covered call | 1250
            +100 S, -1 C110/30 @1, -1 C100/30 @3 | covered call, short call | 3600
            # The stock takes the call that leaves the narrowest spread, or none.
            +100 S, -1 C100/30 @3, -1 C110/30 @1, +1 C115/30 @0 | covered call, call vertical spread | 3000
            +100 S, -1 C105/30 @2, +1 C110/30 @1 | covered call, long call | 2500
            +100 S, -1 C95/30 @7, +1 C90/30 @11 | call vertical spread, long stock | 2500
            +100 S, -1 P100/30 @3, +1 P95/30 @1 | put vertical spread, long stock | 3000
            # Ten minis make one contract, and four leave 60 units naked.
            -1 C100/30 @3, +10 C105/30 @1 x10 | call vertical spread | 500
            -1 C100/30 @3, +4 C105/30 @1 x10 | call vertical spread, short call | 1580
            # These deliver 150 shares, so each unit stands for 150 of stock.
            +150 S, -1 C160/30 @1 >150 | covered call | 3750
            +100 S, -1 C160/30 @1 >150 | long stock, short call | 4600
            +150 S, +1 P150/30 @4 >150 | protective put | 1500
            -1 C160/30 @1 >150, +1 C165/30 @0 >150 | call vertical spread | 500
            -1 C160/30 @1 >150, +1 C100/30 @3 | short call, long call | 2100
            # A trillion units of a leg pair, and the loss of 10^12 x 5 needs more than 64 bits.
            -10000000001 C100/30 @3, +10000000001 C105/30 @1 | call vertical spread, short call, long call | 5000000002300
            """)
    void maintenanceIsAsWorkedByHand(String legs, String names, BigDecimal maintenance) {
        OneStockAccount account = new OneStockAccount("100", legs);

        assertThat(String.join(", ", account.names())).isEqualTo(names);
        assertThat(account.maintenance()).isEqualByComparingTo(maintenance);
    }

    @Test
    void versionTwoLetsACollarsPutExpireLater() {
        OneStockAccount account = new OneStockAccount("100", "+100 S, +1 P98/120 @3, -1 C105/30 @1").under(Version.V2);

        assertThat(account.names()).containsExactly("collar");
        assertThat(account.maintenance()).isEqualByComparingTo("1180");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            +100 S | 2500 | 3750
            +1 C100/30 @3 | 300 | 300
            +1 C100/600 @12 | 900 | 900
            -1 C100/30 @3 | 2000 | 3000
            +100 S, +1 C100/30 @3 | 2800 | 4050
            +100 S, +1 P95/30 @1 | 1550 | 2275
            +1 C100/30 @3, -1 C105/30 @1 | 200 | 200
            # 500 less the short's 300 is multiplied, and the long's 100 is not.
            -1 C100/30 @3, +1 C105/30 @1 | 300 | 400
            # Marks that would make the spread a source of cash.
            -1 C100/30 @9, +1 C105/30 @1 | 0 | 0
            +100 S, -1 P100/30 @9, +1 P95/30 @1 | 2200 | 3450
            """)
    void aHouseMultiplierSparesWhatIsPaidFor(String legs, BigDecimal plain, BigDecimal atOneAndAHalf) {
        OneStockAccount account = new OneStockAccount("100", legs);

        assertThat(account.requirement()).isEqualByComparingTo(plain);
        assertThat(account.withHouseMultiplier("1.5").requirement()).isEqualByComparingTo(atOneAndAHalf);
    }

    @Test
    void versionOneChargesEachLegAlone() {
        String legs = "+1 P370/28 @1, -1 P380/28 @2, -1 C420/28 @2.5, +1 C435/28 @0.5, +1 C500/600 @4";

        assertThat(new OneStockAccount("400", legs).under(Version.V1).requirement())
                .isEqualByComparingTo("12550");
        assertThat(new OneStockAccount("400", legs).requirement()).isEqualByComparingTo("1500");
    }

    @Test
    void aJournalWithNoTimeYetLendsOnNothingButPairs() {
        OneStockAccount account = new OneStockAccount("100", "-1 P100/30 @3, +1 P95/30 @1, +1 C100/600 @12");

        assertThat(account.on(Market.NO_DATE).maintenance()).isEqualByComparingTo("500");
    }

    @Test
    void leverageScalesTheDefaultsAndTheFloorsButNoStatedRate() {
        Rates triple = RatesChange.ofLeverage(price("-3")).applyTo(Rates.DEFAULT);
        Rates stated = RatesChange.ofLeverage(price("5"))
                .applyTo(RatesChange.of(null, price("0.3")).applyTo(Rates.DEFAULT));

        assertThat(new OneStockAccount("100", triple, "+100 S").requirement()).isEqualByComparingTo("7500");
        assertThat(new OneStockAccount("100", triple, "-100 S").requirement()).isEqualByComparingTo("9000");
        assertThat(new OneStockAccount("100", triple, "-1 P40/30 @0").requirement())
                .isEqualByComparingTo("1200");
        assertThat(new OneStockAccount("100", stated, "+100 S").requirement()).isEqualByComparingTo("10000");
        assertThat(new OneStockAccount("100", stated, "-100 S").requirement()).isEqualByComparingTo("3000");
    }

    @Test
    void noPairingIsCheaperThanTheRulesAllowAndMostAreTheCheapest() {
        Random random = new Random(1);
        double charged = 0;
        double cheapest = 0;
        for (int count = 0; count < 2_000; count++) {
            int stock = random.nextInt(75, 125);
            String legs = new TradedStrategies(random, random.nextInt(1, 4)).legsAt(stock);
            OneStockAccount account = new OneStockAccount(Integer.toString(stock), legs);
            CheapestPairing search = new CheapestPairing(account);
            double least = search.cheapest();
            assertThat(account.maintenance().doubleValue())
                    .as("%s at %d", legs, stock)
                    .isBetween(least - 0.01, search.unpaired() + 0.01);
            charged += account.maintenance().doubleValue();
            cheapest += least;
        }
        assertThat(charged / cheapest).isLessThan(1.04);
    }

    @Test
    void noPairingCostsMoreThanItsLegsUnpaired() {
        Random random = new Random(2);
        for (int count = 0; count < 5_000; count++) {
            List<String> legs = oddLegs(random);
            Rates rates = RatesChange.ofLeverage(price(pick(random, "1", "1", "0.1", "3")))
                    .applyTo(Rates.DEFAULT);
            OneStockAccount account = new OneStockAccount(oddPrice(random), rates, String.join(", ", legs))
                    .withHouseMultiplier(pick(random, "1", "2.5"));
            for (Function<StrategyCharge, BigDecimal> figure : List.<Function<StrategyCharge, BigDecimal>>of(
                    StrategyCharge::charge, each -> each.charge().subtract(each.exempt()))) {
                BigDecimal unpaired = account.lots().stream()
                        .map(lot -> sum(account.explain(List.of(lot)), figure))
                        .reduce(ZERO, BigDecimal::add);
                assertThat(sum(account.explain(), figure)).as("%s", legs).isLessThanOrEqualTo(unpaired);
            }
            assertThat(account.requirement()).isNotNegative();
        }
    }

    @Test
    void theStrategiesTakeEachUnitOnceWhateverTheMarks() {
        Random random = new Random(3);
        for (int count = 0; count < 2_000; count++) {
            String legs = String.join(", ", oddLegs(random));
            Breakdown one = new OneStockAccount(oddPrice(random), legs).explain();
            Breakdown other = new OneStockAccount(oddPrice(random), legs.replaceAll("@\\S*\\d", "@" + oddPrice(random)))
                    .explain();

            assertThat(unitsByStrategy(other)).isEqualTo(unitsByStrategy(one));
            for (Breakdown.Position position : one.positions()) {
                List<StrategyCharge.Portion> parts = one.strategies().stream()
                        .flatMap(each -> each.legs().stream())
                        .filter(leg -> leg.instrument() == position.instrument())
                        .toList();
                assertThat(parts)
                        .allMatch(leg ->
                                leg.units().signum() == position.quantity().signum());
                assertThat(parts.stream().map(StrategyCharge.Portion::units).reduce(ZERO, BigDecimal::add))
                        .isEqualByComparingTo(
                                Rules.units(parts.getFirst().listing().terms(), position.quantity()));
            }
        }
    }

    @Test
    void theOrderOfDefinitionDoesNotMatter() {
        Random random = new Random(4);
        for (int count = 0; count < 500; count++) {
            List<String> legs = new ArrayList<>(
                    List.of(new TradedStrategies(random, 8).legsAt(103).split(", ", -1)));
            BigDecimal before = new OneStockAccount("103", String.join(", ", legs)).requirement();
            Collections.shuffle(legs, random);

            assertThat(new OneStockAccount("103", String.join(", ", legs)).requirement())
                    .isEqualTo(before);
        }
    }

    private static List<List<String>> unitsByStrategy(Breakdown breakdown) {
        return breakdown.strategies().stream()
                .map(each -> each.legs().stream()
                        .map(leg -> leg.instrument() + ":" + leg.units())
                        .toList())
                .toList();
    }

    private static BigDecimal sum(Breakdown breakdown, Function<StrategyCharge, BigDecimal> figure) {
        return breakdown.strategies().stream().map(figure).reduce(ZERO, BigDecimal::add);
    }

    /** Fractions, adjusted options, expired ones, and marks that no market would show. */
    private static List<String> oddLegs(Random random) {
        List<String> legs =
                new ArrayList<>(List.of(pick(random, "0", "100", "-100", "333.5", "-250", "1000000000000") + " S"));
        for (int left = random.nextInt(1, 9); left > 0; left--) {
            legs.add(String.format(
                    Locale.ROOT,
                    "%s%s %s%s%s @%s%s",
                    pick(random, "+", "-"),
                    pick(random, "1", "1", "2", "3", "0.005", "1.5", "1000000000000"),
                    pick(random, "C", "P"),
                    pick(random, "90", "100", "100", "105", "0.00000001", "100000000"),
                    pick(random, "/30", "/30", "/60", "/600", "/-1", ""),
                    oddPrice(random),
                    pick(random, "", "", "", "", " x10", " x27.5", " >150", " >33.33333333")));
        }
        return legs;
    }

    private static String oddPrice(Random random) {
        return pick(random, "0", "0.00000003", "2", "4.99", "97.12345679", "100", "140", "1000000");
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
