package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.fix.InboundSequence.Request;

class InboundSequenceTest {
    private static final long ADMIN = 0;

    private final List<String> losses = new ArrayList<>();
    private final Set<Long> booked = new HashSet<>();

    /** The venue's messages of the day, by their fingerprints. */
    private final List<Long> day = new ArrayList<>();

    private Unreadable unreadable = new Unreadable();
    private long reports;
    private boolean indistinct;

    /** The journal would have this Logon, whose number is 1. */
    private boolean hasLoggedOnFirst;

    private boolean resends = true;
    private InboundSequence sequence = startAt(Bookmark.NEW);

    private InboundSequence startAt(Bookmark bookmark) {
        return new InboundSequence(bookmark, resends, unreadable, new InboundSequence.Listener() {
            @Override
            public void onSameSequence() {}

            @Override
            public void onUnprovenAbsence() {}

            @Override
            public void onUncheckedSkip(int number, String cause) {
                losses.add(cause);
            }

            @Override
            public int logonsAmong(int first, int to) {
                return first == 1 && hasLoggedOnFirst ? 1 : 0;
            }

            @Override
            public void onNewSequence() {}

            @Override
            public void onEarlierLoss(int number, String cause) {
                losses.add(cause);
            }

            @Override
            public void onUnprovenLogon(int number, String cause) {
                losses.add(cause);
            }

            @Override
            public boolean isKnownSequence() {
                return false;
            }

            @Override
            public void onSkipped(int count, int first, int to) {}

            @Override
            public void onLoss(int number, String cause) {
                losses.add(cause);
            }
        });
    }

    private int make(boolean report) {
        day.add(report ? ++reports : ADMIN);
        return day.size();
    }

    private void logOn() {
        hasLoggedOnFirst |= day.isEmpty();
        // With nothing skipped and no report to show, a new day looks just like a venue that keeps no messages.
        indistinct |= day.size() + 1 == sequence.next() && day.stream().allMatch(message -> message == ADMIN);
        sequence.onLogon(make(false), false, false);
    }

    private void deliver(int number) {
        long message = day.get(number - 1);
        if (message == ADMIN) {
            sequence.onAdmin(number);
        } else if (sequence.onApplication(new Bookmark.Landmark(number, message))) {
            booked.add(message);
        }
    }

    /** Answers requests, until there are none or this many messages are sent. */
    private void resend(int most, boolean keepsReports) {
        for (int left = most; left > 0 && sequence.wanted().isPresent(); ) {
            Request request = sequence.wanted().orElseThrow();
            sequence.onAsked(request);
            for (int number = request.first(); number <= request.last() && left-- > 0; number++) {
                if (keepsReports && day.get(number - 1) != ADMIN) {
                    deliver(number);
                } else {
                    int first = number;
                    while (number < request.last() && (!keepsReports || day.get(number) == ADMIN)) {
                        number++;
                    }
                    sequence.onGapFill(first, number + 1);
                }
            }
        }
    }

    /** Connections are cut, also in the middle of a resend, and the node restarts from any bookmark of the day, or none. */
    @Test
    void everyReportThatTheVenueStillHoldsIsBookedAndAnyOtherIsTold() {
        Random random = new Random(9);
        for (int days = 0; days < 20_000; days++) {
            boolean lostBefore = day.stream().anyMatch(message -> message != ADMIN && !booked.contains(message));
            losses.clear();
            indistinct = false;
            day.clear();
            List<Bookmark> bookmarks = new ArrayList<>(List.of(sequence.bookmark()));
            for (int visits = random.nextInt(4); visits > 0; visits--) {
                makeUnseen(random);
                logOn();
                for (int steps = random.nextInt(6); steps > 0; steps--) {
                    resend(random.nextInt(3), true);
                    deliver(make(random.nextBoolean()));
                    bookmarks.add(sequence.bookmark());
                }
                if (random.nextInt(3) == 0) {
                    sequence = startAt(bookmarks.get(random.nextInt(bookmarks.size())));
                }
            }
            makeUnseen(random);
            logOn();
            resend(10_000, true);
            assertThat(sequence.wanted()).isEmpty();
            assertThat(day).allMatch(message -> message == ADMIN || booked.contains(message));
            assertThat(!lostBefore || indistinct || !losses.isEmpty())
                    .as("day %d tells of the last one's loss", days)
                    .isTrue();
            // Each day leaves a report by which to know its sequence.
            deliver(make(true));
            if (random.nextBoolean()) {
                sequence.onLogout();
            } else {
                makeUnseen(random);
            }
        }
    }

