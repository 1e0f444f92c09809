package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Reason.Cause.UNQUOTED_OPTION;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Split;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/** An option's charge follows from the marks at the tag, and is doubted if its own mark is from another market. */
class OptionsAtTheMarksTest {
    private static final String PUT = "P kind=put underlying=X strike=80 expiry=2027-04-20 price=";

    private PortfolioDesk market = new PortfolioDesk("X kind=stock price=100", PUT + "0.00092284");
    private final FeedDesk feed = new FeedDesk(market);
    private final String seller = market.open("portfolio", "P=-1000");

    @ParameterizedTest
    @CsvSource({
        "put, 80, 100, 0.10, 99.86, 0.1029",
        "call, 70, 80, 10, 79.89, 10",
        "put, 80, 100, 0.10, 100, 0.08",
        "put, 5, 5, 0.20, 4.98, 0.20"
    })
    void theSameMarksGiveTheSameChargeWhateverCameBefore(
            String kind, String strike, String stock, String option, String newStock, String newOption) {
        String terms = "P kind=%s underlying=X strike=%s expiry=2027-04-20 price=".formatted(kind, strike);
        PortfolioDesk fresh = new PortfolioDesk("X kind=stock price=" + newStock, terms + newOption);
        market = new PortfolioDesk("X kind=stock price=" + stock, terms + option);
        String holder = market.open("portfolio", "X=100000 P=-1000");
        Marks marks = new Marks.Builder(2)
                .add(0, Desk.price(newStock), market.nowS * SECOND)
                .add(1, Desk.price(newOption), market.nowS * SECOND)
                .build();

        market.desk.rig.apply(Epoch.of(market.nowS * SECOND, marks));

        double right = fresh.requirement("portfolio", "X=100000 P=-1000");
        assertThat(market.requirement(holder)).isEqualTo(right);
        market.desk.restart();
        assertThat(market.requirement(holder)).isEqualTo(right);
    }

    @ParameterizedTest
    @CsvSource({
        "X=90, false",
        "X=90; 1, true",
        "X=98; X=96; X=94; X=92; 1, true",
        "X=96; 3600, false",
        "X=110; 3600, false",
        "X=90; 1; P=0.10165785, false",
        "X=90; 1; P=0.00092284, false",
        "X=90 P=0.10165785; 1, false",
        "X=90; 1; X=99, false",
        "X=96; P=0.00092284; X=92; 1, false",
        "X=90; 1; X=90.5; 3600, true"
    })
    void aSellerIsFlaggedWhileTheOptionMissesALargeMoveThatMatters(String steps, boolean isFlagged) {
        String buyer = market.open("portfolio", "P=1000");
        String byRules = market.open("rules", "P=-1000");
        feed.play("X=100 P=0.00092284; " + steps);

        assertThat(feed.doubts(seller)).isEqualTo(isFlagged ? List.of(UNQUOTED_OPTION) : List.of());
        assertThat(feed.doubts(buyer)).isEmpty();
        assertThat(feed.doubts(byRules)).isEmpty();
    }

    @Test
    void aSplitKeepsTheDoubtAndAConfirmationEndsIt() {
        feed.play("X=100 P=0.00092284; X=90; 1");
        market.save(Split.inEffect("actions", 1, "X", 2, 1, ++market.nowS * SECOND));
        feed.play("1");
        assertThat(market.margin(seller).reasons())
                .singleElement()
                .satisfies(reason -> assertThat(reason.detail()).contains("underlying at 50"));

        market.save(new PriceConfirmation("P", "kim", "no bid", market.nowS * SECOND));
        feed.play("1");
        assertThat(feed.doubts(seller)).isEmpty();

        feed.play("X=41; 1");
        assertThat(feed.doubts(seller)).containsExactly(UNQUOTED_OPTION);
        market.define("P volatility=0.2");
        assertThat(feed.doubts(seller))
                .as("a volatility that does not give the mark")
                .containsExactly(UNQUOTED_OPTION);
    }

    @Test
    void aReleaseBringsTheOldQuoteBackWithItsDoubt() {
        feed.play("X=100 P=0.00092284; X=90; 1");
        market.save(new PriceOverride("P", Desk.price("0.10"), "kim", "not quoted", market.nowS * SECOND));
        feed.play("X=90.50; 1");
        assertThat(feed.doubts(seller)).isEmpty();

        market.save(new PriceRelease("P", "kim", "end of day"));
        feed.play("1");
        assertThat(feed.doubts(seller)).containsExactly(UNQUOTED_OPTION);
    }

