package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.SessionProgress.State.ABANDONED;
import static org.shortfall.model.SessionProgress.State.DROPPED;
import static org.shortfall.model.SessionProgress.State.LOGGED_ON;
import static org.shortfall.model.SessionProgress.State.LOGGED_OUT;
import static org.shortfall.model.SessionProgress.State.MISSING_MESSAGES;
import static org.shortfall.model.SessionProgress.State.OPENING;

import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.model.Account;
import org.shortfall.model.Dismissal;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionReport;
import org.shortfall.model.SourceGap;
import org.shortfall.protocol.service.Query;

/** Session V has caught up at a1 at second 100. Account A has never traded. */
class SessionsTest {
    private final Desk desk = new Desk(Instrument.stock("ACME", 10 * ONE), account("A"));
    private long nowS = 100;
    private long connections;
    private Link first;

    private static Account account(String name) {
        return Account.complete(name, Method.RULES, BigDecimal.TEN);
    }

    /** One connection's reports, each of which an epoch follows. */
    private final class Link {
        final long id = ++connections;
        final String node;
        List<Long> continues = List.of();
        long serial;
        long silentFromS = Long.MAX_VALUE;
        SessionBookmark bookmark = SessionBookmark.START;
        long acknowledgedS;

        Link(String node) {
            this.node = node;
            report(OPENING, null);
        }

        Link continuing(Link earlier) {
            continues = List.of(earlier.id);
            return this;
        }

        void vouch() {
            report(LOGGED_ON, nowS);
        }

        void report(SessionProgress.State state, @Nullable Long provedS) {
            reportMadeAt(nowS, state, provedS);
        }

        void reportMadeAt(long madeS, SessionProgress.State state, @Nullable Long provedS) {
            SessionProgress.Timing timing = serial == 0
                    ? null
                    : new SessionProgress.Timing(
                            serial,
                            since(madeS),
                            since(Math.min(madeS, silentFromS)),
                            provedS == null ? null : since(provedS));
            desk.send(new SessionProgress("drop", "V", node, id, ++serial, state, bookmark, continues, timing));
            acknowledgedS = nowS;
            gapsAt(nowS);
        }

        private long since(long timeS) {
            return TimeUnit.SECONDS.toNanos(timeS - acknowledgedS);
        }
    }

    @BeforeEach
    void logOn() {
        first = new Link("a1");
        first.vouch();
    }

    /** Each step also passes through a snapshot. */
    private List<String> gapsAt(long timeS) {
        nowS = timeS;
        desk.restart();
        desk.clock(timeS);
        return desk.rig.margin("A").reasons().stream()
                .map(reason -> reason.toString().replaceAll(".*gap ([\\w@-]+).*", "$1"))
                .toList();
    }

    @Test
    void silenceFlagsEveryAccountUntilTheSessionHasCaughtUpAnywhere() {
        assertThat(gapsAt(104)).isEmpty();
        assertThat(gapsAt(105)).containsExactly("V");
        desk.send(account("NEW"));
        assertThat(desk.rig.margin("NEW").incomplete()).isTrue();
        Link moved = new Link("b1").continuing(first);
        moved.report(LOGGED_ON, null);
        assertThat(gapsAt(106)).containsExactly("V");
        moved.vouch();
        assertThat(gapsAt(110)).isEmpty();
        assertThat(gapsAt(111)).containsExactly("V");
    }

    @Test
    void aLogoutLeavesNoFlagEvenIfARenewalIsLate() {
        gapsAt(101);
        first.report(LOGGED_OUT, nowS);
        first.serial -= 2;
        first.reportMadeAt(100, LOGGED_ON, 100L);
        assertThat(gapsAt(102)).isEmpty();
        assertThat(gapsAt(1000)).isEmpty();
    }

