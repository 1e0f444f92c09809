package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Reason;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Inventory;

/** A holds 5,000 of the stock X at 120, against 50 short futures on it, and has 200,000. Each action's time is 100. */
class StockFuturesTest {
    private static final String FUTURE =
            " kind=future price=120 multiplier=100 contract_margin=2000 underlying=X expiry=1970-06-19";

    private Desk desk = hedged(Version.CURRENT);

    private static Desk hedged(Version version) {
        Desk desk = new Desk(
                version,
                terms("X kind=stock price=120"),
                terms("F" + FUTURE),
                Inputs.account("A", 200_000),
                Inputs.account("B", 100_000));
        desk.clock(50);
        desk.fill("A", "X", 5000, "120", 40);
        desk.fill("A", "F", -50, "120", 40);
        desk.tick("X", "120", 50);
        desk.tick("F", "120", 50);
        desk.clock(200);
        return desk;
    }

    @ParameterizedTest
    @CsvSource({"6, 5, 120, 100", "2, 1, 200, 60", "1, 4, 25, 480"})
    void aSplitFlagsItsHoldersUntilTheNewSizeIsStated(int newShares, int oldShares, int size, String price) {
        save(split(newShares, oldShares));
        assertThat(desk.causesAfterRestart("A")).containsExactly(UNADJUSTED_OPTION);

        save(adjustment("multiplier=" + size));
        assertQuietWith("200000");
        desk.tick("X", price, 150);
        desk.tick("F", price, 150);
        assertQuietWith("200000");
        assertThat(desk.quantity("A", "F")).isEqualTo(-50);
    }

    @Test
    void aSpecialDividendLowersTheCarriedPriceAndNobodyGainsByIt() {
        // The last tick is not the settlement price, and its gain of 0.30 stays.
        desk.tick("F", "120.30", 60);
        save(dividend("type=special"));
        assertThat(desk.causesAfterRestart("A")).containsExactly(UNADJUSTED_OPTION);

        save(adjustment("old_price=120 price=116"));
        assertQuietWith("198500");
        desk.tick("X", "116", 150);
        desk.tick("F", "116", 150);
        assertQuietWith("200000");
    }

    /** The exchange rounds the carried price of 80.03 to 80.05, which is worth 3 on each contract. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void theOrderOfArrivalDoesNotMatter(int seed) {
        List<Runnable> steps = new ArrayList<>(List.of(
                () -> save(split(3, 2)),
                () -> save(adjustment("multiplier=150 old_price=120.045 price=80.05 effective=100")),
                () -> desk.fill("A", "F", 10, "119", 90),
                () -> desk.fill("A", "F", 20, "81", 120),
                () -> desk.tick("F", "80", 150),
                () -> desk.tick("X", "80", 150)));
        Collections.shuffle(steps, new Random(seed));
        steps.forEach(Runnable::run);

        // 200,000 + 10 x 100 x 1 - 20 x 150 x 1 + 40 x 3.
        assertThat(desk.equity("A")).isEqualByComparingTo("198120");
        assertThat(desk.causesAfterRestart("A")).doesNotContain(UNADJUSTED_OPTION);
    }

    /** Each contract that B holds across the action is worth the same on both sides of it, so only B's trades gain. */
    @ParameterizedTest
    @CsvSource({
        "1, 6, multiplier=120, 100, 120", "-1, 6, multiplier=120, 100, 120",
        "1, 0, old_price=120 price=116, 116, 100", "-1, 0, old_price=120 price=116, 116, 100"
    })
    void lateFillsAndBustsCountInAnyOrder(int side, int newShares, String cells, long price, int size) {
        for (int seed = 1; seed <= 25; seed++) {
            desk = hedged(Version.CURRENT);
            Fill before = new Fill("broker", 1, "B", "", "F", 7L * side, 118 * ONE, 60 * SECOND);
            Fill after = new Fill("broker", 2, "B", "", "F", -3L * side, (price + 2) * ONE, 130 * SECOND);
            save(before);
            List<Runnable> steps = new ArrayList<>(List.of(
                    () -> save(newShares == 0 ? dividend("type=special") : split(newShares, 5)),
                    () -> save(adjustment(cells + " effective=100")),
                    () -> desk.fill("B", "F", 10L * side, "119", 90),
                    () -> desk.fill("B", "F", -4L * side, String.valueOf(price + 1), 120),
                    () -> save(new FillBust("broker", 3, before)),
                    () -> save(after),
                    () -> desk.tick("F", String.valueOf(price), 150),
                    () -> desk.tick("X", String.valueOf(price), 150)));
            Collections.shuffle(steps, new Random(seed));
            steps.forEach(Runnable::run);
            save(new FillBust("broker", 4, after));

            assertThat(desk.causesAfterRestart("B")).as("seed %d", seed).isEmpty();
            assertThat(desk.quantity("B", "F")).isEqualTo(6L * side);
            assertThat(desk.equity("B"))
                    .as("seed %d", seed)
                    .isEqualByComparingTo(BigDecimal.valueOf(100_000 + side * (10 * 100 + 4 * size)));
        }
    }

