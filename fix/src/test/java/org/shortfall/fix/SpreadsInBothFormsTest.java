package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.Reason;

/**
 * The amounts of summaries and their legs must agree. S and T are summaries of 10 spreads that bring in 10, with the legs 1 and 2,
 * and 3 and 4. G before a name corrects that report, and H busts it.
 */
class SpreadsInBothFormsTest {
    private static final String ACCOUNT = VenueRun.ACCOUNTS.getFirst();
    private static final FixSession SESSION = VenueRun.SESSION.withReports("both", null);

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private final Instant made = time.now();
    private final Booker booker;
    private int amendments;

    SpreadsInBothFormsTest() {
        cluster.declare(SESSION);
        SimulatedNode node = cluster.start("a1", SESSION, new SimulatedNode.Disk(SESSION));
        booker = new Booker(SESSION, node.client(), new ClusterDirectory(node.client(), 1));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            S|118=8 1|12=1 2|12=1,                                              false
            1|12=1 S|118=8 2|12=1 S|118=8,                                      false
            S|118=8 1|442=|12=1 2|442=|12=1,                                    false
            S|118=5|137=3 1|12=1 2|12=1,                                        false
            S|118=12 1|12=-1 2|12=-1,                                           false
            S|118=8 T|118=6 1|12=1 3|12=2 2|12=1 4|12=2,                        false
            S|118=8 1|12=1 2|12=1 T|118=10 3 4,                                 false
            S|118=8 1|12=1 2|12=1 T|118=6 3|12=2 4|12=2 HS H1 H2,               false
            S|118=8 1|12=1 2|12=1 GS|32=5|118=4 G1|32=5|12=0 G2|32=5|12=1,      false
            S|118=3 1|12=1 2|12=1 GS|118=8 G1|12=1,                             false
            S|118=8 1 2,                                                        true
            S|118=8 1|12=1 2,                                                   true
            S|118=3 1|12=1 2|12=1,                                              true
            S|118=8 1|442=|12=2 2|442=|12=1,                                    true
            S|118=8 1|12=1 2|12=1 T|118=8 3 4,                                  true
            S 1|12=1 2|12=1 T|118=8 3 4,                                        true
            S|118=8 1|12=1 2|12=1 T|118=8 3 4 HS H1 H2,                         true
            S|118=8 1|12=1 2|12=1 S|118=3,                                      true
            S|118=8 1|12=1 2|12=1 GS|118=3 G1|12=1,                             true
            S|118=8 1 2 3|37=X|12=2,                                            true
            GS|118=3 S|118=8 1|12=1 2|12=1 G1|12=1,                             true
            """)
    void netMoneyMayIncludeJustTheChargesOfItsLegs(String reports, boolean isFlagged) {
        check(reports, isFlagged);
    }

    @Test
    void thoseHaveAMomentToComeAndEndTheFlagWhenTheyDo() {
        time.pass(Duration.ofMinutes(1));
        book("S|118=8 1|12=1 2");
        time.pass(Duration.ofSeconds(2));
        assertThat(reasons()).isEmpty();
        time.pass(Duration.ofSeconds(3));
        assertThat(reasons()).hasSize(1);
        book("2|12=1");
        assertThat(reasons()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            S 1|32=4 2 G1,                                      false
            1|32=4 G1 2 S,                                      false
            S 1|32=4 2 G1|32=7 G1,                              false
            S 1|32=4 2 GS G1,                                   false
            S 1|32=4 2 G1|32=9,                                 true
            S 1|32=4 2 G1 G1|32=4,                              true
            S 1|32=4 2 G2|32=16,                                true
            S 1|32=4 2 G1|55=OAK,                               true
            S 1 G1|32=20,                                       true
            S 1|32=4 2 3|37=X G3|32=16,                         true
            S 1 2 T 3|32=4 4 GS|32=20 G1|32=20 G2|32=20,        true
            S 1 2 T 3|32=4 4 G1|32=20 G2|32=20 GS|32=20,        true
            GS|32=20 S 1 2 T 3|32=4 4 G1|32=20 G2|32=20,        true
            """)
    void aCorrectionMayAddWhatALegLacks(String reports, boolean isFlagged) {
        check(reports, isFlagged);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            GS|32=5|12=1 G1|32=5 G2|32=5,                                       false
            G1|32=5 GS|32=5|12=1 G2|32=5,                                       false
            G1|32=5 G2|32=5 GS|32=5|12=1,                                       false
            GS|32=20|12=4 G1|32=20 G2|32=20,                                    false
            GS|32=5 G1|32=5 G2|32=5,                                            true
            G1|32=5 G2|32=5 GS|32=5|137=1,                                      true
            GS|32=5|12=1 G1|32=5 G2|32=6,                                       true
            G1|32=5 G2|32=5,                                                    true
            G1|32=5 G2|32=5 G1|32=7 GS|32=5|12=1,                               true
            GS|32=5|12=1 G1|32=5 G2|32=5 GS G1 G2,                              true
            1|17=O|150=B|39=B|442=|32=0|14=10|6=50|137=3 GS|32=5|12=1 G1|32=5 G2|32=5, true
            """)
    void resizedLegsNeedTheirSummarysChargesAgain(String reports, boolean isFlagged) {
        check("S|12=2 1 2 " + reports, isFlagged);
    }

    private void check(String reports, boolean isFlagged) {
        book(reports);
        time.pass(VenueRun.PROMISED);
        assertThat(!reasons().isEmpty()).as("%s", reasons()).isEqualTo(isFlagged);
    }

    private List<Reason> reasons() {
        return cluster.shardOf(ACCOUNT).margin(ACCOUNT).reasons();
    }

    private void book(String reports) {
        Stream.of(reports.split(" ", -1))
                .forEach(report -> booker.book(List.of(messageOf(report))).join());
    }

    private String messageOf(String report) {
        String[] parts = report.split("\\|", 2);
        char name = parts[0].charAt(parts[0].length() - 1);
        String event = parts[0].length() == 1
                ? "17=%c|150=F|60=%s".formatted(name, ModelTrades.TIME.format(made))
                : "17=A%d|150=%c|19=%c|60=%s"
                        .formatted(
                                ++amendments,
                                report.charAt(0),
                                name,
                                ModelTrades.TIME.format(made.plusMillis(amendments)));
        String figures = switch (name) {
            case '1', '3' -> "442=2|55=ELM|54=1|31=50";
            case '2', '4' -> "442=2|55=OAK|54=2|31=51";
            default -> "442=3|55=PAIR|54=1|31=-1|15=USD";
        };
        String legs = Character.isDigit(name) ? "" : "|555=2|600=ELM|624=1|623=1|637=50|600=OAK|624=2|623=1|637=51";
        String usual = "35=8|37=O|32=10|1=%s|%s|%s".formatted(ACCOUNT, event, figures);
        return Texts.message(usual, (parts.length == 1 ? "32=10" : parts[1]) + legs);
    }
}