    @Test
    void oneAccountCanBeClearedOfAGapThatOthersKeep() {
        desk.send(account("B"));
        assertThat(gapsAt(105)).containsExactly("V");
        OpenDoubts open = desk.rig.await(done -> desk.rig.ledger.doubts(new Query.Doubts(10, 10, "B"), 0, done));
        desk.send(new Dismissal("B", open.list(List.of()).items().getFirst().position(), "ann", "reconciled"));
        assertThat(gapsAt(106)).containsExactly("V");
        assertThat(desk.rig.margin("B").incomplete()).isFalse();
    }

    @Test
    void theFlagsEndOnMoreAccountsThanDoubtsAreKeptFor() {
        List<Account> many = IntStream.range(0, AccountDoubts.MOST_OPEN + 1000)
                .mapToObj(i -> account("N" + i))
                .toList();
        for (int from = 0; from < many.size(); from += 100) {
            desk.rig.apply(many.subList(from, from + 100).toArray(Input[]::new));
        }
        assertThat(gapsAt(105)).containsExactly("V");
        assertThat(desk.rig.margin(many.getLast().account()).incomplete()).isTrue();
        new Link("b1").continuing(first).vouch();
        assertThat(desk.rig.margin(many.getLast().account()).incomplete()).isFalse();
    }

    @Test
    void aRenewalThatWasHeldUpCountsFromItsProof() {
        gapsAt(104);
        first.reportMadeAt(101, LOGGED_ON, 101L);
        assertThat(gapsAt(105)).isEmpty();
        assertThat(gapsAt(106)).containsExactly("V");
    }

    @Test
    void anOldConnectionsReportsNeitherEndAGapNorOpenOne() {
        Link moved = new Link("b1").continuing(first);
        moved.vouch();
        assertThat(gapsAt(105)).containsExactly("V");
        first.report(LOGGED_OUT, null);
        assertThat(gapsAt(106)).containsExactly("V");
        Link again = new Link("c1").continuing(moved);
        again.report(LOGGED_OUT, nowS);
        moved.reportMadeAt(101, LOGGED_ON, 101L);
        assertThat(gapsAt(1000)).isEmpty();
    }

    @Test
    void aLogonStartsALeaseUnlessItIsAbandoned() {
        first.report(LOGGED_OUT, nowS);
        new Link("a1").report(ABANDONED, null);
        assertThat(gapsAt(200)).isEmpty();
        var _ = new Link("a1");
        assertThat(gapsAt(205)).containsExactly("V");
    }

    @Test
    void aNewNumberingIsALossUnlessTheFirstCopyGoesOn() {
        Link second = new Link("b1");
        second.vouch();
        gapsAt(101);
        first.vouch();
        first.report(DROPPED, null);
        for (long timeS = 103; timeS < 112; timeS += 2) {
            assertThat(gapsAt(timeS)).isEmpty();
            second.vouch();
        }
        Link renumbered = new Link("c1");
        for (long timeS = 112; timeS < 120; timeS += 2) {
            gapsAt(timeS);
            renumbered.vouch();
        }
        assertThat(gapsAt(120)).containsExactly("reset-V");
    }

    @Test
    void aCopyThatIsOnlyPresumedAliveDoesNotCoverForANewNumbering() {
        first.silentFromS = nowS;
        gapsAt(101);
        Link renumbered = new Link("b1");
        gapsAt(102);
        first.vouch();
        renumbered.vouch();
        first.report(DROPPED, null);
        assertThat(gapsAt(103)).containsExactly("reset-V");
    }

    @Test
    void nodesThatAreOnlyDiallingFlagNobody() {
        first.report(LOGGED_OUT, nowS);
        List<Link> callers = List.of(new Link("a1"), new Link("b1"));
        for (long timeS = 101; timeS < 110; timeS++) {
            assertThat(gapsAt(timeS)).isEmpty();
            callers.forEach(caller -> caller.report(OPENING, null));
        }
    }

