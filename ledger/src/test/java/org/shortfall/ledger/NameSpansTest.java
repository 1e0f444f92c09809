package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.adjustment;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.hold;
import static org.shortfall.ledger.ContractDesk.osi;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.ContractDesk.terms;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.SUSPENSE;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Alias;
import org.shortfall.model.CutOff;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Quantity;
import org.shortfall.model.Version;
import org.shortfall.model.naming.Directory;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** A name means one contract for a span of time. A is short ten 100 calls at 5, and the 50 call is not defined. */
class NameSpansTest {
    private static final String C100 = symbol(100);
    private static final String C90 = symbol(90);
    private static final String C80 = symbol(80);
    private static final String C50 = symbol(50);

    private final Desk desk = holder(Version.CURRENT);

    private static String symbol(int strike) {
        return osi("X", "" + strike);
    }

    private static Desk holder(Version version) {
        Desk desk = new Desk(version, stock("X", 100), account("A", 20_000), account("B", 0));
        hold(desk, "A", call(C100, "100", "5"), -10);
        return desk;
    }

    private static Input lower(int strike, long effectiveS, long sentS) {
        return adjustment(symbol(strike), symbol(strike - 10), "" + (strike - 10), null, effectiveS, sentS);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 10})
    void aListOfEverySeriesAdjustsAnOptionOnceInAnyOrderAndHoweverOftenItIsLoaded(long effectiveS) {
        for (int seed = 0; seed < 20; seed++) {
            Desk shard = holder(Version.CURRENT);
            shard.send(new Dividend("actions", 1, "X", price("10"), 10 * SECOND));
            shard.clock(10);
            List<Integer> strikes = new ArrayList<>(List.of(70, 80, 90, 100, 110));
            for (int load = 0; load < 3; load++) {
                Collections.shuffle(strikes, new Random(3L * seed + load));
                for (int strike : strikes) {
                    assertThat(shard.send(lower(strike, effectiveS, 20 + load)))
                            .isEqualTo(strike != 100 ? REFUSED : load == 0 ? SAVED : DUPLICATE);
                }
                restart(shard);
            }
            assertThat(terms(shard, C90)).isEqualTo(C90 + " 90 x100");
            assertThat(doubts(shard, "A")).isEmpty();
        }
    }

    @Test
    void aListDoesNotCascadeThroughNamesOfAnotherForm() {
        hold(desk, "A", call("K100", "100", "5"), 1);
        desk.send(adjustment("K100", "K90", "90", null, 10, 20));

        assertThat(desk.refusal(adjustment("K90", "K80", "80", null, 10, 20))).contains("another contract");
        assertThat(terms(desk, "K100")).isEqualTo("K90 90 x100");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aTradeInTheSymbolsEarlierContractWaitsUntilItIsBusted(boolean isText, boolean comesFirst) {
        Fill fill = new Fill("venue", 1, "A", "", C50, 10, price("50"), 9 * SECOND);
        Input trade = isText ? new Execution(Executions.id("E1"), "", C50, 10, price("50"), 9 * SECOND) : fill;
        List<Input> inputs = List.of(split(1, 2, 1, 10, 10), trade);
        (comesFirst ? inputs.reversed() : inputs).forEach(desk::send);
        restart(desk);

        assertThat(desk.quantity("A", C50)).isEqualTo(-20);
        assertThat(desk.rig.margin("A").reasons()).singleElement().asString().contains("was then another contract");
        assertThat(desk.send(trade)).isEqualTo(DUPLICATE);
        assertThat(desk.send(isText ? Executions.bust("E2", "E1") : new FillBust("venue", 2, fill)))
                .isEqualTo(SAVED);
        assertThat(desk.quantity("A", C50)).isEqualTo(-20);
        assertThat(desk.equity("A")).isEqualByComparingTo("15000");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aPriceOfTheSymbolsEarlierContractDoesNotMarkItsNewOwner() {
        hold(desk, "B", call("OWN", "120", "2"), 1);
        desk.send(new Alias("OWN", symbol(120)));
        desk.send(split(1, 2, 1, 10, 10));

        assertThat(desk.tick(C50, "50", 9)).isEqualTo(REFUSED);
        assertThat(desk.send(new PriceOverride(C50, price("50"), "ann", "no market", 9 * SECOND)))
                .isEqualTo(REFUSED);
        for (String name : List.of(C50, symbol(60))) {
            desk.rig.apply(Inputs.epoch(desk.rig.ledger.names().instruments().id(name), 50, 9 * SECOND));
        }
        assertThat(desk.equity("A")).isEqualByComparingTo("15000");
        assertThat(desk.equity("B")).isEqualByComparingTo("200");

        desk.send(new PriceOverride(C100, price("6"), "ann", "no market", 9 * SECOND));
        assertThat(desk.equity("A")).isEqualByComparingTo("14000");
    }

    @Test
    void aLateAssignmentIsCheckedAgainstTheContractOfItsTime() {
        desk.send(call(C50, "50", "50"));
        desk.send(new OpeningPosition("B", "", C100, -10));
        desk.send(split(1, 2, 1, 10, 10));
        desk.send(Delivery.assignment("occ", 1, "A", "", C100, Quantity.of(10), 9 * SECOND));
        desk.send(Delivery.assignment("occ", 2, "B", "", C50, Quantity.of(10), 9 * SECOND));

        assertThat(desk.quantity("A", C50)).isZero();
        assertThat(desk.quantity("A", "X")).isEqualTo(-2000);
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.quantity("B", "X")).isZero();
        assertThat(doubts(desk, "B")).containsExactly(SUSPENSE);
    }

    @Test
    void anOpeningWithNoCutOffKeepsTheNamesOfItsPositionWhileItWaits() {
        desk.rig.apply(new OpeningPosition("C", "", C100, 1), new OpeningPosition("B", "", C50, 1));
        desk.send(split(1, 2, 1, 10, 10));
        restart(desk);
        desk.send(account("C", 0));

        assertThat(desk.quantity("C", C50)).isEqualTo(2);
        assertThat(desk.quantity("B", C50)).isZero();
        assertThat(doubts(desk, "B")).containsExactly(SUSPENSE);
    }

    @Test
    void equalOpeningsUnderTheNewSymbolsAreBothBooked() {
        desk.send(call(C50, "50", "50"));
        desk.send(split(1, 2, 1, 10, 10));

        // With no cut-off, this could be the call of 50 from before the split or the one from after it.
        assertThat(desk.rig.apply(new OpeningPosition("B", "", C50, 3)).outcomes())
                .containsOnly(Outcome.REFUSED);
        desk.clock(20);
        desk.send(CutOff.ofOpening("B", 15 * Desk.SECOND));
        assertThat(desk.rig
                        .apply(new OpeningPosition("B", "", symbol(25), 3), new OpeningPosition("B", "", C50, 3))
                        .outcomes())
                .containsOnly(SAVED);
        assertThat(desk.quantity("B", C50)).isEqualTo(3);
    }

    @Test
    void aLateFillInAnOptionThatWasDefinedAfterTheSplitIsFlagged() {
        desk.send(split(1, 2, 1, 10, 10));
        desk.send(call(symbol(40), "40", "11"));
        desk.fill("A", symbol(40), 1, "11", 10);
        desk.fill("B", symbol(40), 1, "11", 9);

        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(doubts(desk, "B")).contains(LATE_SPLIT);
        assertThat(desk.tick(symbol(40), "60", 9)).isEqualTo(REFUSED);
    }

    @Test
    void aStatementsAliasesAreThoseOfItsCutOff() {
        hold(desk, "B", call("OWN", "120", "2"), 1);
        desk.send(new Alias("OWN", symbol(120)));
        desk.send(split(1, 2, 1, 10, 10));

        assertThat(desk.rig.ledger.names().instruments().aliasesAt(9 * SECOND)).isEqualTo(Map.of("OWN", symbol(120)));
        assertThat(desk.rig.ledger.names().instruments().aliasesAt(10 * SECOND)).isEqualTo(Map.of(symbol(60), "OWN"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyAdjustmentThatIsSentAheadTakesEffect(boolean laterFirst) {
        List<Input> rows =
                List.of(adjustment(C100, null, null, "150", 20, 5), adjustment(C100, null, "90", null, 30, 5));
        (laterFirst ? rows.reversed() : rows).forEach(desk::send);
        restart(desk);
        rows.forEach(row -> assertThat(desk.send(row)).isEqualTo(DUPLICATE));
        desk.clock(30);

        assertThat(terms(desk, C90)).isEqualTo(C90 + " 90 x150");
    }

    @Test
    void aDirectoryHasTheNamesAndTermsOfEachTime() {
        desk.send(call("OWN", "120", "2"));
        desk.send(split(1, 2, 1, 10, 10));
        desk.send(adjustment("OWN", null, "50", null, 20, 20));
        Ledger ledger = desk.rig.ledger;
        Directory directory = Directory.of(
                Stream.of(C50, "OWN")
                        .map(name -> ledger.terms(ledger.names().instruments().id(name)))
                        .toList(),
                Map.of(),
                ledger.pastMeanings().all());

        assertThat(directory.at(9 * SECOND).find(C50)).isNull();
        assertThat(directory.at(9 * SECOND).find(C100).strike()).isEqualTo(price("100"));
        assertThat(directory.at(9 * SECOND).contracts(price("50"))).isEmpty();
        assertThat(directory.at(10 * SECOND).find(C100)).isNull();
        assertThat(directory.at(10 * SECOND).contracts(price("60")))
                .extracting(Instrument::instrument)
                .containsExactly("OWN");
        assertThat(directory.contracts(price("60"))).isEmpty();
        assertThat(directory.contracts(price("50")))
                .extracting(Instrument::instrument)
                .containsOnly("OWN", C50);
    }

    @Test
    void aRowWithTheSameKeyReplacesOneThatWaits() {
        desk.rig.apply(adjustment(C100, null, null, "150", 20, 5), adjustment(C100, null, "90", null, 20, 6));
        desk.clock(30);

        assertThat(terms(desk, C90)).isEqualTo(C90 + " 90 x100");
    }

    @Test
    void aRowMayNameItsOptionByTheSymbolThatAWaitingOneGives() {
        assertThat(desk.rig
                        .apply(lower(100, 20, 5), adjustment(C90, C90, null, "150", 30, 5))
                        .outcomes())
                .containsOnly(SAVED);
        desk.clock(30);

        assertThat(terms(desk, C90)).isEqualTo(C90 + " 90 x150");
    }

    @Test
    void aRowWhoseOptionHasLostThatNameByItsTimeFlagsIt() {
        desk.rig.apply(adjustment(C100, null, null, "150", 30, 5), lower(100, 20, 5));
        assertThat(desk.send(adjustment(C100, null, null, "200", 40, 5))).isEqualTo(REFUSED);
        desk.clock(30);

        assertThat(terms(desk, C90)).isEqualTo(C90 + " 90 x100");
        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
    }

    @Test
    void aRowWaitsBehindAnEarlierOneThatIsHeldUp() {
        hold(desk, "B", call(C90, "90", "12"), 1);
        desk.rig.apply(lower(100, 10, 40), lower(90, 20, 40));
        restart(desk);
        desk.rig.apply(lower(90, 10, 40), lower(80, 20, 40));

        assertThat(desk.quantity("A", C80)).isEqualTo(-10);
        assertThat(desk.quantity("B", symbol(70))).isEqualTo(1);
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void anUpgradeGivesEarlierRenamingsTheirSpans() {
        Desk old = holder(Version.V3);
        old.send(lower(100, 10, 20));
        old.rig.apply(new Activation(Version.V4));
        restart(old);

        assertThat(old.send(lower(90, 10, 30))).isEqualTo(REFUSED);
        assertThat(terms(old, C90)).isEqualTo(C90 + " 90 x100");
    }

    @Test
    void versionThreeKeepsItsFigures() {
        Desk old = holder(Version.V3);
        old.rig.apply(lower(100, 10, 20), lower(90, 10, 20));

        assertThat(terms(old, C80)).isEqualTo(C80 + " 80 x100");
    }

    /**
     * Some series of a chain are defined. Two special dividends are sent ahead as lists of every series, and a split of 2
     * for 1 follows. Trades in any series come in any order, before and after those. A second shard takes the firm-wide
     * inputs when all their times have passed. The test follows each contract by its first strike.
     */
    @Test
    void anyOrderOfArrivalGivesTheSameAccounts() {
        for (int seed = 0; seed < 150; seed++) {
            Random random = new Random(seed);
            List<Integer> series =
                    IntStream.rangeClosed(4, 12).mapToObj(n -> 10 * n).toList();
            List<Integer> defined =
                    series.stream().filter(_ -> random.nextInt(3) > 0).toList();
            List<Desk> shards = List.of(chain(defined), chain(defined));
            Desk shard = shards.getFirst();
            for (int era = 0; era < 2; era++) {
                List<Input> rows = new ArrayList<>();
                for (int first : series) {
                    rows.add(lower(strikeIn(era, first), 100L * (era + 1), 1));
                }
                Collections.shuffle(rows, random);
                shard.rig.apply(new Timed(SECOND, new Records(1000 + era, Records.UNSTAMPED, true, rows)));
            }
            shard.rig.apply(
                    new Timed(SECOND, new Records(1002, Records.UNSTAMPED, true, List.of(split(1, 2, 1, 300, 1)))));
            shards.getLast().clock(400);
            shard.rig.ledger.propagation().after(0).forEach(shards.getLast().rig::apply);

            List<List<Input>> byArrival =
                    List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            long[] held = new long[130];
            long cash = 0;
            int waiting = 0;
            for (int n = 1; n <= 20; n++) {
                int first = series.get(random.nextInt(series.size()));
                int era = random.nextInt(4);
                String name = symbol(strikeIn(era, first));
                long timeNs = (100L * era + 50) * SECOND;
                Fill fill = new Fill("venue", n, "A", "", name, n, price("1"), timeNs);
                boolean isText = random.nextBoolean();
                List<Input> copies = new ArrayList<>(Collections.nCopies(
                        1 + random.nextInt(2),
                        isText ? new Execution(Executions.id("E" + n), "", name, n, price("1"), timeNs) : fill));
                if (random.nextInt(4) == 0) {
                    copies.add(isText ? Executions.bust("B" + n, "E" + n) : new FillBust("venue", 100 + n, fill));
                } else if (defined.contains(first)) {
                    held[first] += era < 3 ? 2 * n : n;
                    cash -= 100L * n;
                } else {
                    waiting++;
                }
                copies.forEach(copy -> byArrival.get(random.nextInt(4)).add(copy));
            }
            for (Desk each : shards) {
                for (int era = 0; era < 4; era++) {
                    if (each.rig == shard.rig) {
                        each.clock(100L * era + 60);
                    }
                    Collections.shuffle(byArrival.get(era), random);
                    for (Input input : byArrival.get(era)) {
                        assertThat(
                                        input instanceof Fill fill
                                                ? each.rig
                                                        .apply(Inputs.fills(List.of(fill)))
                                                        .outcomes()
                                                        .getFirst()
                                                : each.send(input))
                                .as("seed %d, %s", seed, input)
                                .isIn(SAVED, DUPLICATE);
                    }
                    if (random.nextInt(4) == 0) {
                        restart(each);
                    }
                }
                for (int first : defined) {
                    assertThat(each.quantity("A", symbol(strikeIn(3, first))))
                            .as("seed %d, the first %d call", seed, first)
                            .isEqualTo(held[first]);
                }
                assertThat(each.cash("A")).as("seed %d", seed).isEqualByComparingTo("" + cash);
                assertThat(doubts(each, "A").contains(SUSPENSE))
                        .as("seed %d", seed)
                        .isEqualTo(waiting > 0);
                assertThat(doubts(each, "A")).as("seed %d", seed).doesNotContain(LATE_SPLIT, UNADJUSTED_OPTION);
            }
        }
    }

    private static int strikeIn(int era, int first) {
        return era < 3 ? first - 10 * era : (first - 20) / 2;
    }

    private static Desk chain(List<Integer> strikes) {
        Desk desk = new Desk(stock("X", 20), account("A", 0));
        strikes.forEach(strike -> desk.send(call(symbol(strike), "" + strike, "1")));
        return desk;
    }
}
