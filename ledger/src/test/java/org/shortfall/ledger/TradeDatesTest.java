package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.model.ActionDate;
import org.shortfall.model.Charge;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.Side;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Times;
import org.shortfall.model.TradeDays;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.Inventory;

/** Account A buys 100 X at 50, at a time that is on one side of midnight in New York while its trade date is on the other. */
class TradeDatesTest {
    private static final ZoneId NEW_YORK = ZoneOffset.ofHours(-5);
    private static final LocalDate MONDAY = LocalDate.of(2026, 3, 2);
    private static final LocalDate TUESDAY = MONDAY.plusDays(1);
    private static final long MIDNIGHT = at(TUESDAY, "00:00");
    private static final long END_OF_MONDAY = Times.toNs(TradeDays.cutOffOf(MONDAY, NEW_YORK));

    private static final Execution OVERNIGHT = purchase(TUESDAY, at(MONDAY, "21:30"));
    private static final Execution AS_OF_MONDAY = purchase(MONDAY, at(TUESDAY, "00:30"));
    private static final Input ON_TUESDAY = ActionDate.of("X", TUESDAY, NEW_YORK);
    private static final Input DIVIDEND =
            new Dividend("vendor", 1, "X", 2 * ONE, MIDNIGHT).asRegular().payableAt(at(TUESDAY.plusDays(14), "12:00"));

    private Desk desk = open(Version.CURRENT);
    private long nowNs;

    private static Desk open(Version version) {
        Desk opened = new Desk(version, stock("X", 50), stock("Y", 50), account("A", 0), account("B", 0));
        opened.rig.apply(SplitOrderTest.clock(at(MONDAY, "12:00")));
        return opened;
    }

    @Test
    void aStatementOfADateLeavesOutTheNextSessionAndItsCharges() {
        book(OVERNIGHT);
        chargeTenDollars(OVERNIGHT);
        clock(TUESDAY, "06:00");
        desk.restart();

        assertThat(asOf(END_OF_MONDAY)).isEqualTo("0 shares, 0");
        assertThat(asOf(at(MONDAY, "22:00"))).isEqualTo("100 shares, -5010");
    }

    @Test
    void itAlsoLeavesOutTheirRefundByABustOnTheSameEvening() {
        book(OVERNIGHT);
        chargeTenDollars(OVERNIGHT);
        clock(MONDAY, "22:30");
        bust(OVERNIGHT);
        clock(TUESDAY, "06:00");
        desk.restart();

        assertThat(asOf(END_OF_MONDAY)).isEqualTo("0 shares, 0");
    }

    @Test
    void aStatementThatMayPredateABackdatedTradeLeavesItOutAndHoldsBreaksBack() {
        Execution backdated = purchase(MONDAY, at(TUESDAY, "10:00"));
        book(backdated);
        chargeTenDollars(backdated);
        long endOfTuesday = Times.toNs(TradeDays.cutOffOf(TUESDAY, NEW_YORK));

        assertThat(asOf(END_OF_MONDAY)).isEqualTo("0 shares, 0");
        assertThat(inventory(END_OF_MONDAY).accounts().getFirst().inexact()).isTrue();
        assertThat(asOf(endOfTuesday)).isEqualTo("100 shares, -5010");
        assertThat(inventory(endOfTuesday).accounts().getFirst().inexact()).isFalse();
    }

    @Test
    void aStatementOfADateHasThatDatesTradeFromAfterMidnight() {
        book(AS_OF_MONDAY);

        assertThat(asOf(END_OF_MONDAY)).isEqualTo("100 shares, -5000");
    }

    @Test
    void version7GoesByTheTime() {
        desk = open(Version.V7);
        book(OVERNIGHT);

        assertThat(asOf(END_OF_MONDAY)).isEqualTo("100 shares, -5000");
    }

    @Test
    void aDateThatWasInferredFromTheTimeDecidesNothing() {
        save(ON_TUESDAY, DIVIDEND);
        book(OVERNIGHT.withDateInferred(true));
        clock(TUESDAY, "06:00");
        assertThat(desk.cash("A")).isEqualByComparingTo("-4800");
        assertThat(asOf(END_OF_MONDAY)).isEqualTo("100 shares, -5000");

        desk.restart();
        bust(OVERNIGHT);
        assertThat(desk.cash("A")).isZero();
    }

