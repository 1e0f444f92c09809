package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.fix.VenueRun.Conduct;

/** A venue that loses, resends, renumbers and moves, against real sessions and ledgers. See {@link VenueRun}. */
class AnyVenueTest {
    private static final long FIRST = Long.getLong("venue.first", 0);
    private static final int SEEDS = Integer.getInteger("venue.seeds", 300);

    private final PrintStream log = System.err;

    /** Each seed logs hundreds of lines. */
    @BeforeEach
    void silenceTheLog() {
        System.setErr(new PrintStream(OutputStream.nullOutputStream()));
    }

    @AfterEach
    void restoreTheLog() {
        System.setErr(log);
    }

    @Test
    void aWellBehavedVenueEndsWithExactFiguresAndFlagsNobody() {
        // Each run checks its own flags, unless the cluster can't know better. That must be rare.
        assertThat(unflaggedAccounts(Conduct.WELL_BEHAVED)).isGreaterThanOrEqualTo(4L * SEEDS * 99 / 100);
    }

    @Test
    void anUnrulyVenueLeavesEveryAccountExactOrFlagged() {
        // Flagging everybody would pass too, so a good share must end with no flag.
        assertThat(unflaggedAccounts(Conduct.UNRULY)).isGreaterThanOrEqualTo(SEEDS / 100 * 100L);
    }

    @Test
    void soDoesOneThatMisbehavesWheneverThatLeavesASign() {
        assertThat(unflaggedAccounts(Conduct.RECKLESS)).isGreaterThanOrEqualTo(SEEDS / 100 * 100L);
    }

    @Test
    void aWellBehavedVenueOfSpreadsFlagsOnlyWhatTheManualSays() {
        assertThat(unflaggedAccounts(Conduct.WELL_BEHAVED, ModelSpreads::new)).isGreaterThanOrEqualTo(2L * SEEDS);
    }

