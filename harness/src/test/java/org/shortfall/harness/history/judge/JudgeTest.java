package org.shortfall.harness.history.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.harness.history.judge.TickScript.MS;
import static org.shortfall.harness.history.judge.TickScript.SECOND;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.client.Ack;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.provision.Topologies;

/** Made-up histories, each of which breaks one promise or narrowly keeps it. */
class JudgeTest {
    private static final long NOW_NS = SECOND;
    private static final long LATEST_TICK = TickScript.latestTick(0, NOW_NS);

    private final TickScript market = new TickScript("test-", 1, 0);
    private final ProbeBook book = new ProbeBook(market, Topologies.local(1, 7000, false), 1);
    private final Violations findings = new Violations(_ -> {});
    private final Judge judge = new Judge(book, findings);
    private final StreamJudge stream = new StreamJudge(judge);
    private final Probe trading = book.trading().getFirst();
    private final Probe swinging = book.swinging().getFirst();

    @BeforeEach
    void sendTicks() {
        judge.onFeedSent(0, NOW_NS);
    }

    @Test
    void aFillMayBeMissingBeforeItsPositionButNotAtIt() {
        acknowledge(false, Outcome.SAVED, 10);
        read(0, 9);
        read(1, 11);
        expectBroken();
        read(0, 10);
        expectBroken(Promise.SAVED);
    }

    @Test
    void aLostFillIsFoundEvenIfTheAnswerCameFirst() {
        Judge.Sending sending = send(false);
        read(0, 12);
        acknowledge(sending, Outcome.SAVED, 10);
        expectBroken(Promise.SAVED);
    }

    @Test
    void aRepeatsTokenMayNotBeOlderThanAnyThatWasSeenBeforeItWasSent() {
        acknowledge(false, Outcome.SAVED, 10);
        read(1, 20);
        acknowledge(false, Outcome.DUPLICATE, 20);
        expectBroken();
        acknowledge(false, Outcome.DUPLICATE, 19);
        expectBroken(Promise.ORDERED);
    }

    @Test
    void aFillMayNotCountTwice() {
        acknowledge(false, Outcome.SAVED, 10);
        read(2, 10);
        expectBroken(Promise.SAVED);
    }

    @Test
    void anAcknowledgedFillIsNeverNewAgain() {
        acknowledge(false, Outcome.DUPLICATE, 10);
        acknowledge(false, Outcome.SAVED, 20);
        expectBroken(Promise.SAVED);
    }

    @ParameterizedTest
    @ValueSource(longs = {12, 600_000_000})
    void aFillWithOtherContentIsAConflictHoweverOldItsOriginalIs(long position) {
        acknowledge(false, Outcome.SAVED, 10);
        acknowledge(true, Outcome.CONFLICT, 11);
        expectBroken();
        acknowledge(true, Outcome.DUPLICATE, position);
        expectBroken(Promise.SAVED);
    }

    @Test
    void aConflictFlagsItsAccountFromItsPositionOn() {
        acknowledge(false, Outcome.SAVED, 10);
        acknowledge(true, Outcome.CONFLICT, 12);
        read(1, 11);
        readFlagged(1, 13);
        expectBroken();
        read(1, 12);
        expectBroken(Promise.HONEST);
    }

    @Test
    void anAccountWithNoConflictIsNotFlagged() {
        readFlagged(0, 10);
        assertThat(findings.broken()).containsKey(Promise.HONEST);
    }

    @Test
    void oneTagHasOneValue() {
        var _ = judge.onSent(new ProbeFill(trading, 0, false));
        read(1, 10);
        read(0, 10);
        expectBroken(Promise.EXACT);
    }

    @Test
    void aPriceMustHaveBeenSent() {
        hear(answer(trading, 0, LATEST_TICK + 1, 10), Judge.Floor.NONE);
        expectBroken(Promise.EXACT);
    }

    @Test
    void aReadMayNotGoBack() {
        hear(answer(trading, 0, LATEST_TICK, 10), new Judge.Floor(11, 0));
        expectBroken(Promise.ORDERED);
    }