    @Test
    void anOpeningOfADateLetsTheNextSessionPassAndHoldsBackItsOwn() {
        clock(TUESDAY, "06:00");
        save(CutOff.ofOpening("A", END_OF_MONDAY));

        desk.rig.apply(Executions.columns(List.of(OVERNIGHT, AS_OF_MONDAY)));

        assertThat(desk.quantity("A", "X")).isEqualTo(100);
        assertThat(desk.rig.suspense())
                .singleElement()
                .satisfies(held -> assertThat(held.input()).isEqualTo(AS_OF_MONDAY));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "dividend trade midnight",
                "trade dividend midnight",
                "trade midnight dividend",
                "dividend midnight trade"
            })
    void anOvernightBuyerGetsNoDividendInAnyOrder(String order) {
        run(order, OVERNIGHT, ON_TUESDAY, DIVIDEND);
        assertThat(desk.causesAfterRestart("A")).isEmpty();
        assertThat(desk.cash("A")).isEqualByComparingTo("-5000");
        assertThat(asOf(END_OF_MONDAY)).isEqualTo("0 shares, 0");

        bust(OVERNIGHT);
        assertThat(desk.cash("A")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"midnight trade dividend", "dividend midnight trade"})
    void aBuyerOfTheDayBeforeGetsItEvenAfterMidnight(String order) {
        run(order, AS_OF_MONDAY, ON_TUESDAY, DIVIDEND);

        assertThat(desk.causesAfterRestart("A")).isEmpty();
        assertThat(desk.cash("A")).isEqualByComparingTo("-4800");
    }

    @Test
    void anExTimeThatIsNoDateGoesByTheTime() {
        run("dividend trade midnight", OVERNIGHT, DIVIDEND);

        assertThat(desk.cash("A")).isEqualByComparingTo("-4800");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"split trade midnight", "trade split midnight", "trade midnight split", "split midnight trade"})
    void anOvernightTradeIsInTheNewSharesInAnyOrder(String order) {
        Execution inNewShares = OVERNIGHT.corrected("X", OVERNIGHT.exactQuantity(), 25 * ONE);
        run(order, inNewShares, ON_TUESDAY, new Split("vendor", 1, "X", 2, 1, MIDNIGHT, at(MONDAY, "12:00")));

        assertThat(desk.quantity("A", "X")).isEqualTo(100);
        assertThat(desk.cash("A")).isEqualByComparingTo("-2500");

        bust(OVERNIGHT);
        assertThat(desk.quantity("A", "X")).isZero();
    }

    @Test
    void anOvernightTradeMeansTheSymbolsNewOwner() {
        run("midnight rename trade", OVERNIGHT, handOverTheSymbol());

        assertThat(desk.quantity("A", "X")).isEqualTo(100);
        assertThat(desk.quantity("A", "OLD")).isZero();
        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    @Test
    void oneThatWasBookedInTheFormerOwnerIsFlagged() {
        run("trade midnight rename", OVERNIGHT, handOverTheSymbol());

        assertThat(desk.causesAfterRestart("A")).isNotEmpty();
    }

    private static Input[] handOverTheSymbol() {
        return new Input[] {
            ON_TUESDAY,
            ActionDate.of("Y", TUESDAY, NEW_YORK),
            ActionDate.of("OLD", TUESDAY, NEW_YORK),
            new SymbolChange("X", "OLD", MIDNIGHT),
            new SymbolChange("Y", "X", MIDNIGHT)
        };
    }

    @Test
    void aDateThatComesAfterItsActionFlagsOnlyThoseWhoseTradesItMoves() {
        desk.fill("B", "X", 100, "50", at(MONDAY, "12:00") / Desk.SECOND);
        run("dividend trade midnight", OVERNIGHT, DIVIDEND);

        save(ON_TUESDAY);

        assertThat(desk.causesAfterRestart("A")).containsExactly(Reason.Cause.UNCLEAR_ORDER);
        assertThat(desk.causesAfterRestart("B")).isEmpty();
        assertThat(desk.send(ON_TUESDAY)).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void aCutOffBetweenATradeAndItsPlaceHoldsBreaksBack() {
        run("dividend trade midnight", OVERNIGHT, ON_TUESDAY, DIVIDEND);

        assertThat(inventory(at(MONDAY, "22:00")).accounts().getFirst().inexact())
                .isTrue();
        assertThat(inventory(at(MONDAY, "17:00")).accounts().getFirst().inexact())
                .isFalse();
    }

    @Test
    void anOvernightTradeThatIsNoLongerKeptIsNotOverlooked() {
        book(OVERNIGHT);
        for (long first = 0; first <= RecentFills.KEPT + 2048; first += 1024) {
            desk.rig.apply(Inputs.fills(LongStream.range(first + 1, first + 1025)
                    .mapToObj(number -> new Fill("oms", number, "B", "", "Y", 1, 50 * ONE, OVERNIGHT.timeNs()))
                    .toList()));
        }
        desk.restart();

        AtomicBoolean replayed = new AtomicBoolean();
        var _ = frozen(END_OF_MONDAY).inventory((later, _) -> {
            replayed.set(true);
            return later.get();
        });
        assertThat(replayed).isTrue();

        run("dividend midnight", OVERNIGHT, ON_TUESDAY, DIVIDEND);
        assertThat(desk.causesAfterRestart("A")).contains(Reason.Cause.LATE_DIVIDEND);
    }

    private void run(String order, Execution trade, Input... action) {
        for (String step : order.split(" ", -1)) {
            switch (step) {
                case "trade" -> book(trade);
                case "midnight" -> clock(TUESDAY, "01:00");
                default -> save(action);
            }
        }
    }

    /** It comes in columns, so the trading core sees it first. */
    private void book(Execution trade) {
        advanceTo(trade.timeNs());
        assertThat(desk.rig.apply(Executions.columns(List.of(trade))).outcomes())
                .containsOnly(Outcome.SAVED);
    }

    private void chargeTenDollars(Execution trade) {
        List<Charge> commission = List.of(new Charge("commission", "USD", BigDecimal.TEN));
        save(new ReportDetails(trade.id(), true, commission, false, null, null, false));
    }

    private void bust(Execution trade) {
        save(new ExecutionBust(trade.id().withExecId("bust"), trade.id().execId()));
    }

    private void save(Input... inputs) {
        Applied applied = desk.rig.apply(inputs);
        assertThat(applied.outcomes()).as("%s", applied.reasons()).containsOnly(Outcome.SAVED);
    }

    private void clock(LocalDate day, String time) {
        advanceTo(at(day, time));
    }

    private void advanceTo(long timeNs) {
        nowNs = Math.max(nowNs, timeNs);
        desk.rig.apply(SplitOrderTest.clock(nowNs));
    }

    private FrozenHoldings frozen(long cutOffNs) {
        return desk.rig.await(done -> desk.rig.ledger.frozenHoldings(List.of("A"), cutOffNs, done));
    }

    private Inventory inventory(long cutOffNs) {
        return frozen(cutOffNs).inventory((_, _) -> {
            throw new AssertionError("the shard keeps so few postings itself");
        });
    }

    private String asOf(long cutOffNs) {
        Inventory inventory = inventory(cutOffNs);
        var account = inventory.open(inventory.accounts().getFirst());
        return "%d shares, %d"
                .formatted(
                        account.positions().stream()
                                .mapToLong(line -> line.quantity().longValueExact())
                                .sum(),
                        account.cash().getOrDefault("USD", BigDecimal.ZERO).longValueExact());
    }

    private static Execution purchase(LocalDate tradeDate, long timeNs) {
        return new Execution(
                new ExecutionId("venue", tradeDate, "E" + timeNs, "A", Side.BUY), "", "X", 100, 50 * ONE, timeNs);
    }

    private static long at(LocalDate day, String time) {
        return Times.toNs(day.atTime(LocalTime.parse(time)).atZone(NEW_YORK).toInstant());
    }
}
