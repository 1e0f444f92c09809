package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;

/** Several markets share one feed and one currency, so only their hours tell them apart. An epoch comes every 150 seconds. */
class DroppedSymbolsTest {
    private static final long STEP_S = 150;

    /** Its clocks change on 14 March, and it has a holiday on the 26th. */
    private static final Predicate<Instant> NEW_YORK = hours("America/New_York", "09:30", "16:00", "2027-03-26");

    /** Its clocks change on 28 March, and it has a holiday on the 29th too. */
    private static final Predicate<Instant> LONDON =
            hours("Europe/London", "08:00", "16:30", "2027-03-26", "2027-03-29");

    private record Symbol(String name, Predicate<Instant> ticksAt) {}

    private final List<Symbol> symbols = new ArrayList<>();
    private final Random random = new Random(1);
    private PortfolioDesk market = new PortfolioDesk();
    private String holder = "";
    private Set<String> dropped = Set.of();

    @Test
    void holidaysAnEarlyCloseAndChangesOfClocksRaiseNoFlag() {
        Predicate<Instant> halfDay = between("2027-03-18T17:00:00Z", "2027-03-19T00:00:00Z");
        list("NY", 8, NEW_YORK.and(halfDay.negate()));
        list("LON", 3, LONDON);
        list(
                "SAME_HOURS",
                6,
                hours("America/New_York", "09:30", "16:00", "2027-03-26", "2027-03-10")
                        .and(halfDay.negate()));
        list(
                "LONG_HOURS",
                1,
                hours("America/New_York", "04:00", "20:00", "2027-03-26").and(halfDay.negate()));
        list("COIN", 5, _ -> true);
        list("FX", 2, hours("UTC", "00:00", "23:59"));
        Predicate<Instant> news = between("2027-03-08T00:00:00Z", "2027-03-12T00:00:00Z");
        list("THIN", 2, NEW_YORK.and(news.or(_ -> random.nextInt(12) == 0)));
        open(Version.CURRENT);

        while (market.nowS < secondsOf("2027-04-07T00:00:00Z")) {
            playUntil(market.nowS + 1_800);
            assertThat(quiet()).as("at %s", Instant.ofEpochSecond(market.nowS)).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "NY0, 2027-03-09T16:02:00Z, 2027-03-09T17:00:00Z",
        "NY0, 2027-03-09T03:00:00Z, 2027-03-09T15:30:00Z",
        "NY0, 2027-03-09T20:30:00Z, 2027-03-10T15:00:00Z",
        "NY0, 2027-03-15T16:00:00Z, 2027-03-15T17:00:00Z",
        "NY0, 2027-03-30T16:00:00Z, 2027-03-30T17:00:00Z",
        "NY0 NY1 NY2, 2027-03-09T16:00:00Z, 2027-03-09T17:00:00Z",
        "LON0, 2027-03-09T09:00:00Z, 2027-03-09T10:00:00Z",
        "LONG_HOURS0, 2027-03-09T16:00:00Z, 2027-03-09T17:00:00Z"
    })
    void aLiquidSymbolIsDoubtedWithinAnHourOfTradingAndUntilItTicks(String names, String droppedAt, String doubtedBy) {
        drop(Version.CURRENT, names, droppedAt);
        playUntil(secondsOf(doubtedBy) - 900);
        market.desk.restart();
        assertThat(quiet()).isEmpty();

        playUntil(secondsOf(doubtedBy));
        assertThat(quiet()).isEqualTo(dropped);
        playUntil(market.nowS + 86_400);
        market.desk.restart();
        assertThat(quiet()).isEqualTo(dropped);

        dropped = Set.of();
        playUntil(market.nowS + STEP_S);
        assertThat(quiet()).isEmpty();
    }

    @Test
    void version7WaitsForDays() {
        drop(Version.V7, "NY0", "2027-03-09T16:00:00Z");
        playUntil(market.nowS + 86_400);

        assertThat(quiet()).isEmpty();
    }

    private void drop(Version version, String names, String time) {
        list("NY", 9, NEW_YORK);
        list("LON", 2, LONDON);
        list("LONG_HOURS", 1, hours("America/New_York", "04:00", "20:00", "2027-03-26"));
        open(version);
        playUntil(secondsOf(time));
        dropped = Set.of(names.split(" ", -1));
    }

    private void list(String prefix, int count, Predicate<Instant> ticksAt) {
        IntStream.range(0, count).forEach(n -> symbols.add(new Symbol(prefix + n, ticksAt)));
    }

    private void open(Version version) {
        market = new PortfolioDesk(
                version,
                "2027-02-28",
                symbols.stream().map(it -> it.name + " kind=stock price=100").toArray(String[]::new));
        holder = market.open("rules", symbols.stream().map(it -> it.name + "=1").collect(Collectors.joining(" ")));
    }

    private void playUntil(long endS) {
        FeedDesk feed = new FeedDesk(market, false);
        while (market.nowS + STEP_S <= endS) {
            market.nowS += STEP_S;
            Instant ticked = Instant.ofEpochSecond(market.nowS - 1);
            feed.epoch(
                    symbols.stream()
                            .filter(it -> it.ticksAt.test(ticked) && !dropped.contains(it.name))
                            .map(it -> it.name + "=100")
                            .collect(Collectors.joining(" ")),
                    ticked.getEpochSecond());
        }
    }

    private Set<String> quiet() {
        return market.margin(holder).reasons().stream()
                .filter(reason -> reason.cause() == Reason.Cause.QUIET_PRICE)
                .map(Reason::instrument)
                .collect(Collectors.toSet());
    }

    private static Predicate<Instant> hours(String zone, String opening, String close, String... holidays) {
        List<LocalDate> closed = Stream.of(holidays).map(LocalDate::parse).toList();
        LocalTime from = LocalTime.parse(opening);
        LocalTime to = LocalTime.parse(close);
        return time -> {
            ZonedDateTime local = time.atZone(ZoneId.of(zone));
            return local.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0
                    && !closed.contains(local.toLocalDate())
                    && !local.toLocalTime().isBefore(from)
                    && local.toLocalTime().isBefore(to);
        };
    }

    private static Predicate<Instant> between(String from, String to) {
        return time -> time.isAfter(Instant.parse(from)) && time.isBefore(Instant.parse(to));
    }

    private static long secondsOf(String time) {
        return Instant.parse(time).getEpochSecond();
    }
}
