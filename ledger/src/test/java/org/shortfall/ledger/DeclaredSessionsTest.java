package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Account;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OrderSummary;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportDetails;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionDeclarations;
import org.shortfall.model.SessionDeclarations.Declaration;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionProgress.State;
import org.shortfall.model.Side;
import org.shortfall.model.SourceGap;
import org.shortfall.model.Version;
import org.shortfall.model.ZoneOffsets;
import org.shortfall.protocol.Activation;

/** Times are seconds from midnight on Thursday, 1 January 1970. Each step also passes through a snapshot. */
class DeclaredSessionsTest {
    private static final String HOURS = "Mon-Fri 01:00-02:00 UTC";
    private static final long OPEN = 3600;
    private static final long CLOSE = 7200;
    private static final long DAY = 86_400;

    private Desk desk = new Desk(Instrument.stock("ACME", 10 * ONE), account("A"), account("B"));
    private long nowS = 100;
    private long connections;

    private static Account account(String name) {
        return Account.complete(name, Method.RULES, BigDecimal.TEN);
    }

    private static Declaration session(String name, String copy, @Nullable String hours, String... accounts) {
        return new Declaration("drop", name, copy, hours, List.of(), List.of(accounts));
    }

    private void declare(Declaration... sessions) {
        desk.send(new SessionDeclarations(
                Arrays.stream(sessions).map(Declaration::withOffsetsOfThisJdk).toList()));
        gapsAt(nowS);
    }

    private List<String> gapsAt(long timeS) {
        nowS = timeS;
        desk.restart();
        desk.clock(timeS);
        return flagsOf("A");
    }

    private List<String> flagsOf(String account) {
        return desk.rig.margin(account).reasons().stream().map(Reason::input).toList();
    }

    /** The session logs on now with its next number, stays caught up for so long, and then ends in this way. */
    private void visit(String session, long seconds, State end) {
        long id = ++connections;
        long spanNs = TimeUnit.SECONDS.toNanos(seconds);
        report(session, id, 1, State.LOGGED_ON, null);
        report(session, id, 2, State.LOGGED_ON, new SessionProgress.Timing(1, 0, 0, 0L));
        desk.clock(nowS += seconds);
        report(session, id, 3, State.LOGGED_ON, new SessionProgress.Timing(2, spanNs, spanNs, spanNs));
        report(session, id, 4, end, new SessionProgress.Timing(3, 0, 0, 0L));
    }

    private void report(String session, long id, long serial, State state, SessionProgress.@Nullable Timing timing) {
        desk.send(new SessionProgress(
                "drop", session, "a1", id, serial, state, SessionBookmark.START, List.of(), timing, (int) id));
        gapsAt(nowS);
    }

    @Test
    void aVenueThatIsAbsentWithinItsHoursFlagsItsAccountsUntilItHasCaughtUp() {
        declare(session("V", "main", HOURS));
        visit("V", 1, State.LOGGED_OUT);
        assertThat(gapsAt(OPEN + 4)).isEmpty();
        assertThat(gapsAt(OPEN + 5)).containsExactly("gap absent-V");
        visit("V", 60, State.LOGGED_OUT);
        assertThat(gapsAt(nowS + 4)).isEmpty();
        assertThat(gapsAt(nowS + 1)).containsExactly("gap absent-V");
    }

    @Test
    void aReplicaThatWasRestoredAfterALossUnderVersion6EqualsTheOthersUnderVersion7() {
        assertThat(upgradedAfterALoss(true)).containsExactlyElementsOf(upgradedAfterALoss(false));
    }

    private static List<byte[]> upgradedAfterALoss(boolean restarts) {
        Desk replica = new Desk(Version.V6, account("A"));
        replica.send(new SessionDeclarations(List.of(session("V", "main", "none"))));
        for (int id = 1; id <= 2; id++) {
            for (int serial = 1; serial <= 2; serial++) {
                SessionProgress.Timing timing = serial == 1 ? null : new SessionProgress.Timing(1, 0, 0, 0L);
                replica.send(new SessionProgress(
                        "drop", "V", "a1", id, serial, State.LOGGED_ON, SessionBookmark.START, List.of(), timing, 1));
                replica.clock(100L * id + serial);
            }
        }
        assertThat(replica.rig.margin("A").reasons()).extracting(Reason::input).contains("gap reset-V");
        if (restarts) {
            replica.restart();
        }
        replica.rig.apply(new Activation(Version.V7));
        return replica.rig.snapshot().chunks;
    }