    @Test
    void aQuoteThatComesLateGoesWithThePriceOfItsOwnTime() {
        feed.play("X=90 P=0.10165785; X=100; 1");
        long quotedS = market.nowS;
        feed.play("5; X=100.20; 5; X=100");
        feed.epoch("P=0.00092284", quotedS);
        assertThat(feed.doubts(seller)).isEmpty();

        feed.play("X=90; 1");
        assertThat(feed.doubts(seller)).containsExactly(UNQUOTED_OPTION);
    }

    @Test
    void anOptionThatIsDefinedAfterAFallMayHaveAQuoteFromBeforeIt() {
        market.define("Y kind=stock price=100");
        long quotedS = market.nowS;
        feed.play("Y=90; 600; Y=90.01");
        market.define("Q kind=put underlying=Y strike=80 expiry=2027-04-20 price=0.00092284");
        String holder = market.open("portfolio", "Q=-1000");
        feed.epoch("Q=0.00092284", quotedS);
        feed.play("1");
        assertThat(feed.doubts(holder)).containsExactly(UNQUOTED_OPTION);
    }

    @ParameterizedTest
    @CsvSource({"0.10, false", "0.001, true"})
    void aQuoteFromJustBeforeAGapsLastTickIsPlacedByItsPrice(String quote, boolean isFlagged) {
        feed.play("X=100 P=0.00092284; 5");
        long nowNs = market.nowS * SECOND;
        market.desk.rig.apply(Epoch.of(
                nowNs,
                new Marks.Builder(2)
                        .add(0, Desk.price("90.01"), nowNs)
                        .add(1, Desk.price(quote), nowNs - 1_000_000)
                        .build()));
        feed.play("1");
        assertThat(feed.doubts(seller)).isEqualTo(isFlagged ? List.of(UNQUOTED_OPTION) : List.of());
    }

    @Test
    void aCloseFromBeforeTheLoadLeavesAnOpeningPriceBehind() {
        market.define("X feed=manual", "P feed=manual");
        market.desk.tick("X", "90", market.nowS - 86_400);
        assertThat(feed.doubts(seller)).containsExactly(UNQUOTED_OPTION);

        market.desk.tick("P", "0.00092284", market.nowS - 2 * 86_400);
        assertThat(feed.doubts(seller)).containsExactly(UNQUOTED_OPTION);
        market.desk.tick("P", "0.10165785", market.nowS - 86_400);
        assertThat(feed.doubts(seller)).isEmpty();
    }

    /** Each close has an instrument, a price and how many minutes ago it was. */
    @ParameterizedTest
    @CsvSource({
        "X 100 2880; X 90 1440; P 0.10165785 2880, true",
        "X 90 1440; X 100 2880; P 0.10165785 2880, true",
        "P 0.10165785 2880; X 90 1440, true",
        "X 90 1440; X 90 0; P 0.10165785 1441, false",
        "X 90 1440; X 90 0; P 0.00092284 1441, false",
        "X 90 1440; X 90.1 0; P 0.00092284 1441, false",
        "X 100 20; X 90 10; P 0.10165785 19, true"
    })
    void closesArePairedByTheirTimesInAnyOrder(String closes, boolean isFlagged) {
        market.define("X feed=manual", "P feed=manual");
        for (String close : ("X 100 4320; P 0.00092284 4320; " + closes).split("; ", -1)) {
            String[] words = close.split(" ", -1);
            market.desk.tick(words[0], words[1], market.nowS - 60 * Long.parseLong(words[2]));
        }
        assertThat(feed.doubts(seller).contains(UNQUOTED_OPTION)).isEqualTo(isFlagged);
    }

    @Test
    void aSplitAloneIsNoMove() {
        feed.play("X=100 P=0.00092284");
        market.save(Split.inEffect("actions", 1, "X", 2, 1, ++market.nowS * SECOND));
        feed.play("X=50; 1");
        assertThat(feed.doubts(seller)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"X=90 P=0.10165785, false", "P=0.10165785 X=90, false", "X=90, true"})
    void filesOfClosesMayComeInEitherOrder(String closes, boolean isFlagged) {
        market.define("X feed=manual", "P feed=manual");
        market.tick("X=100 P=0.00092284");
        market.waitHours(24);
        market.tick(closes);
        assertThat(feed.doubts(seller)).isEqualTo(isFlagged ? List.of(UNQUOTED_OPTION) : List.of());
    }
}
