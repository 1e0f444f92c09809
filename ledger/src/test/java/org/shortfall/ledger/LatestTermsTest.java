package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Outcome.SUPERSEDED;
import static org.shortfall.model.Reason.Cause.OLD_TERMS;
import static org.shortfall.model.Reason.Cause.SUSPECT_MARK;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Alias;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;

/** The statement with the latest stated_at stands, in any order of arrival. Times are in seconds. */
class LatestTermsTest {
    private static final String YESTERDAY = "X kind=stock price=50 long_rate=0.25 stated_at=100";

    private Desk desk = holding(Version.CURRENT);

    private static Desk holding(Version version) {
        return new Desk(version, row(YESTERDAY), account("A", 0), new OpeningPosition("A", "", "X", 1_000));
    }

    @ParameterizedTest
    @CsvSource({
        "long_rate=0.3, long_rate=0.5, long_rate",
        "kind=stock price=50 long_rate=0.3, kind=stock price=50 long_rate=0.5, long_rate",
        "price=49 yield=0.01 interest_rate=0.02, price=51 yield=0.02 interest_rate=0.03, 'price, interest_rate, yield'",
        "price=40 liquid_quantity=1250, price=50 liquid_quantity=1000, 'price, liquid_quantity'",
        "class=X group=G offset=0.9, class=I, class",
        "max_quiet=3, max_quiet=1, max_quiet"
    })
    void anOldRowIsReportedAndChangesNothing(String old, String today, String columns) {
        save("X " + old + " stated_at=200", "X " + today + " stated_at=300");
        Instrument standing = terms("X");
        desk.restart();

        assertThat(desk.refusal(row("X " + old + " stated_at=200")))
                .startsWith(SUPERSEDED)
                .contains("its " + columns + ",");
        assertThat(desk.refusal(row("X " + old))).contains("stated_at", "--stated-at");

        assertThat(terms("X")).isEqualTo(standing);
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aTrueReturnIsTakenAndFlagsNobody() {
        save("X kind=stock price=51 long_rate=0.5 stated_at=200", "X kind=stock price=50 long_rate=0.25 stated_at=300");

        assertRequirement("12500");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void noNumberOfOtherRowsMakesAShardForget() {
        save("X long_rate=0.5 stated_at=200");
        for (int batch = 0; batch < 70; batch++) {
            int first = batch * 1_000;
            desk.rig.apply(IntStream.range(first, first + 1_000)
                    .mapToObj(stock -> row("S" + stock + " kind=stock price=5 stated_at=" + (201 + stock)))
                    .toArray(Input[]::new));
        }

        assertThat(desk.refusal(row(YESTERDAY))).startsWith(SUPERSEDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void anyOrderOfTheSameRowsLeavesTheSameTerms(int seed) {
        Random random = new Random(seed);
        List<Input> rows = new ArrayList<>();
        for (int time = 200; time < 230; time++) {
            StringBuilder cells = new StringBuilder("X stated_at=" + time);
            for (String column : List.of("long_rate", "move_up", "max_move", "offset")) {
                cells.append(random.nextInt(3) == 0 ? " %s=0.%d".formatted(column, 1 + random.nextInt(3)) : "");
            }
            rows.add(
                    random.nextInt(8) == 0
                            ? Instrument.stock("X", price("50")).statedAt(time * SECOND)
                            : row(cells.toString()));
        }
        Instrument inOrder = terms("X");
        for (Input row : rows) {
            inOrder = row instanceof InstrumentChange change ? change.applyTo(inOrder, _ -> null) : (Instrument) row;
        }

        Collections.shuffle(rows, random);
        rows.forEach(desk::send);

        assertThat(terms("X")).isEqualTo(inOrder.statedAt(Stated.UNDATED));
    }

    @Test
    void aFileThatComesAfterALaterEditKeepsThatEditAndSaysSo() {
        ShardPair shards = new ShardPair();
        shards.decide(300, row("X long_rate=0.5 stated_at=300"));

        Applied file = shards.decide(400, row("X long_rate=0.25 short_rate=0.6 stated_at=200"));
        shards.carry();

        assertThat(file.outcomes()).containsExactly(SAVED);
        assertThat(file.reasons().get(0)).contains("keeps its long_rate,");
        for (Desk shard : List.of(shards.first, shards.second)) {
            desk = shard;
            assertThat(terms("X").rates().longRate()).isEqualTo(price("0.5"));
            assertThat(terms("X").rates().shortRate()).isEqualTo(price("0.6"));
        }
    }

    @Test
    void otherContentAtAnEqualTimeIsRefused() {
        assertThat(desk.send(row(YESTERDAY))).isEqualTo(DUPLICATE);
        assertThat(desk.refusal(row("X long_rate=0.5 short_rate=0.6 stated_at=100")))
                .contains("another long_rate", "later stated_at");
        assertThat(terms("X").rates().statesShortRate()).isFalse();
    }

    @Test
    void anUndatedRowMayDefineRepeatOrMoveAPriceThatCountsNoMore() {
        desk.clock(3 * 86_400 + 500);
        save("Y kind=stock price=10 long_rate=0.5");
        assertThat(desk.send(row("Y kind=stock price=10 long_rate=0.5"))).isEqualTo(DUPLICATE);
        assertThat(desk.refusal(row("Y kind=stock price=11 long_rate=0.5"))).contains("the price of Y");
        desk.tick("Y", "10", 3 * 86_400 + 500);
        save("Y kind=stock price=11 long_rate=0.5");

        assertThat(desk.refusal(row("Y long_rate=0.25 stated_at=" + 2 * 86_400)))
                .startsWith(SUPERSEDED);
        assertThat(desk.refusal(row("Y long_rate=0.25 stated_at=" + 3 * 86_400)))
                .startsWith(SUPERSEDED);
        save("Y short_rate=0.6 stated_at=" + 3 * 86_400, "Y long_rate=0.25 stated_at=" + (3 * 86_400 + 500));
    }

    @Test
    void anEditReplacesWhatStandsAndIsDatedByTheShard() {
        desk.clock(500);
        save("X long_rate=0.3 stated_at=501");

        assertThat(desk.send(Rows.terms("X long_rate=0.5"))).isEqualTo(SAVED);

        assertThat(desk.refusal(row("X long_rate=0.3 stated_at=501"))).startsWith(SUPERSEDED);
        assertRequirement("25000");
    }

    @Test
    void aTimeInTheFutureIsRefusedAndOneFromAFastClockBlocksNothing() {
        save("X long_rate=0.3 stated_at=9000");
        desk.clock(500);

        assertThat(desk.refusal(row("X long_rate=0.4 stated_at=600"))).contains("in the future");
        save("X long_rate=0.5 stated_at=500");
    }

    @Test
    void termsThatWaitInSuspenseHaveTheirTimeToo() {
        save("C kind=call price=2 underlying=Y strike=10 volatility=0.4 stated_at=300");
        assertThat(desk.refusal(row("C kind=call price=2 underlying=Y strike=10 volatility=0.2 stated_at=200")))
                .startsWith(SUPERSEDED);

        save("Y kind=stock price=10");

        assertThat(terms("C").risk().volatility()).isEqualTo(price("0.4"));
    }

    @Test
    void aSplitAndANewSymbolMakeNoOldRowAChange() {
        String option = "C kind=call price=2 underlying=X strike=50 class=X";
        save(option, "X long_rate=0.5 stated_at=200");
        desk.rig.apply(new Split("actions", 1, "X", 2, 1, 300 * SECOND, 301 * SECOND), new SymbolChange("X", "NEW"));

        assertThat(desk.send(row(option))).isIn(SAVED, DUPLICATE);
        assertThat(terms("C").strike()).isEqualTo(price("25"));
        assertThat(desk.refusal(row("NEW long_rate=0.25 stated_at=100"))).startsWith(SUPERSEDED);
    }

    @Test
    void aRowFromBeforeASplitSetsNoFigureThatTheSplitConverts() {
        save("X liquid_quantity=1000 stated_at=110", "C kind=call price=2 underlying=X strike=50 stated_at=110");
        splitAt300();

        assertThat(desk.refusal(row("X liquid_quantity=900 stated_at=200")))
                .startsWith(SUPERSEDED)
                .contains("liquid_quantity", "old shares");
        assertThat(desk.refusal(row("C strike=55 stated_at=200"))).startsWith(SUPERSEDED);
        assertThat(desk.refusal(row("D kind=call price=1 underlying=X strike=60 stated_at=200")))
                .startsWith(SUPERSEDED);
        assertThat(desk.refusal(vector(-1, 200 * SECOND))).startsWith(SUPERSEDED);
        assertThat(desk.send(row("C kind=call price=2 underlying=X strike=50 stated_at=110")))
                .isIn(SAVED, DUPLICATE);

        Applied partly = desk.rig.apply(row("X liquid_quantity=900 long_rate=0.5 stated_at=200"));
        assertThat(partly.outcomes()).containsExactly(SAVED);
        assertThat(partly.reasons().get(0)).contains("liquid_quantity");
        assertThat(terms("X").rates().longRate()).isEqualTo(price("0.5"));
        assertThat(terms("X").liquidQuantity()).isEqualTo(2000);

        save("X liquid_quantity=900 stated_at=300", "D kind=call price=1 underlying=X strike=30 stated_at=300");
        assertThat(desk.send(vector(-1, 300 * SECOND))).isEqualTo(SAVED);
    }

    @Test
    void aRowFromAfterASplitIsNotSilentlyReadInTheOldShares() {
        save("X liquid_quantity=1000 stated_at=110");
        splitAt300();
        save("X liquid_quantity=500 stated_at=310");

        assertThat(desk.refusal(row("X liquid_quantity=1000 stated_at=320"))).contains("1000", "2000");

        assertThat(terms("X").liquidQuantity()).isEqualTo(500);
    }

    @Test
    void aRowFromBeforeASplitDoesNotChangeTheOptionThatHasItsSymbolNow() {
        String high = "X400120C00100000";
        String low = "X400120C00050000";
        save(
                high + " kind=call price=1 underlying=X strike=100 volatility=0.5 stated_at=110",
                low + " kind=call price=2 underlying=X strike=50 volatility=0.2 stated_at=110");
        splitAt300();

        assertThat(desk.refusal(row(low + " volatility=0.25 stated_at=200"))).startsWith(SUPERSEDED);

        assertThat(terms(low).risk().volatility()).isEqualTo(price("0.5"));
    }

    private void splitAt300() {
        desk.clock(400);
        assertThat(desk.send(new Split("actions", 1, "X", 2, 1, 300 * SECOND, 301 * SECOND)))
                .isEqualTo(SAVED);
        desk.restart();
    }

    @Test
    void anAccountKeepsEachColumnsLatestValue() {
        assertThat(desk.send(row(RowKind.ACCOUNTS, "account=A house_multiplier=2 stated_at=300")))
                .isEqualTo(SAVED);
        desk.restart();

        assertThat(desk.refusal(row(RowKind.ACCOUNTS, "account=A house_multiplier=1")))
                .contains("house_multiplier of account A");
        assertThat(desk.refusal(row(RowKind.ACCOUNTS, "account=A house_multiplier=1 stated_at=200")))
                .startsWith(SUPERSEDED);
        assertRequirement("25000");
        assertThat(desk.send(row(RowKind.ACCOUNTS, "account=A method=portfolio house_multiplier=1 stated_at=200")))
                .isEqualTo(SAVED);
        assertRequirement("15000");
    }

    @Test
    void anOldVectorDoesNotReplaceALaterOne() {
        save("C kind=call price=2 underlying=X strike=50");
        assertThat(desk.send(vector(-1, Stated.UNDATED_ROW))).isEqualTo(SAVED);
        assertThat(desk.send(vector(-1, Stated.UNDATED_ROW))).isEqualTo(DUPLICATE);
        assertThat(desk.send(vector(-2, 300 * SECOND))).isEqualTo(SAVED);
        desk.restart();

        assertThat(desk.refusal(vector(-1, 200 * SECOND))).startsWith(SUPERSEDED);
        assertThat(desk.refusal(vector(-1, Stated.UNDATED_ROW))).contains("stated_at");
        assertThat(desk.send(vector(-2, 300 * SECOND))).isEqualTo(DUPLICATE);
    }

    @Test
    void oldFilesOfOverridesAndReleasesUndoNothing() {
        String override = "instrument=X price=40 operator=kim reason=halt now=400";
        String release = "instrument=X operator=kim reason=open";
        assertThat(desk.send(row(RowKind.RELEASES, release))).isEqualTo(DUPLICATE);
        assertThat(desk.send(row(RowKind.OVERRIDES, override + " stated_at=100")))
                .isEqualTo(SAVED);
        assertThat(desk.send(row(RowKind.RELEASES, release + " stated_at=200"))).isEqualTo(SAVED);
        desk.restart();

        assertThat(desk.refusal(row(RowKind.OVERRIDES, override + " stated_at=100")))
                .startsWith(SUPERSEDED);
        assertThat(desk.refusal(row(RowKind.OVERRIDES, override))).contains("stated_at");
        assertRequirement("12500");

        assertThat(desk.send(row(RowKind.OVERRIDES, override + " stated_at=300")))
                .isEqualTo(SAVED);
        assertThat(desk.send(row(RowKind.OVERRIDES, override))).isEqualTo(DUPLICATE);
        assertThat(desk.refusal(row(RowKind.RELEASES, release + " stated_at=200")))
                .startsWith(SUPERSEDED);
        assertThat(desk.refusal(row(RowKind.RELEASES, release))).contains("stated_at");
        assertRequirement("10000");
    }

    @Test
    void whatWasStoredBeforeTheUpgradeHasItsTime() {
        desk = holding(Version.V5);
        Input file = row("X kind=stock price=50 liquid_quantity=900 stated_at=100");
        desk.rig.apply(file, row("X liquid_quantity=9"), row(RowKind.ACCOUNTS, "account=A house_multiplier=2"));
        desk.tick("X", "10", 10);
        desk.send(new PriceConfirmation("X", "kim", "news", 20 * SECOND, true));
        desk.tick("X", "100", 200);
        upgradeAt(300);

        assertThat(desk.refusal(file)).startsWith(SUPERSEDED);
        assertThat(desk.refusal(row(RowKind.ACCOUNTS, "account=A house_multiplier=1 stated_at=299")))
                .startsWith(SUPERSEDED);
        assertThat(desk.send(new PriceConfirmation("X", "kim", "news", 310 * SECOND, true)))
                .isEqualTo(REFUSED);
        assertThat(desk.refusal(new PriceConfirmation("X", "kim", "news", 210 * SECOND)))
                .startsWith(SUPERSEDED);
        assertThat(terms("X").liquidQuantity()).isEqualTo(9);
        assertThat(doubts(desk, "A")).containsExactly(SUSPECT_MARK);
    }

    @Test
    void aFlagFromBeforeTheUpgradeEndsWhenItsTermIsStatedWithATime() {
        desk = holding(Version.V5);
        save("X long_rate=0.5", YESTERDAY);
        upgradeAt(300);

        desk.rig.apply(row(YESTERDAY), row("X long_rate=0.25"), row("X short_rate=0.6 stated_at=301"));
        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);

        save("X long_rate=0.5 stated_at=301");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aNewSymbolThatWasDefinedBareIsARenameAndFlagsNobody() {
        save(
                "I kind=index price=500",
                "X class=I stated_at=100",
                "FB kind=stock price=100 class=I group=G offset=0.5 stated_at=100");
        save("META kind=stock price=101 stated_at=200");
        desk.send(new OpeningPosition("A", "", "FB", 10));

        assertThat(desk.refusal(new SymbolChange("FB", "META"))).contains("state type", "rename", "merger");
        assertThat(desk.send(row(RowKind.SYMBOL_CHANGES, "instrument=FB new_symbol=META type=rename")))
                .isEqualTo(SAVED);

        assertThat(terms("META").risk().group()).isEqualTo("G");
        assertThat(doubts(desk, "A")).isEmpty();
        assertThat(desk.listing("META").mark()).isEqualTo(price("101"));
    }

    @Test
    void aMergerGivesTheHoldersTheBuyersTerms() {
        save("B kind=stock price=50 long_rate=0.5");

        assertThat(desk.send(new SymbolChange("X", "B", 0, SymbolChange.Type.MERGER)))
                .isEqualTo(SAVED);

        assertThat(desk.refusal(row("X long_rate=0.25 stated_at=300"))).startsWith(SUPERSEDED);
        assertRequirement("25000");
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTermThatAMergedNameStatedOtherwiseFlagsEveryShardUntilItIsStatedAgain(boolean isAlias) {
        ShardPair shards = new ShardPair();
        Input file = row("NEW kind=stock price=100 long_rate=0.5 stated_at=200");
        shards.decide(
                200, file, isAlias ? new Alias("X", "NEW") : new SymbolChange("X", "NEW", 0, SymbolChange.Type.RENAME));
        shards.decide(210, row("NEW short_rate=0.6 stated_at=210"), row("NEW long_rate=0.1 stated_at=150"));
        shards.carry();
        shards.first.restart();
        assertThat(doubts(shards.first, "A")).containsExactly(OLD_TERMS);
        assertThat(doubts(shards.second, "A")).containsExactly(OLD_TERMS);

        shards.decide(220, file);
        shards.carry();

        for (Desk shard : List.of(shards.first, shards.second)) {
            assertThat(doubts(shard, "A")).isEmpty();
            assertThat(shard.rig.margin("A").requirement()).isEqualByComparingTo("150000");
        }
    }

    private void upgradeAt(long timeS) {
        desk.clock(timeS);
        desk.rig.apply(new Activation(Version.V6));
        desk.restart();
    }

    private Instrument terms(String name) {
        return desk.rig.ledger.terms(desk.rig.ledger.names().instruments().id(name));
    }

    private void assertRequirement(String expected) {
        assertThat(desk.rig.margin("A").requirement()).isEqualByComparingTo(expected);
    }

    private void save(String... rows) {
        for (String cells : rows) {
            Applied applied = desk.rig.apply(row(cells));
            assertThat(applied.outcomes())
                    .as("%s: %s", cells, applied.reasons())
                    .containsExactly(SAVED);
        }
    }

    private static Input vector(long gain, long statedAtNs) {
        return new Scenarios("C", Collections.nCopies(Scenarios.POINTS, gain), price("50"), statedAtNs);
    }

    private static Input row(String cells) {
        return row(RowKind.INSTRUMENTS, "instrument=" + cells);
    }

    private static Input row(RowKind kind, String cells) {
        return Stated.asRows(List.of(Rows.of(kind, cells))).getFirst();
    }
}
