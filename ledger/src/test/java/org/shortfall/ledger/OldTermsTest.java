package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.OLD_TERMS;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Decimals;
import org.shortfall.model.Input;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.Version;

/** Under version 5, rows that go back to earlier terms. Each is applied, and those that may be an old file's are flagged. */
class OldTermsTest {
    private static final String YESTERDAY = "X kind=stock price=50 long_rate=0.25";

    private final Desk desk =
            new Desk(Version.V5, terms(YESTERDAY), account("A", 0), new OpeningPosition("A", "", "X", 1_000));

    @ParameterizedTest
    @ValueSource(
            strings = {"X long_rate=0.5", "X kind=stock price=51 long_rate=0.5", "X kind=stock price=50 long_rate=0.5"})
    void anOldFileIsFlaggedUntilTodaysIsLoadedAgain(String today) {
        save(today);
        restart(desk);

        save(YESTERDAY);
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("12500");
        assertThat(desk.send(terms(YESTERDAY))).isEqualTo(DUPLICATE);
        save("X short_rate=0.6");
        restart(desk);
        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);

        save(today);
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aTrueReturnIsConfirmed() {
        save("X long_rate=0.5", YESTERDAY);

        assertThat(desk.send(new PriceConfirmation("X", "kim", "the rise has ended", Desk.SECOND)))
                .isEqualTo(SAVED);
        assertThat(doubts(desk, "A")).isEmpty();

        save("X long_rate=0.6", YESTERDAY);
        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);
    }

    @Test
    void aSecondOldFileDoesNotEndTheFlag() {
        String second = "X kind=stock price=51 long_rate=0.3";
        save(second, "X kind=stock price=52 long_rate=0.5", YESTERDAY, second);

        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);
    }

    @Test
    void theFlagStaysUntilEachTermIsMended() {
        String file = "X kind=stock price=50 long_rate=0.25 short_rate=0.3";
        save(file, "X long_rate=0.5 short_rate=0.6", file, "X long_rate=0.5");
        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);

        save("X short_rate=0.7");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aFileFromBeforeTheOpeningPriceChangedIsFlagged() {
        save("X kind=stock price=51 long_rate=0.25", "X long_rate=0.5", YESTERDAY);

        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);
    }

    @Test
    void soItIsWhateverElseHasChangedSince() {
        save("X kind=stock price=51 long_rate=0.25", "X kind=stock price=52 long_rate=0.6", "X short_rate=0.7");
        restart(desk);
        save(YESTERDAY);

        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);
    }

    @Test
    void aCloseAndARateThatNeverStoodTogetherMayBothComeBack() {
        save(
                "X kind=stock price=51 long_rate=0.3",
                "X kind=stock price=52 long_rate=0.6",
                "X kind=stock price=50 long_rate=0.3");

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "contract_margin=2000 yield=0.025, yield=0.024, false",
        "contract_margin=2000, contract_margin=2015, false",
        "contract_margin=2000 liquid_quantity=50000, liquid_quantity=49628, false",
        "contract_margin=2000, contract_margin=2200, true"
    })
    void aTermThatFollowsTheCloseComesRoundWithIt(String first, String second, boolean isFlagged) {
        String future = "F kind=future multiplier=1000 ";
        save(future + "price=20 " + first);
        desk.send(new OpeningPosition("A", "", "F", Quantity.of(1), Desk.price("20")));

        save(future + "price=20.15 " + second, future + "price=20 " + first);

        assertThat(doubts(desk, "A").contains(OLD_TERMS)).isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @CsvSource({
        "4700, 13200, true",
        "5300, 13200, true",
        "4950, 12100, true",
        "4700, 11300, false",
        "5300, 12700, false"
    })
    void aMarginFollowsThePriceOnlyInProportion(int price, int margin, boolean isFlagged) {
        String row = "F kind=future multiplier=50 price=%d contract_margin=%d";
        save(row.formatted(5000, 12000));
        desk.send(new OpeningPosition("A", "", "F", Quantity.of(1), Desk.price("5000")));

        save(row.formatted(price, margin), row.formatted(5000, 12000));

        assertThat(doubts(desk, "A").contains(OLD_TERMS)).isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 5050})
    void anyFileFromBeforeARiseOfAMarginThatFollowsThePriceIsFlagged(int price) {
        String row = "F kind=future multiplier=50 price=%d contract_margin=%d";
        save(row.formatted(5000, 10000));
        desk.send(new OpeningPosition("A", "", "F", Quantity.of(1), Desk.price("5000")));
        save(row.formatted(5050, 10100), row.formatted(5100, 10200), row.formatted(5110, 13000));
        restart(desk);

        save(row.formatted(price, 2 * price));

        assertThat(doubts(desk, "A")).contains(OLD_TERMS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"4900 18375", "4950 18560", "5020 12550"})
    void aMarginThatFollowsThePriceFromAnOldFilesEndsTheFlagOnlyIfItIsNotOld(String last) {
        String row = "F kind=future multiplier=50 price=%d contract_margin=%d";
        save(row.formatted(5000, 12500));
        desk.send(new OpeningPosition("A", "", "F", Quantity.of(1), Desk.price("5000")));
        save(row.formatted(5040, 12600), row.formatted(4900, 18375), row.formatted(5000, 12500));
        restart(desk);

        save(row.formatted(5040, 12600));
        assertThat(doubts(desk, "A")).contains(OLD_TERMS);

        save("F kind=future multiplier=50 price=" + last.replace(" ", " contract_margin="));
        assertThat(doubts(desk, "A")).doesNotContain(OLD_TERMS);
    }

    @ParameterizedTest
    @CsvSource({
        "long_rate=0.25, long_rate=0.5, liquid_quantity=5000, liquid_quantity=4902",
        "long_rate=0.25, long_rate=0.5, liquid_quantity=5000, liquid_quantity=9000",
        "liquid_quantity=900, liquid_quantity=9, liquid_quantity=5000, liquid_quantity=4902"
    })
    void aLargeDailyFileCrowdsOutNoReplacedTerm(String old, String changed, String first, String second) {
        String file = "X kind=stock price=49 " + old;
        save(file, "X kind=stock price=48 " + old);
        saveManyStocks("price=50 " + first);
        save("X " + changed);
        saveManyStocks("price=51 " + second);
        restart(desk);

        save(file);

        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);
    }

    @ParameterizedTest
    @CsvSource({
        "51:6 52:5 53:7 51:5, false",
        "51:6 52:5 53:7 54:6 55:8 53:6, false",
        "51:6 52:5 53:5 54:7 52:5, true",
        "51:5 52:6 50:6 53:7 50:5, true",
        "51:6 52:6 53:7 52:7 54:7 55:8 52:6, true"
    })
    void aTermThatComesAndGoesIsOldOnlyBesideACloseThatItStoodWith(String days, boolean isFlagged) {
        for (String day : ("50:5 " + days).split(" ", -1)) {
            assertThat(doubts(desk, "A")).as("before " + day).isEmpty();
            save("X kind=stock price=%s0000".formatted(day.replace(":", " liquid_quantity=")));
            restart(desk);
        }

        assertThat(doubts(desk, "A").contains(OLD_TERMS)).isEqualTo(isFlagged);
    }

    @Test
    void aDeskThatSendsWholeRowsMovesARateUpAndDown() {
        for (int rate : new int[] {30, 50, 30, 90, 50, 10, 90, 30}) {
            save("X kind=stock price=50 long_rate=0." + rate);
            restart(desk);

            assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo(BigDecimal.valueOf(500L * rate));
            assertThat(doubts(desk, "A")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"X long_rate=0.25", "X kind=stock long_rate=0.25", "X kind=stock price=52 long_rate=0.25"})
    void aChangeOrALaterFileGoesBackWithNoFlag(String row) {
        save("X long_rate=0.5", row);

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void anOptionsPriceAndVolatilityMayComeRoundAgain() {
        String option = "C kind=call underlying=X strike=60 expiry=2040-01-20 ";
        save(option + "price=2 volatility=0.3");
        desk.send(new OpeningPosition("A", "", "C", 1));

        save(option + "price=2.1 volatility=0.31", option + "price=2 volatility=0.3");

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "max_move=0.3, max_move=0.2",
        "leverage=2, leverage=3",
        "group=G offset=0.9, offset=0.1",
        "liquid_quantity=900, liquid_quantity=9"
    })
    void anyOtherTermIsFlaggedWhateverElseHasChangedSince(String old, String changed) {
        String file = "X kind=stock price=50 " + old;
        save(file, "X " + changed, "X short_rate=0.6", file);

        assertThat(desk.rig.margin("A").reasons())
                .singleElement()
                .matches(reason -> reason.cause() == OLD_TERMS
                        && reason.detail().startsWith(changed.substring(0, changed.indexOf("="))));
    }

    @Test
    void soIsAnAccountsMethodOrMultiplier() {
        Input file = new AccountChange("B", Method.PORTFOLIO, BigDecimal.TEN, Decimals.ONE);
        desk.send(file);
        desk.send(new AccountChange("B", Method.RULES, null, 2 * Decimals.ONE));
        restart(desk);

        assertThat(desk.send(Account.complete("B", Method.PORTFOLIO, BigDecimal.TEN)))
                .isEqualTo(SAVED);
        assertThat(doubts(desk, "B")).containsExactly(OLD_TERMS);
        desk.send(new AccountChange("B", Method.RULES, null));
        assertThat(doubts(desk, "B")).isEmpty();

        desk.send(new AccountChange("B", Method.PORTFOLIO, null));
        assertThat(desk.send(file)).isEqualTo(SAVED);
        restart(desk);
        assertThat(doubts(desk, "B")).containsExactly(OLD_TERMS);
    }

    @Test
    void anAccountsRowWithCashOfZeroGoesBackWithNoFlag() {
        Input raised = new AccountChange("B", Method.RULES, BigDecimal.ZERO, 2 * Decimals.ONE);
        desk.send(raised);
        desk.send(new AccountChange("B", Method.RULES, BigDecimal.ZERO, Decimals.ONE));

        assertThat(desk.send(raised)).isEqualTo(SAVED);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 1", "1, 2", "2, 2"})
    void anOldFileIsFlaggedAcrossSplits(int splitsBeforeTheChange, int splits) {
        IntStream.range(0, splitsBeforeTheChange).forEach(this::split);
        save("X long_rate=0.5");
        IntStream.range(splitsBeforeTheChange, splits).forEach(this::split);
        restart(desk);

        save(YESTERDAY);

        assertThat(doubts(desk, "A")).contains(OLD_TERMS);
    }

    @Test
    void afterASplitALaterFileIsToldFromAnOldOne() {
        split(0);
        String first = "X kind=stock price=26 long_rate=0.5";
        save(first, "X kind=stock price=27 long_rate=0.25");
        restart(desk);
        assertThat(doubts(desk, "A")).doesNotContain(OLD_TERMS);

        save(first);
        assertThat(doubts(desk, "A")).contains(OLD_TERMS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyShardHasTheFlagAndLosesIt(boolean hasSplit) {
        ShardPair shards = new ShardPair(Version.V5);
        Input old = terms("X kind=stock price=100 long_rate=0.25");
        shards.decide(10, old, terms("X long_rate=0.5"));
        if (hasSplit) {
            shards.decide(20, ContractDesk.split(1, 2, 1, 21, 20));
        }
        shards.carry();

        shards.decide(30, old);
        shards.carry();
        assertThat(doubts(shards.first, "A")).contains(OLD_TERMS);
        assertThat(doubts(shards.second, "A")).contains(OLD_TERMS);

        shards.decide(40, terms("X long_rate=0.5"));
        shards.carry();
        assertThat(doubts(shards.second, "A")).doesNotContain(OLD_TERMS);
    }

    @Test
    void aSmallOneCrowdsOutNone() {
        assertThat(doubtsOfAnOldSizeAfterFilesOf(100)).contains(OLD_TERMS);
    }

    private List<Reason.Cause> doubtsOfAnOldSizeAfterFilesOf(int stocks) {
        String row = "F kind=future multiplier=50 price=%d contract_margin=%d";
        save(row.formatted(5000, 12500));
        desk.send(new OpeningPosition("A", "", "F", Quantity.of(1), Desk.price("5000")));
        save(row.formatted(5040, 12600), row.formatted(5080, 12700));
        for (String terms : List.of("50 liquid_quantity=5000", "51 liquid_quantity=4902", "52 liquid_quantity=4808")) {
            IntStream.range(0, stocks).forEach(stock -> save("S" + stock + " kind=stock price=" + terms));
        }
        save(row.formatted(4900, 18375), row.formatted(5040, 12600));
        return doubts(desk, "A");
    }

    private void save(String... rows) {
        for (String row : rows) {
            assertThat(desk.send(terms(row))).as(row).isEqualTo(SAVED);
        }
    }

    private void saveManyStocks(String terms) {
        IntStream.range(0, 40_000).forEach(stock -> save("S" + stock + " kind=stock " + terms));
    }

    private void split(int earlier) {
        long timeNs = Duration.ofDays(30L * (earlier + 1)).toNanos();
        assertThat(desk.send(new Split("actions", earlier + 1, "X", earlier + 2, 1, timeNs, timeNs + 1)))
                .isEqualTo(SAVED);
    }
}
