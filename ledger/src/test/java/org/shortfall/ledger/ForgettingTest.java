package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.names.Names;
import org.shortfall.model.Account;
import org.shortfall.model.Alias;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Side;
import org.shortfall.model.SymbolChange;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Translated;

/** Each day has its own calls, which are traded and then settled. They are forgotten eight expiry dates later. */
class ForgettingTest {
    private static final LocalDate FIRST = LocalDate.of(2027, 1, 4);
    private static final int CALLS = 20;

    private final Desk desk =
            new Desk(Instrument.stock("ACME", price("50")), Account.complete("A", Method.RULES, BigDecimal.ZERO));
    private int days;

    @Test
    void aMonthOfTradeDatesSourcesAndExpiriesLeavesTheStateLevelAndTheCashRight() {
        int names = 0;
        long stateBytes = 0;
        while (days < 30) {
            if (days == 15) {
                names = desk.rig.ledger.names().instruments().size();
                stateBytes = stateBytes();
            }
            define();
            for (int call = 0; call < CALLS; call++) {
                ExecutionId id = new ExecutionId("fix", FIRST.plusDays(days), "E" + call, "A", Side.BUY);
                long timeNs = noon(days) * SECOND;
                saveAll(
                        new Execution(id, "", name(days, call), Quantity.of(1), price("1"), timeNs),
                        new Fill("venue-" + days, call, "A", "", name(days, call), 1, price("1"), timeNs));
            }
            saveAll(new CloseSource("venue-" + days));
            settle();
            desk.restart();
        }
        assertThat(desk.rig.ledger.names().instruments().size()).isEqualTo(names);
        assertThat(stateBytes()).isCloseTo(stateBytes, withinPercentage(5));
        // Each call was bought twice at 1 and settled at 3, on 100 shares.
        assertThat(desk.equity("A")).isEqualByComparingTo(BigDecimal.valueOf(30 * CALLS * 2 * 200));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void aDisputedSettlementStillFlagsItsHoldersOnceTheContractIsForgotten() {
        define();
        desk.fill("A", name(0, 0), 1, "1", noon(0));
        settle();
        assertThat(desk.send(new Expiry(name(0, 0), price("2.9")))).isEqualTo(Outcome.CONFLICT);

        live(10);
        desk.restart();

        assertThat(ContractDesk.doubts(desk, "A")).containsExactly(Reason.Cause.FORGOTTEN_IN_DOUBT);
    }

    @Test
    void aLateFillIsSettledForSevenDatesAndThenWaitsInSight() {
        live(8);
        desk.fill("A", name(0, 0), 1, "1", noon(0));
        BigDecimal equity = desk.equity("A");
        assertThat(equity).isEqualByComparingTo(BigDecimal.valueOf((8 * CALLS + 1) * 200));

        live(4);
        equity = desk.equity("A");
        desk.fill("A", name(0, 0), 1, "1", noon(0));
        assertThat(desk.equity("A")).isEqualByComparingTo(equity);
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
        assertThat(desk.rig.suspense())
                .singleElement()
                .satisfies(it -> assertThat(it.waitsFor()).contains(name(0, 0)));
    }

    @Test
    void noRepeatOrBustReachesTheNextOwnerOfAnId() {
        define();
        int id = idOf(name(0, 0));
        Fill fill = new Fill("old", 1, "A", "", name(0, 0), 5, price("1"), noon(0) * SECOND);
        ExecutionId text = new ExecutionId("fix", FIRST, "E1", "A", Side.BUY);
        Execution execution = new Execution(text, "", name(0, 0), Quantity.of(7), price("1"), noon(0) * SECOND);
        assertThat(desk.rig.apply(fill, execution).outcomes()).containsOnly(Outcome.SAVED);
        settle();
        live(9);
        define();
        desk.restart();
        String heir = desk.rig.ledger.names().instruments().name(id);
        assertThat(heir).isNotEqualTo(name(0, 0)).startsWith("C");
        BigDecimal cash = desk.cash("A");

        Postings stale = new Postings(Postings.Type.FILLS, 1);
        stale.addFill(
                stale.addLiteral("old"),
                2,
                stale.addLiteral("A"),
                stale.addLiteral(""),
                id,
                Quantity.of(1),
                price("1"),
                1);
        assertThat(desk.rig.apply(new Translated(0, stale)).reasons().get(0)).contains("send it again");
        assertThat(desk.send(fill)).isEqualTo(Outcome.CONFLICT);
        assertThat(desk.send(execution)).isEqualTo(Outcome.CONFLICT);
        assertThat(desk.send(new FillBust("busts", 1, fill))).isEqualTo(Outcome.REFUSED);
        assertThat(desk.send(new ExecutionBust(text.withExecId("E2"), "E1"))).isEqualTo(Outcome.SAVED);

        assertThat(desk.rig.suspense())
                .singleElement()
                .satisfies(it -> assertThat(it.input()).isInstanceOf(ExecutionBust.class));
        assertThat(desk.cash("A")).isEqualByComparingTo(cash);
        assertThat(desk.quantity("A", heir)).isZero();
        assertThat(desk.rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void aForgottenInstrumentIsNotCounted() {
        live(9);
        assertThat(idOf(name(0, 0))).isEqualTo(Names.UNKNOWN);
        int stockAndEightDaysCalls = 1 + 8 * CALLS;
        assertThat(desk.rig.await(desk.rig.ledger::counts).instruments()).isEqualTo(stockAndEightDaysCalls);
        desk.restart();
        assertThat(desk.rig.await(desk.rig.ledger::counts).instruments()).isEqualTo(stockAndEightDaysCalls);
    }

    @Test
    void anOldFileCannotBringAContractBack() {
        live(9);
        assertThat(desk.refusal(call(0, 0))).contains("forgotten");
        assertThat(desk.refusal(new Expiry(name(0, 0), price("3")))).contains("not defined");
        assertThat(desk.send(new Expiry(name(1, 0), price("3")))).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.rig.ledger.earliestCutOffNs()).isBetween(noon(0) * SECOND, noon(1) * SECOND - 1);
    }

    @Test
    void aFillThatWaitsForItsAccountOutlastsItsInstrument() {
        define();
        desk.fill("LATE", name(0, 0), 1, "1", noon(0));
        settle();
        live(11);
        desk.send(Account.complete("LATE", Method.RULES, BigDecimal.ZERO));
        assertThat(desk.equity("LATE")).isZero();
        assertThat(desk.rig.suspense())
                .singleElement()
                .satisfies(it -> assertThat(it.waitsFor()).contains(name(0, 0)));
    }

    @Test
    void whatHasAnotherNameOrALiveOptionIsKept() {
        define();
        desk.rig.apply(
                new Alias(name(0, 1), "OTHER"),
                Instrument.future("F", price("50"), 10, price("5")),
                option("ON-F", "F", FIRST.plusYears(1)),
                new Expiry("F", price("50")));
        settle();
        live(10);
        assertThat(idOf(name(0, 0))).isEqualTo(Names.UNKNOWN);
        assertThat(List.of(idOf(name(0, 1)), idOf("F"))).doesNotContain(Names.UNKNOWN);

        desk.send(new Expiry("ON-F", 0));
        live(16);
        assertThat(List.of(idOf("ON-F"), idOf("F"))).containsOnly(Names.UNKNOWN);
    }

    @Test
    @ExpectedToFail(
            value = "A contract that has had another name is kept for good",
            withExceptions = AssertionError.class)
    void renamedContractsAreForgottenToo() {
        int names = 0;
        while (days < 30) {
            if (days == 15) {
                names = desk.rig.ledger.names().instruments().size();
            }
            define();
            saveAll(new SymbolChange(name(days, 0), "RENAMED-" + days));
            settle();
        }
        assertThat(desk.rig.ledger.names().instruments().size()).isEqualTo(names);
    }

    @Test
    @ExpectedToFail(value = "A position that is traded flat keeps its room", withExceptions = AssertionError.class)
    void aFlatPositionGivesItsRoomBack() {
        List<String> stocks = IntStream.range(0, 500).mapToObj(i -> "S" + i).toList();
        stocks.forEach(stock -> saveAll(Instrument.stock(stock, price("50"))));
        stocks.forEach(stock -> tradeFlat("A", stock));
        saveAll(Account.complete("B", Method.RULES, BigDecimal.ZERO));
        long before = stateBytes();

        stocks.forEach(stock -> tradeFlat("B", stock));

        assertThat(stateBytes() - before).as("under a byte for each").isLessThan(stocks.size());
    }

    @Test
    @ExpectedToFail(
            value = "A repeat no longer matches its original once its contract is forgotten",
            withExceptions = AssertionError.class)
    void aTrueRepeatInAForgottenContractRaisesNoFlag() {
        define();
        Fill fill = new Fill("old", 1, "A", "", name(0, 0), 5, price("1"), noon(0) * SECOND);
        saveAll(fill);
        settle();
        live(9);

        desk.send(fill);

        assertThat(ContractDesk.doubts(desk, "A")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "The executions of a dropped trade date are forgotten",
            withExceptions = AssertionError.class)
    void aTrueRepeatFromADroppedTradeDateRaisesNoFlag() {
        List<Execution> daily = IntStream.range(0, 9)
                .mapToObj(day -> new Execution(
                        new ExecutionId("fix", FIRST.plusDays(day), "E" + day, "A", Side.BUY),
                        "",
                        "ACME",
                        1,
                        price("50"),
                        noon(day) * SECOND))
                .toList();
        for (Execution execution : daily) {
            desk.clock(noon(days++));
            saveAll(execution);
        }

        desk.send(daily.getFirst());

        assertThat(ContractDesk.doubts(desk, "A")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A closed source's fill is recognised only among the latest 260,000",
            withExceptions = AssertionError.class)
    void aTrueRepeatFromAClosedSourceRaisesNoFlag() {
        desk.clock(noon(0));
        Fill fill = new Fill("old", 1, "A", "", "ACME", 5, price("50"), noon(0) * SECOND);
        saveAll(fill, new CloseSource("old"), Inputs.account("B", 0));
        for (int from = 0; from < 300_000; from += 4096) {
            desk.rig.apply(Inputs.fills(IntStream.range(from, from + 4096)
                    .mapToObj(number -> Inputs.fill(number, "B", "ACME", 1, 50))
                    .toList()));
        }

        desk.send(fill);

        assertThat(ContractDesk.doubts(desk, "A")).isEmpty();
    }

    private void tradeFlat(String account, String stock) {
        desk.fill(account, stock, 1, "50", noon(0));
        desk.fill(account, stock, -1, "50", noon(0));
    }

    private void live(int count) {
        for (int i = 0; i < count; i++) {
            define();
            for (int call = 0; call < CALLS; call++) {
                desk.fill("A", name(days, call), 1, "1", noon(days));
            }
            settle();
        }
    }

    private void define() {
        for (int epoch = 0; epoch < 50; epoch++) {
            desk.clock(noon(days) + epoch);
        }
        saveAll(IntStream.range(0, CALLS).mapToObj(call -> call(days, call)).toArray(Input[]::new));
    }

    private void settle() {
        saveAll(IntStream.range(0, CALLS)
                .mapToObj(call -> new Expiry(name(days, call), price("3")))
                .toArray(Input[]::new));
        days++;
    }

    private void saveAll(Input... inputs) {
        Applied receipt = desk.rig.apply(inputs);
        assertThat(receipt.outcomes()).as("%s", receipt.reasons()).containsOnly(Outcome.SAVED);
    }

    private int idOf(String name) {
        return desk.rig.ledger.names().instruments().id(name);
    }

    /** A chunk's second byte is its part. Those of the latest fills, originals and requests have fixed sizes to grow to. */
    private long stateBytes() {
        return desk.rig.snapshot().chunks.stream()
                .filter(chunk -> !List.of(32, 52, 11).contains((int) chunk[1]))
                .mapToLong(chunk -> chunk.length)
                .sum();
    }

    private static Instrument call(int day, int number) {
        return option(name(day, number), "ACME", FIRST.plusDays(day));
    }

    private static Instrument option(String name, String underlying, LocalDate expiry) {
        return Instrument.option(name, Kind.CALL, price("1"), underlying, price("47"))
                .withExpiry(expiry);
    }

    private static String name(int day, int number) {
        return "C" + day + "-" + number;
    }

    private static long noon(int day) {
        return FIRST.plusDays(day).toEpochDay() * 86_400 + 18 * 3600;
    }
}
