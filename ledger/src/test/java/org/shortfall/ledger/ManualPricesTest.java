package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Alias;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Reason;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;
import org.shortfall.protocol.Records;

/** X is priced by hand, and was defined at noon on 19 February. */
class ManualPricesTest {
    private static final String X = "X kind=stock price=100 feed=manual";
    private static final String FOR_FOUR_DAYS =
            " good_until=" + Instant.parse("2027-02-23T12:00:00Z").getEpochSecond();
    private static final long HOUR_S = 3_600;

    private PortfolioDesk market = new PortfolioDesk(X + FOR_FOUR_DAYS);
    private String holder = market.open("rules", "X=10");

    @Test
    void anOpeningPriceIsStaleFromItsGoodUntilUntilThatIsChanged() {
        market.waitHours(0);
        market.waitHours(95.9);
        assertThat(staleReasons()).isEmpty();
        assertThat(market.desk.rig.epochNeededAtNs).isEqualTo((market.nowS + HOUR_S / 10) * SECOND - SECOND / 2);

        market.desk.restart();
        market.waitHours(0.1);
        assertThat(staleReasons()).singleElement().asString().contains("X: ", "2027-02-19T12:00:00Z");
        assertThat(market.margin(holder).incomplete()).isFalse();
        market.define("X long_rate=0.5");
        market.define("X price=101");
        assertThat(staleReasons()).hasSize(1);
        market.define("X good_until=" + (market.nowS + HOUR_S));
        assertThat(staleReasons()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"V5, 2027-02-22, 48", "V5, 2027-02-25, 96", "V5, 2027-02-21, 66", "V4, 2027-02-22, 96"})
    void inEarlierVersionsOnlyAWeekendMadeAPriceLastOverTwoDays(Version version, String day, double hours) {
        market = new PortfolioDesk(version, day, X);
        holder = market.open("rules", "X=10");
        market.waitHours(0);

        market.waitHours(hours - 0.1);
        assertThat(staleReasons()).isEmpty();
        market.waitHours(0.1);
        assertThat(staleReasons()).hasSize(1);
    }

