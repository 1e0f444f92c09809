package org.shortfall.margin.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.margin.rules.Fixtures.STOCK;
import static org.shortfall.margin.rules.Fixtures.option;
import static org.shortfall.margin.rules.Fixtures.price;
import static org.shortfall.margin.rules.Fixtures.shares;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Fixtures;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;

/** Whole accounts whose answers are worked out in the comments. The engine follows each from the start, except under version 1. */
class WorkedAccountsTest {
    private static final int ACCOUNT = 0;
    private static final int SHARE = 0;
    private static final int OTHER = 1;

    private Book book;

    @BeforeEach
    void followAnEmptyAccount() {
        startAt(Version.CURRENT);
    }

    private void startAt(Version version) {
        book = new Book();
        book.activate(version);
        book.defineInstrument(SHARE, STOCK, price("50"));
        book.defineAccount(ACCOUNT, Method.PORTFOLIO);
        expect("0.00", "0.00");
    }

    @Test
    void equityRoundsDownAndTheRequirementUp() {
        book.open(ACCOUNT, 0, SHARE, shares(-1));
        book.setMark(SHARE, price("50.00000001"));
        expect("-50.01", "7.50"); // 15% is 7.5000000015, which as a gain rounds to 7.50000000
        book.setMark(SHARE, price("50.0000001"));
        expect("-50.01", "7.51");
    }

    @Test
    void aPositionThatIsClosedWhileItWaitsForNewTermsIsNotPutBack() {
        int undefined = 2;
        book.setDate(20_000);
        book.defineInstrument(OTHER, option(Kind.CALL, SHARE, "50").withExpiryDay(20_000), price("1"));
        book.fill(ACCOUNT, 0, OTHER, shares(1), 0);
        book.value(ACCOUNT);

        book.setDate(20_001);
        book.setQuantity(ACCOUNT, 0, OTHER, BigDecimal.ZERO);
        book.defineInstrument(OTHER, option(Kind.CALL, undefined, "50").withExpiryDay(20_100), 0);
        expect("0.00", "0.00");
    }

    @Test
    void aHouseMultiplierThatFollowsAFractionalFillLeavesNoChargeOnceTheAccountIsFlat() {
        int call = 2;
        Terms grouped = STOCK.withRisk(STOCK.risk().inGroup("G", price("0.5")));
        book.setDate(20_000);
        book.defineInstrument(SHARE, grouped, price("50"));
        book.defineInstrument(OTHER, grouped, price("50"));
        book.defineInstrument(call, option(Kind.CALL, SHARE, "50").withExpiryDay(20_030), price("5"));
        book.fill(ACCOUNT, 0, call, 10_005_000, 0);
        book.value(ACCOUNT);

        book.fill(ACCOUNT, 0, OTHER, 500_000, 0);
        book.setHouseMultiplier(ACCOUNT, price("2"));
        book.value(ACCOUNT);
        book.fill(ACCOUNT, 0, call, -10_005_000, 0);
        book.fill(ACCOUNT, 0, OTHER, -500_000, 0);

        expect("0.00", "0.00");
    }

    @Test
    void unitsBeyondTheLiquidQuantityPayTheAddOn() {
        Rates rates = new Rates(price("0.25"), price("0.3"), 0, price("0.15"), price("0.15"), price("0.1"));
        book.defineInstrument(
                SHARE, new Terms(Kind.STOCK, Multiplier.of(1), 0, 0, 0, rates, 1_000, Terms.USD, 0, null), 0);
        book.open(ACCOUNT, 0, SHARE, shares(-1_200));
        expect("-60000.00", "10000.00"); // 1,200 x 7.50 + 200 x 5
        book.defineAccount(ACCOUNT, Method.RULES);
        expect("-60000.00", "19000.00"); // 1,200 x 15 + 200 x 5
    }

    @Test
    void aClassPaysAtLeastItsMinimum() {
        book.defineInstrument(OTHER, option(Kind.CALL, SHARE, "90"), price("0.10"));
        book.setScenarios(OTHER, Collections.nCopies(10, 0L));
        book.open(ACCOUNT, 0, OTHER, shares(2));
        expect("20.00", "20.00"); // 200 x min(0.375, 0.10)
        book.fill(ACCOUNT, 0, OTHER, shares(-4), 0);
        expect("-20.00", "75.00"); // 200 x 0.375
    }