    @Test
    void twoWellBehavedCopiesEndWithExactFiguresAndNoGap() {
        assertThat(unflaggedAccounts(Conduct.WELL_BEHAVED, ModelTrades::new, 2)).isGreaterThanOrEqualTo(3L * SEEDS);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNRULY", "RECKLESS"})
    void twoCopiesThatMisbehaveLeaveEveryAccountExactOrFlagged(Conduct conduct) {
        assertThat(unflaggedAccounts(conduct, ModelTrades::new, 2)).isGreaterThanOrEqualTo(SEEDS / 100 * 50L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void everyReportThatIsDiscardedWithinTheHoursIsFlagged(int copies) {
        assertThat(unflaggedAccounts(Conduct.DISCARDING, ModelTrades::new, copies))
                .isGreaterThanOrEqualTo(SEEDS / 100 * 50L);
    }

    /** A store that was lost as a new sequence was resent; a reset before any report was saved, and a store that was lost during an absence. */
    @ParameterizedTest
    @CsvSource({"671, 0", "5544, 0", "6788, 0", "7831, 0", "2803, 4", "8134, 4"})
    void seedsThatOnceLostAFillWithNoFlag(long seed, int exactAndUnflagged) {
        try (VenueRun run = new VenueRun(seed, Conduct.RECKLESS)) {
            assertThat(run.play()).isEqualTo(exactAndUnflagged);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {5566, 300879})
    void aFirstLogonThatOnlyItsNodesFileHasGonePastFlagsNobody(long seed) {
        try (VenueRun run = new VenueRun(seed, Conduct.WELL_BEHAVED, ModelSpreads::new)) {
            assertThat(run.play()).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {501388, 2404143})
    void aReportThatIsResentBeforeAStalledShardTellsOfItsConnectionStillProvesIt(long seed) {
        play(seed, Conduct.WELL_BEHAVED);
    }

    @ParameterizedTest
    @ValueSource(longs = {300188, 2408687})
    void shardsThatStallInTurnDuringTwoReconnectionsFlagNobody(long seed) {
        try (VenueRun run = new VenueRun(seed, Conduct.WELL_BEHAVED, ModelSpreads::new)) {
            var _ = run.play();
        }
    }

    @Test
    @ExpectedToFail(
            value = "A shard that missed a session's first connections takes one of them for a lost sequence",
            withExceptions = AssertionError.class)
    void norDoesOneThatStallsFromBeforeTheFirstLogonUntilTheFourth() {
        shardsThatStallInTurnDuringTwoReconnectionsFlagNobody(7100544);
    }

    @Test
    @ExpectedToFail(
            value = "A shard that missed a session's first connections takes one of them for a lost sequence",
            withExceptions = AssertionError.class)
    void norOneThatStallsJustAfterTheFirstLogonWhileANodeDies() {
        shardsThatStallInTurnDuringTwoReconnectionsFlagNobody(7100960);
    }

    @ParameterizedTest
    @ValueSource(longs = {22415, 22498})
    void twoLogonsThatKnowNothingOfEachOtherFlagNobody(long seed) {
        try (VenueRun run = new VenueRun(seed, Conduct.WELL_BEHAVED, ModelSpreads::new)) {
            assertThat(run.play()).isEqualTo(4);
        }
    }

    /** The shards list its connections in different orders. */
    @ParameterizedTest
    @ValueSource(longs = {1348, 1952, 3262, 4200, 4431, 7499, 9515})
    void seedsThatOnceFlaggedAWellBehavedVenue(long seed) {
        try (VenueRun run = new VenueRun(seed, Conduct.WELL_BEHAVED)) {
            assertThat(run.play()).isEqualTo(4);
        }
    }

    @Test
    void aVenueThatResendsNothingIsFoundOutByAReportAheadOfItsGapFill() {
        play(101235, Conduct.RECKLESS);
        play(101616, Conduct.RECKLESS);
    }

    @Test
    void aNewSequenceThatLogsOnWithTheOldNextNumberAndResendsNothingIsALoss() {
        play(120733, Conduct.RECKLESS);
        play(110000, Conduct.RECKLESS);
    }

    @Test
    void aLogonThatMayBeOfEitherOfTwoSequencesAndResendsNothingIsALoss() {
        play(202144, Conduct.UNRULY);
    }

    @Test
    void aStoreThatIsLostAsTheNodeDiesJustAfterTheFirstReportIsALoss() {
        play(120845, Conduct.RECKLESS);
    }

    @Test
    void aNodeThatDiesAtTwoLogonsInARowFlagsNobody() {
        play(202138, Conduct.WELL_BEHAVED);
    }

    @Test
    void aConnectionThatAShardHearsOfAfterItsSuccessorFlagsNobody() {
        play(28442, Conduct.WELL_BEHAVED);
    }

    @ParameterizedTest
    @ValueSource(longs = {28285, 2506209})
    void connectionsThatAShardHearsOfOutOfOrderFlagNobody(long seed) {
        play(seed, Conduct.WELL_BEHAVED);
    }

    @Test
    void aResetThatEndsASequenceBeforeItsFirstReportIsResentIsALoss() {
        play(810726, Conduct.RECKLESS);
    }

    @Test
    void aResetIsALossThoughAnOlderConnectionHadNotReachedItsNumber() {
        play(2002809, Conduct.RECKLESS);
    }

    @ParameterizedTest
    @ValueSource(longs = {2108288, 2205238})
    void aResetIsALossThoughOnlyAnUnansweredLogonShowedIt(long seed) {
        play(seed, Conduct.RECKLESS);
    }

    @Test
    void aResetIsALossThoughTheConnectionThatShowedItHasBeenTakenUp() {
        play(2409756, Conduct.RECKLESS);
    }

    @Test
    void aConnectionThatBroughtOnlyItsLogonIsTakenUpByAGapFillOverThat() {
        play(2107634, Conduct.WELL_BEHAVED);
    }

    /** A copy reconnects twice with no proof; a copy that had a break logs out and on again within one lease; both gap-fill their absences. */
    @ParameterizedTest
    @CsvSource({"2002341, RECKLESS", "2002347, UNRULY", "2308196, RECKLESS"})
    void aReportThatBothCopiesLostIsALoss(long seed, Conduct conduct) {
        try (VenueRun run = new VenueRun(seed, conduct, ModelTrades::new, 2)) {
            assertThat(run.play()).isZero();
        }
    }

    /** The run checks its own figures and flags. */
    private static void play(long seed, Conduct conduct) {
        try (VenueRun run = new VenueRun(seed, conduct)) {
            var _ = run.play();
        }
    }

    private static long unflaggedAccounts(Conduct conduct) {
        return unflaggedAccounts(conduct, ModelTrades::new);
    }

    private static long unflaggedAccounts(Conduct conduct, BiFunction<Timeline, List<String>, VenueTrades> model) {
        return unflaggedAccounts(conduct, model, 1);
    }

    private static long unflaggedAccounts(
            Conduct conduct, BiFunction<Timeline, List<String>, VenueTrades> model, int copies) {
        Map<Long, String> failures = new ConcurrentSkipListMap<>();
        AtomicLong unflagged = new AtomicLong();
        LongStream.range(FIRST, FIRST + SEEDS).parallel().forEach(seed -> {
            try (VenueRun run = new VenueRun(seed, conduct, model, copies)) {
                unflagged.addAndGet(run.play());
            } catch (AssertionError | RuntimeException e) {
                failures.put(seed, e.toString().replaceAll("\\s+", " "));
            }
        });
        failures.forEach(
                (seed, failure) -> System.out.printf("%s, %d copies, seed %d: %s%n", conduct, copies, seed, failure));
        assertThat(failures.keySet()).as("the seeds that failed").isEmpty();
        return unflagged.get();
    }
}
