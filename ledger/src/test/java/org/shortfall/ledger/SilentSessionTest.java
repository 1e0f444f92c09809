package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.SessionReport.State.CAUGHT_UP;
import static org.shortfall.model.SessionReport.State.LOGGED_ON;
import static org.shortfall.model.SessionReport.State.LOGGED_OUT;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.model.Account;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.SessionReport;
import org.shortfall.model.Side;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.Query;

/** The rules of version 4. A trades on the source of session V, and B on another. V is caught up at a1 at second 100. */
class SilentSessionTest {
    private final Desk desk = new Desk(Version.V4, Instrument.stock("ACME", 10 * ONE), account("A"), account("B"));

    @BeforeEach
    void logOn() {
        desk.send(purchase("drop", "A"));
        desk.send(purchase("other", "B"));
        report("a1", LOGGED_ON);
        report("a1", CAUGHT_UP);
        assertThat(flaggedAt(100)).isEmpty();
    }

    private static Account account(String name) {
        return Account.complete(name, Method.RULES, BigDecimal.TEN);
    }

    private static Execution purchase(String source, String account) {
        ExecutionId id = new ExecutionId(source, LocalDate.of(2026, 3, 2), "E", account, Side.BUY);
        return new Execution(id, "", "ACME", 5, 10 * ONE, TimeUnit.SECONDS.toNanos(101));
    }

    private void report(String node, SessionReport.State state) {
        report(node, state, 50);
    }

    private void report(String node, SessionReport.State state, int number) {
        desk.send(new SessionReport("drop", "V", node, state, number, List.of(Long.MAX_VALUE)));
    }

    /** Each step also passes through a snapshot. */
    private List<String> flaggedAt(long timeS) {
        desk.restart();
        desk.clock(timeS);
        return Stream.of("A", "B")
                .filter(name -> desk.rig.margin(name).incomplete())
                .toList();
    }

    @Test
    void silenceFlagsTheSourcesAccountsUntilTheSessionHasCaughtUpAnywhere() {
        assertThat(flaggedAt(103)).isEmpty();
        assertThat(flaggedAt(104)).containsExactly("A");
        report("b1", LOGGED_ON);
        assertThat(flaggedAt(105)).containsExactly("A");
        report("b1", CAUGHT_UP);
        assertThat(flaggedAt(106)).isEmpty();
        assertThat(flaggedAt(110)).containsExactly("A");
    }

    @Test
    void aLogoutLeavesNoFlagEvenIfARenewalIsLate() {
        report("a1", LOGGED_OUT);
        desk.send(new SessionReport("drop", "V", "a1", CAUGHT_UP, 50, List.of(1L)));
        assertThat(flaggedAt(101)).isEmpty();
        assertThat(flaggedAt(1000)).isEmpty();
    }

    @Test
    void aRenewalThatWasHeldUpEndsNoGap() {
        assertThat(flaggedAt(104)).containsExactly("A");
        desk.send(new SessionReport("drop", "V", "a1", CAUGHT_UP, 50, List.of(1L)));
        assertThat(flaggedAt(105)).containsExactly("A");
    }

    @Test
    void aSessionThatMovesAndLogsOutLeavesNoFlag() {
        report("b1", LOGGED_ON);
        report("b1", LOGGED_OUT);
        assertThat(flaggedAt(1000)).isEmpty();
    }

    @Test
    void aSecondCopyCoversForTheFirstButNotByLoggingOut() {
        report("b1", LOGGED_ON);
        report("a1", CAUGHT_UP);
        for (int second = 101; second < 110; second++) {
            report("b1", CAUGHT_UP);
            assertThat(flaggedAt(second)).isEmpty();
        }
        report("a1", CAUGHT_UP);
        report("b1", LOGGED_OUT);
        assertThat(flaggedAt(110)).isEmpty();
        assertThat(flaggedAt(114)).containsExactly("A");
    }

    @Test
    void logonsThatNeverCatchUpDoNotPutTheFlagOff() {
        report("b1", LOGGED_ON);
        assertThat(flaggedAt(103)).isEmpty();
        report("a1", LOGGED_ON);
        assertThat(flaggedAt(104)).containsExactly("A");
    }

    @Test
    void aClockThatStepsBackDoesNotPutTheFlagOff() {
        assertThat(flaggedAt(10)).isEmpty();
        assertThat(flaggedAt(14)).containsExactly("A");
    }

