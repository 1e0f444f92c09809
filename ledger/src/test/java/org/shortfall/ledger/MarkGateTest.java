package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Reason.Cause.NEVER_PRICED;
import static org.shortfall.model.Reason.Cause.OLD_PRICE;
import static org.shortfall.model.Reason.Cause.SUSPECT_MARK;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Split;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** Every mark is judged and dated, whichever input set it. */
class MarkGateTest {
    private final PortfolioDesk market = new PortfolioDesk(
            "X kind=stock price=500",
            "CALL kind=call underlying=X strike=500 expiry=2027-04-20 price=30",
            "CHEAP kind=call underlying=X strike=650 expiry=2027-04-20 price=0.20",
            "HAND kind=stock price=70 feed=manual");
    private final FeedDesk feed = new FeedDesk(market);

    @ParameterizedTest
    @CsvSource({"HAND, 7000, true", "HAND, 0, true", "HAND, 75, false", "CALL, 300, true", "CALL, 33, false"})
    void aNewOpeningPriceIsJudged(String instrument, String price, boolean isSuspect) {
        String holder = market.open("rules", instrument + "=10");
        String before = Decimals.format(market.desk.listing(instrument).mark());

        market.define(instrument + " price=" + price);
        market.desk.restart();
        assertThat(feed.doubts(holder)).isEqualTo(isSuspect ? List.of(SUSPECT_MARK) : List.of());

        market.define(instrument + " price=" + before);
        assertThat(feed.doubts(holder)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "CALL, X=50 CALL=3; 65; X=50.5; 65; X=500, true",
        "CALL, X=0 CALL=0; X=500, true",
        "CALL, CALL=0; X=0; 65; X=500, true",
        "CALL, X=50 CALL=3; 65; X=500 CALL=30, false",
        "CALL, X=0; 65; X=500, false",
        "CHEAP, CHEAP=20, true",
        "CHEAP, CHEAP=20; 3600; CHEAP=20.10, true",
        "CHEAP, CHEAP=20; CHEAP=0.21, false",
        "CHEAP, CHEAP=2.70, false",
        "CHEAP, CHEAP=0.01, false",
        "CHEAP, X=525 CHEAP=20, false",
        "CALL, CALL=20; 70; CALL=20.01; 70; CALL=0.20, true"
    })
    void anOptionsMisprintIsNotWashed(String option, String steps, boolean isSuspect) {
        String seller = market.open("rules", option + "=-100");
        feed.play(steps);
        assertThat(feed.doubts(seller)).isEqualTo(isSuspect ? List.of(SUSPECT_MARK) : List.of());
    }

    @Test
    void confirmingARealCrashTrustsTheQuotesThatFollowedIt() {
        String seller = market.open("rules", "CALL=-100");
        feed.play("CALL=0.05; X=250; 65");
        market.save(new PriceConfirmation("X", "kim", "fraud", market.nowS * SECOND));
        assertThat(feed.doubts(seller)).isEmpty();
    }

    @Test
    void aFileOfConfirmationsThatIsLoadedAgainTrustsNoLaterJump() {
        String holder = market.open("rules", "HAND=10");
        market.tick("HAND=35");
        Input file = new PriceConfirmation("HAND", "desk", "profit warning", market.nowS * SECOND);
        market.save(file);

        market.tick("HAND=3500");
        market.desk.restart();
        assertThat(market.desk.send(file)).isEqualTo(Outcome.DUPLICATE);
        assertThat(market.desk.refusal(fromFile("profit warning"))).contains("stated_at");
        assertThat(feed.doubts(holder)).containsExactly(SUSPECT_MARK);

        market.save(new PriceConfirmation("HAND", "desk", "profit warning", market.nowS * SECOND));
        assertThat(feed.doubts(holder)).isEmpty();
    }

    @Test
    void anOverrideHidesNoMisprintFromAnOldConfirmation() {
        String holder = market.open("rules", "CALL=10");
        feed.play("CALL=60");
        market.save(new PriceConfirmation("CALL", "desk", "takeover", market.nowS * SECOND));
        feed.play("CALL=400");
        market.save(new PriceOverride("CALL", Desk.price("60"), "kim", "misprint", market.nowS * SECOND));

        assertThat(market.desk.refusal(new PriceConfirmation("CALL", "desk", "takeover", ++market.nowS * SECOND, true)))
                .contains("stated_at");
        market.save(new PriceRelease("CALL", "kim", "end of day"));
        assertThat(feed.doubts(holder)).containsExactly(SUSPECT_MARK);
    }

    @Test
    void anOptionThatIsListedWhileItsStockIsSuspectIsJudgedToo() {
        feed.play("X=250");
        market.define("NEW kind=call underlying=X strike=300 expiry=2027-04-20 price=0.20");
        String holder = market.open("rules", "NEW=100");
        feed.play("NEW=20");
        market.save(new PriceConfirmation("X", "kim", "the trial failed", market.nowS * SECOND));
        assertThat(feed.doubts(holder)).containsExactly(SUSPECT_MARK);
    }

