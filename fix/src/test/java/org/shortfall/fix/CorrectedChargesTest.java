package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;

/** A correction that leaves charges out keeps those that stand, and flags its account if they may no longer be right. */
class CorrectedChargesTest {
    private static final String ACCOUNT = VenueRun.ACCOUNTS.getFirst();

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);
    private final SimulatedNode node = cluster.start("a1", VenueRun.SESSION, new SimulatedNode.Disk(VenueRun.SESSION));
    private final Booker booker = new Booker(VenueRun.SESSION, node.client(), new ClusterDirectory(node.client(), 1));

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            12=2|137=10,       118=500,             true
            159=10,            118=500,             true
            12=2|137=10,       12=2|119=502,        true
            12=2|137=10,       118=512,             false
            12=2|137=10,       119=500,             false
            12=0,              118=500,             false
            12=2|137=10,       32=1|12=1,           true
            12=2|137=10,       32=1|12=1|137=1,     false
            12=2|137=10,       32=1|118=62,         false
            12=1|13=1,         32=1000,             true
            12=1|13=1,         31=51,               false
            12=0.02|13=2,       31=51|12=0.02|13=2,   false
            12=0.02|13=2,       31=51|118=520,       false
            12=0.02|13=2,       31=51|118=520.2,       true
            12=0.02|13=2,       31=50,               false
            12=0|13=2,         31=51,               false
            31=0|12=0.02|13=2,  31=51,               true
            137=0.02|891=2,     31=51|12=1,          true
            12=2|137=0.02|891=2, 31=51|137=10.2,       false
            159=10,            55=OAK,              true
            157=120|159=10,    157=3,               true
            157=120|159=10,    157=3|159=1,         false
            """)
    void theAccountIsFlaggedIfTheCorrectionOutdatesACharge(String charged, String corrected, boolean isFlagged) {
        book("17=1|" + charged);
        book("17=C|150=G|19=1|" + corrected);
        assertThat(isFlagged()).isEqualTo(isFlagged);
    }

    @Test
    void soItIsIfThePriceChangesUnderAPercentage() {
        theAccountIsFlaggedIfTheCorrectionOutdatesACharge("12=0.02|13=2", "31=51", true);
    }

    @ParameterizedTest
    @CsvSource({"1C", "C1", "2AC", "2CA", "A2C", "0CA", "C01"})
    void whicheverReportStatesThePercentageAndWheneverItComes(String order) {
        String made = "|60=" + ModelTrades.TIME.format(time.now());
        for (int i = 0; i < order.length(); i++) {
            book(
                    switch (order.charAt(i)) {
                        case '0' -> "17=1" + made;
                        case '1' -> "17=1|12=0.02|13=2" + made;
                        case '2' -> "17=1|12=10" + made;
                        case 'A' -> "35=AE|571=R|17=1|12=0.02|13=2" + made;
                        default -> "17=C|150=G|19=1|31=51";
                    });
        }
        assertThat(isFlagged()).isTrue();
        book("17=D|150=G|19=C|31=55|12=0.02|13=2");
        assertThat(cluster.shardOf(ACCOUNT).margin(ACCOUNT).reasons()).isEmpty();
        assertThat(cluster.shardOf(ACCOUNT).figures(ACCOUNT)).containsEntry(LedgerShard.CASH, -561L);
    }

    @ParameterizedTest
    @CsvSource({"12=0.02|13=2, 31=51, true", "12=50, 31=51, false", "12=50, 32=1, true"})
    void aTotalIsOutdatedByACorrectionInItsOwnBatch(String charged, String corrected, boolean isFlagged) {
        book("17=1", "17=T|150=B|39=B|32=0|31=0|14=10|6=50|" + charged, "17=C|150=G|19=1|" + corrected);
        assertThat(isFlagged()).isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @CsvSource({"150=H|32=1", "150=G|32=10", "150=G|32=1|12=1|137=1"})
    void aBustOrAFurtherCorrectionEndsTheFlag(String fields) {
        book("17=1|12=2|137=10");
        book("17=C|150=G|19=1|32=1");
        assertThat(isFlagged()).isTrue();
        book("17=D|19=1|" + fields);
        assertThat(isFlagged()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"32=1, true", "55=OAK, true", "31=51, false"})
    void anOrdersTotalIsOutdatedInTheSameWay(String corrected, boolean isFlagged) {
        book("17=1");
        book("17=T|150=B|39=B|32=0|31=0|14=10|6=50|159=10");
        assertThat(isFlagged()).isFalse();
        book("17=C|150=G|19=1|" + corrected);
        assertThat(isFlagged()).isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @CsvSource({"137=5, false, true", "137=5, true, true", "12=5, false, false", "12=5, true, false"})
    void aCapturesNetMoneyMustCoverItsFillsChargesToo(String charge, boolean comesFirst, boolean isFlagged) {
        String made = "60=" + ModelTrades.TIME.format(time.now());
        List<String> reports = List.of("17=1|12=5|118=505|" + made, "35=AE|571=R|17=1|" + charge + "|118=505|" + made);
        (comesFirst ? reports.reversed() : reports).forEach(this::book);
        assertThat(isFlagged()).isEqualTo(isFlagged);
    }

    private boolean isFlagged() {
        return cluster.shardOf(ACCOUNT).margin(ACCOUNT).incomplete();
    }

    private void book(String... batch) {
        time.pass(Duration.ofMillis(10));
        String usual =
                "35=8|37=O|150=F|55=ELM|54=1|32=10|31=50|1=" + ACCOUNT + "|60=" + ModelTrades.TIME.format(time.now());
        booker.book(Stream.of(batch).map(fields -> Texts.message(usual, fields)).toList())
                .join();
    }
}
