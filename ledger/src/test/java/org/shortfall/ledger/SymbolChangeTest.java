package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.model.Alias;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Side;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;

class SymbolChangeTest {
    private static final SymbolChange RENAMED = new SymbolChange("FB", "META");
    private static final Fill SALE = new Fill("desk", 1, "A", "", "META", -1000, price("100"), 5 * SECOND);

    private final Desk desk = new Desk(terms("FB kind=stock price=100"), account("A", -80_000));

    @BeforeEach
    void hold() {
        desk.send(new OpeningPosition("A", "", "FB", 1000));
    }

    @Test
    void aSaleUnderTheNewSymbolClosesTheHolding() {
        assertThat(desk.send(RENAMED)).isEqualTo(Outcome.SAVED);
        desk.rig.apply(Inputs.fills(List.of(SALE)));
        desk.restart();

        assertSoldOut();
        assertThat(desk.send(RENAMED)).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.rig.ledger.names().instruments().aliases()).isEqualTo(Map.of("FB", "META"));
    }

    @Test
    @Timeout(60)
    void aFillIsStillRecognisedAtTheEndOfALongChainOfMergers() {
        int length = 25_000;
        Fill first = new Fill("desk", 1, "A", "", "N0", 1, price("1"), SECOND);
        desk.rig.apply(Inputs.stock("N0", 1), first);
        for (int from = 0; from < length; from += 250) {
            // Each name is then given to a stock that has no part in the chain.
            desk.rig.apply(IntStream.range(from, from + 250)
                    .boxed()
                    .<Input>flatMap(i -> Stream.of(
                            Inputs.stock("N" + (i + 1), 1),
                            Inputs.stock("Z" + i, 1),
                            new Alias("N" + (i + 1), "N" + i),
                            new Alias("Z" + i, "N" + i, 2 * SECOND)))
                    .toArray(Input[]::new));
        }
        desk.restart();

        assertThat(desk.send(first)).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.quantity("A", "N" + length)).isOne();
        InstrumentNames names = desk.rig.ledger.names().instruments();
        assertThat(names.frozen().survivor(names.spellings().id("N0"))).isEqualTo(names.id("N" + length));
    }

    @Test
    void anInstrumentHasAtMostAHundredNames() {
        desk.send(Inputs.stock("OTHER", 100));
        IntStream.range(1, 100)
                .forEach(i -> assertThat(desk.send(new Alias("FB", "FB" + i))).isEqualTo(Outcome.SAVED));
        desk.restart();
        assertThat(desk.refusal(new Alias("FB", "FB100"))).isEqualTo("FB would have more than 100 names");
        assertThat(desk.refusal(new Alias("OTHER", "FB"))).isEqualTo("OTHER would have more than 100 names");
        assertThat(desk.send(new Alias("OTHER", "FB1", 1))).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(new Alias("FB", "FB100"))).isEqualTo(Outcome.SAVED);
    }

    @Test
    void noCurrencyTakesTheNameOfTheBaseButAStockMay() {
        desk.send(terms("EUR kind=fx price=1.1"));
        assertThat(desk.refusal(new SymbolChange("EUR", "USD"))).contains("base currency");
        assertThat(desk.refusal(new Alias("EUR", "USD"))).contains("base currency");
        assertThat(desk.send(new SymbolChange("FB", "USD"))).isEqualTo(Outcome.SAVED);
    }

    @Test
    void anAliasForAFuturesUnderlyingMeansTheSameAfterARestart() {
        desk.send(terms("F kind=future price=100 multiplier=1 contract_margin=5 underlying=ROOT"));
        desk.send(new Alias("FB", "ROOT"));
        Long hash = desk.rig.snapshot().hash;
        desk.restart();
        assertThat(desk.rig.snapshot().hash).isEqualTo(hash);
    }

    @Test
    void aSaleThatCameFirstLeavesSuspenseAndStaysOneFill() {
        desk.send(SALE);
        desk.send(RENAMED);

        assertSoldOut();
        assertThat(desk.rig.apply(Inputs.fills(List.of(SALE))).outcomes()).containsExactly(Outcome.DUPLICATE);
        assertThat(desk.send(new FillBust("desk", 2, SALE))).isEqualTo(Outcome.SAVED);
        assertThat(desk.quantity("A", "META")).isEqualTo(1000);
    }

    @Test
    void aNewSymbolThatWasDefinedAndTradedIsMergedWithItsTickAndItsOptions() {
        desk.send(terms("META kind=stock price=100"));
        desk.send(terms("META-C kind=call price=1 underlying=META strike=120"));
        desk.send(SALE);
        desk.tick("META", "80", 6);

        assertThat(desk.send(RENAMED)).isEqualTo(Outcome.SAVED);
        desk.restart();

        assertSoldOut();
        assertThat(desk.listing("FB").mark()).isEqualTo(price("80"));
        assertThat(desk.listing("META-C").terms().underlying())
                .isEqualTo(desk.rig.ledger.names().instruments().id("FB"));
    }

    @Test
    void aLateSplitFindsTheFillsOfBothNames() {
        desk.send(terms("META kind=stock price=50"));
        desk.send(new Fill("desk", 1, "A", "", "META", -2000, price("50"), 5 * SECOND));
        desk.send(RENAMED);

        assertThat(desk.refusal(new Split("actions", 1, "FB", 2, 1, 2 * SECOND, 9 * SECOND)))
                .contains("would split META");
        desk.send(new Split("actions", 1, "META", 2, 1, 2 * SECOND, 9 * SECOND));

        assertSoldOut();
    }

    @Test
    void aSplitToComeFollowsTheSymbolAndItsRepeatIsKnownByEither() {
        Split split = new Split("actions", 1, "FB", 2, 1, 100 * SECOND, SECOND);
        desk.send(split);
        desk.send(RENAMED);
        desk.restart();

        assertThat(desk.send(split)).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.send(split.of("META"))).isEqualTo(Outcome.DUPLICATE);
        desk.clock(100);
        assertThat(desk.quantity("A", "META")).isEqualTo(2000);
    }

    @Test
    void anOldChangeSentAgainDoesNotUndoALaterOne() {
        desk.send(RENAMED);
        desk.send(new SymbolChange("META", "MVRS"));

        assertThat(desk.send(RENAMED)).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.rig.ledger.names().instruments().aliases()).isEqualTo(Map.of("FB", "MVRS", "META", "MVRS"));
    }

    @Test
    void anAliasTakesTicksAndTermsAndKeepsTheSymbol() {
        desk.send(new Alias("FB", "US30303M1027"));
        desk.tick("US30303M1027", "90", 1);
        desk.send(terms("US30303M1027 long_rate=0.5"));

        assertThat(desk.equity("A")).isEqualByComparingTo("10000");
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo("45000");
        assertThat(desk.rig.ledger.names().instruments().aliases()).isEqualTo(Map.of("US30303M1027", "FB"));
    }

    @Test
    void aTickerThatIsGivenToAnotherCompanyLeavesTheFirstAlone() {
        desk.send(RENAMED);
        desk.send(terms("FB-ETF kind=stock price=30"));
        desk.send(new SymbolChange("FB-ETF", "FB", SECOND));
        desk.restart();

        desk.fill("A", "FB", 10, "30", 1);
        desk.tick("FB", "31", 2);

        assertThat(desk.quantity("A", "META")).isEqualTo(1000);
        assertThat(desk.quantity("A", "FB")).isEqualTo(10);
        assertThat(desk.equity("A")).isEqualByComparingTo("20010");
    }

    /** FB has become META, and it is second 100. */
    private void listAnotherCompany() {
        desk.rig.apply(RENAMED, terms("NEW kind=stock price=80"), account("B", 1000));
        desk.clock(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatIsDatedBeforeANameChangedHandsReachesItsOldOwner(boolean isSymbol) {
        listAnotherCompany();
        Input change = isSymbol ? new SymbolChange("NEW", "FB", 50 * SECOND) : new Alias("NEW", "FB", 50 * SECOND);
        assertThat(desk.send(change)).isEqualTo(Outcome.SAVED);
        desk.restart();

        Fill late = new Fill("desk", 1, "B", "", "FB", 10, price("100"), 20 * SECOND);
        ExecutionId id = new ExecutionId("fix", LocalDate.of(2027, 1, 4), "E1", "B", Side.BUY);
        Execution own = new Execution(id, "", "NEW", 1, price("80"), 20 * SECOND);
        desk.rig.apply(late, own);
        desk.fill("B", "FB", 2, "80", 50);
        desk.tick("FB", "101", 25);
        desk.send(new Dividend("actions", 1, "FB", price("1"), 30 * SECOND));
        desk.send(new Split("actions", 2, "FB", 2, 1, 40 * SECOND, 100 * SECOND));
        desk.restart();

        assertThat(desk.rig.apply(late, own, RENAMED, change).outcomes()).containsOnly(Outcome.DUPLICATE);
        assertThat(desk.quantity("B", "META")).isEqualTo(20);
        assertThat(desk.quantity("B", "NEW")).isEqualTo(3);
        assertThat(desk.listing("META").mark()).isEqualTo(price("50"));
        assertThat(desk.equity("B")).isEqualByComparingTo("1010");
        assertThat(desk.rig.margin("B").reasons()).isEmpty();
    }

    @Test
    void aNameChangesHandsOnlyAtAStatedTimeThatHasCome() {
        listAnotherCompany();

        assertThat(desk.refusal(new SymbolChange("NEW", "FB"))).contains("FB is a name of META", "state effective");
        assertThat(desk.refusal(new Alias("NEW", "FB", 200 * SECOND))).contains("still to come");
        assertThat(desk.quantity("A", "FB")).isEqualTo(1000);
    }

    @Test
    void versionThreeGivesANameAwayForAllTime() {
        Desk old = new Desk(
                Version.V3, terms("FB kind=stock price=100"), terms("NEW kind=stock price=80"), account("A", 0));
        old.rig.apply(RENAMED, new SymbolChange("NEW", "FB"));
        old.fill("A", "FB", 10, "80", 1);

        assertThat(old.quantity("A", "NEW")).isEqualTo(10);
    }

    @Test
    void aFillThatCameBeforeALateChangeOfHandsIsFlagged() {
        listAnotherCompany();
        desk.fill("A", "FB", 1, "100", 49);
        desk.fill("B", "FB", 1, "80", 60);
        desk.send(new SymbolChange("NEW", "FB", 50 * SECOND));

        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        assertThat(desk.rig.margin("B").reasons()).map(Reason::cause).containsExactly(Reason.Cause.LATE_SPLIT);
    }

    @ParameterizedTest
    @CsvSource({"49,true,false", "50,true,true", "49,false,false", "50,false,true", "0,true,true"})
    void anOpeningThatCameBeforeALateChangeOfHandsIsFlagged(long cutOffS, boolean isDefined, boolean isFlagged) {
        listAnotherCompany();
        desk.send(account("OTHER", 0));
        desk.send(new CutOff("OTHER", 60 * SECOND, true, true));
        if (isDefined) {
            desk.send(account("C", 0));
        }
        if (cutOffS != 0) {
            desk.send(new CutOff("C", cutOffS * SECOND, true, true));
        }
        desk.send(new OpeningPosition("C", "", "FB", 100));
        desk.restart();
        desk.send(new SymbolChange("NEW", "FB", 50 * SECOND));
        desk.send(account("C", 0));
        desk.restart();

        assertThat(desk.rig.margin("C").incomplete()).isEqualTo(isFlagged);
        assertThat(desk.rig.margin("OTHER").incomplete()).isFalse();
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"49,false", "50,true"})
    void soIsAFillThatWaitedForItsAccount(long timeS, boolean isFlagged) {
        listAnotherCompany();
        desk.fill("C", "FB", 1, "80", timeS);
        desk.send(new SymbolChange("NEW", "FB", 50 * SECOND));
        desk.send(account("C", 0));

        assertThat(desk.rig.margin("C").incomplete()).isEqualTo(isFlagged);
    }

    @Test
    void aQuoteFromBeforeItsSiteHadHeardOfTheChangeIsFlaggedUntilALaterOne() {
        listAnotherCompany();
        desk.send(new SymbolChange("NEW", "FB", 100 * SECOND));
        quote("META", "99", 99_990);
        assertThat(desk.listing("META").mark()).isEqualTo(price("99"));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();

        quote("META", "80", 100_020);
        assertThat(desk.rig.margin("A").reasons()).map(Reason::cause).containsExactly(Reason.Cause.LATE_SPLIT);
        quote("META", "99", 101_000);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void theOldOwnersLastQuoteInANewImageFlagsTheNewOwner() {
        listAnotherCompany();
        desk.fill("B", "NEW", 1, "80", 100);
        desk.send(new Alias("NEW", "FB", 100 * SECOND));

        quote("FB", "100", 40_000);
        assertThat(desk.rig.margin("B").reasons()).map(Reason::cause).containsExactly(Reason.Cause.LATE_SPLIT);
        quote("FB", "81", 100_001);
        assertThat(desk.rig.margin("B").incomplete()).isFalse();
    }

    private void quote(String name, String price, long timeMs) {
        int id = desk.rig.ledger.names().instruments().id(name);
        Marks.Builder marks = new Marks.Builder(1);
        marks.add(id, price(price), timeMs * 1_000_000);
        desk.rig.apply(Epoch.of(101 * SECOND, marks.build()));
        desk.restart();
    }

    @Test
    void aFillIsRepeatedAndBustedUnderEitherSymbol() {
        Fill old = new Fill("desk", 1, "A", "", "FB", -1000, price("100"), 5 * SECOND);
        desk.send(old);
        desk.send(RENAMED);

        assertThat(desk.rig.apply(Inputs.fills(List.of(old, SALE))).outcomes()).containsOnly(Outcome.DUPLICATE);
        assertThat(desk.send(new FillBust("desk", 2, SALE))).isEqualTo(Outcome.SAVED);
        assertThat(desk.quantity("A", "META")).isEqualTo(1000);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    /** The first fill waits for the name, and the second finds it in use. */
    @Test
    void aTradeIsUndoneInItsOwnInstrumentAfterItsNameHasGoneToAnother() {
        Fill waited = new Fill("desk", 1, "A", "", "TICKER", 10, price("100"), SECOND);
        Fill direct = new Fill("desk", 2, "A", "", "TICKER", 20, price("100"), SECOND);
        ExecutionId id = new ExecutionId("fix", LocalDate.of(2027, 1, 4), "E1", "A", Side.BUY);
        Execution execution = new Execution(id, "", "TICKER", 40, price("100"), SECOND);
        desk.rig.apply(waited, new Alias("FB", "TICKER"), direct, execution);
        desk.rig.apply(terms("ETF kind=stock price=100"), new Alias("ETF", "TICKER", 2 * SECOND));
        desk.restart();

        assertThat(desk.rig.apply(waited, direct, execution).outcomes()).containsOnly(Outcome.DUPLICATE);
        List<Input> amendments = List.of(
                new FillBust("desk", 3, waited),
                new FillCorrection("desk", 4, direct, 5, price("100")),
                new ExecutionBust(id.withExecId("E2"), "E1"));
        assertThat(desk.rig.apply(new Records(1, amendments)).outcomes()).containsOnly(Outcome.SAVED);
        assertThat(desk.quantity("A", "FB")).isEqualTo(1005);
        assertThat(desk.send(new FillBust("desk", 5, direct))).isEqualTo(Outcome.SAVED);

        assertThat(desk.quantity("A", "FB")).isEqualTo(1000);
        assertThat(desk.quantity("A", "ETF")).isZero();
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void aFillOfAMergedInstrumentIsBustedInTheSurvivor() {
        desk.rig.apply(terms("META kind=stock price=100"), SALE, RENAMED);

        assertThat(desk.send(new FillBust("desk", 2, SALE))).isEqualTo(Outcome.SAVED);
        assertThat(desk.quantity("A", "FB")).isEqualTo(1000);
        assertThat(desk.equity("A")).isEqualByComparingTo("20000");
    }

    @Test
    void anotherThingIsNotMerged() {
        desk.send(terms("META kind=stock price=100 multiplier=0.01"));

        assertThat(desk.refusal(RENAMED)).contains("META is defined as another instrument", "multiplier");
        assertThat(desk.refusal(new SymbolChange("NONE", "OTHER"))).contains("NONE is not defined");
    }

    private void assertSoldOut() {
        assertThat(desk.equity("A")).isEqualByComparingTo("20000");
        assertThat(desk.rig.margin("A").requirement()).isZero();
        assertThat(desk.rig.suspense()).isEmpty();
    }
}