    /** The shard may stall before it commits another epoch. */
    @Test
    void theDeskIsToldOfAPricesEndByItsRecordAndByASnapshot() {
        market.waitHours(0.1);
        long untilNs = (market.nowS + 10) * SECOND;
        market.save(new Tick("X", price("100"), market.nowS * SECOND).goodUntil(untilNs));
        assertThat(market.desk.rig.epochNeededAtNs).isEqualTo(untilNs - SECOND / 2);
        assertThat(market.desk.rig.vouchedUntilNs).isEqualTo(untilNs);

        market.desk.restart();
        assertThat(market.desk.rig.epochNeededAtNs).isEqualTo(untilNs - SECOND / 2);
        assertThat(market.desk.rig.vouchedUntilNs).isEqualTo(untilNs);
        market.waitHours(0.1);
        assertThat(market.desk.rig.vouchedUntilNs).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aTickAndAnOverrideEachHaveTheirOwnGoodUntil() {
        market.desk.tick("X", "100", market.nowS - 700 * 24 * HOUR_S);
        assertThat(staleReasons()).singleElement().asString().contains("2025-03-21");
        market.save(new PriceOverride("X", price("90"), "kim", "a broker's quote", market.nowS * SECOND)
                .goodUntil(inHours(1)));
        assertThat(staleReasons()).isEmpty();
        market.save(new PriceRelease("X", "kim", "done"));
        assertThat(staleReasons()).hasSize(1);
        tickForADay("100");
        assertThat(staleReasons()).isEmpty();
    }

    @Test
    void aPriceIsDatedInItsHoldersAnswersUntilItIsStale() {
        market.define("Y kind=stock price=100");
        String other = market.open("rules", "Y=1");
        market.waitHours(0);
        assertThat(market.desk.rig.epochNeededAtNs).isEqualTo((market.nowS + 300) * SECOND);
        market.waitHours(0.1);
        assertThat(notes(holder)).singleElement().asString().contains("X: ", "by hand", "2027-02-19T12:00:00Z");
        assertThat(notes(other)).isEmpty();
        assertThat(staleReasons()).isEmpty();
        assertThat(market.margin(holder).incomplete()).isFalse();

        market.desk.restart();
        assertThat(notes(holder)).hasSize(1);
        market.waitHours(96);
        assertThat(notes(holder)).isEmpty();
        assertThat(staleReasons()).hasSize(1);
        market.save(new Tick("X", price("100"), inHours(-1)).goodUntil(inHours(1)));
        assertThat(notes(holder)).singleElement().asString().contains("2027-02-23T11:06:00Z");
        assertThat(staleReasons()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"opening", "tick", "override", "past", "feed"})
    void aPriceThatNobodyVouchesForIsStaleAtOnce(String source) {
        tickForADay("100");
        switch (source) {
            case "opening" -> {
                market = new PortfolioDesk(X);
                holder = market.open("rules", "X=10");
            }
            case "tick" -> market.tick("X=100");
            case "override" -> market.save(new PriceOverride("X", price("90"), "kim", "halted", inHours(0)));
            case "past" -> market.save(new Tick("X", price("99"), inHours(0) + SECOND).goodUntil(inHours(-1)));
            default -> new FeedDesk(market).play("X=99");
        }
        assertThat(staleReasons()).hasSize(1);
        market.desk.restart();
        assertThat(staleReasons()).hasSize(1);
    }

    @Test
    void theSamePriceAgainCanOnlyExtendItsLife() {
        Tick close = new Tick("X", price("100"), inHours(-1));
        market.save(close);
        market.save(close.goodUntil(inHours(2)));
        assertThat(market.desk.send(close.goodUntil(inHours(1)))).isEqualTo(Outcome.DUPLICATE);
        assertThat(market.desk.send(close)).isEqualTo(Outcome.DUPLICATE);
        market.desk.restart();

        market.waitHours(1.99);
        assertThat(staleReasons()).isEmpty();
        market.waitHours(0.02);
        assertThat(staleReasons()).hasSize(1);
    }

    @Test
    void aSplitOrADividendNeitherEndsNorExtendsIt() {
        tickForADay("100");
        market.save(Rows.of(
                RowKind.SPLITS,
                "source=ca sequence=1 instrument=X new_shares=2 old_shares=1 effective=" + (market.nowS + HOUR_S)));
        market.save(Rows.of(
                RowKind.DIVIDENDS, "source=ca sequence=2 instrument=X amount=1 ex_time=" + (market.nowS + 2 * HOUR_S)));

        market.waitHours(23);
        assertThat(market.desk.listing("X").mark()).isEqualTo(price("49"));
        assertThat(staleReasons()).isEmpty();
        market.waitHours(1);
        assertThat(staleReasons()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"opening", "tick", "override"})
    void aPriceThatVersionFiveStoredKeepsItsTwoWeekdays(String source) {
        market = new PortfolioDesk(Version.V5, "2027-02-22", X);
        holder = market.open("rules", "X=10");
        market.waitHours(0);
        if (!source.equals("opening")) {
            market.save(
                    source.equals("tick")
                            ? new Tick("X", price("99"), inHours(0))
                            : new PriceOverride("X", price("90"), "kim", "halted", inHours(0)));
        }
        market.desk.rig.apply(new Activation(Version.V6));
        market.desk.restart();

        market.waitHours(47.9);
        assertThat(staleReasons()).isEmpty();
        market.waitHours(0.1);
        assertThat(staleReasons()).hasSize(1);
    }

    private long inHours(long hours) {
        return (market.nowS + hours * HOUR_S) * SECOND;
    }

    private void tickForADay(String mark) {
        market.save(new Tick("X", price(mark), ++market.nowS * SECOND).goodUntil(inHours(24)));
    }

    @Test
    void aPriceThatFastClocksDatedGivesWayToTheNext() {
        market.waitHours(1);
        tickForADay("101");
        market.waitHours(-1);
        ContractDesk.restart(market.desk);
        assertThat(market.desk.rig.read(holder).staleReasons())
                .map(Reason::cause)
                .containsExactly(Reason.Cause.FUTURE_PRICE);

        tickForADay("70");

        assertThat(market.desk.equity(holder)).isEqualByComparingTo("700");
        assertThat(staleReasons()).isEmpty();
    }

    @Test
    void oneThatSlowClocksFellBehindKeepsItsDate() {
        tickForADay("101");
        market.waitHours(-1);
        market.waitHours(1);

        assertThat(staleReasons()).isEmpty();
        market.desk.tick("X", "70", market.nowS - 60);
        assertThat(market.desk.equity(holder)).isEqualByComparingTo("1010");
    }

    private List<String> notes(String account) {
        return market.desk.rig.read(account).notes().stream()
                .map(Reason::message)
                .toList();
    }

    @Test
    void versionTwoGaveItNoAge() {
        market = new PortfolioDesk(Version.V2, "2027-02-19", X);
        holder = market.open("rules", "X=10");
        market.tick("X=100");
        market.waitHours(1_000);
        assertThat(staleReasons()).isEmpty();
        market.desk.rig.apply(new Activation(Version.V3));
        assertThat(staleReasons()).hasSize(1);
    }

    @Test
    void anUndatedPriceIsRefusedOnceTheInstrumentsFeedHasNamedIt() {
        market.define("FED kind=stock price=100");
        assertThat(market.desk.send(undated("X"))).isEqualTo(Outcome.SAVED);
        assertThat(market.desk.send(undated("FED"))).isEqualTo(Outcome.SAVED);

        List<Mentions> named = List.of(new Mentions("main", List.of(1)));
        market.desk.rig.apply(new Epoch(
                0,
                0,
                0,
                Epoch.KEEP_DATES,
                new Marks.Builder(1)
                        .add(1, Desk.price("100"), ++market.nowS * Desk.SECOND)
                        .build(),
                List.of(),
                named));
        assertThat(market.desk.refusal(undated("FED"))).contains("FED is priced by the feed main", "time");
        market.tick("FED=101");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aReplicaThatKeepsRestoringSnapshotsHasTheSameState(long seed) {
        Random random = new Random(seed);
        PortfolioDesk restoring = new PortfolioDesk(X + FOR_FOUR_DAYS);
        var _ = restoring.open("rules", "X=10");
        int stale = 0;
        for (long step = 1, nowS = market.nowS; step <= 80; step++) {
            nowS += random.nextInt(50) * HOUR_S;
            long pricedNs = (nowS - random.nextInt(150) * HOUR_S) * SECOND;
            long untilNs = pricedNs + 200 * HOUR_S * SECOND;
            Input input = switch (random.nextInt(10)) {
                case 0 -> new PriceOverride("X", price("90"), "kim", "doubt " + step, pricedNs).goodUntil(untilNs);
                case 1, 2 -> new PriceRelease("X", "kim", "mended");
                case 3 -> new SymbolChange("X", "X" + step);
                case 4 -> Rows.terms("X price=" + (100 + random.nextInt(2)));
                case 5 -> new Tick("X", price("100"), pricedNs).goodUntil(untilNs);
                default -> new Alias("X", "ALIAS");
            };
            Marks.Builder marks = new Marks.Builder(1);
            Epoch epoch = Epoch.of(
                    nowS * SECOND, (random.nextInt(8) == 0 ? marks.add(0, price("100"), pricedNs) : marks).build());
            for (Body body : List.of(new Records(step, List.of(input)), epoch)) {
                market.desk.rig.apply(body);
                restoring.desk.rig.apply(body);
                restoring.desk.restart();
                assertThat(restoring.desk.rig.snapshot().hash).isEqualTo(market.desk.rig.snapshot().hash);
            }
            stale += staleReasons().size();
        }
        assertThat(stale).isBetween(5, 75);
    }

    private Tick undated(String instrument) {
        return new Tick(instrument, price("99"), ++market.nowS * SECOND, true);
    }

    private List<String> staleReasons() {
        return market.desk.rig.read(holder).staleReasons().stream()
                .map(Reason::message)
                .toList();
    }
}
