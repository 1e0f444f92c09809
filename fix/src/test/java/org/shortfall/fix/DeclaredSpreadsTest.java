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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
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
            summaries, Sn,     true
            summaries, nS,     true
            both,      12SQ,   true
            both,      12SuvQ, true
            by time,   12SuvQ, false
            both,      S12,    false
            both,      1S2S1,  false
            both,      12ST34, false
            both,      Suv,    true
            both,      uvS,    true
            both,      Sn2,    true
            by time,   Suv,    false
            by time,   uvS,    false
            both,      F123,   false
            both,      S,      true
            both,      S11,    true
            both,      x1S,    true
            both,      S1x,    true
            by time,   Su,     true
            both,      12ST3,  true
            both,      F12,    true
            by time,   Sux,    true
            by time,   xuS,    true
            by time,   Sxuv,   false
            both,      Spq,    true
            both,      pqS,    true
            both,      Sp2,    true
            both,      Spq2,   false
            both,      Rpq,    true
            both,      R12,    false
            by time,   uvR,    false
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
    void anOutrightTradeInAMissingLegsInstrumentDoesNotHideIt() {
        aLegThatComesTwiceOrNeverFlagsItsAccount("both", "Suw", true);
    }

    @Test
    @ExpectedToFail(
            value = "With no key, any fill of a leg's instrument and time may be that leg",
            withExceptions = AssertionError.class)
    void norAtAVenueThatTiesLegsOnlyByTime() {
        aLegThatComesTwiceOrNeverFlagsItsAccount("by time", "Suw", true);
    }

    @ParameterizedTest
    @CsvSource({"527=K, false", "527=L, true", "37=K, true"})
    void aSessionMayNameTheTagThatTiesThem(String ofSecondLeg, boolean isFlagged) {
        declare("by tag 527");
        bookOne(fieldsOf('u') + "|527=K|442=2|12=1");
        bookOne("17=2|55=OAK|54=2|31=51|442=2|12=1|" + ofSecondLeg);
        bookOne(fieldsOf('S') + "|527=K|15=USD|118=8");
        time.pass(VenueRun.PROMISED);
        assertThat(shard.margin(ACCOUNT).incomplete()).isEqualTo(isFlagged);
    }

    @Test
    void oneLegsSecondCorrectionDoesNotStandForAnothers() {
        declare("both");
        book("S12");
        bookOne(amending("G", "S") + "|32=5|" + SUMMARY);
        bookOne(amending("G", "1") + "|32=6");
        bookOne(amending("G", "G1") + "|32=5");
        assertThat(shard.margin(ACCOUNT).incomplete()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "31=-1, true",
        "31=-2, true",
        "31=1, false",
        "31=0|55=OTHER, false",
        "31=0|54=2, false",
        "31=0|54=C, false",
        "31=0|55=[N/A]|54=B, true"
    })
    void aBustMustRepeatItsSummaryOrACorrectionOfIt(String fields, boolean fits) {
        declare("summaries");
        bookOne(fieldsOf('S').replace("31=0", "31=-1"));
        bookOne(amending("G", "S") + "|" + SUMMARY.replace("31=0", "31=-2").replace("637=51", "637=52"));
        bookOne(amending("H", "S") + "|442=3|" + (fields.contains("55=") ? "" : "55=PAIR|") + fields);
        assertThat(shard.figures(ACCOUNT).keySet()).hasSize(fits ? 0 : 3);
        assertThat(shard.margin(ACCOUNT).incomplete()).isEqualTo(!fits);
    }

    @ParameterizedTest
    @CsvSource({
        "-1, 2, 51, false",
        "1, 2, 51, false",
        "101, 1, 51, false",
        "50.5, 1, 51, false",
        "1, 2, 53, true",
        "1, 2, 51.1, true",
        "50.5, 1, 53, true"
    })
    void legsMustAddUpToTheirSummarysPriceOrAverageIt(String net, int side, String price, boolean isFlagged) {
        declare("summaries");
        bookOne(fieldsOf('S')
                .replace("31=0", "31=" + net)
                .replace("624=2", "624=" + side)
                .replace("637=51", "637=" + price));
        assertThat(shard.figures(ACCOUNT)).containsEntry("ELM", 10L);
        assertThat(shard.margin(ACCOUNT).incomplete()).isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            600=RBH7|624=1|623=1|637=2.5|600=CLH7|624=2|623=1|637=70,                    35,  SAVED
            600=RBH7|624=1|623=1|637=2.5001|600=CLH7|624=2|623=1|637=70,                 35,  SAVED
            600=RBH7|624=1|623=1|637=2.5|600=CLH7|624=2|623=1|637=70,                    36,  REJECTED
            600=ELM|624=1|623=100|637=50|600=ELM   270319C00050000|624=2|623=1|637=2,    48,  SAVED
            600=ELM|624=1|623=45|637=50|600=ELM   270319C00050000|624=2|623=1|637=2,     2,   SAVED
            600=ELM|624=1|623=100|637=50|600=ELM   270319C00050000|624=2|623=1|637=2,    47,  REJECTED
            """)
    void thePriceMayWeighLegsByTheirMultipliersOrLeaveAHedgeOut(String legs, String net, Result result) {
        shard.save(Instrument.future("RBH7", 2 * Decimals.ONE, 42_000, Decimals.ONE));
        shard.save(Instrument.future("CLH7", 70 * Decimals.ONE, 1000, Decimals.ONE));
        declare("summaries");
        assertThat(bookOne("17=S|55=PAIR|442=3|31=" + net + "|555=2|" + legs)).isEqualTo(result);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            31=0|118=8|555=2|600=ELM|624=1|623=1|637=50|600=OAK|624=2|623=1|637=51,   false
            31=0|118=3|555=2|600=ELM|624=1|623=1|637=50|600=OAK|624=2|623=1|637=51,   true
            31=-1|118=8|555=2|600=ELM|624=1|623=1|600=OAK|624=2|623=1,                false
            31=-1|118=998|555=2|600=ELM|624=1|623=1|600=OAK|624=2|623=1,              true
            31=-1|118=8,                                                              false
            31=-1|118=3,                                                              true
            """)
    void aSummaryWhoseLegsComeApartMustExplainItsNetMoney(String fields, boolean isFlagged) {
        declare("both");
        bookOne(fieldsOf('1') + "|442=2");
        bookOne(fieldsOf('2') + "|442=2");
        bookOne("17=S|55=PAIR|442=3|15=USD|12=2|" + fields);
        time.pass(VenueRun.PROMISED);
        assertThat(shard.figures(ACCOUNT)).containsEntry(LedgerShard.CASH, 8L);
        assertThat(shard.margin(ACCOUNT).incomplete()).isEqualTo(isFlagged);
    }

    @Test
    void aCorrectedSummaryAwaitsACorrectionOfEachLegWhoseQuantityItChanges() {
        declare("both");
        book("S12");
        bookOne(amending("G", "S") + "|32=5|" + SUMMARY);
        bookOne(amending("G", "1") + "|32=5");
        assertThat(shard.margin(ACCOUNT).incomplete()).isTrue();
        bookOne(amending("G", "2") + "|32=5|55=OAK|54=2|31=51");
        assertThat(shard.margin(ACCOUNT).reasons()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            32=0|555=2|600=ELM|1418=4|637=50|600=OAK|1418=8|637=51,    false
            32=0|555=2|600=ELM|1418=10|637=50|600=OAK|1418=20|637=52,  false
            32=0|555=2|600=ELM|1418=10|637=50|600=OAK|1418=20|637=51,  true
            32=|555=2|600=ELM|1418=4|600=OAK|1418=8,                   false
            32=10|555=2|600=ELM|1418=10|600=OAK|1418=8,                false
            32=4|555=2|600=ELM|1418=10|600=OAK|1418=20,                false
            32=|555=2|600=OAK|1418=20|600=ELM|1418=10,                 true
            32=4|555=2|600=ELM|687=10|637=50|600=OAK|687=20|637=51,    false
            32=4|555=2|600=ELM|1418=10|637=50|600=OAK|1418=20|637=51,  false
            32=10|555=2|600=ELM|687=10|637=50|600=OAK|687=20|637=51,   true
            32=4|555=2|600=ELM|623=1|637=50|600=OAK|623=2|637=51,      false
            32=4|555=2|600=ELM|623=1|1418=10|637=50|600=OAK|623=2|1418=20|637=51, false
            32=10|555=1|600=OAK,                                       false
            32=0|555=1|600=OAK|1418=20|637=51,                         false
            32=20,                                                     false
            32=10,                                                     true
            """)
    void aBustUndoesASpreadOnlyIfEachFigureThatItStatesFits(String fields, boolean fits) {
        declare("summaries");
        bookOne(fieldsOf('S').replace("624=2|623=1", "624=2|623=2"));
        bookOne(amending("H", "S") + "|55=PAIR|442=3|" + (fields.startsWith("31=") ? "" : "31=0|") + fields);
        assertThat(shard.figures(ACCOUNT).keySet()).hasSize(fits ? 0 : 3);
        assertThat(shard.margin(ACCOUNT).incomplete()).isEqualTo(!fits);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            600=CL|600=CLH7,                  true
            600=[N/A]|600=CLH7,               true
            600=CL|1418=20|600=CL|1418=10,    true
            600=CL|637=71|600=CL|637=70,      true
            600=CL|1418=20|600=CL|1418=20,    false
            600=CL|1418=10|600=CLH7|1418=20,  false
            600=CLH7|600=CLH7,                false
            """)
    void aBustMayListLegsThatShareARootInAnotherOrder(String legs, boolean fits) {
        shard.save(Instrument.future("CLH7", 70 * Decimals.ONE, 1000, Decimals.ONE));
        shard.save(Instrument.future("CLM7", 71 * Decimals.ONE, 1000, Decimals.ONE));
        declare("summaries");
        assertThat(bookOne("17=S|55=PAIR|442=3|31=72|555=2|600=CLH7|624=2|623=1|637=70|600=CLM7|624=1|623=2|637=71"))
                .isEqualTo(Result.SAVED);
        bookOne(amending("H", "S") + "|55=PAIR|442=3|31=0|32=0|555=2|" + legs);
        assertThat(shard.figures(ACCOUNT).isEmpty()).isEqualTo(fits);
        assertThat(shard.margin(ACCOUNT).incomplete()).isEqualTo(!fits);
    }

    @Test
    void aBustWithAnotherNetPriceUndoesNothing() {
        aBustUndoesASpreadOnlyIfEachFigureThatItStatesFits("31=9.99", false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"687=10", "687=10|1418=0"})
    void aSpreadThatIsCorrectedToNothingDoesNotTakeItsOrdersQuantity(String sizes) {
        declare("summaries");
        book("S");
        bookOne(amending("G", "S") + "|32=0|" + SUMMARY.replace("623=1", sizes));
        assertThat(shard.margin(ACCOUNT).incomplete()).isTrue();
    }

    @Test
    void anAmendedSummaryAwaitsABustOfEachOfItsLegs() {
        declare("both");
        book("F123");
        bookOne(amending("H", "F") + "|55=PAIR|442=3|31=0");
        bookOne(amending("H", "1"));
        bookOne(amending("H", "2") + "|55=OAK|54=2|31=51");
        assertThat(shard.margin(ACCOUNT).incomplete()).isTrue();
        bookOne(amending("H", "3") + "|31=52");
        assertThat(shard.margin(ACCOUNT).reasons()).isEmpty();
    }

    @Test
    void aBustInAnotherInstrumentIsNotOneOfThose() {
        declare("both");
        book("S12x");
        bookOne(amending("H", "x") + "|32=7");
        bookOne(amending("H", "S") + "|" + SUMMARY);
        bookOne(amending("H", "1"));
        assertThat(shard.margin(ACCOUNT).incomplete()).isTrue();
        bookOne(amending("H", "2") + "|55=OAK|54=2|31=51");
        assertThat(shard.margin(ACCOUNT).reasons()).isEmpty();
    }

    @Test
    void norIsThatOfAnotherOrderInALegsInstrument() {
        declare("both");
        book("S12x");
        bookOne(amending("H", "S") + "|" + SUMMARY);
        bookOne(amending("H", "x") + "|32=7");
        bookOne(amending("H", "2") + "|55=OAK|54=2|31=51");
        assertThat(shard.margin(ACCOUNT).incomplete()).isTrue();
    }

    @Test
    void aCorrectedSummaryAwaitsACorrectionOfEachLegWhosePriceItChanges() {
        declare("both");
        book("S12");
        bookOne(amending("G", "S") + "|" + SUMMARY.replace("637=50", "637=52").replace("637=51", "637=53"));
        bookOne(amending("G", "1") + "|31=52");
        assertThat(shard.margin(ACCOUNT).incomplete()).isTrue();
        bookOne(amending("G", "2") + "|55=OAK|54=2|31=53");
        assertThat(shard.margin(ACCOUNT).reasons()).isEmpty();
    }

    @Test
    void aSpreadsBustMayNameItsCorrection() {
        declare("summaries");
        book("S");
        bookOne(amending("G", "S") + "|32=5|" + SUMMARY);
        assertThat(bookOne(amending("H", "GS") + "|" + SUMMARY)).isEqualTo(Result.SAVED);
        assertThat(shard.figures(ACCOUNT)).isEmpty();
    }

    private String amending(String type, String named) {
        return "17=%s%s|150=%s|19=%s|60=%s"
                .formatted(type, named, type, named, ModelTrades.TIME.format(made.plusMillis(named.length())));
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
        FixSession both = VenueRun.SESSION.withReports("both", null);
        FixSession session = switch (spreads) {
            case "by time" -> both.withSpreadTag(FixSession.TIED_BY_TIME);
            case "by tag 527" -> both.withSpreadTag(527);
            default -> VenueRun.SESSION.withReports(spreads, null);
        };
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
                    case 'R' -> "|" + SUMMARY.replace("OAK", "ELM");
                    case 'Q' -> "|37=Q|" + SUMMARY;
                    case 'n' -> "|37=";
                    // The first leg in two parts.
                    case 'p' -> "|32=4";
                    case 'q' -> "|32=6";
                    case 'w' -> "|37=W|55=OAK|31=51";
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