    @Test
    void aDismissalHoldsUntilTheSessionFallsSilentAgain() {
        assertThat(flaggedAt(104)).containsExactly("A");
        assertThat(desk.send(new GapDismissal("V", "ann", "closed"))).isEqualTo(Outcome.SAVED);
        assertThat(flaggedAt(200)).isEmpty();
        report("a1", LOGGED_ON);
        assertThat(flaggedAt(201)).isEmpty();
        assertThat(flaggedAt(205)).containsExactly("A");
    }

    /** The session begins anew at b1, which vouches for it each second up to this one. */
    private void runAnewUntil(int fromS, int toS) {
        report("b1", LOGGED_ON, 3);
        for (int second = fromS; second <= toS; second++) {
            report("b1", CAUGHT_UP, 4);
            flaggedAt(second);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {101, 104, 5000})
    void aNewNumberingElsewhereAfterALossStaysFlaggedUntilItIsDismissed(int logonS) {
        flaggedAt(logonS);
        runAnewUntil(logonS, Math.max(logonS, 104));
        assertThat(desk.rig.margin("A").reasons().getFirst().message()).contains("gap reset-V", "may be lost");
        report("b1", LOGGED_OUT);
        assertThat(flaggedAt(6000)).containsExactly("A");
        desk.send(new GapDismissal("reset-V", "ann", "loaded"));
        assertThat(flaggedAt(6001)).isEmpty();
    }

    @Test
    void aSecondCopyWithItsOwnNumberingFlagsNobodyIfTheFirstGoesOn() {
        runAnewUntil(101, 101);
        report("a1", CAUGHT_UP);
        for (int second = 102; second < 112; second++) {
            report("b1", CAUGHT_UP, 5);
            assertThat(flaggedAt(second)).isEmpty();
        }
    }

    @Test
    void aRenewalFromBeforeTheNewNumberingDoesNotShowThatTheFirstCopyGoesOn() {
        report("b1", LOGGED_ON, 1);
        desk.send(new SessionReport("drop", "V", "a1", CAUGHT_UP, 50, List.of(1L)));
        runAnewUntil(101, 105);
        assertThat(flaggedAt(105)).containsExactly("A");
    }

    @Test
    void aNewNumberingElsewhereAfterALogoutFlagsNobody() {
        report("a1", LOGGED_OUT);
        runAnewUntil(101, 110);
        assertThat(flaggedAt(110)).isEmpty();
    }

    @Test
    void oneAccountCanBeClearedOfAGapThatOthersKeep() {
        desk.send(purchase("drop", "B"));
        assertThat(flaggedAt(104)).containsExactly("A", "B");
        assertThat(doubts(null).items())
                .filteredOn(item -> item.reason().cause() == Reason.Cause.REJECTED_REPORT)
                .extracting(DoubtList.Item::holders)
                .containsExactly(List.of("A", "B"));
        desk.send(new Dismissal("B", doubts("B").items().getFirst().position(), "ann", "reconciled"));
        assertThat(flaggedAt(105)).containsExactly("A");
    }

    private DoubtList doubts(@Nullable String account) {
        OpenDoubts open = desk.rig.await(done -> desk.rig.ledger.doubts(new Query.Doubts(10, 10, account), 0, done));
        return open.list(List.of());
    }

    @Test
    void theFlagsEndOnMoreAccountsThanDoubtsAreKeptFor() {
        List<String> names = IntStream.range(0, AccountDoubts.MOST_OPEN + 1000)
                .mapToObj(i -> "N" + i)
                .toList();
        for (int from = 0; from < names.size(); from += 100) {
            desk.rig.apply(names.subList(from, from + 100).stream()
                    .flatMap(name -> Stream.of(account(name), purchase("drop", name)))
                    .toArray(Input[]::new));
        }
        desk.clock(104);
        assertThat(desk.rig.margin(names.getLast()).incomplete()).isTrue();
        report("a1", CAUGHT_UP);
        assertThat(desk.rig.margin(names.getLast()).incomplete()).isFalse();
    }

    @Test
    void version3RefusesTheReports() {
        assertThat(new Desk(Version.V3, account("A"))
                        .refusal(new SessionReport("s", "V", "a1", LOGGED_ON, 1, List.of())))
                .contains("needs version 4");
    }
}