    private void makeUnseen(Random random) {
        for (int count = random.nextInt(3) * random.nextInt(8); count > 0; count--) {
            make(random.nextBoolean());
        }
    }

    @Test
    void aReconnectionCostsOneRepeatAndHeartbeatsMissedAreNoLoss() {
        logOn();
        deliver(make(true));
        deliver(make(true));
        make(false);
        logOn();
        assertThat(sequence.wanted()).contains(new Request(4, 4));
        sequence.onAsked(new Request(4, 4));
        sequence.onGapFill(4, 5);
        assertThat(sequence.wanted()).contains(new Request(3, 3));
        assertThat(sequence.onApplication(new Bookmark.Landmark(3, 2))).isFalse();
        assertThat(sequence.wanted()).isEmpty();
        assertThat(losses).isEmpty();
    }

    @Test
    void aGapFillIsNotBelievedOfAVenueThatResendsNoReports() {
        logOn();
        deliver(make(true));
        make(true);
        logOn();
        resend(100, false);
        assertThat(losses).containsExactly("it resends no reports, and skipped 1 message, from 3");
    }

    private void beginASequencePastTheOld() {
        logOn();
        deliver(make(true));
        sequence.onLogout();
        day.clear();
        IntStream.range(0, 5).forEach(_ -> make(true));
        logOn();
        resend(3, true);
    }

    @Test
    void aStoreThatIsLostWhileANewSequenceIsResentIsALoss() {
        beginASequencePastTheOld();
        resend(100, false);
        assertThat(losses).contains("it has no report from before 3, and its sequence may be a new one");
    }

    @Test
    void aReportThatIsBuiltAnewForItsResendIsNoLoss() {
        logOn();
        sequence.onApplication(new Bookmark.Landmark(make(true), 77, 5));
        sequence.onLogout();
        logOn();
        sequence.onApplication(new Bookmark.Landmark(2, 78, 5));
        resend(100, true);
        assertThat(losses).allMatch(cause -> cause.contains("no Logout seen"));
    }

