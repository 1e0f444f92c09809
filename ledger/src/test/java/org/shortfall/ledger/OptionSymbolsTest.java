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
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Alias;
import org.shortfall.model.CutOff;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** At 2 for 1 the old 300 call takes the symbol of the old 150 call. A is short five of the first, and B of the second. */
class OptionSymbolsTest {
    private static final String C300 = osi("X", "300");
    private static final String C150 = osi("X", "150");
    private static final String C75 = osi("X", "75");

    private final Desk desk = chain();

    private static Desk chain() {
        Desk desk = new Desk(stock("X", 300), account("A", 100_000), account("B", 100_000));
        hold(desk, "A", call(C300, "300", "20"), -5);
        hold(desk, "B", call(C150, "150", "152"), -5);
        return desk;
    }

    @Test
    void quotesAndFillsUnderTheNewSymbolsReachTheirOwnContracts() {
        desk.send(split(1, 2, 1, 10, 10));
        restart(desk);

        desk.tick(C150, "12", 11);
        assertThat(desk.equity("A")).isEqualByComparingTo("88000");
        assertThat(desk.equity("B")).isEqualByComparingTo("24000");
        desk.fill("A", C150, 10, "10", 12);

        assertThat(desk.quantity("A", C150)).isZero();
        assertThat(desk.equity("A")).isEqualByComparingTo("90000");
        assertThat(desk.quantity("B", C75)).isEqualTo(-10);
        assertThat(terms(desk, C300)).isEqualTo("undefined");
        assertThat(desk.rig.ledger.names().instruments().aliases()).isEmpty();
        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aFillOrATickThatIsTheFirstSignOfTheSplitIsUnderTheNewSymbols() {
        Desk other = chain();
        for (Desk shard : List.of(desk, other)) {
            shard.clock(10);
            shard.send(split(1, 2, 1, 11, 10));
        }
        Fill fill = new Fill("venue", 1, "A", "", C150, 10, price("10"), 11 * SECOND);

        desk.rig.apply(Inputs.fills(List.of(fill)));
        other.tick(C150, "12", 11);

        assertThat(other.equity("A")).isEqualByComparingTo("88000");
        assertThat(desk.quantity("A", C150)).isZero();
        assertThat(desk.send(new FillBust("venue", 2, fill))).isEqualTo(SAVED);
        assertThat(desk.quantity("A", C150)).isEqualTo(-10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTradeFromBeforeTheSplitAndItsRepeatAndItsBustKeepTheOldSymbols(boolean comesLate) {
        Fill fill = new Fill("venue", 1, "B", "", C150, 2, price("152"), 9 * SECOND);
        Execution execution = new Execution(Executions.id("E1"), "", C300, 1, price("20"), 9 * SECOND);
        if (!comesLate) {
            desk.rig.apply(fill, execution);
        }
        desk.send(split(1, 2, 1, 10, 10));
        desk.send(call(C300, "300", "1"));
        assertThat(desk.rig.apply(fill, execution).outcomes()).containsOnly(comesLate ? SAVED : DUPLICATE);
        restart(desk);
        assertThat(desk.quantity("B", C75)).isEqualTo(-6);
        assertThat(desk.quantity("A", C150)).isEqualTo(-8);

        assertThat(desk.rig.apply(fill, execution).outcomes()).containsOnly(DUPLICATE);
        assertThat(desk.rig
                        .apply(new FillBust("venue", 2, fill), Executions.bust("E2", "E1"))
                        .outcomes())
                .containsOnly(SAVED);

        assertThat(desk.quantity("B", C75)).isEqualTo(-10);
        assertThat(desk.quantity("A", C150)).isEqualTo(-10);
        assertThat(desk.cash("A")).isEqualByComparingTo("100000");
        assertThat(desk.cash("B")).isEqualByComparingTo("100000");
    }

    @Test
    void aFillThatWaitedForItsSymbolIsBookedAndCanBeBusted() {
        Fill fill = new Fill("venue", 1, "B", "", C75, 10, price("76"), 11 * SECOND);
        desk.send(fill);
        desk.send(split(1, 2, 1, 10, 12));
        assertThat(desk.quantity("B", C75)).isZero();
        assertThat(doubts(desk, "B")).isEmpty();

        assertThat(desk.send(new FillBust("venue", 2, fill))).isEqualTo(SAVED);
        assertThat(desk.quantity("B", C75)).isEqualTo(-10);
    }

    @Test
    void whatReachedTheWrongContractBeforeALateSplitIsFlagged() {
        desk.fill("A", C150, 10, "100", 11);
        desk.tick(C150, "100", 11);

        desk.send(split(1, 2, 1, 10, 12));

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
        assertThat(doubts(desk, "B")).contains(LATE_SPLIT);
    }

    @Test
    void aFeedsOldQuoteDoesNotPriceTheSymbolsNewOwner() {
        desk.send(split(1, 2, 1, 10, 10));

        desk.rig.apply(Inputs.epoch(desk.rig.ledger.names().instruments().id(C150), 152, 9 * SECOND));

        assertThat(desk.equity("A")).isEqualByComparingTo("90000");
    }

    @Test
    void oldFilesOfInstrumentsAndPositionsDoubleNothing() {
        desk.send(split(1, 2, 1, 10, 10));
        desk.send(new OpeningPosition("A", "", C300, -5));
        desk.rig.apply(call(C300, "300", "20"), call(C150, "150", "152"));

        assertThat(desk.rig
                        .apply(new OpeningPosition("A", "", C300, -5), new OpeningPosition("B", "", C150, -5))
                        .outcomes())
                .containsOnly(Outcome.REFUSED);
        desk.rig.apply(CutOff.ofOpening("A", 1), CutOff.ofOpening("B", 1));
        assertThat(desk.rig
                        .apply(new OpeningPosition("A", "", C300, -5), new OpeningPosition("B", "", C150, -5))
                        .outcomes())
                .containsOnly(DUPLICATE);
        assertThat(desk.equity("A")).isEqualByComparingTo("90000");
        assertThat(desk.equity("B")).isEqualByComparingTo("24000");
    }

    @Test
    void anOpeningUsesTheSymbolsOfItsCutOff() {
        desk.send(split(1, 2, 1, 10, 10));
        desk.clock(20);
        desk.rig.apply(account("C", 0), CutOff.ofOpening("C", 5 * SECOND), new OpeningPosition("C", "", C150, 1));

        assertThat(desk.quantity("C", C75)).isEqualTo(2);
    }

    @Test
    void aStrikeIsRoundedToTheCentAndAnOsiAliasFollowsIt() {
        hold(desk, "A", call("OWN", "310", "15"), -1);
        desk.send(new Alias("OWN", "X270319C00310000"));

        desk.send(split(1, 3, 1, 10, 10));

        assertThat(terms(desk, "X270319C00103330")).isEqualTo("OWN 103.33 x100");
        assertThat(terms(desk, "X270319C00310000")).isEqualTo("undefined");
    }

    @Test
    void aSymbolThatAnotherInstrumentKeepsFlagsTheOption() {
        desk.send(stock("Y", 75));
        desk.send(Instrument.option(C75, Kind.CALL, Desk.price("1"), "Y", Desk.price("75")));

        desk.send(split(1, 2, 1, 10, 10));

        assertThat(doubts(desk, "A")).containsExactly(UNADJUSTED_OPTION);
        assertThat(doubts(desk, "B")).containsExactly(UNADJUSTED_OPTION);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aTradeThatWaitedForASplitIsAmendedInItsSymbolsNewOwner(boolean isText, boolean isCorrectedFirst) {
        desk.clock(5);
        desk.send(split(1, 2, 1, 100, 5));
        Fill fill = new Fill("venue", 1, "A", "", C150, 4, price("10"), 101 * SECOND);
        Input trade = isText ? new Execution(Executions.id("E1"), "", C150, 4, price("10"), 101 * SECOND) : fill;
        desk.send(trade);
        if (isCorrectedFirst) {
            desk.send(
                    isText
                            ? new ExecutionCorrection(Executions.id("E2"), "E1", "", 3, price("10"), 102 * SECOND)
                            : new FillCorrection("venue", 2, fill, 3, price("10")));
        }
        desk.clock(110);
        restart(desk);
        assertThat(desk.quantity("A", C150)).isEqualTo(isCorrectedFirst ? -7 : -6);
        assertThat(desk.send(trade)).isEqualTo(DUPLICATE);

        assertThat(desk.send(isText ? Executions.bust("E3", "E1") : new FillBust("venue", 3, fill)))
                .isEqualTo(SAVED);

        assertThat(desk.quantity("A", C150)).isEqualTo(-10);
        assertThat(desk.quantity("A", C75)).isZero();
        assertThat(desk.cash("A")).isEqualByComparingTo("100000");
    }

    @Test
    void aFillUnderAnAliasThatWaitedForASplitStaysWithItsOption() {
        desk.send(new Alias(C150, "DEEP"));
        desk.clock(5);
        desk.send(split(1, 2, 1, 100, 5));
        desk.fill("B", "DEEP", 4, "76", 101);

        desk.clock(110);

        assertThat(desk.quantity("B", C75)).isEqualTo(-6);
    }

    @Test
    void optionsThatAnUnevenSplitLeftUnderVersionTwoAreFlaggedUntilAdjusted() {
        Desk old = new Desk(Version.V2, stock("X", 300), account("A", 100_000));
        hold(old, "A", call("OWN", "300", "21"), -5);
        old.send(split(1, 3, 2, 10, 10));

        old.rig.apply(new Activation(Version.V3));
        assertThat(doubts(old, "A")).containsExactly(UNADJUSTED_OPTION);
        old.send(adjustment("OWN", null, "200", "150", 0, 20));

        assertThat(terms(old, "OWN")).isEqualTo("OWN 200 x150");
        assertThat(old.equity("A")).isEqualByComparingTo("89500");
        assertThat(doubts(old, "A")).isEmpty();
    }

    @Test
    void theSymbolsThatASplitLeftUnderVersionTwoAreFlaggedUntilAnAdjustmentRenamesThem() {
        Desk old = new Desk(Version.V2, stock("X", 300), account("A", 100_000));
        hold(old, "A", call(C300, "300", "20"), -5);
        hold(old, "A", call(C150, "150", "152"), -1);
        old.send(split(1, 2, 1, 10, 10));

        old.rig.apply(new Activation(Version.V3));
        assertThat(doubts(old, "A")).containsExactly(UNADJUSTED_OPTION, UNADJUSTED_OPTION);
        old.rig.apply(adjustment(C300, null, null, null, 0, 20), adjustment(C150, null, null, null, 0, 20));

        assertThat(old.quantity("A", C150)).isEqualTo(-10);
        assertThat(old.quantity("A", C75)).isEqualTo(-2);
        assertThat(doubts(old, "A")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatTakesFirmWideInputsLateGivesThemToTheSameContracts(boolean bySplit) {
        Desk other = chain();
        decide(1, bySplit ? split(1, 2, 1, 100, 1) : adjustment(C300, osi("X1", "200"), "200", "150", 100, 1));
        desk.rig.ledger.propagation().after(0).forEach(other.rig::apply);
        decide(2, Rows.terms("X long_rate=0.4"));
        decide(3, new PriceOverride(C300, price("30"), "ann", "no market", 3 * SECOND));
        decide(4, call(osi("X", "600"), "600", "2"));
        desk.clock(100);
        other.clock(100);

        desk.rig.ledger.propagation().after(0).forEach(other.rig::apply);

        for (String name : List.of(C300, C150, C75, osi("X", "600"), osi("X1", "200"))) {
            assertThat(terms(other, name)).isEqualTo(terms(desk, name));
        }
        assertThat(other.equity("A")).isEqualByComparingTo("85000").isEqualTo(desk.equity("A"));
    }

    private void decide(long timeS, Input input) {
        Records batch = new Records(1000 + timeS, Records.UNSTAMPED, true, List.of(input));
        assertThat(desk.rig.apply(new Timed(timeS * SECOND, batch)).outcomes()).containsExactly(SAVED);
    }
}
