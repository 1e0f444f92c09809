package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.adjustment;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.osi;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.ContractDesk.terms;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Reason.Cause.CHANGED_TERMS;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.UNCLEAR_ORDER;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Expiry;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Restoration;

/** The second shard loses all that the first has decided since they opened, and is given it again. */
class RecoveredShardTest {
    private static final Input SPLIT = split(1, 2, 1, 50, 60);

    private final ShardPair shards = new ShardPair();
    private final Desk first = shards.first;
    private final Desk second = shards.second;

    static Stream<Arguments> stories() {
        Input vector = new Scenarios("C", Collections.nCopies(Scenarios.POINTS, 6 * ONE), 100 * ONE);
        Input uneven = split(1, 11, 10, 50, 60);
        Input adjusted = adjustment("C", null, "81.82", "110", 50, 60);
        List<List<Input>> stories = List.of(
                List.of(vector, SPLIT),
                List.of(vector, uneven, adjusted),
                List.of(vector, uneven, adjustment("C", null, "90", null, 50, 60)),
                List.of(call("C", "90", "12"), uneven, adjusted),
                List.of(Rows.terms("C strike=92"), SPLIT),
                List.of(Rows.terms("X liquid_quantity=50 addon_rate=0.1"), SPLIT, split(2, 3, 1, 55, 60)),
                List.of(SPLIT, new Expiry("X", price("52"))),
                List.of(new PriceOverride("X", price("110"), "kim", "halted", 20 * SECOND), split(1, 2, 7, 50, 60)));
        return stories.stream().flatMap(story -> Stream.of(Arguments.of(story, false), Arguments.of(story, true)));
    }