    /** After a Logout b1 calls and falls silent, and two seconds later c1 has caught up with a new numbering. */
    private List<Link> callAndNewNumbering() {
        first.report(LOGGED_OUT, nowS);
        Link call = new Link("b1");
        gapsAt(102);
        Link renumbered = new Link("c1");
        renumbered.vouch();
        assertThat(gapsAt(103)).isEmpty();
        return List.of(call, renumbered);
    }

    @Test
    void aCallThatIsNeverHeardOfAfterANewNumberingIsALoss() {
        Link renumbered = callAndNewNumbering().getLast();
        assertThat(gapsAt(105)).containsExactly("reset-V");
        renumbered.vouch();
        desk.send(new GapDismissal("reset-V", "ann", "loaded"));
        assertThat(gapsAt(106)).isEmpty();
    }

    @Test
    void aLaterConnectionOfThatNumberingDoesNotAccountForTheCall() {
        List<Link> links = callAndNewNumbering();
        links.getLast().report(DROPPED, null);
        Link next = new Link("c1");
        next.continues = links.stream().map(link -> link.id).toList();
        next.vouch();
        assertThat(gapsAt(105)).containsExactly("reset-V");
    }

    @Test
    void norDoesItsLogout() {
        callAndNewNumbering().getLast().report(LOGGED_OUT, nowS);
        assertThat(gapsAt(105)).containsExactly("reset-V");
    }

    @Test
    void aStandbyThatDiesAfterTheNewNumberingFlagsNobody() {
        List<Link> links = callAndNewNumbering();
        links.getFirst().report(OPENING, null);
        assertQuietWhile(links.getLast());
    }

    @Test
    void aCallThatTheNumberingAccountsForFlagsNobody() {
        first.report(LOGGED_OUT, nowS);
        Link call = new Link("b1");
        gapsAt(102);
        Link next = new Link("c1");
        next.report(LOGGED_ON, null);
        assertQuietWhile(next.continuing(call));
    }

    @Test
    void aCallThatDiesBesideALiveCopyFlagsNobodyThoughASecondCopyBegins() {
        var _ = new Link("b1");
        gapsAt(101);
        new Link("c1").vouch();
        assertQuietWhile(first);
    }

    private void assertQuietWhile(Link alive) {
        for (int i = 0; i < 10; i++) {
            alive.vouch();
            assertThat(gapsAt(nowS + 1)).isEmpty();
        }
    }

    @Test
    void aNewNumberingAfterTheUpgradeIsJudgedByItsLogon() {
        first.report(LOGGED_OUT, nowS);
        desk.send(new SessionReport("drop", "V", "a1", SessionReport.State.CAUGHT_UP, 20, List.of(Long.MAX_VALUE)));
        gapsAt(101);
        gapsAt(110);
        Link renumbered = new Link("b1");
        renumbered.report(LOGGED_ON, null);
        renumbered.bookmark = new SessionBookmark(50, 50, 49, 1, List.of(), true, false);
        renumbered.vouch();
        assertThat(gapsAt(111)).containsExactly("reset-V");
    }

    @Test
    void aFirstCopyThatWasOnlyFarBehindTakesTheLossBack() {
        Link second = new Link("b1");
        for (long timeS = 101; timeS < 108; timeS++) {
            gapsAt(timeS);
            second.vouch();
        }
        assertThat(gapsAt(108)).containsExactly("reset-V");
        first.reportMadeAt(100, LOGGED_ON, 100L);
        assertThat(gapsAt(109)).containsExactly("reset-V");
        first.vouch();
        assertThat(gapsAt(110)).isEmpty();
    }

    @Test
    void aLossThatAThirdNumberingHasAddedToIsNotTakenBack() {
        for (String node : List.of("b1", "c1")) {
            Link renumbered = new Link(node);
            for (int i = 0; i < 7; i++) {
                gapsAt(nowS + 1);
                renumbered.vouch();
            }
        }
        first.vouch();
        assertThat(gapsAt(nowS + 1)).containsExactly("reset-V", "reset-V");
    }