    @Test
    void aRegularDividendChangesNothingAndOneWithNoTypeFlagsUntilItsTypeComes() {
        save(dividend(""));
        assertThat(desk.causesAfterRestart("A")).containsExactly(UNADJUSTED_OPTION);

        desk.send(dividend("type=regular"));
        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    @Test
    void aSpecialDividendThatIsTooSmallToAdjustOptionsStillFlagsIt() {
        save(smallSpecialDividend());

        assertThat(desk.causesAfterRestart("A")).containsExactly(UNADJUSTED_OPTION);
    }

    @Test
    void aSmallSpecialDividendFlagsOneWhoseDefinitionComesLate() {
        save(smallSpecialDividend());
        save(terms("OLD" + FUTURE + " stated_at=60"));

        assertThat(causesOfBuyer("OLD", "120")).containsOnly(UNADJUSTED_OPTION);
    }

    @Test
    void aSmallSpecialDividendFromVersion7FlagsItAtTheUpgrade() {
        desk = hedged(Version.V7);
        save(smallSpecialDividend());
        desk.rig.apply(new Activation(Version.V8));

        assertThat(causesOfBuyer("F", "120")).containsOnly(UNADJUSTED_OPTION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOptionOnItWhoseDefinitionComesLateOwesTermsToo(boolean isSplit) {
        save(isSplit ? split(2, 1) : dividend("type=special"));
        confirm();
        save(terms("C kind=call underlying=F strike=120 price=5 multiplier=100 expiry=1970-06-19 stated_at=60"));

        assertThat(causesOfBuyer("C", "5")).contains(UNADJUSTED_OPTION);
    }

    @Test
    void anOptionOnItThatIsListedAfterTheSplitFlagsOnlyATradeFromBefore() {
        save(split(2, 1));
        confirm();
        save(terms("C kind=call underlying=F strike=120 price=5 multiplier=100 expiry=1970-06-19 stated_at=120"));
        assertThat(causesOfBuyer("C", "5")).doesNotContain(UNADJUSTED_OPTION, LATE_SPLIT);

        desk.fill("B", "C", 1, "5", 90);
        assertThat(desk.causesAfterRestart("B")).contains(LATE_SPLIT);
    }

    @Test
    void oneThatIsDefinedBeforeItsStockOwesTermsForTheStocksActions() {
        desk.send(terms("G" + FUTURE.replace("=X", "=Y") + " stated_at=60"));
        save(terms("Y kind=stock price=120"));
        save(Rows.of(RowKind.SPLITS, "source=s sequence=2 instrument=Y new_shares=2 old_shares=1 effective=100"));

        assertThat(causesOfBuyer("G", "60")).contains(UNADJUSTED_OPTION);
    }

    @Test
    void extraContractsAreBookedAsAFillAtZeroWhichIsSuspect() {
        save(split(2, 1));
        confirm();
        desk.fill("A", "F", -50, "0", 100);
        desk.tick("X", "60", 150);
        desk.tick("F", "60", 150);
        save(new PriceConfirmation("F", "kim", "its price has halved", 201 * SECOND));

        assertThat(desk.equity("A")).isEqualByComparingTo("200000");
        assertThat(desk.causesAfterRestart("A")).containsExactly(Reason.Cause.SUSPECT_FILL);
    }

    @Test
    void aMergerFlagsItAndItFollowsTheBuyersLaterActions() {
        save(terms("Y kind=stock price=60"));
        save(split(2, 1));
        save(new SymbolChange("X", "Y", 100 * SECOND, SymbolChange.Type.MERGER));
        assertThat(desk.causesAfterRestart("A")).contains(UNADJUSTED_OPTION);
        confirm();
        assertThat(desk.causesAfterRestart("A")).doesNotContain(UNADJUSTED_OPTION);

        save(Rows.of(RowKind.SPLITS, "source=s sequence=2 instrument=Y new_shares=3 old_shares=1 effective=150"));
        assertThat(desk.causesAfterRestart("A")).contains(UNADJUSTED_OPTION);
    }

    @Test
    void oneThatIsDefinedAfterTheSplitIsFlaggedOnlyIfItMayBeInTheOldTerms() {
        save(split(6, 5));
        save(adjustment("multiplier=120"));
        save(terms("NEW" + FUTURE.replace("price=120", "price=100")));
        desk.fill("A", "NEW", 1, "100", 150);
        assertThat(desk.causesAfterRestart("A")).isEmpty();

        desk.fill("A", "NEW", 1, "120", 90);
        assertThat(desk.causesAfterRestart("A")).containsExactly(LATE_SPLIT);

        save(terms("OLD" + FUTURE + " stated_at=60"));
        desk.fill("A", "OLD", 1, "100", 150);
        assertThat(desk.causesAfterRestart("A")).contains(UNADJUSTED_OPTION);
    }

    @Test
    void anAdjustmentThatFollowsAStatementInTheNewTermsFlagsItsHolders() {
        save(split(6, 5));
        save(new CutOff("A", 150 * SECOND, true));
        save(adjustment("multiplier=120"));

        assertThat(desk.causesAfterRestart("A")).contains(LATE_SPLIT);
    }

    @Test
    void aStatementFromBeforeTheAdjustmentIsComparedInTheOldTerms() {
        AccountStatement before = asOf(80);
        save(split(6, 5));
        save(adjustment("multiplier=120 old_price=120 price=99"));

        assertThat(asOf(80))
                .usingRecursiveComparison()
                .withComparatorForType(BigDecimal::compareTo, BigDecimal.class)
                .isEqualTo(before);
    }

    @Test
    void aRowMustSuitItsContract() {
        save(terms("C kind=call underlying=X strike=120 price=5 expiry=1970-06-19"));
        save(terms("OIL" + FUTURE.replace(" underlying=X", "")));

        assertThat(desk.refusal(adjustment("strike=100 effective=100"))).contains("has no strike");
        assertThat(desk.refusal(Rows.of(RowKind.ADJUSTMENTS, "instrument=C old_price=5 price=4 effective=100 now=200")))
                .contains("only a future");
        assertThat(desk.refusal(Rows.of(RowKind.ADJUSTMENTS, "instrument=OIL multiplier=120 effective=100 now=200")))
                .contains("can't be adjusted");
        assertThatThrownBy(() -> adjustment("price=100")).hasMessageContaining("both old_price and price");
    }

    @Test
    void oneThatVersion7PassedOverOwesItsTermsFromTheUpgradeOn() {
        desk = hedged(Version.V7);
        save(split(6, 5));
        desk.tick("X", "100", 150);
        desk.tick("F", "100", 150);
        assertQuietWith("300000");

        desk.rig.apply(new Activation(Version.V8));
        assertThat(desk.causesAfterRestart("A")).containsExactly(UNADJUSTED_OPTION);
        save(adjustment("multiplier=120"));
        assertQuietWith("200000");
    }

    private AccountStatement asOf(long cutOffS) {
        FrozenHoldings taken =
                desk.rig.await(done -> desk.rig.ledger.frozenHoldings(List.of("A"), cutOffS * SECOND, done));
        Inventory inventory = taken.inventory((_, _) -> {
            throw new AssertionError("the shard keeps so few postings itself");
        });
        return inventory.open(inventory.accounts().getFirst());
    }

    private void assertQuietWith(String equity) {
        assertThat(desk.causesAfterRestart("A")).isEmpty();
        assertThat(desk.equity("A")).isEqualByComparingTo(equity);
    }

    private List<Reason.Cause> causesOfBuyer(String contract, String price) {
        desk.fill("B", contract, 1, price, 150);
        return desk.causesAfterRestart("B");
    }

    private static Input smallSpecialDividend() {
        return Rows.of(RowKind.DIVIDENDS, "source=d sequence=1 amount=0.10 ex_time=100 type=special instrument=X");
    }

    private void confirm() {
        save(new PriceConfirmation("F", "kim", "its terms stand", 200 * SECOND));
    }

    private static Input split(int newShares, int oldShares) {
        return Rows.of(
                RowKind.SPLITS,
                "source=s sequence=1 instrument=X new_shares=%d old_shares=%d effective=100"
                        .formatted(newShares, oldShares));
    }

    private static Input dividend(String cells) {
        return Rows.of(RowKind.DIVIDENDS, ("source=d sequence=1 instrument=X amount=4 ex_time=100 " + cells).strip());
    }

    private static Input adjustment(String cells) {
        return Rows.of(RowKind.ADJUSTMENTS, "instrument=F now=200 " + cells);
    }

    private void save(Input input) {
        assertThat(desk.send(input)).as("%s", input).isEqualTo(Outcome.SAVED);
    }
}
