package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CutOff;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;
import org.shortfall.model.StatementAdjustment.OfPosition;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;
import org.shortfall.protocol.service.Inventory;

class StatementsTest {
    private static final long CUT_OFF_S = 100;
    private static final long CUT_OFF_NS = CUT_OFF_S * SECOND;
    private static final List<String> TRADED = List.of("X", "X-C", "ES");

    private final Desk desk = newDesk();

    private static Desk newDesk() {
        return new Desk(
                account("A", 20_000),
                stock("X", 60),
                Instrument.option("X-C", Kind.CALL, 6 * ONE, "X", 60 * ONE),
                Instrument.future("ES", 60 * ONE, 50, 100 * ONE));
    }

    static IntStream seeds() {
        return IntStream.range(0, 150);
    }

    /** The plain answer comes from a second ledger that is never told anything dated after the cut-off. */
    @ParameterizedTest
    @MethodSource("seeds")
    void anAccountAsOfACutOffIsWhatItWouldBeHadNothingFollowed(int seed) {
        Random random = new Random(seed);
        Desk stopped = newDesk();
        List<Fill> amendable = new ArrayList<>();
        for (long nowS = 70; nowS < 130; nowS++) {
            desk.clock(nowS);
            stopped.clock(Math.min(nowS, CUT_OFF_S));
            long ownNs = (nowS - random.nextInt(20)) * SECOND;
            long datedNs = nowS * SECOND;
            Input input;
            int kind = random.nextInt(20);
            if (kind == 0) {
                input = Split.inEffect("s", nowS, "X", 1 + 2 * random.nextInt(2), 2, datedNs);
            } else if (kind == 1 && nowS > 90) {
                input = new Expiry(random.nextBoolean() ? "X-C" : "ES", 7 * ONE);
            } else if (kind == 2) {
                input = new Dividend("s", nowS, "X", ONE / 4, datedNs);
            } else if (kind < 5) {
                input = new CashMovement("s", nowS, "A", BigDecimal.valueOf(nowS), "USD", ownNs);
                datedNs = ownNs;
            } else if (kind < 9 && !amendable.isEmpty()) {
                Fill fill = amendable.remove(random.nextInt(amendable.size()));
                input = kind < 7 ? new FillBust("s", nowS, fill) : new FillCorrection("s", nowS, fill, 3, 55 * ONE);
            } else {
                String instrument = TRADED.get(random.nextInt(TRADED.size()));
                long price = (50 + random.nextInt(20)) * ONE / (instrument.equals("X-C") ? 10 : 1);
                Fill fill = new Fill("s", nowS, "A", "b" + kind % 2, instrument, random.nextInt(41) - 20, price, ownNs);
                amendable.add(fill);
                input = fill;
                datedNs = ownNs;
            }
            // Until its next tick, a mark that a split has rounded is made up for in cash.
            Input[] inputs = {input, new Tick("X", 60 * ONE, nowS * SECOND), new Tick("X-C", 6 * ONE, nowS * SECOND)};
            desk.rig.apply(inputs);
            if (datedNs <= CUT_OFF_NS) {
                stopped.rig.apply(inputs);
            }
            if (random.nextInt(30) == 0) {
                desk.restart();
            }
        }
        assertThat(asOf(desk, CUT_OFF_NS)).isEqualTo(asOf(stopped, Long.MAX_VALUE));
    }

    @Test
    void anAdjustmentIsBookedOnceAndLaterFillsStand() {
        desk.fill("A", "X", 100, "60", 90);
        desk.fill("A", "X", 7, "60", 110);
        long compared = cutOff(false);
        StatementAdjustment adjustment = adjustment(compared, 1, 0, true, "X", 20);
        assertThat(desk.send(adjustment)).isEqualTo(SAVED);
        desk.restart();
        assertThat(desk.send(adjustment)).isEqualTo(DUPLICATE);
        assertThat(desk.send(adjustment(compared, 2, 0, true, "X", 20))).isEqualTo(CONFLICT);
        assertThat(desk.send(adjustment(position(), 3, 0, true, "X", 1))).isEqualTo(SAVED);
        assertThat(desk.send(adjustment)).isEqualTo(CONFLICT);
        assertThat(desk.quantity("A", "X")).isEqualTo(128);
        assertThat(asOf(desk, CUT_OFF_NS)).containsEntry("X/", "121").containsEntry("USD", "14000");
    }

