package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;
import org.shortfall.model.Times;

/** A venue that does not report spreads as its session declares. A letter stands for each message. */
class DeclaredSpreadsTest {
    private static final String ACCOUNT = VenueRun.ACCOUNTS.getFirst();
    private static final String SUMMARY =
            "55=PAIR|442=3|31=0|555=2|600=ELM|624=1|623=1|637=50|600=OAK|624=2|623=1|637=51";

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private final LedgerShard shard = cluster.shardOf(ACCOUNT);
    private final Instant made = time.now();
    private Booker booker;

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            summaries, SS,     false
            summaries, xSx,    false
            summaries, 1S,     true
            summaries, S2,     true
            summaries, S3,     true
            summaries, uS,     true
            summaries, Sv,     true
            both,      S12,    false
            both,      1S2S1,  false
            both,      12ST34, false
            both,      Suv,    false
            both,      uvS,    false
            both,      F123,   false
            both,      S,      true
            both,      S11,    true
            both,      x1S,    true
            both,      S1x,    true
            both,      Su,     true
            both,      12ST3,  true
            both,      F12,    true
            """)
    void aLegThatComesTwiceOrNeverFlagsItsAccount(String spreads, String messages, boolean isFlagged) {
        declare(spreads);
        book(messages);
        time.pass(VenueRun.PROMISED);
        assertThat(shard.margin(ACCOUNT).incomplete())
                .as("%s", shard.margin(ACCOUNT).reasons())
                .isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLegHasAMomentToComeAndEndsTheFlagWhenItDoes(boolean isInFile) {
        declare("both");
        time.pass(Duration.ofMinutes(1));
        book("S1");
        time.pass(Duration.ofSeconds(2));
        assertThat(shard.margin(ACCOUNT).reasons()).isEmpty();
        time.pass(Duration.ofSeconds(3));
        assertThat(shard.margin(ACCOUNT).reasons()).hasSize(1);
        if (isInFile) {
            ExecutionId id =
                    new ExecutionId("venue", LocalDate.ofInstant(made, ZoneOffset.UTC), "2", ACCOUNT, Side.SELL);
            shard.save(new Execution(id, "", "OAK", 10, 51 * Decimals.ONE, Times.toNs(made)));
        } else {
            book("2");
        }
        assertThat(shard.margin(ACCOUNT).reasons()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3, REJECTED", "0, REJECTED", "-51, SAVED"})
    void aLegCostsNothingOnlyIfTheNetPriceBearsThatOut(String net, Result result) {
        declare("summaries");
        assertThat(bookOne(fieldsOf('S').replace("637=50", "637=0").replace("31=0", "31=" + net)))
                .isEqualTo(result);
    }

    @Test
    void aSummaryFromBeforeTheDeclarationMayBeSentAgain() {
        FixSession session = start("both");
        book("S12");
        cluster.declare(session);
        book("S12");
        time.pass(VenueRun.PROMISED);
        assertThat(shard.margin(ACCOUNT).reasons()).isEmpty();
    }

    private void declare(String spreads) {
        cluster.declare(start(spreads));
    }

    private FixSession start(String spreads) {
        FixSession session = VenueRun.SESSION.withReports(spreads, null);
        SimulatedNode node = cluster.start("a1", session, new SimulatedNode.Disk(session));
        booker = new Booker(session, node.client(), new ClusterDirectory(node.client(), 1));
        return session;
    }

    private void book(String messages) {
        messages.chars().forEach(letter -> bookOne(fieldsOf(letter)));
    }

    private Result bookOne(String fields) {
        String usual = "35=8|37=O|150=F|55=ELM|54=1|32=10|31=50|1=" + ACCOUNT + "|60=" + ModelTrades.TIME.format(made);
        return booker.book(List.of(Texts.message(usual, fields)))
                .join()
                .getFirst()
                .result();
    }

    private static String fieldsOf(int letter) {
        return "17=" + Character.toString(letter)
                + switch (letter) {
                    case 'S', 'T' -> "|" + SUMMARY;
                    case 'F' -> "|" + SUMMARY.replace("555=2", "555=3") + "|600=ELM|624=1|623=1|637=52";
                    // Legs under the summary's order, then under others, and an outright fill.
                    case '1' -> "";
                    case '2', '4' -> "|55=OAK|54=2|31=51";
                    case '3' -> "|31=52";
                    case 'u' -> "|37=U";
                    case 'v' -> "|37=V|55=OAK|54=2|31=51";
                    default -> "|37=X|32=7";
                };
    }
}