    @Test
    void aGapThatIsFilledJustBeforeALogoutEnds() {
        first.report(MISSING_MESSAGES, null);
        assertThat(gapsAt(101)).containsExactly("V");
        first.report(LOGGED_OUT, nowS);
        assertThat(gapsAt(1000)).isEmpty();
    }

    @Test
    void aRenewalThatWasHeldUpEndsNoGap() {
        assertThat(gapsAt(106)).containsExactly("V");
        first.reportMadeAt(101, LOGGED_ON, 101L);
        assertThat(gapsAt(106)).containsExactly("V");
    }

    @Test
    void logonsThatNeverCatchUpDoNotPutTheFlagOff() {
        Link latest = first;
        for (long timeS = 101; timeS < 105; timeS++) {
            gapsAt(timeS);
            latest = new Link("b1").continuing(latest);
            latest.report(LOGGED_ON, null);
        }
        assertThat(gapsAt(105)).containsExactly("V");
    }

    @Test
    void aSecondCopyDoesNotCoverForTheFirstByLoggingOut() {
        Link second = new Link("b1");
        second.vouch();
        second.report(LOGGED_OUT, nowS);
        assertThat(gapsAt(105)).containsExactly("V");
    }

    @Test
    void aRenewalFromBeforeTheNewNumberingDoesNotShowThatTheFirstCopyGoesOn() {
        gapsAt(102);
        Link renumbered = new Link("b1");
        renumbered.vouch();
        first.reportMadeAt(101, LOGGED_ON, 101L);
        gapsAt(106);
        renumbered.vouch();
        assertThat(gapsAt(107)).containsExactly("reset-V");
        desk.send(new GapDismissal("reset-V", "ann", "loaded"));
        assertThat(gapsAt(108)).isEmpty();
    }

    @Test
    void aNewNumberingElsewhereAfterALogoutFlagsNobody() {
        first.report(LOGGED_OUT, nowS);
        Link renumbered = new Link("b1");
        for (long timeS = 102; timeS < 112; timeS += 2) {
            renumbered.vouch();
            assertThat(gapsAt(timeS)).isEmpty();
        }
    }

    @Test
    void aClockThatStepsBackDoesNotPutTheFlagOff() {
        assertThat(gapsAt(50)).isEmpty();
        assertThat(gapsAt(55)).containsExactly("V");
    }

    @Test
    void aDismissalHoldsUntilTheSessionFallsSilentAgain() {
        assertThat(gapsAt(105)).containsExactly("V");
        desk.send(new GapDismissal("V", "ann", "loaded"));
        assertThat(gapsAt(200)).isEmpty();
        new Link("b1").vouch();
        assertThat(gapsAt(205)).containsExactly("V");
    }

    @Test
    void missingMessagesFlagAtOnceAndADismissalLeavesTheLeaseRunning() {
        first.report(MISSING_MESSAGES, null);
        assertThat(gapsAt(101)).containsExactly("V");
        desk.send(new GapDismissal("V", "ann", "loaded"));
        first.report(MISSING_MESSAGES, null);
        assertThat(gapsAt(102)).isEmpty();
        assertThat(gapsAt(106)).containsExactly("V");
    }

    @Test
    void whatWasOpenBeforeTheUpgradeEndsWhenTheSessionHasCaughtUp() {
        first.report(LOGGED_OUT, nowS);
        desk.send(new SessionReport("drop", "V", "a1", SessionReport.State.CAUGHT_UP, 1, List.of(Long.MAX_VALUE)));
        desk.send(new SourceGap("drop", "V@a1", "messages are missing"));
        gapsAt(101);
        assertThat(gapsAt(110)).containsExactlyInAnyOrder("V", "V@a1");
        new Link("a1").vouch();
        assertThat(gapsAt(111)).isEmpty();
    }
}