    @Test
    void anOldPriceMustBeMarkedStale() {
        Answer old = answer(trading, 0, TickScript.latestTick(0, NOW_NS - 300 * MS), 10);
        hear(old.agedBy(300), Judge.Floor.NONE);
        expectBroken();
        hear(old.agedBy(200), Judge.Floor.NONE);
        expectBroken(Promise.FRESH);
    }

    @Test
    void aHeartbeatVouchesForEveryFeed() {
        stream.onHeartbeat(false, NOW_NS, "");
        expectBroken(Promise.FRESH);
    }

    @Test
    void aStreamMayNotRepeatAChange() {
        Answer entered = answer(swinging, 0, nextTick(0, false), 10).agedBy(1_000);
        stream.onList(new Tag(1, 1, 1), List.of(), List.of(), 0, "");
        stream.onChange(entered, 0, "");
        expectBroken();
        stream.onChange(entered, 0, "");
        expectBroken(Promise.STREAM);
    }

    @Test
    void aStreamMayNotMissAShortfallThatCameAndWent() {
        long missed = nextTick(0, false);
        stream.onList(new Tag(1, 1, 1), List.of(), List.of(), 0, "");
        var _ = judge.onAnswer(swinging, answer(swinging, 0, missed, 5), Judge.Floor.NONE, 0, "");
        stream.onChange(answer(swinging, 0, nextTick(nextTick(missed, true), false), 10), 0, "");
        expectBroken(Promise.STREAM);
    }

    @Test
    void onlyACallWhollyWithinAPartitionCountsAgainstIt() {
        MinorityJudge minority = new MinorityJudge(market, findings);
        Isolation partition = new Isolation("a", SECOND, 2 * SECOND);
        minority.onMajorityReached("a", 990 * MS, 1_010 * MS);
        minority.onMajorityReached("a", 1_500 * MS, 2_010 * MS);
        minority.onMajorityReached("b", 1_500 * MS, 1_510 * MS);
        minority.judge(partition);
        expectBroken();
        minority.onMajorityReached("a", 1_500 * MS, 1_510 * MS);
        minority.judge(partition);
        expectBroken(Promise.MINORITY);
    }

    private Judge.Sending send(boolean altered) {
        return judge.onSent(new ProbeFill(trading, 0, altered));
    }

    private void acknowledge(boolean altered, Outcome outcome, long position) {
        acknowledge(send(altered), outcome, position);
    }

    private void acknowledge(Judge.Sending sending, Outcome outcome, long position) {
        Ack ack = new Ack(outcome, "", Token.empty("test", 1).including(1, position), null);
        judge.onAcknowledged(sending, ack, "");
    }

    private void read(long requirement, long position) {
        hear(answer(trading, requirement, LATEST_TICK, position), Judge.Floor.NONE);
    }

    private void readFlagged(long requirement, long position) {
        Answer plain = answer(trading, requirement, LATEST_TICK, position);
        Margin flagged = new Margin(
                plain.margin().equity(),
                plain.margin().requirement(),
                true,
                false,
                List.of(Reason.of(Reason.Cause.CONFLICT)));
        hear(new Answer(plain.account(), flagged, plain.tag(), plain.priceAgeMs(), false), Judge.Floor.NONE);
    }

    private void hear(Answer answer, Judge.Floor floor) {
        var _ = judge.onAnswer(trading, answer, floor, NOW_NS, "");
    }

    private Answer answer(Probe probe, long requirement, long tick, long position) {
        BigDecimal equity =
                BigDecimal.valueOf(probe.cash() + market.dollars(0, tick)).setScale(2);
        Margin margin = new Margin(equity, BigDecimal.valueOf(requirement).setScale(2), false, false);
        return new Answer(probe.name(), margin, new Tag(1, position, position), 20, false);
    }

    private long nextTick(long after, boolean high) {
        return LongStream.rangeClosed(after + 1, LATEST_TICK)
                .filter(tick -> market.isHigh(0, tick) == high)
                .findFirst()
                .orElseThrow();
    }

    private void expectBroken(Promise... promises) {
        assertThat(findings.broken().keySet()).as("%s", findings.examples()).containsExactly(promises);
    }
}