    @Test
    void anOptionWithNoVectorIsChargedByTheRules() {
        startAt(Version.V1);
        book.defineInstrument(OTHER, option(Kind.PUT, SHARE, "48"), price("1"));
        book.open(ACCOUNT, 0, OTHER, shares(-1));
        expect("-100.00", "800.00"); // 100 x (20% of 50 - 2)
    }

    @Test
    void aForeignCurrencyIsConvertedAndCharged() {
        int euro = 2;
        Rates haircut = new Rates(price("0.02"), 0, 0, 0, 0, 0);
        book.defineInstrument(
                euro, new Terms(Kind.FX, Multiplier.of(1), 0, 0, 0, haircut, 0, Terms.USD, 5, null), price("1.10"));
        book.defineInstrument(
                OTHER,
                new Terms(
                        Kind.STOCK, Multiplier.of(1), 0, 0, 0, Rates.DEFAULT, Instrument.ALWAYS_LIQUID, euro, 3, null),
                price("100"));
        book.addCash(ACCOUNT, Terms.USD, new BigDecimal("500"));
        book.fill(ACCOUNT, 0, OTHER, shares(10), price("120"));

        expect("280.00", "169.40"); // 500 - 200 x 1.10; (150 + 2% of 200) x 1.10
        assertThat(book.value(ACCOUNT).feedMask()).isEqualTo(1 << 5 | 1 << 3);
    }

    @Test
    void anAnswerDependsOnlyOnWhatIsStillHeld() {
        book.defineInstrument(
                OTHER,
                new Terms(Kind.CALL, Multiplier.of(100), SHARE, price("50"), 0, Rates.DEFAULT, 0, Terms.USD, 63, null),
                0);
        book.setOverridden(SHARE, true);
        book.fill(ACCOUNT, 0, OTHER, shares(-1), 0);
        assertThat(book.value(ACCOUNT).feedMask()).isEqualTo(1L << 63 | 1);
        assertThat(book.value(ACCOUNT).margin().overridden()).isTrue();

        book.fill(ACCOUNT, 1, OTHER, shares(1), 0);
        assertThat(book.value(ACCOUNT).feedMask()).isZero();
        assertThat(book.value(ACCOUNT).margin().overridden()).isFalse();
    }

    @Test
    void totalsPassSixtyFourBits() {
        book.fill(ACCOUNT, 0, SHARE, shares(10_000_000_000L), 0);
        expect("500000000000.00", "75000000000.00");
        book.setMark(SHARE, Limits.MAX_PRICE);
        expect("1000000000000000000.00", "150000000000000000.00");
        book.fill(ACCOUNT, 0, SHARE, shares(-9_999_999_999L), 0);
        expect("100000000.00", "15000000.00");
    }

    @Test
    void smallMovesAddUpPastSixtyFourBits() {
        book.fill(ACCOUNT, 0, SHARE, shares(1_000_000_000L), 0);
        for (int dollars = 51; dollars <= 250; dollars++) {
            book.setMark(SHARE, price(Integer.toString(dollars)));
            expect(dollars + "000000000.00", 15 * dollars + "0000000.00");
        }
    }

    @Test
    void fillsAtEveryLimitAccumulateAndUnwind() {
        book.defineInstrument(OTHER, Fixtures.terms(Kind.FUTURE, Limits.MAX_MULTIPLIER, 0, 0), Limits.MAX_PRICE);
        book.setQuantity(ACCOUNT, 0, OTHER, BigDecimal.valueOf(Long.MAX_VALUE - 1));
        for (int i = 0; i < 1_000; i++) {
            book.fill(ACCOUNT, 0, OTHER, shares(Limits.MAX_QUANTITY), -Limits.MAX_PRICE);
        }
        // (2^63 - 2 + 10^15) x 10^16 in positions, and 10^15 x 10^16 in cash
        expect("92253720368547758060000000000000000.00", "0.00");
        for (int i = 0; i < 1_000; i++) {
            book.fill(ACCOUNT, 0, OTHER, shares(-Limits.MAX_QUANTITY), -Limits.MAX_PRICE);
        }
        book.setQuantity(ACCOUNT, 0, OTHER, BigDecimal.ONE);
        expect("10000000000000000.00", "0.00");
    }

