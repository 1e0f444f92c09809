package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.Version;

/** Reports with nothing wrong in them, which should leave their account with no flag. */
class SoundReportsTest {
    private static final String ACCOUNT = VenueRun.ACCOUNTS.getFirst();
    private static final String SUMMARY =
            "|55=PAIR|442=3|31=-1|555=2|600=ELM|624=1|623=1|637=50|600=OAK|624=2|623=1|637=51";
    private static final String SECOND_LEG = "|55=OAK|54=2|31=51";

    private final Timeline time = new Timeline(1);
    private final Instant made = time.now();
    private SimulatedCluster cluster;
    private Booker booker;

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aChargedSpreadWhoseCorrectionStatesTheNewCharge() {
        start("summaries");
        book("17=S|12=2" + SUMMARY, correcting("S") + "|32=5|12=1" + SUMMARY);
        assertQuiet();
    }

    @Test
    void aCorrectedPriceWithNetMoneyInAnOrderThatIsChargedByItsTotal() {
        start("legs");
        book("17=1|118=500", "17=T|150=B|39=B|32=0|31=0|14=10|6=50|12=2", correcting("1") + "|31=51|118=510");
        assertQuiet();
    }

    @Test
    void aLegThatIsCorrectedUpToItsSummarysQuantity() {
        start("both");
        book("17=S" + SUMMARY, "17=1|442=2|32=4", "17=2|442=2" + SECOND_LEG, correcting("1"));
        assertQuiet();
    }

    @Test
    void anUnmarkedLegThatIsCorrectedUpToItsSummarysQuantity() {
        start("both");
        book("17=S" + SUMMARY, "17=1|32=4", "17=2" + SECOND_LEG, correcting("1"));
        assertQuiet();
    }

    @Test
    void aChargedSummaryThatIsCorrectedWithBothItsLegs() {
        start("both");
        book(
                "17=S|15=USD|12=2" + SUMMARY,
                "17=1|442=2",
                "17=2|442=2" + SECOND_LEG,
                correcting("S") + "|32=5|15=USD|12=1" + SUMMARY,
                correcting("1") + "|32=5|442=2",
                correcting("2") + "|32=5|442=2" + SECOND_LEG);
        assertQuiet();
    }

    @Test
    void aCorrectedFillBesideAChargedSpread() {
        start("summaries");
        book("17=S|12=2" + SUMMARY, "17=1|37=X|32=7|12=2", correcting("1") + "|37=X|32=3|12=1");
        assertQuiet();
    }

    @Test
    void aCorrectedSpreadWithNetMoneyAndNoCharges() {
        start("summaries");
        book("17=S|118=10" + SUMMARY, correcting("S") + "|32=5|118=5" + SUMMARY);
        assertQuiet();
    }

    @Test
    void aSummaryWhoseNetMoneyIncludesTheChargesOfItsLegs() {
        start("both");
        book("17=1|442=2|12=1|118=501", "17=2|442=2|12=1|118=509" + SECOND_LEG, "17=S|15=USD|118=8" + SUMMARY);
        assertQuiet();
    }

    @Test
    @ExpectedToFail(
            value = "Legs that share no key with their summary can't be tied to it",
            withExceptions = AssertionError.class)
    void andOneWhoseLegsHaveOrdersOfTheirOwn() {
        start("both");
        book("17=1|37=U|442=2|12=1", "17=2|37=V|442=2|12=1" + SECOND_LEG, "17=S|15=USD|118=8" + SUMMARY);
        assertQuiet();
    }

    @Test
    @ExpectedToFail(
            value = "NetMoney has no sign, so the charges are taken to be the least that explain it",
            withExceptions = AssertionError.class)
    void andOneWhoseLegsAreChargedMoreThanItBringsIn() {
        start("both");
        book("17=1|442=2|12=6", "17=2|442=2|12=6" + SECOND_LEG, "17=S|15=USD|118=2" + SUMMARY);
        assertQuiet();
    }

    @Test
    @ExpectedToFail(
            value = "Version 6 did not note which charges were percentages",
            withExceptions = AssertionError.class)
    void aFlatChargeFromBeforeTheUpgradeThatACorrectionOfThePriceLeavesOut() {
        correctAPriceAfterTheUpgrade("12=2");
        assertQuiet();
    }