    @Test
    void aLostStoreIsALossIfTheConnectionEndsBeforeTheSequenceIsChecked() {
        beginASequencePastTheOld();
        sequence = startAt(sequence.bookmark());
        logOn();
        resend(100, false);
        assertThat(losses).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGapFillIsJudgedByTheNextConnectionIfThisOneLeavesTheCheckUnanswered(boolean isGivenUp) {
        logOn();
        deliver(make(true));
        make(true);
        logOn();
        resend(100, true);
        make(true);
        logOn();
        resend(1, false);
        if (isGivenUp) {
            sequence.assumeUnchanged();
        }
        sequence = startAt(sequence.bookmark());
        logOn();
        resend(100, false);
        assertThat(losses).singleElement().asString().startsWith("it resends no reports");
    }

    @Test
    void aStoreThatIsLostBeforeASequencesFirstReportIsALoss() {
        logOn();
        make(true);
        logOn();
        resend(100, false);
        deliver(make(true));
        resend(100, true);
        assertThat(losses).isNotEmpty();
    }

    @Test
    void aGapFillIsBelievedOnlyForWhatWasAsked() {
        sequence.onLogon(3000, false, false);
        sequence.onAsked(sequence.wanted().orElseThrow());
        sequence.onGapFill(1, 3001);
        assertThat(sequence.wanted()).contains(new Request(2501, 2999));
    }

    @Test
    void onceTheLastReportDiffersTheNumbersThatHadArrivedAreAGap() {
        logOn();
        deliver(make(true));
        sequence.onLogout();
        sequence.onLogon(3, false, false);
        sequence.onApplication(new Bookmark.Landmark(2, 77));
        assertThat(sequence.hasGap()).isTrue();
        sequence.onLogon(1, true, false);
        assertThat(losses).containsExactly("it began a new sequence with 1 message missing, from 1");
    }

    @Test
    void whatWasAskedForWithTheLastReportIsAwaitedToo() {
        logOn();
        deliver(make(true));
        deliver(make(false));
        logOn();
        resend(1, true);
        assertThat(sequence.wanted()).contains(new Request(3, 3));
    }

    @Test
    void aNewSequenceThatRepeatsTheLastReportIsFoundOutByTheReportAfterIt() {
        logOn();
        deliver(make(true));
        deliver(make(false));
        sequence.onLogout();
        day.set(0, 70L);
        day.set(2, 71L);
        logOn();
        resend(100, true);
        assertThat(booked).contains(70L, 71L);
    }

    @Test
    void aResetBackPastALostMessageIsALoss() {
        logOn();
        sequence.onReset(3, 1);
        assertThat(losses).containsExactly("it began a new sequence with 1 message missing, from 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGapFillBeforeAnyReportIsALossWhateverTheSessionDeclares(boolean keepsReports) {
        resends = keepsReports;
        sequence = startAt(Bookmark.NEW);
        logOn();
        make(!keepsReports);
        logOn();
        resend(100, keepsReports);
        assertThat(losses).startsWith("it skipped 1 message, from 2, and has resent no report from before");
    }

    @Test
    void aMessageThatKeepsComingGarbledIsGivenUpAndTold() {
        logOn();
        for (int copies = 0; copies < 3; copies++) {
            assertThat(losses).isEmpty();
            sequence.onGarbled(2);
        }
        assertThat(losses).containsExactly("message 2 came garbled or too long 3 times");
        assertThat(sequence.wanted()).isEmpty();
    }

    @Test
    void aMessageThatEndsEachConnectionInTheMiddleOfAResendIsGivenUp() {
        logOn();
        deliver(make(true));
        IntStream.range(0, 2).forEach(_ -> make(true));
        for (int connections = 0; connections < 3; connections++) {
            logOn();
            resend(1, true);
            sequence.onTooLong();
            sequence = startAt(sequence.bookmark());
        }
        assertThat(losses).containsExactly("message 4 came garbled or too long 3 times");
        assertThat(sequence.bookmark().firstMissing()).isEqualTo(5);
    }

    /** Logs on until a connection outlasts its resend, in which the message of this number is too long. */
    private void reconnectUntilCaughtUp(int tooLong) {
        for (int connections = 0; connections < 10; connections++) {
            sequence = startAt(sequence.bookmark());
            logOn();
            if (outlastsResend(tooLong)) {
                return;
            }
        }
        throw new AssertionError("every connection ends");
    }

    private boolean outlastsResend(int tooLong) {
        while (sequence.wanted().isPresent()) {
            Request request = sequence.wanted().orElseThrow();
            sequence.onAsked(request);
            for (int number = request.first(); number <= request.last(); number++) {
                if (number == tooLong) {
                    sequence.onTooLong();
                    return false;
                } else if (day.get(number - 1) == ADMIN) {
                    sequence.onGapFill(number, number + 1);
                } else {
                    deliver(number);
                }
            }
        }
        return true;
    }

    private void giveUpMessage4() {
        logOn();
        deliver(make(true));
        deliver(make(false));
        make(false);
        sequence.onTooLong();
        reconnectUntilCaughtUp(4);
        assertThat(losses).containsExactly("message 4 came garbled or too long 3 times");
        losses.clear();
    }

    @Test
    void aMessageThatIsGivenUpAsTooLongEndsNoLaterConnection() {
        giveUpMessage4();
        for (int i = 0; i < 2; i++) {
            sequence = startAt(sequence.bookmark());
            logOn();
            assertThat(outlastsResend(4)).isTrue();
            make(true);
        }
        assertThat(losses).isEmpty();
        assertThat(booked).containsExactly(1L, 2L);
    }

    @Test
    void norDoesOneJustBehindTheSequencesFirstReport() {
        logOn();
        make(true);
        int tooLong = make(false);
        make(true);
        reconnectUntilCaughtUp(tooLong);
        assertThat(losses).containsExactly("message 3 came garbled or too long 3 times");
        assertThat(booked).containsExactly(1L, 2L);
    }

    @Test
    void anotherNodeGivesItUpInItsTurn() {
        giveUpMessage4();
        unreadable = new Unreadable();
        make(true);
        reconnectUntilCaughtUp(4);
        assertThat(losses).containsExactly("message 4 came garbled or too long 3 times");
        assertThat(booked).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4, 6, 15})
    void itsNumberIsAskedForInANewSequenceWhichMayHaveSuchAMessageToo(int tooLong) {
        giveUpMessage4();
        day.clear();
        booked.clear();
        IntStream.range(0, 20).forEach(_ -> make(true));
        reconnectUntilCaughtUp(tooLong);
        assertThat(booked).hasSize(tooLong == 0 ? 20 : 19);
        assertThat(losses).isNotEmpty();
    }

    @Test
    void aLongGapIsAskedForInPieces() {
        sequence.onLogon(6000, false, false);
        assertThat(sequence.wanted()).contains(new Request(1, 2500));
        sequence.onLogon(1, true, false);
        assertThat(losses).containsExactly("it began a new sequence with 5999 messages missing, from 1");
    }
}
