package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Account;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Rates;

/** Every report meets every definition, once before it and once after. Each report has an account of its own. */
class LateDefinitionTest {
    private static final String NAME = "0700.HK";
    private static final LocalDate MARCH = LocalDate.of(2027, 3, 19);

    private static final List<String> REPORTS = List.of(
            "",
            "167=CS|",
            "167=PS|",
            "460=5|",
            "460=6|",
            "423=1|",
            "167=FUT|63=6|",
            "917=20270601|",
            "854=0|",
            "854=1|",
            "231=1|",
            "454=1|455=OAK|456=4|",
            "167=OPT|",
            "167=OPT|201=0|202=50|541=20270319|",
            "167=OPT|201=1|202=50|541=20270319|",
            "167=OPT|201=1|202=45|541=20270319|",
            "167=OPT|201=1|202=50|541=20270416|",
            "167=OPT|201=1|202=50|200=202703|",
            "167=OPT|201=1|202=50|200=202704|",
            "167=OPT|201=1|202=50|541=20270319|947=EUR|",
            "167=OPT|201=1|202=50|541=20270319|947=USD|311=ELM|",
            "167=OPT|201=1|202=50|541=20270319|311=OAK|",
            "167=OPT|201=1|202=50|541=20270319|200=202703|231=100|311=ELM|12=20|479=USD|118=2500020|381=2500000|",
            "167=OPT|201=1|202=50|541=20270319|200=202703|231=100|311=ELM|12=20|479=USD|118=2500040|381=2500000|",
            "167=OPT|201=1|202=45|541=20270319|200=202703|231=100|311=ELM|12=20|479=USD|118=2500020|381=2500000|",
            "167=FUT|",
            "167=FUT|541=20270319|",
            "167=FUT|541=20271119|",
            "167=FUT|200=202703|",
            "167=FUT|200=202712|",
            "167=FUT|854=0|231=1000|",
            "167=FUT|854=1|231=1000|",
            "167=TNOTE|541=20270319|",
            "167=TNOTE|541=20350319|",
            "167=TNOTE|200=202703|",
            "167=TNOTE|200=203503|",
            "541=20350319|",
            "118=25000|",
            "118=25020|",
            "12=20|118=25020|",
            "12=20|479=USD|118=25040|",
            "12=20|118=20|",
            "118=2500000|",
            "118=2500020|",
            "167=TNOTE|159=20|118=25020.04|",
            "167=TNOTE|118=25020|",
            "167=CS|120=USD|119=25020|",
            "12=20|119=25000|",
            "381=25020|",
            "381=26000|",
            "381=2500000|",
            "381=2600000|",
            "167=OPT|201=1|202=50|541=20270319|15=USD|12=7|381=2500000|118=2500007|");

    static Stream<Arguments> definitions() {
        return Stream.of(
                        Instrument.stock(NAME, 5 * ONE),
                        Instrument.option(NAME, Kind.CALL, 5 * ONE, "ELM", 50 * ONE)
                                .withExpiry(MARCH),
                        Instrument.option(NAME, Kind.PUT, 5 * ONE, "OAK", 50 * ONE)
                                .withExpiry(MARCH),
                        Instrument.future(NAME, 5 * ONE, 1000, 5000 * ONE).withExpiry(MARCH),
                        new Instrument(
                                        NAME,
                                        Kind.BOND,
                                        5 * ONE,
                                        1,
                                        null,
                                        0,
                                        null,
                                        0,
                                        Rates.DEFAULT,
                                        Instrument.ALWAYS_LIQUID,
                                        "USD",
                                        "manual")
                                .withExpiry(MARCH))
                .flatMap(defined ->
                        Stream.of(false, true).map(isScaled -> Arguments.of(defined.withFeed("manual"), isScaled)));
    }

    @ParameterizedTest
    @MethodSource("definitions")
    void theSameReportsAreBookedUnflaggedWhicheverComesFirst(Instrument defined, boolean isScaled) {
        Map<String, Map<String, Long>> early = unflagged(defined, isScaled, false);
        assertThat(early.size()).isBetween(isScaled ? 0 : 4, REPORTS.size() - 10);
        assertThat(unflagged(defined, isScaled, true)).containsExactlyInAnyOrderEntriesOf(early);
    }

    /** By report, the figures of the accounts that end with no flag. */
    private static Map<String, Map<String, Long>> unflagged(Instrument defined, boolean isScaled, boolean isLate) {
        Timeline time = new Timeline(1);
        FixSession session = new FixSession(
                "venue",
                "4.4",
                "V",
                null,
                null,
                48,
                null,
                null,
                null,
                null,
                isScaled ? Map.of("OAK", BigDecimal.TEN) : null,
                null);
        try (SimulatedCluster cluster = new SimulatedCluster(time)) {
            cluster.declare(session);
            Runnable define = () -> cluster.shards.forEach(shard -> shard.save(defined));
            if (!isLate) {
                define.run();
            }
            ModelVenue venue = new ModelVenue(time, session, true);
            cluster.logOn(venue, "a1");
            for (int i = 0; i < REPORTS.size(); i++) {
                cluster.shardOf("L" + i).save(new Account("L" + i, Method.RULES, BigDecimal.ZERO));
                String body = "37=O%d|17=E%d|150=F|1=L%d|54=1|32=5000|31=5|60=%s|55=ROOT|48=%s|%s"
                        .formatted(i, i, i, ModelTrades.TIME.format(time.now()), NAME, REPORTS.get(i));
                venue.send(new ModelTrades.Report("8", body), false);
            }
            time.pass(Duration.ofSeconds(3));
            if (isLate) {
                define.run();
            }
            Map<String, Map<String, Long>> figures = new TreeMap<>();
            for (int i = 0; i < REPORTS.size(); i++) {
                LedgerShard shard = cluster.shardOf("L" + i);
                if (!shard.margin("L" + i).incomplete()) {
                    figures.put(REPORTS.get(i), shard.figures("L" + i));
                }
            }
            return figures;
        }
    }
}