    @Test
    void aBreakdownNamesTheWorstPointAndEachBook() {
        startAt(Version.V1);
        book.defineInstrument(OTHER, option(Kind.PUT, SHARE, "50"), price("2"));
        book.setScenarios(
                OTHER,
                Stream.of("7", "5", "2", "2", "1", "-1", "-1", "-2", "-2", "-2")
                        .map(Fixtures::price)
                        .toList());
        book.open(ACCOUNT, 0, SHARE, shares(160));
        book.open(ACCOUNT, 7, SHARE, shares(-60));
        book.open(ACCOUNT, 0, OTHER, shares(1));

        Breakdown breakdown = Reference.explain(book.holdings(ACCOUNT), book.market());

        assertThat(breakdown.positions().getFirst().lots())
                .extracting(Lot::book)
                .containsExactly(0, 7);
        assertThat(breakdown.classes()).singleElement().satisfies(charged -> {
            assertThat(charged.worstPoint()).isEqualTo(2); // the stock loses 4.50 and the put gains 2
            assertThat(charged.charge()).isEqualByComparingTo("250");
        });
        expect("5200.00", "250.00");
    }

    /** The engine keeps only an account's lowest few doubted marks, so it must find the others as those doubts end. */
    @Test
    void anAccountWithVeryManyDoubtedMarksIsFlaggedUntilTheLastDoubtEnds() {
        List<InstrumentReason> doubts = new ArrayList<>();
        for (int stock = 0; stock < 200; stock++) {
            book.defineInstrument(stock, STOCK, price("50"));
            book.open(ACCOUNT, 0, stock, shares(1));
            doubts.add(new InstrumentReason(
                    stock, Reason.of(Reason.Cause.SUSPECT_MARK).withInstrument("S" + stock)));
        }
        expect("10000.00", "1500.00");
        book.raiseDoubts(doubts);

        for (InstrumentReason doubt : doubts) {
            assertThat(book.value(ACCOUNT).margin().reasons()).startsWith(doubt.reason());
            book.endDoubts(List.of(doubt));
            expect("10000.00", "1500.00");
        }
    }

    /** More doubts than the book has accounts end without a search for their holders. */
    @Test
    void anAnswerListsItsLowestDoubtsWhenManyEndAtOnce() {
        Random random = new Random(1);
        List<InstrumentReason> all = new ArrayList<>();
        for (int stock = 0; stock < 200; stock++) {
            book.defineInstrument(stock, STOCK, price("50"));
            book.open(ACCOUNT, 0, stock, shares(1));
            all.add(new InstrumentReason(
                    stock, Reason.of(Reason.Cause.SUSPECT_MARK).withInstrument("S" + stock)));
        }
        for (int trial = 0; trial < 20; trial++) {
            List<InstrumentReason> open = new ArrayList<>(all.reversed());
            Collections.shuffle(open.subList(0, Math.min(open.size(), 20 * trial)), random);
            book.raiseDoubts(all);
            while (!open.isEmpty()) {
                List<InstrumentReason> ending = open.subList(0, Math.min(open.size(), random.nextInt(2, 40)));
                book.endDoubts(List.copyOf(ending));
                ending.clear();
                assertThat(book.value(ACCOUNT).margin().reasons())
                        .isEqualTo(all.stream()
                                .filter(open::contains)
                                .limit(Reason.MOST_PER_FLAG)
                                .map(InstrumentReason::reason)
                                .toList());
            }
        }
    }

    @Test
    void aWhatIfEqualsTheRealFillAndChangesNothing() {
        Holdings proposed = book.holdings(ACCOUNT).withFill(0, SHARE, STOCK, Quantity.of(10), price("51"));
        expect("0.00", "0.00");
        book.fill(ACCOUNT, 0, SHARE, shares(10), price("51"));
        assertThat(Reference.value(proposed, book.market())).isEqualTo(book.value(ACCOUNT));
    }

    private void expect(String equity, String requirement) {
        Valuation valuation = book.value(ACCOUNT);
        assertThat(valuation.margin().equity()).isEqualTo(equity);
        assertThat(valuation.margin().requirement()).isEqualTo(requirement);
        assertThat(valuation).isEqualTo(Reference.value(book.holdings(ACCOUNT), book.market()));
    }
}