    @Test
    void aFirstLogonCannotShowWhatBecameOfTheHoursThatWereMissed() {
        declare(session("V", "main", HOURS));
        gapsAt(OPEN + 5);
        visit("V", 60, State.LOGGED_ON);
        assertThat(flagsOf("A")).containsExactly("gap reset-V");
    }

    @Test
    void aSummaryStillAwaitsItsLegsAfterARestart() {
        declare(new Declaration(
                "drop", "V", "main", HOURS, List.of(), List.of(), Declaration.BOTH, null, false, false, null));
        Execution summary = OrderSummary.ofSpread(
                new ExecutionId("drop", LocalDate.EPOCH, "S", "A", Side.BUY), TimeUnit.SECONDS.toNanos(nowS));
        desk.send(summary);
        desk.send(new ReportDetails(
                summary.id(),
                true,
                List.of(),
                false,
                null,
                "O",
                true,
                null,
                List.of(ReportDetails.DueLeg.UNKNOWN, ReportDetails.DueLeg.UNKNOWN),
                null));
        assertThat(gapsAt(nowS + 3)).isEmpty();
        assertThat(gapsAt(nowS + 2)).containsExactly("the spreads of order O of source drop (1970-01-01)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Europe/Not_In_This_Jdk"})
    void hoursGoByTheJournaledOffsetsWhateverThisJdkSaysOfTheZone(String zone) {
        ZoneOffsets anHourBehind = new ZoneOffsets(zone, "2099a", List.of(), List.of(-3600));
        desk.send(new SessionDeclarations(
                List.of(session("V", "main", "Mon-Fri 01:00-02:00 " + zone).withOffsets(anHourBehind))));
        gapsAt(nowS);
        assertThat(gapsAt(OPEN + 60)).isEmpty();
        assertThat(gapsAt(CLOSE + 60)).containsExactly("gap absent-V");
    }

    @Test
    void weeklyHoursWithoutOffsetsAreRefused() {
        desk.send(new SessionDeclarations(List.of(session("V", "main", HOURS))));
        gapsAt(nowS);
        assertThat(gapsAt(OPEN + 60)).isEmpty();
    }

    @Test
    void newOffsetsAloneDoNotForgetAnAbsence() {
        declare(session("V", "main", HOURS));
        gapsAt(OPEN + 2);
        ZoneOffsets updated = new ZoneOffsets("UTC", "2099a", List.of(), List.of(0));
        desk.send(new SessionDeclarations(List.of(session("V", "main", HOURS).withOffsets(updated))));
        assertThat(gapsAt(OPEN + 5)).containsExactly("gap absent-V");
    }

    @Test
    void nightsWeekendsAndHolidaysAreQuiet() {
        declare(new Declaration("drop", "V", "main", HOURS, List.of("1970-01-02"), List.of()));
        gapsAt(OPEN - 60);
        visit("V", CLOSE - nowS - 2, State.LOGGED_OUT);
        assertThat(gapsAt(4 * DAY + OPEN)).isEmpty();
        assertThat(gapsAt(4 * DAY + OPEN + 5)).containsExactly("gap absent-V");
    }

    @Test
    void theNextDaysLogonDoesNotEndTheGapOfADayThatWasMissed() {
        declare(session("V", "main", HOURS));
        visit("V", 1, State.LOGGED_OUT);
        gapsAt(DAY + OPEN - 60);
        visit("V", 3660, State.LOGGED_OUT);
        assertThat(flagsOf("A")).containsExactly("gap absent-V");
        desk.send(new GapDismissal("absent-V", "ann", "reconciled"));
        assertThat(gapsAt(2 * DAY)).isEmpty();
    }

    @Test
    void aDismissalHoldsForTheRestOfThePeriod() {
        declare(session("V", "main", HOURS));
        gapsAt(OPEN + 60);
        desk.send(new GapDismissal("absent-V", "ann", "the venue is closed today"));
        assertThat(gapsAt(CLOSE + 60)).isEmpty();
        assertThat(gapsAt(DAY + OPEN + 5)).containsExactly("gap absent-V");
    }

