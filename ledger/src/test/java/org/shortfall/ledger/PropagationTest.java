package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.longRate;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.backoffice.firm.Propagation;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Dismissal;
import org.shortfall.model.DisputedAction;
import org.shortfall.model.Expiry;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Delivered;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** Two shards with one account each, alike, and the test as the courier between them. */
class PropagationTest {
    private final Desk first = shard();
    private final Desk second = shard();
    private long requests;

    private static Desk shard() {
        return new Desk(stock("X", 100), account("A", -6000), new OpeningPosition("A", "", "X", 100));
    }

    @Test
    void batchesApplyOnceAndInOrderThroughSnapshotsOfBothEnds() {
        assertThat(decide(rate(10)).number()).isEqualTo(1);
        assertThat(decide(rate(50)).number()).isEqualTo(2);
        first.restart();
        List<Carried> outbox = outbox();

        assertThat(second.rig.apply(outbox.get(1)).number()).isZero();
        assertThat(second.rig.apply(outbox.get(0)).number()).isEqualTo(1);
        assertThat(second.rig.apply(outbox.get(1)).number()).isEqualTo(2);
        second.restart();
        assertThat(second.rig.apply(outbox.get(0)).number()).isEqualTo(2);
        assertThat(second.rig.margin("A").requirement()).isEqualByComparingTo("5000");

        first.rig.apply(new Delivered(2));
        first.restart();
        assertThat(outbox()).isEmpty();
        assertThat(decide(rate(20)).number()).isEqualTo(3);
    }

    @Test
    void aFastClockDatesNoLaterBatch() {
        first.rig.apply(new Timed(1000 * SECOND, new Records(90, Records.UNSTAMPED, true, List.of(rate(10)))));
        Split split = new Split("actions", 1, "X", 2, 1, 500 * SECOND, 10 * SECOND);
        first.rig.apply(new Timed(10 * SECOND, new Records(91, Records.UNSTAMPED, true, List.of(split))));
        first.rig.apply(new Timed(11 * SECOND, new Records(92, Records.UNSTAMPED, true, List.of(rate(20)))));
        first.restart();

        assertThat(outbox()).extracting(Carried::number).isSorted().doesNotHaveDuplicates();
        assertThat(outbox()).extracting(Carried::acceptedNs).containsExactly(1000 * SECOND, 10 * SECOND, 11 * SECOND);
    }

    @Test
    void aBatchFromANodeThatIsUnsureOfTheTimeHasThatOfItsEntry() {
        first.rig.apply(new EntryTime(70 * SECOND));
        first.rig.apply(new Timed(Timed.UNSURE, new Records(90, Records.UNSTAMPED, true, List.of(rate(10)))));

        assertThat(outbox()).extracting(Carried::acceptedNs).containsExactly(70 * SECOND);
    }

    @Test
    void aCopyOfABatchIsNotCarriedAgainButWaitsForItsOriginal() {
        Records batch = new Records(77, Records.UNSTAMPED, true, List.of(rate(10)));
        first.rig.apply(batch);
        decide(rate(50));
        assertThat(first.rig.apply(batch).number()).isEqualTo(2);
        carry();
        assertThat(second.rig.margin("A").requirement()).isEqualByComparingTo("5000");
    }

    @Test
    void aShardThatTookWhatTheDecidingOneLostInADisasterTakesWhatComesNext() {
        Desk lost = shard();
        lost.rig.apply(new Timed(SECOND, new Records(90, Records.UNSTAMPED, true, List.of(rate(10)))));
        lost.rig.ledger.propagation().toSend(0).forEach(second.rig::apply);

        first.rig.apply(new Timed(2 * SECOND, new Records(91, Records.UNSTAMPED, true, List.of(rate(50)))));
        first.rig.ledger.propagation().toSend(0).forEach(second.rig::apply);

        assertThat(second.rig.margin("A").requirement()).isEqualByComparingTo("5000");
    }

    @Test
    void aShardThatLostWhatWasDeliveredTakesWhatComesNext() {
        first.rig.apply(new Delivered(decide(rate(10)).number()));
        decide(rate(50));

        first.rig.ledger.propagation().toSend(0).forEach(second.rig::apply);

        assertThat(second.rig.margin("A").requirement()).isEqualByComparingTo("5000");
    }

    @Test
    void whatIsTurnedDownIsNotCarried() {
        first.send(Inputs.cash(1, "A", 0, "USD"));
        Applied receipt = decide(Split.inEffect("venue", 1, "X", 4, 1, SECOND), new Expiry("NOTHING", 0));
        assertThat(receipt.outcomes()).containsExactly(Outcome.CONFLICT, Outcome.REFUSED);
        assertThat(outbox()).flatMap(Carried::inputs).singleElement().isInstanceOf(DisputedAction.class);
        carry();
        assertThat(second.quantity("A", "X")).isEqualTo(100);
    }

    @Test
    void aShardsOwnNumbersDoNotStopASplit() {
        second.send(Inputs.cash(1, "A", 0, "USD"));
        second.send(new CloseSource("closed"));
        decide(Split.inEffect("venue", 1, "X", 4, 1, SECOND), Split.inEffect("closed", 1, "X", 2, 1, 2 * SECOND));
        carry();
        assertThat(second.quantity("A", "X")).isEqualTo(800);
    }