    @Test
    void breaksFoundBeforeThePastWasClosedOrChangedAreVoid() {
        long early = position();
        assertThat(desk.send(adjustment(early, 1, 0, true, "X", 20))).isEqualTo(CONFLICT);
        long compared = cutOff(false);
        assertThat(desk.send(adjustment(early, 1, 0, true, "X", 20))).isEqualTo(CONFLICT);
        desk.send(new OpeningPosition("A", "", "X", 20));
        assertThat(desk.send(adjustment(compared, 1, 0, true, "X", 20))).isEqualTo(CONFLICT);
        compared = position();
        desk.send(new Split("s", 1, "X", 2, 1, 99 * SECOND, 120 * SECOND));
        assertThat(desk.send(adjustment(compared, 1, 0, true, "X", 20))).isEqualTo(CONFLICT);
        // The opening is as of the cut-off, so it is in the new shares already.
        assertThat(desk.quantity("A", "X")).isEqualTo(20);
    }

    @Test
    void anAccountIsFlaggedBetweenTheParts() {
        long compared = cutOff(false);
        assertThat(desk.send(adjustment(compared, 1, 0, false, "X", -1000))).isEqualTo(SAVED);
        desk.restart();
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        assertThat(desk.send(adjustment(compared, 1, 2, true, "X", 5))).isEqualTo(CONFLICT);
        assertThat(desk.send(adjustment(position(), 2, 0, true, "X-C", 10))).isEqualTo(SAVED);
        assertThat(desk.send(adjustment(compared, 1, 1, true, "X-C", 10))).isEqualTo(CONFLICT);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void anEarlierFillWaitsButABustOfABookedOneStands() {
        Fill booked = new Fill("s", 1, "A", "", "X", 10, 60 * ONE, 90 * SECOND);
        desk.send(booked);
        agree(CUT_OFF_NS);
        desk.send(new FillCorrection("s", 2, booked, Quantity.of(12), 60 * ONE, CUT_OFF_NS + 1));
        desk.send(new CashMovement("s", 3, "A", BigDecimal.TEN, "USD", 90 * SECOND));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        Fill late = new Fill("s", 4, "A", "", "X", 5, 60 * ONE, CUT_OFF_NS);
        desk.send(late);
        desk.send(new FillCorrection("s", 5, late, 6, 60 * ONE));
        desk.restart();
        desk.send(account("A", 20_000));
        assertThat(desk.quantity("A", "X")).isEqualTo(12);
        assertThat(asOf(desk, CUT_OFF_NS)).containsEntry("X/", "10");
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        assertThat(desk.rig.suspense())
                .singleElement()
                .satisfies(waiting -> assertThat(waiting.waitsFor()).contains("statement"));
    }

    @Test
    void aBustOfAFillThatOnlyTheStatementBookedFlagsTheAccount() {
        Fill late = new Fill("s", 1, "A", "", "X", 20, 60 * ONE, 90 * SECOND);
        Fill dismissed = new Fill("s", 2, "A", "", "X", 5, 60 * ONE, 90 * SECOND);
        desk.send(adjustment(cutOff(false), 1, 0, true, "X", 25));
        desk.rig.apply(late, dismissed);
        desk.send(new Dismissal("A", position(), "ann", "in the statement"));

        desk.rig.apply(new FillBust("s", 3, late), new FillCorrection("s", 4, dismissed, 4, 60 * ONE));

        assertThat(desk.quantity("A", "X")).isEqualTo(25);
        assertThat(desk.rig.margin("A").reasons())
                .extracting(Reason::cause)
                .containsExactly(Reason.Cause.UNCHECKED_BUST, Reason.Cause.UNCHECKED_BUST);
    }

    @Test
    void aBustThatAStatementHadFirstIsNotBookedAgain() {
        Fill missed = new Fill("s", 1, "A", "", "X", 30, 60 * ONE, 90 * SECOND);
        Fill sale = new Fill("s", 2, "A", "", "X", -10, 60 * ONE, 90 * SECOND);
        Fill larger = new Fill("s", 3, "A", "", "X", 100, 60 * ONE, 90 * SECOND);
        Fill later = new Fill("s", 4, "A", "", "X", 30, 60 * ONE, 110 * SECOND);
        desk.rig.apply(missed, sale, larger, later);
        desk.send(adjustment(cutOff(false), 1, 0, true, "X", -30));
        agree(105 * SECOND);
        desk.restart();

        desk.send(new FillBust("s", 7, later));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        desk.rig.apply(new FillBust("s", 5, sale), new FillBust("s", 6, larger));
        assertThat(desk.quantity("A", "X")).isZero();
        assertThat(desk.rig.margin("A").reasons())
                .extracting(Reason::cause)
                .containsExactly(Reason.Cause.BUST_AFTER_STATEMENT, Reason.Cause.BUST_AFTER_STATEMENT);

        assertThat(desk.send(new FillBust("s", 8, missed))).isEqualTo(SAVED);
        assertThat(desk.quantity("A", "X")).isZero();
        assertThat(desk.rig.margin("A").reasons())
                .hasSize(3)
                .filteredOn(reason -> reason.cause() == Reason.Cause.UNCHECKED_BUST)
                .singleElement()
                .satisfies(reason -> assertThat(reason.message()).contains("busts number 1", "statement"));
    }

    @Test
    void earlierCashWaitsOnceCashHasBeenStated() {
        cutOff(true);
        desk.send(new CashMovement("s", 1, "A", BigDecimal.TEN, "USD", 90 * SECOND));
        desk.send(new CashMovement("s", 2, "A", BigDecimal.ONE, "USD"));
        assertThat(desk.cash("A")).isEqualByComparingTo("20001");
        assertThat(desk.rig.suspense()).hasSize(1);
    }

    @Test
    void aFutureIsAdjustedAndStatedAtItsPrice() {
        long compared = cutOff(true);
        desk.send(new StatementAdjustment(
                "A",
                CUT_OFF_NS,
                compared,
                1,
                0,
                true,
                List.of(new OfPosition("", "ES", Quantity.of(2), 58 * ONE)),
                List.of(new OfCash("USD", BigDecimal.TEN)),
                "ann",
                "Monday"));
        desk.restart();
        assertThat(desk.equity("A")).isEqualByComparingTo("20210");
        assertThat(asOf(desk, Long.MAX_VALUE)).isEqualTo(Map.of("ES/", "2@58", "USD", "20010"));
    }

    @Test
    void anIdleShardDatesRecordsByWhenANodeTookThem() {
        Fill fill = new Fill("s", 1, "A", "", "X", 10, 60 * ONE, 90 * SECOND);
        desk.clock(90);
        desk.send(fill);
        desk.rig.apply(new Timed(110 * SECOND, new Records(1, List.of(new FillBust("s", 2, fill)))));
        assertThat(asOf(desk, CUT_OFF_NS)).containsEntry("X/", "10");
        assertThat(asOf(desk, 110 * SECOND)).doesNotContainKey("X/");
        Records cutOff = new Records(2, List.of(new CutOff("A", CUT_OFF_NS, false)));
        assertThat(desk.rig.apply(new Timed(111 * SECOND, cutOff)).outcomes()).containsExactly(SAVED);
    }

    @Test
    void aCorrectionOfAPriceThatAStatementMayHaveHadIsFlagged() {
        Fill earlier = new Fill("s", 1, "A", "", "X", 50, 54 * ONE, 90 * SECOND);
        Fill later = new Fill("s", 2, "A", "", "X", 50, 54 * ONE, 110 * SECOND);
        desk.rig.apply(earlier, later);
        List<OfCash> cash = List.of(new OfCash("USD", BigDecimal.valueOf(-300)));
        desk.send(new StatementAdjustment("A", CUT_OFF_NS, cutOff(true), 1, 0, true, List.of(), cash, "ann", "Monday"));
        desk.restart();

        desk.send(new FillBust("s", 3, later));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        desk.send(new FillCorrection("s", 4, earlier, 50, 60 * ONE));
        assertThat(desk.rig.margin("A").reasons())
                .extracting(Reason::cause)
                .containsExactly(Reason.Cause.BUST_AFTER_STATEMENT);
    }

    @Test
    void aCutOffInTheFutureIsRefused() {
        desk.clock(50);
        assertThat(desk.refusal(new CutOff("A", CUT_OFF_NS, false))).contains("in the future");
    }

    private long cutOff(boolean withCash) {
        desk.clock(120);
        assertThat(desk.send(new CutOff("A", CUT_OFF_NS, withCash))).isEqualTo(SAVED);
        return position();
    }

    private long position() {
        return desk.rig.ledger.applied().position();
    }

    @Test
    void aLaterBustLeavesAnUnpaidDividendOutOfPastCash() {
        Fill fill = new Fill("v", 1, "A", "", "X", 100, 60 * ONE, 80 * SECOND);
        desk.clock(95);
        desk.send(fill);
        desk.send(new Dividend("s", 1, "X", ONE, 90 * SECOND).asRegular().payableAt(500_000 * SECOND));
        desk.clock(120);
        assertThat(asOf(desk, CUT_OFF_NS)).isEqualTo(Map.of("USD", "14000", "X/", "100"));

        desk.send(new FillBust("v", 2, fill, 110 * SECOND));

        assertThat(asOf(desk, CUT_OFF_NS)).isEqualTo(Map.of("USD", "14000", "X/", "100"));
        assertThat(inventory(desk, CUT_OFF_NS)
                        .accounts()
                        .getFirst()
                        .amendments()
                        .getFirst()
                        .cash())
                .as("what a statement that has the bust adds")
                .isEqualByComparingTo("6000");
        assertThat(asOf(desk, 115 * SECOND)).isEqualTo(Map.of("USD", "20000"));
    }

    @ParameterizedTest
    @ValueSource(longs = {90, 110})
    void aPastThatALaterMergerHidesIsFlagged(long soldS) {
        desk.clock(120);
        desk.send(stock("T", 60));
        desk.send(new Fill("v", 1, "A", "", "T", 1000, 60 * ONE, 80 * SECOND));
        desk.send(new Fill("v", 2, "A", "", "T", -400, 60 * ONE, soldS * SECOND));
        assertThat(inventory(desk, CUT_OFF_NS).accounts().getFirst().reasons()).isEmpty();

        desk.send(new SymbolChange("T", "X", 115 * SECOND, SymbolChange.Type.MERGER));

        assertThat(inventory(desk, CUT_OFF_NS).accounts().getFirst().reasons())
                .map(Reason::cause)
                .containsExactly(Reason.Cause.INEXACT_PAST);
        assertThat(inventory(desk, Long.MAX_VALUE).accounts().getFirst().reasons())
                .isEmpty();
    }

    @Test
    void soIsAHedgeThatALaterMergerHasNettedAway() {
        desk.clock(120);
        desk.send(stock("T", 60));
        desk.send(new Fill("v", 1, "A", "", "T", 1000, 60 * ONE, 80 * SECOND));
        desk.send(new Fill("v", 2, "A", "", "X", -1000, 60 * ONE, 80 * SECOND));

        desk.send(new SymbolChange("T", "X", 115 * SECOND, SymbolChange.Type.MERGER));

        assertThat(inventory(desk, CUT_OFF_NS).accounts().getFirst().reasons())
                .map(Reason::cause)
                .containsExactly(Reason.Cause.INEXACT_PAST);
    }

    private static StatementAdjustment adjustment(
            long comparedAt, long run, int part, boolean last, String instrument, long change) {
        List<OfPosition> lines = List.of(new OfPosition("", instrument, Quantity.of(change), 0));
        return new StatementAdjustment("A", CUT_OFF_NS, comparedAt, run, part, last, lines, List.of(), "ann", "Monday");
    }

    private static Inventory inventory(Desk desk, long cutOffNs) {
        FrozenHoldings taken = desk.rig.await(done -> desk.rig.ledger.frozenHoldings(List.of("A"), cutOffNs, done));
        return taken.inventory((_, _) -> {
            throw new AssertionError("the shard keeps so few postings itself");
        });
    }

    private static Map<String, String> asOf(Desk desk, long cutOffNs) {
        Inventory inventory = inventory(desk, cutOffNs);
        var account = inventory.open(inventory.accounts().getFirst());
        Map<String, String> held = new TreeMap<>();
        account.cash()
                .forEach((currency, amount) ->
                        held.put(currency, Decimals.shortest(amount).toPlainString()));
        account.positions()
                .forEach(line -> held.put(
                        line.instrument() + "/" + line.book(),
                        Decimals.shortest(line.quantity()).toPlainString()
                                + (line.price() == null ? "" : "@" + Decimals.format(line.price()))));
        return held;
    }

    private void agree(long cutOffNs) {
        desk.clock(120);
        desk.send(new CutOff("A", cutOffNs, false));
        desk.send(new StatementAdjustment(
                "A", cutOffNs, position(), position(), 0, true, List.of(), List.of(), "ann", "it agrees"));
    }
}