    private PriceConfirmation fromFile(String reason) {
        return new PriceConfirmation("HAND", "desk", reason, ++market.nowS * SECOND, true);
    }

    @Test
    void theCopyOfAConfirmationFromAFastClockTrustsNoLaterJump() {
        String holder = market.open("rules", "HAND=10");
        market.tick("HAND=35");
        PriceConfirmation ahead = new PriceConfirmation("HAND", "desk", "profit warning", (market.nowS + 60) * SECOND);
        market.save(ahead);
        market.tick("HAND=3500");

        assertThat(market.desk.send(ahead)).isEqualTo(Outcome.DUPLICATE);
        assertThat(feed.doubts(holder)).containsExactly(SUSPECT_MARK);
    }

    @Test
    void neitherASplitNorADividendAfterItRenewsAnOldPrice() {
        market.define("CLOSED kind=stock price=70 feed=manual");
        market.tick("CLOSED=71");
        List<String> holders = List.of(market.open("rules", "HAND=10"), market.open("rules", "CLOSED=10"));
        feed.play("1; 518400");

        market.save(Split.inEffect("actions", 1, "HAND", 2, 1, market.nowS * SECOND));
        market.save(Split.inEffect("actions", 2, "CLOSED", 2, 1, market.nowS * SECOND));
        feed.play("60");
        market.save(new Dividend("actions", 3, "CLOSED", Desk.price("1"), market.nowS * SECOND));
        feed.play("60");

        assertThat(market.desk.listing("CLOSED").mark()).isEqualTo(Desk.price("34.5"));
        assertThat(holders)
                .allSatisfy(holder -> assertThat(feed.staleness(holder)).containsExactly(OLD_PRICE));
        for (String stock : List.of("HAND", "CLOSED")) {
            market.save(new Tick(stock, Desk.price("36"), ++market.nowS * SECOND).goodUntil(Long.MAX_VALUE));
        }
        assertThat(holders)
                .allSatisfy(holder -> assertThat(feed.staleness(holder)).isEmpty());
    }

    @Test
    void anOpeningPriceKeepsItsDateThroughAChangeOfFeed() {
        String holder = market.open("rules", "X=10");
        feed.play("864000");
        market.define("X feed=manual");
        feed.play("1");
        assertThat(feed.staleness(holder)).containsExactly(OLD_PRICE);

        market.define("X price=501 good_until=" + (market.nowS + 60));
        assertThat(feed.staleness(holder)).isEmpty();
    }

    @Test
    void anOpeningPriceThatVersionFourDidNotDateIsOld() {
        PortfolioDesk old = new PortfolioDesk(Version.V4, "2027-02-19", "X kind=stock price=500");
        String holder = old.open("rules", "X=10");
        old.desk.rig.apply(new Activation(Version.V5));
        old.define("X feed=manual");
        assertThat(new FeedDesk(old).staleness(holder)).containsExactly(OLD_PRICE);
    }

    @Test
    void anOverrideThatIsSentAgainAfterASplitIsARepeat() {
        market.save(new PriceOverride("HAND", Desk.price("60"), "kim", "halted", ++market.nowS * SECOND));
        market.save(Split.inEffect("actions", 1, "HAND", 2, 1, ++market.nowS * SECOND));

        assertThat(market.desk.send(
                        new PriceOverride("HAND", Desk.price("60"), "kim", "halted", ++market.nowS * SECOND)))
                .isEqualTo(Outcome.DUPLICATE);
        assertThat(market.desk.listing("HAND").mark()).isEqualTo(Desk.price("30"));
    }

    @Test
    void anOverrideGrowsOldOnALiveFeedToo() {
        String holder = market.open("rules", "X=10");
        feed.play("X=500");
        market.save(new PriceOverride("X", Desk.price("490"), "kim", "halted", market.nowS * SECOND)
                .goodUntil((market.nowS + 345_600) * SECOND));
        feed.play("259200; X=501");
        assertThat(feed.staleness(holder)).isEmpty();

        feed.play("172800; X=502");
        assertThat(feed.staleness(holder)).containsExactly(OLD_PRICE);
        market.save(new PriceRelease("X", "kim", "it trades again"));
        assertThat(feed.staleness(holder)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"X, 500, 450", "HAND, 70, 60"})
    void aPriceWithNoTimeGivesWayToItsFeedsEarlierTick(String instrument, String close, String traded) {
        String holder = market.open("rules", instrument + "=10");
        market.save(new Tick(instrument, Desk.price(close), market.nowS * SECOND, true));
        var _ = market.desk.send(Rows.terms(instrument + " feed=main"));

        feed.epoch(instrument + "=" + traded, market.nowS - 600);
        assertThat(feed.staleness(holder)).containsExactly(NEVER_PRICED);

        feed.epoch(instrument + "=" + traded, market.nowS - 600);
        assertThat(feed.staleness(holder)).isEmpty();
        assertThat(market.desk.listing(instrument).mark()).isEqualTo(Desk.price(traded));
    }
}