    @Test
    void aRepeatBringsTogetherShardsThatDisagreed() {
        first.send(rate(50));
        first.send(Split.inEffect("ops", 1, "X", 4, 1, 10 * SECOND));
        first.fill("A", "X", 400, "25", 11);
        second.fill("A", "X", 400, "25", 11);
        // Without the split, the fill is at a quarter of the mark.
        TaggedValuation flagged = second.rig.read("A");
        assertThat(flagged.margin().reasons()).map(Reason::cause).containsExactly(Reason.Cause.SUSPECT_FILL);
        second.send(new Dismissal("A", flagged.tag().position(), "kim", "a split is missing"));

        assertThat(decide(rate(50), new Split("ops", 1, "X", 4, 1, 99 * SECOND, 99 * SECOND))
                        .outcomes())
                .containsOnly(Outcome.DUPLICATE);
        carry();
        assertThat(second.quantity("A", "X")).isEqualTo(800);
        assertThat(second.rig.margin("A")).isEqualTo(first.rig.margin("A"));
    }

    @Test
    void aShardWhoseClockLagsTakesTheSplitBeforeWhatFollowedIt() {
        decide(new Split("ops", 1, "X", 2, 1, 10 * SECOND, SECOND));
        carry();
        first.clock(11);
        first.restart();
        decide(Instrument.option("C", Kind.CALL, ONE, "X", 50 * ONE));
        carry();
        second.clock(11);
        assertThat(terms(second, "C").strike()).isEqualTo(50 * ONE);
    }

    @Test
    void aShardWhoseClockLeadsRestatesWhatCameBeforeTheSplit() {
        decide(new Split("ops", 1, "X", 2, 1, 10 * SECOND, SECOND));
        carry();
        second.clock(11);
        second.restart();
        decide(
                Instrument.option("C", Kind.CALL, 4 * ONE, "X", 100 * ONE),
                new Scenarios("C", Collections.nCopies(Scenarios.POINTS, 6 * ONE), 100 * ONE));
        carry();
        first.clock(11);
        assertThat(terms(second, "C").strike()).isEqualTo(50 * ONE);
        assertThat(terms(second, "C")).isEqualTo(terms(first, "C"));
        assertThat(second.listing("C")).usingRecursiveComparison().isEqualTo(first.listing("C"));
    }

    @Test
    void aShardWhereALaterSplitCameFirstTakesTheEarlierOneAndSaysSo() {
        decide(new Split("ops", 1, "X", 2, 1, 10 * SECOND, SECOND));
        carry();
        second.clock(11);
        decide(Split.inEffect("ops", 2, "X", 3, 1, 5 * SECOND));
        carry();
        assertThat(second.quantity("A", "X")).isEqualTo(600);
        assertThat(second.rig.margin("A").reasons()).extracting(Reason::cause).containsExactly(Reason.Cause.LATE_SPLIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWithdrawalReachesEveryShardAndUndoesASplitThatCameFirst(boolean isLate) {
        Split split = new Split("ops", 1, "X", 2, 1, 10 * SECOND, SECOND);
        decide(split);
        carry();
        decide(new Split("ops", 2, "X", 1, 2, 10 * SECOND, SECOND));
        second.clock(isLate ? 11 : 2);
        carry();
        second.restart();
        decide(split, Instrument.option("C", Kind.CALL, 4 * ONE, "X", 100 * ONE));
        carry();
        first.clock(12);
        second.clock(12);

        assertThat(first.quantity("A", "X")).isEqualTo(100);
        assertThat(second.quantity("A", "X")).isEqualTo(100);
        assertThat(terms(second, "C")).isEqualTo(terms(first, "C"));
        assertThat(first.rig.margin("A").incomplete()).isFalse();
        assertThat(second.rig.margin("A").incomplete()).isEqualTo(isLate);
    }

    @Test
    void aVectorThatReachesAShardLateIsForThePriceAtWhichItWasDecided() {
        decide(
                Instrument.option("P", Kind.PUT, 4 * ONE, "X", 100 * ONE),
                new Scenarios("P", Collections.nCopies(Scenarios.POINTS, ONE), 100 * ONE));
        second.tick("X", "90", 1);
        carry();
        assertThat(second.vector("P")).isInstanceOf(RiskVector.Modelled.class);

        second.tick("X", "100.5", 2);
        assertThat(second.vector("P")).isEqualTo(first.vector("P")).isInstanceOf(RiskVector.Supplied.class);
    }

    @Test
    void aFullOutboxRefusesAllButRevocations() {
        Input[] ticks = new Input[Records.MAX_INPUTS];
        Arrays.fill(ticks, new Tick("X", ONE, 1));
        for (int sent = 0; sent < Propagation.MOST_INPUTS; sent += ticks.length) {
            decide(ticks);
        }
        assertThat(decide(rate(50), new RevokeToken("leaver")).outcomes())
                .containsExactly(Outcome.REFUSED, Outcome.SAVED);
        assertThat(terms(first, "X").rates()).isEqualTo(Rates.DEFAULT);

        first.rig.apply(new Delivered(2));
        assertThat(decide(rate(50)).outcomes()).containsExactly(Outcome.SAVED);
    }

    private static Input rate(int percent) {
        return Inputs.instrument("X", Kind.STOCK, 100, longRate(percent), "USD", "main");
    }

    private static Instrument terms(Desk shard, String name) {
        return shard.rig.ledger.terms(shard.rig.ledger.names().instruments().id(name));
    }

    private Applied decide(Input... inputs) {
        return first.rig.apply(new Records(++requests, Records.UNSTAMPED, true, List.of(inputs)));
    }

    private List<Carried> outbox() {
        return List.copyOf(first.rig.ledger.propagation().after(0));
    }

    private void carry() {
        outbox().forEach(second.rig::apply);
    }
}
