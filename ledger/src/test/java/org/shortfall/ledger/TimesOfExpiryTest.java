package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Decimals.ONE;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.ledger.backoffice.payouts.UsOptionHours;
import org.shortfall.model.Expiry;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** A holds a future whose expiry date is day 10. */
class TimesOfExpiryTest {
    private static final long DAY_10 = 10 * 86_400;
    private static final long HOUR = 3_600;

    private static Desk desk(Version version, String currency) {
        Desk desk = new Desk(
                version,
                currency("JPY", 1),
                terms("F kind=future price=100 multiplier=1 contract_margin=5 expiry=1970-01-11 currency=" + currency),
                account("A", 0),
                new OpeningPosition("A", "", "F", Quantity.of(1), 100 * ONE));
        desk.clock(DAY_10 - 10 * HOUR);
        return desk;
    }

    @ParameterizedTest
    @CsvSource({"JPY, false", "JPY, true", "USD, false"})
    void aContractIsFlaggedFromItsStatedTime(String currency, boolean restarts) {
        Desk desk = desk(Version.CURRENT, currency);
        expireAt(desk, DAY_10 + HOUR);
        desk.clock(DAY_10 + HOUR - 1);
        assertThat(unsettled(desk)).isEmpty();

        if (restarts) {
            desk.restart();
        }
        desk.clock(DAY_10 + HOUR);
        assertThat(unsettled(desk)).containsExactly("it expired at 1970-01-11T01:00:00Z");

        desk.send(new Expiry("F", 100 * ONE));
        assertThat(unsettled(desk)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"JPY", "USD"})
    void aFutureWithNoTimeIsFlaggedOnItsLastDayUntilItStatesOne(String currency) {
        Desk desk = desk(Version.CURRENT, currency);
        assertThat(unsettled(desk)).isEmpty();

        desk.clock(DAY_10);
        assertThat(unsettled(desk)).singleElement().asString().contains("state its expires_at");

        expireAt(desk, DAY_10 + 5 * HOUR);
        assertThat(unsettled(desk)).isEmpty();
    }

    @Test
    void inVersion7AnOptionOnAStockInUsdLastsItsWholeDay() {
        Desk desk = new Desk(
                Version.V7,
                terms("X kind=stock price=100"),
                terms("C kind=call underlying=X strike=110 price=1 expiry=1970-01-11"),
                account("A", 0),
                new OpeningPosition("A", "", "C", 1));
        desk.clock(DAY_10 + 29 * HOUR);

        assertThat(unsettled(desk)).isEmpty();
        desk.rig.apply(new Activation(Version.CURRENT));
        assertThat(unsettled(desk)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "stock, 2027-03-12, , 21:15",
        "stock, 2027-03-15, , 20:15",
        "stock, 2027-11-05, , 20:15",
        "stock, 2027-11-08, , 21:15",
        "stock, 2027-11-26, , 18:15",
        "stock, 2026-12-24, , 18:15",
        "stock, 2028-07-03, , 17:15",
        "index, 2027-03-19, settles=pm, 20:15",
        "index, 2027-03-19, settles=am, 13:30",
        "stock, 2027-03-19, expires_at=1805497200, 23:00"
    })
    void aUsOptionExpiresAtItsUsualTimeUnlessItStatesAnother(String kind, LocalDate date, String extra, String utc) {
        String name =
                kind.equals("stock") ? "PUT" : "X" + date.format(DateTimeFormatter.ofPattern("yyMMdd")) + "P00095000";
        long expiryS = Instant.parse(date + "T" + utc + ":00Z").getEpochSecond();
        for (boolean restarts : List.of(false, true)) {
            PortfolioDesk market = new PortfolioDesk(
                    Version.CURRENT,
                    date.minusDays(3).toString(),
                    "X price=97 kind=" + kind,
                    "%s kind=put underlying=X strike=95 price=1 expiry=%s %s"
                            .formatted(name, date, Objects.toString(extra, ""))
                            .strip());
            String holder = market.open("rules", name + "=1");
            FeedDesk feed = new FeedDesk(market, restarts);
            market.nowS = expiryS - 86_400;
            feed.play("0; 86399");
            assertThat(feed.doubts(holder)).isEmpty();

            feed.play("1");
            assertThat(feed.doubts(holder)).containsExactly(Reason.Cause.UNSETTLED_EXPIRY);
        }
    }

    @Test
    void theUsRuleForDaylightSavingTimeAgreesWithTheTimeZoneDatabase() {
        ZoneId newYork = ZoneId.of("America/New_York");
        assertThat(LocalDate.of(2007, 1, 1).datesUntil(LocalDate.of(2026, 1, 1)))
                .allMatch(date -> Times.toInstant(UsOptionHours.expiryNs(date, true))
                        .equals(date.atTime(9, 30).atZone(newYork).toInstant()));
    }

    @ParameterizedTest
    @CsvSource({"V5, JPY", "V6, USD"})
    void theUpgradeFlagsOneThatAnEarlierVersionTookForLive(Version version, String currency) {
        Desk desk = desk(version, currency);
        desk.clock(DAY_10 + 20 * HOUR);
        assertThat(unsettled(desk)).isEmpty();

        desk.rig.apply(new Activation(Version.CURRENT));
        assertThat(unsettled(desk)).hasSize(1);
    }

    @Test
    void inVersion7AFutureInUsdIsLiveWhileItTicks() {
        Desk desk = desk(Version.V7, "USD");
        desk.tick("F", "100", DAY_10 + HOUR);
        desk.clock(DAY_10 + HOUR + 1_799);
        assertThat(unsettled(desk)).isEmpty();

        desk.restart();
        desk.clock(DAY_10 + HOUR + 1_800);
        assertThat(unsettled(desk)).hasSize(1);

        desk.tick("F", "100", DAY_10 + HOUR + 1_810);
        desk.clock(DAY_10 + HOUR + 1_860);
        assertThat(unsettled(desk)).isEmpty();
    }

    @Test
    void anAsianFutureInUsdIsFlaggedAsSoonAsItHasExpired() {
        Desk desk = desk(Version.CURRENT, "USD");
        desk.tick("F", "100", DAY_10 + HOUR);
        desk.clock(DAY_10 + HOUR + 600);

        assertThat(unsettled(desk)).hasSize(1);
    }

    private static void expireAt(Desk desk, long timeS) {
        assertThat(desk.send(InstrumentChange.ofRisk("F", RiskTerms.ofContract(null, timeS * Times.NS_PER_S, null))))
                .isEqualTo(Outcome.SAVED);
    }

    private static List<String> unsettled(Desk desk) {
        return desk.rig.margin("A").reasons().stream()
                .filter(reason -> reason.cause() == Reason.Cause.UNSETTLED_EXPIRY)
                .map(Reason::detail)
                .toList();
    }
}