    @ParameterizedTest
    @MethodSource("stories")
    void figuresAreConvertedOnceWhetherTheyComeBeforeTheirActionsOrAfter(List<Input> story, boolean actionsComeFirst) {
        lose(story.toArray(Input[]::new));

        boolean endsWithFigures = story.getFirst().equals(SPLIT);
        Input figures = endsWithFigures ? story.getLast() : story.getFirst();
        if (!actionsComeFirst) {
            again(figures);
        }
        story.stream().filter(input -> !input.equals(figures)).forEach(this::again);
        if (actionsComeFirst) {
            again(figures);
        }

        assertAlike("C");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostOptionLivesThroughItsSplitAgain(boolean isOsi) {
        String old = isOsi ? osi("X", "80") : "D";
        String present = isOsi ? osi("X", "40") : "D";
        shards.decide(20, call(old, "80", "21"));
        first.fill("O", old, -4, "21", 30);
        lose(SPLIT);

        again(call(present, "40", "10.5"));
        second.fill("O", old, -4, "21", 30);
        assertThat(doubts(second, "O")).contains(DISPUTED_ACTION);
        again(SPLIT);

        assertThat(terms(second, present)).isEqualTo(present + " 40 x100");
        assertThat(second.quantity("O", present)).isEqualTo(-8);
        assertAlike(present);
    }

    @Test
    void aShardThatLearnsOfALostSplitFlagsItsHoldersUntilItComes() {
        lose(SPLIT);

        again(Rows.terms("X long_rate=0.4"));
        again(Rows.terms("X short_rate=0.6"));
        assertThat(doubts(second, "A")).containsExactly(DISPUTED_ACTION);
        assertThat(doubts(second, "O")).containsExactly(DISPUTED_ACTION);

        again(SPLIT);
        assertAlike("X");
    }

    @Test
    void aSplitThatComesAfterItsLackWasConfirmedFlagsWhatItMayConvertTwice() {
        lose(SPLIT);
        again(call("C", "45", "6"));

        again(new PriceConfirmation("X", "kim", "checked", 70 * SECOND));
        assertThat(doubts(second, "A")).isEmpty();
        assertThat(terms(second, "C")).isEqualTo("C 45 x100");

        again(SPLIT);
        assertThat(doubts(second, "O")).contains(LATE_SPLIT);
    }

    @Test
    void aRepeatedOverrideStaysInTheSharesOfItsFirstSending() {
        lose(new PriceOverride("X", price("110"), "kim", "halted", 20 * SECOND), SPLIT);

        again(new Tick("X", price("100"), SECOND));
        again(new PriceOverride("X", price("110"), "kim", "halted", 70 * SECOND));
        again(SPLIT);

        assertAlike("X");
    }

    @ParameterizedTest
    @CsvSource({"110,true,true", "110,false,true", "55,true,false", "55,false,false"})
    void anOverrideThatTheDecidingShardLostIsDoubtedIfItHasTheOldSharesPrice(
            String price, boolean splitComesFirst, boolean isDoubted) {
        first.rig.apply(new Restoration(65));
        Input override = new PriceOverride("X", price(price), "kim", "halted", 70 * SECOND);

        (splitComesFirst ? List.of(SPLIT, override) : List.of(override, SPLIT)).forEach(this::again);

        assertThat(doubts(first, "A").contains(LATE_SPLIT)).isEqualTo(isDoubted);
    }

    @Test
    void aLostMultiplierIsTakenThoughTheInstrumentIsHeldAndFlagsWhoeverHasHadIt() {
        Input change = Rows.terms("Y multiplier=10");
        first.rig.apply(Inputs.stock("Y", 50), Inputs.account("FLAT", 0), Inputs.account("OPENED", 0));
        first.rig.apply(new Restoration(65));
        first.send(new OpeningPosition("OPENED", "", "Y", 5));
        first.fill("A", "Y", 10, "50", 70);
        first.fill("FLAT", "Y", 10, "50", 70);
        first.fill("FLAT", "Y", -10, "51", 70);

        assertThat(objections(change)).isEmpty();
        again(change);
        first.send(new GapDismissal(GapDismissal.RECOVERY, "kim", "sent again"));
        first.rig.dismissUnverified();
        first.restart();

        assertThat(doubts(first, "A")).containsExactly(CHANGED_TERMS);
        assertThat(doubts(first, "FLAT")).containsExactly(CHANGED_TERMS);
        assertThat(doubts(first, "OPENED")).containsExactly(UNCLEAR_ORDER);
        assertThat(doubts(first, "O")).isEmpty();
        assertThat(objections(Rows.terms("Y multiplier=20"))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatIsSavedUnderALostNameWaitsForIt(boolean isNewSymbol) {
        Input naming = isNewSymbol ? StockDesk.rename("X", "Y", 30) : Inputs.stock("Y", 100);
        lose(naming);
        again(Rows.terms("Y long_rate=0.9 stated_at=66"));
        again(new PriceOverride("Y", price("95"), "kim", "halted", 67 * SECOND));
        again(StockDesk.dividend(1, "Y", 80));

        again(naming);
        for (Desk shard : List.of(first, second)) {
            shard.fill("A", "Y", 10, "95", 75);
            shard.clock(90);
        }

        assertAlike("Y");
    }

    @Test
    void aTermThatHasWaitedForItsNameDoesNotReplaceALaterOne() {
        Input renaming = StockDesk.rename("X", "Y", 30);
        lose(renaming);
        again(Rows.terms("Y long_rate=0.9 short_rate=0.8 stated_at=66"));
        again(Rows.terms("X long_rate=0.5 stated_at=68"));

        again(renaming);

        assertAlike("Y");
    }

    @ParameterizedTest
    @CsvSource({"V6,false", "V7,true"})
    void aRateComesBackWithARowThatIsSupersededInAnotherColumn(Version version, boolean agree) {
        ShardPair pair = new ShardPair(version);
        Input morning = Rows.terms("X long_rate=0.9 short_rate=0.3 stated_at=10");
        Input edit = Rows.terms("X short_rate=0.6 stated_at=15");
        pair.decide(20, morning, edit);
        pair.lose();
        pair.second.rig.apply(new Restoration(65));

        assertThat(pair.decide(70, morning, edit).outcomes()).containsExactly(Outcome.REFUSED, Outcome.DUPLICATE);
        pair.carry();

        assertThat(pair.second
                                .rig
                                .margin("A")
                                .requirement()
                                .compareTo(pair.first.rig.margin("A").requirement())
                        == 0)
                .isEqualTo(agree);
    }

    @ParameterizedTest
    @CsvSource({"V6,REFUSED,307", "V7,SAVED,3007"})
    void aWithdrawalThatTheDecidingShardLostUndoesItsSplit(Version version, Outcome outcome, long shares) {
        Input announced = split(1, 1, 10, 50, 20);
        Input withdrawal = split(2, 10, 1, 50, 30);
        ShardPair before = new ShardPair(version);
        before.decide(30, announced, withdrawal);
        before.carry();
        before.second.clock(60);
        ShardPair after = new ShardPair(version);
        after.decide(20, announced);
        after.lose();
        after.first.rig.apply(new Restoration(1_800_000_000));
        after.first.clock(60);
        after.first.fill("A", "X", 7, "100", 55);

        assertThat(after.decide(70, announced, withdrawal).outcomes()).containsExactly(Outcome.DUPLICATE, outcome);
        assertThat(after.decide(70, split(3, 10, 1, 50, 70), split(4, 1, 10, 50, 70))
                        .outcomes())
                .containsOnly(Outcome.REFUSED);
        after.first.rig.ledger.propagation().toSend(0).forEach(before.second.rig::apply);
        after.first.restart();

        assertThat(after.first.quantity("A", "X")).isEqualTo(shares);
        assertThat(doubts(after.first, "A").contains(LATE_SPLIT)).isEqualTo(outcome == Outcome.SAVED);
        assertThat(before.second.quantity("A", "X")).isEqualTo(3000);
    }

    private Map<Integer, String> objections(Input input) {
        return first.rig.await(done -> first.rig.ledger.objections(List.of(input), done));
    }

    private void lose(Input... inputs) {
        for (Input input : inputs) {
            shards.decide(input instanceof InstrumentChange ? 20 : 60, input);
        }
        shards.lose();
        second.rig.apply(new Restoration(65));
        second.send(new GapDismissal(GapDismissal.RECOVERY, "kim", "sent again"));
        second.rig.dismissUnverified();
    }

    private void again(Input input) {
        shards.decide(70, input);
        shards.carry();
        ContractDesk.restart(second);
    }

    private void assertAlike(String instrument) {
        assertThat(second.listing(instrument)).usingRecursiveComparison().isEqualTo(first.listing(instrument));
        assertThat(second.vector("C")).isEqualTo(first.vector("C"));
        for (String account : List.of("A", "O")) {
            assertThat(second.cash(account)).isEqualByComparingTo(first.cash(account));
            assertThat(second.rig.margin(account)).isEqualTo(first.rig.margin(account));
        }
    }
}