    @Test
    void butAPercentageFromThenMustBeFlagged() {
        correctAPriceAfterTheUpgrade("12=0.02|13=2");
        assertThat(cluster.shardOf(ACCOUNT).margin(ACCOUNT).incomplete()).isTrue();
    }

    private void correctAPriceAfterTheUpgrade(String charges) {
        start("legs", Version.V6);
        book("17=1|" + charges);
        cluster.shards.forEach(LedgerShard::upgrade);
        book(correcting("1") + "|31=51");
    }

    @Test
    void aBustOfASpreadWhoseRatiosAreNotInLowestTermsAndWhoseQuantityWasNotKept() {
        bustASpreadWhoseQuantityWasNotKept("623=2");
    }

    @Test
    @ExpectedToFail(
            value = "With no ratios, only the summary's own quantity could bear out the bust's",
            withExceptions = AssertionError.class)
    void andOneThatGivesItsLegsOnlyQuantities() {
        bustASpreadWhoseQuantityWasNotKept("1418=20");
    }

    /** Release 6 kept only the legs of ten spreads of two and two. Those are also the legs of twenty of one and one. */
    private void bustASpreadWhoseQuantityWasNotKept(String sizes) {
        start("summaries", Version.V7);
        book(
                "17=S|32=20" + SUMMARY,
                correcting("S").replace("150=G", "150=H")
                        + SUMMARY.replace("31=-1", "31=-2").replace("623=1", sizes));
        assertQuiet();
        assertThat(cluster.shardOf(ACCOUNT).figures(ACCOUNT)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A summary's NetMoney stands until a correction states another",
            withExceptions = AssertionError.class)
    void aSummaryWhoseCorrectionLeavesOutTheNetMoneyThatHadItsLegsCharges() {
        start("both");
        book("17=1|442=2|12=1", "17=2|442=2|12=1" + SECOND_LEG, "17=S|15=USD|118=8" + SUMMARY);
        book(
                correcting("S") + "|32=5" + SUMMARY,
                correcting("1") + "|32=5|442=2|12=0.5",
                correcting("2") + "|32=5|442=2|12=0.5" + SECOND_LEG);
        assertQuiet();
    }

    @Test
    @ExpectedToFail(
            value = "Version 6 compares a summary's NetMoney only with its own charges",
            withExceptions = AssertionError.class)
    void aSummaryWhoseNetMoneyIncludesTheChargesOfItsLegsDuringTheUpgrade() {
        start("both", Version.V6);
        book("17=1|442=2|12=1", "17=2|442=2|12=1" + SECOND_LEG, "17=S|15=USD|118=8" + SUMMARY);
        cluster.shards.forEach(LedgerShard::upgrade);
        assertQuiet();
    }

    @Test
    @ExpectedToFail(value = "Version 6 did not keep a summary's legs", withExceptions = AssertionError.class)
    void aChargedSummaryFromBeforeTheUpgradeThatIsCorrectedWithBothItsLegs() {
        start("both", Version.V6);
        book("17=S|12=2" + SUMMARY, "17=1|442=2", "17=2|442=2" + SECOND_LEG);
        cluster.shards.forEach(LedgerShard::upgrade);
        book(
                correcting("S") + "|32=5|12=1" + SUMMARY,
                correcting("1") + "|32=5|442=2",
                correcting("2") + "|32=5|442=2" + SECOND_LEG);
        assertQuiet();
    }

    @Test
    void aCorrectedSpreadThatIsSentAgainAfterTheUpgrade() {
        String[] reports = {
            "17=S" + SUMMARY,
            "17=1|442=2|12=1|118=501",
            "17=2|442=2" + SECOND_LEG,
            "35=AE|571=R|17=1|442=2|12=1|118=501",
            correcting("S") + "|32=5" + SUMMARY,
            correcting("1") + "|32=5|442=2|118=251",
            correcting("2") + "|32=5|442=2|118=255" + SECOND_LEG
        };
        start("both", Version.V6);
        book(reports);
        assertQuiet();
        cluster.shards.forEach(LedgerShard::upgrade);
        book(reports);
        assertQuiet();
    }

    @Test
    @ExpectedToFail(value = "No field says that a price is a change", withExceptions = AssertionError.class)
    void aSpreadThatIsQuotedAsAChangeFromItsSettlementPrice() {
        start("summaries");
        book("17=S" + SUMMARY.replace("31=-1", "31=0.25"));
        assertQuiet();
    }

    @Test
    @ExpectedToFail(value = "A charge is kept as an amount, without its basis", withExceptions = AssertionError.class)
    void aFlatChargeThatACorrectionOfTheQuantityLeavesOut() {
        start("legs");
        book("17=1|12=2|13=3", correcting("1") + "|32=9");
        assertQuiet();
    }

    @Test
    @ExpectedToFail(value = "The exchange of the two currencies is not booked", withExceptions = AssertionError.class)
    void aFillThatSettlesInAnotherCurrency() {
        start("legs");
        book("17=1|15=USD|120=EUR|155=0.9|156=M|119=450");
        assertQuiet();
    }

    @Test
    @ExpectedToFail(
            value = "Each copy of a drop copy has its own times of sending",
            withExceptions = AssertionError.class)
    void twoCorrectionsThatRepeatTheirTradesTransactTime() {
        start("legs");
        book("17=1", "17=2|150=G|19=1|32=9", "17=3|150=G|19=1|32=8");
        assertQuiet();
    }

    @Test
    @ExpectedToFail(value = "No report says which fills a total covers", withExceptions = AssertionError.class)
    void anOrdersTotalBesideAnotherOrdersChargedFill() {
        start("legs");
        book("17=1", "17=T|150=B|39=B|32=0|31=0|14=10|6=50|12=2", "17=2|37=OTHER|12=5");
        assertQuiet();
    }

    @Test
    @ExpectedToFail(value = "An execution's identity leaves out its instrument", withExceptions = AssertionError.class)
    void twoLegsOnOneSideUnderOneExecId() {
        start("legs");
        book("17=1|442=2", "17=1|442=2|55=OAK");
        assertQuiet();
    }

    @Test
    @ExpectedToFail(value = "Its identity is dropped with its first trade date", withExceptions = AssertionError.class)
    void anEveningsFillThatComesAgainUnderItsOtherDateOnceTheFirstIsDropped() {
        start("legs");
        book("17=1|75=20261220|60=20261220-23:00:00");
        for (int day = 21; day <= 27; day++) {
            book("17=D%1$d|55=OAK|75=202612%1$d|60=202612%1$d-15:00:00".formatted(day));
        }
        book("17=1|75=20261221|60=20261220-23:00:00");
        assertThat(cluster.shardOf(ACCOUNT).figures(ACCOUNT)).containsEntry("ELM", 10L);
        assertQuiet();
    }

    private void start(String spreads) {
        start(spreads, Version.CURRENT);
    }

    private void start(String spreads, Version version) {
        FixSession session = VenueRun.SESSION.withReports(spreads, null);
        cluster = new SimulatedCluster(time, version);
        cluster.declare(session);
        SimulatedNode node = cluster.start("a1", session, new SimulatedNode.Disk(session));
        booker = new Booker(session, node.client(), new ClusterDirectory(node.client(), 1));
    }

    private String correcting(String execId) {
        return "17=C%s|150=G|19=%s|60=%s".formatted(execId, execId, ModelTrades.TIME.format(made.plusMillis(1)));
    }

    private void book(String... reports) {
        String usual = "35=8|37=O|150=F|55=ELM|54=1|32=10|31=50|1=" + ACCOUNT + "|60=" + ModelTrades.TIME.format(made);
        for (String fields : reports) {
            time.pass(Duration.ofMillis(10));
            booker.book(List.of(Texts.message(usual, fields))).join();
        }
    }

    private void assertQuiet() {
        time.pass(VenueRun.PROMISED);
        assertThat(cluster.shardOf(ACCOUNT).margin(ACCOUNT).reasons()).isEmpty();
    }
}
