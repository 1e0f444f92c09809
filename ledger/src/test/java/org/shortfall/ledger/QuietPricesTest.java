package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;

import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/** The feed of X goes on naming it. */
class QuietPricesTest {
    private PortfolioDesk market = new PortfolioDesk("X kind=stock price=100");
    private String holder = market.open("rules", "X=10");

    @ParameterizedTest
    @ValueSource(strings = {"epoch", "file", "override", "feed"})
    void aStockIsDoubtedAfterTwoWeeksWithNoTick(String cure) {
        name(0);
        market.waitHours(14 * 24);
        assertThat(causes()).isEmpty();
        market.waitHours(24);
        market.desk.restart();
        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);
        assertThat(market.desk.rig.read(holder).staleReasons())
                .as("a quiet instrument on a live feed is fresh")
                .isEmpty();

        switch (cure) {
            case "epoch" -> name(0);
            case "file" -> market.desk.tick("X", "100", market.nowS);
            case "override" -> market.save(new PriceOverride("X", price("90"), "kim", "halted", market.nowS * SECOND));
            default -> market.define("X feed=manual");
        }
        assertThat(causes()).doesNotContain(Reason.Cause.QUIET_PRICE);
    }

    @Test
    void aStockThatTickedEveryHourIsDoubtedAfterAWeekWithNoTick() {
        for (int hour = 0; hour < 24; hour++) {
            market.waitHours(1);
            name(0);
        }
        market.waitHours(7 * 24);

        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);
    }

    /** Each letter is a day from a Thursday on: both stocks tick all day, only Y does, X ticks once beside it, or neither ticks. */
    @ParameterizedTest
    @CsvSource({
        "V7, BY--, false",
        "V7, BY--Y, true",
        "V6, BY--Y, false",
        "V7, BB--OYY, true",
        "V7, BY--YO, false",
        "V7, BY--OY, false",
        "V7, OO--YYYYY, false",
        "V7, BB---------, false",
        "V7, OY--BYY, false",
        "V7, OO--BYY, true",
        "V7, BY--BYY, true",
        "V7, OY--BBBBB--BBBBB--BYY, true"
    })
    void soIsOneThatHasMissedTwoOfItsMarketsSessions(Version version, String days, boolean isQuiet) {
        market = new PortfolioDesk(version, "2027-02-18", "X kind=stock price=100", "Y kind=stock price=100");
        holder = market.open("rules", "X=10");
        long thursdayS = LocalDate.parse("2027-02-25").toEpochDay() * 86_400;
        FeedDesk feed = new FeedDesk(market);
        for (int hour = 0; hour <= 24 * days.length(); hour++) {
            market.nowS = thursdayS + (7 + hour) * 3_600L;
            char day = hour % 24 >= 7 && hour % 24 < 14 ? days.charAt(hour / 24) : '-';
            boolean hasX = day == 'B' || (day == 'O' && hour % 24 == 7);
            feed.epoch(day == '-' ? "" : hasX ? "X=100 Y=100" : "Y=100", market.nowS);
        }
        assertThat(causes().contains(Reason.Cause.QUIET_PRICE)).isEqualTo(isQuiet);
    }

    @Test
    void sessionsThatOnlyFastClocksSawAreNotMissed() {
        market = new PortfolioDesk(Version.V7, "2027-02-18", "X kind=stock price=100");
        holder = market.open("rules", "X=10");
        long thursdayS = LocalDate.parse("2027-02-25").toEpochDay() * 86_400;
        FeedDesk feed = new FeedDesk(market);
        for (int hour : new int[] {13, 14, 15, 16, 17, 18, 8 * 24, 19}) {
            market.nowS = thursdayS + hour * 3_600L;
            feed.epoch(hour < 24 ? "X=100" : "", market.nowS);
        }
        assertThat(causes()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a thinly traded symbol that its vendor has dropped passes for a quiet one for days",
            withExceptions = AssertionError.class)
    void soIsAThinOneAnHourAfterItWasDropped() {
        name(0);
        market.waitHours(1);
        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);
    }

    @Test
    void aPriceThatIsDatedZeroIsQuiet() {
        nameAt(0);

        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);
    }

    @Test
    void anImageWithATickOfAMonthAgoIsDoubtedAtOnce() {
        name(30);
        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);
    }

    @ParameterizedTest
    @CsvSource({
        "X kind=bond price=100 multiplier=0.01, 28, false",
        "X kind=bond price=100 multiplier=0.01, 29, true",
        "X kind=bond price=100 multiplier=0.01 max_quiet=90, 89, false",
        "X kind=stock price=100 max_quiet=2, 2, true",
        "X kind=stock price=100 max_quiet=30, 20, false"
    })
    void theLimitIsTheStatedOneOrElseTheKinds(String terms, long days, boolean isQuiet) {
        market = new PortfolioDesk(terms);
        holder = market.open("rules", "X=10");
        name(days);
        assertThat(causes()).isEqualTo(isQuiet ? List.of(Reason.Cause.QUIET_PRICE) : List.of());
    }

    @Test
    void aDroppedOptionIsDoubtedFromTheUpgradeOn() {
        market = new PortfolioDesk(
                Version.V5,
                "2027-02-19",
                "X kind=stock price=100",
                "C kind=call price=5 underlying=X strike=100 expiry=2028-01-21");
        holder = market.open("rules", "C=1");
        FeedDesk feed = new FeedDesk(market);
        feed.play("X=100 C=5; " + 29 * 86_400 + "; X=100");
        assertThat(causes()).isEmpty();

        market.desk.rig.apply(new Activation(Version.V6));

        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);
        feed.play("C=5");
        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLimitUnderADayRunsOutOnTheMinuteAfterTheLatestTick(boolean restarts) {
        market.define("X max_quiet=0.125");
        name(0);
        market.waitHours(2);
        name(0);
        market.waitHours(2.99);
        assertThat(causes()).isEmpty();
        if (restarts) {
            market.desk.restart();
        }
        market.waitHours(0.02);
        assertThat(causes()).containsExactly(Reason.Cause.QUIET_PRICE);

        market.define("X max_quiet=1");
        assertThat(causes()).isEmpty();
    }

    /** A restored replica looks at every limit at once, so one that has kept running must not have missed any. */
    @Test
    void aReplicaThatKeepsRestoringSnapshotsHasTheSameState() {
        for (long seed = 0; seed < 100; seed++) {
            playWithLateAndEarlyTicks(seed);
        }
    }

    private static void playWithLateAndEarlyTicks(long seed) {
        Random random = new Random(seed);
        Desk running = new PortfolioDesk("X kind=stock price=100 max_quiet=0.125").desk;
        PortfolioDesk restoring = new PortfolioDesk("X kind=stock price=100 max_quiet=0.125");
        for (long step = 1, nowNs = restoring.nowS * SECOND; step <= 12; step++) {
            nowNs += random.nextInt(60) * 60L * SECOND;
            long pricedNs = nowNs + random.nextInt(-6, 3) * 3600L * SECOND;
            Marks.Builder marks = new Marks.Builder(1);
            Epoch epoch = new Epoch(
                    nowNs,
                    0,
                    0,
                    random.nextInt(5) == 0 ? nowNs : Epoch.KEEP_DATES,
                    (random.nextInt(3) == 0 ? marks.add(0, price("100"), pricedNs) : marks).build(),
                    List.of(),
                    random.nextBoolean() ? List.of(new Mentions("main", List.of(0))) : List.of());
            running.rig.apply(epoch);
            restoring.desk.rig.apply(epoch);
            restoring.desk.restart();
            assertThat(restoring.desk.rig.snapshot().hash)
                    .as("seed %d, step %d", seed, step)
                    .isEqualTo(running.rig.snapshot().hash);
        }
    }

    private void name(long tickedDaysAgo) {
        nameAt((market.nowS - tickedDaysAgo * 86_400) * SECOND);
    }

    private void nameAt(long tickedNs) {
        long nowNs = market.nowS * SECOND;
        Marks marks = new Marks.Builder(1).add(0, price("100"), tickedNs).build();
        market.desk.rig.apply(
                new Epoch(nowNs, 0, 0, Epoch.KEEP_DATES, marks, List.of(), List.of(new Mentions("main", List.of(0)))));
    }

    private List<Reason.Cause> causes() {
        return ContractDesk.doubts(market.desk, holder);
    }
}