    @Test
    void addingAForgottenHolidayOrRemovingTheSessionEndsTheGap() {
        declare(session("V", "main", HOURS));
        assertThat(gapsAt(OPEN + 60)).containsExactly("gap absent-V");
        declare(new Declaration("drop", "V", "main", HOURS, List.of("1970-01-01"), List.of()));
        assertThat(flagsOf("A")).isEmpty();
        assertThat(gapsAt(DAY + OPEN + 60)).containsExactly("gap absent-V");
        declare();
        assertThat(flagsOf("A")).isEmpty();
    }

    @Test
    void aSessionThatStatesNoHoursIsAlwaysDue() {
        declare(session("V", "main", null));
        assertThat(gapsAt(105)).containsExactly("gap absent-V");
        assertThat(desk.rig.margin("A").reasons().getFirst().detail()).contains("state its hours");
        declare(session("V", "main", HOURS));
        assertThat(flagsOf("A")).isEmpty();
    }

    @Test
    void underVersion7AnotherCopyStandsInForAnAbsentOneThatItWasNeverComparedWith() {
        desk = new Desk(Version.V7, account("A"));
        declare(session("V", "main", HOURS), session("W", "second", HOURS));
        visit("W", 1, State.LOGGED_OUT);
        gapsAt(OPEN + 60);
        assertThat(flagsOf("A")).containsExactly("gap absent-V", "gap absent-W");
        visit("W", 0, State.LOGGED_ON);
        assertThat(gapsAt(nowS + 4)).isEmpty();
        assertThat(gapsAt(nowS + 1)).containsExactly("gap W", "gap absent-V");
    }

    @Test
    void aGapFlagsOnlyTheAccountsThatItsSourceLists() {
        declare(session("V", "main", "none", "A", "NEW*"));
        visit("V", 1, State.DROPPED);
        assertThat(gapsAt(nowS + 5)).containsExactly("gap V");
        desk.send(account("NEW1"));
        desk.send(account("OTHER"));
        assertThat(flagsOf("NEW1")).containsExactly("gap V");
        assertThat(flagsOf("B")).isEmpty();
        assertThat(flagsOf("OTHER")).isEmpty();
        declare(session("V", "main", "none", "A", "B"));
        assertThat(flagsOf("B")).containsExactly("gap V");
    }

    @Test
    void itFlagsEveryAccountIfAnySessionOfTheSourceListsNone() {
        declare(session("V", "main", "none", "A"), session("W", "main", "none"));
        desk.send(new SourceGap("drop", "lost", "it skipped messages"));
        assertThat(flagsOf("B")).containsExactly("gap lost");
    }

    @Test
    void soDoesTheFlagThatStandsForTooManyGaps() {
        declare(session("V", "main", "none", "A"));
        IntStream.range(0, 65).forEach(gap -> desk.send(new SourceGap("drop", "lost" + gap, "it skipped messages")));
        assertThat(flagsOf("B")).containsExactly("gap further-gaps");
    }

    @Test
    void aTradeOfAnAccountThatIsNotListedIsBookedAndFlaggedUntilItIs() {
        declare(session("V", "main", "none", "A"));
        long equity = desk.rig.margin("B").equity().longValue();
        for (String account : List.of("A", "B")) {
            ExecutionId id = new ExecutionId("drop", LocalDate.EPOCH, "E" + account, account, Side.BUY);
            desk.send(new Execution(id, "", "ACME", Quantity.of(1), 9 * ONE, TimeUnit.SECONDS.toNanos(nowS)));
        }
        assertThat(gapsAt(101)).isEmpty();
        assertThat(desk.rig.margin("B").equity().longValue()).isEqualTo(equity + 1);
        assertThat(desk.rig.margin("B").reasons())
                .extracting(Reason::cause)
                .containsExactly(Reason.Cause.UNLISTED_ACCOUNT);
        declare(session("V", "main", "none", "A", "C"));
        assertThat(flagsOf("B")).isNotEmpty();
        declare(session("V", "main", "none", "A", "B"));
        assertThat(flagsOf("B")).isEmpty();
    }
}
