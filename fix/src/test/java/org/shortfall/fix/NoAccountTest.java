package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.SESSION;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.SessionHours;
import org.shortfall.model.Version;

/** A rejected report that names no account may be any account's. The session lists one account in each of two shards. */
class NoAccountTest {
    private static final List<String> LISTED = List.of(ACCOUNTS.getFirst(), ACCOUNTS.getLast());
    private static final String FILL = "37=O|150=F|55=ELM|54=1|32=10|31=50|";

    private final Timeline time = new Timeline(1);
    private final FixSession session = SESSION.withDelivery(null, true, SessionHours.NONE, null, LISTED);
    private final ModelVenue venue = new ModelVenue(time, session, true);
    private SimulatedCluster cluster = new SimulatedCluster(time);

    @BeforeEach
    void logOn() {
        cluster.declare(session);
        cluster.logOn(venue, "a1");
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "8 17=E1|" + FILL,
                "8 " + FILL,
                "8 17=E1|37=O|150=F|54=1|32=10|",
                "8 17=B1|37=O|150=H|55=ELM|54=1|",
                "8 17=E1|37=O|150=F|442=3|55=S|54=1|32=1|31=1|555=1|600=ELM|624=1|687=1|637=50|",
                "AE 571=R1|55=ELM|32=10|31=50|552=2|54=1|54=2|",
                "J 70=AL1|55=ELM|54=1|53=10|"
            })
    void itFlagsTheSessionsAccountsInEveryShardUntilItIsDismissed(String report) {
        String[] typeAndBody = report.split(" ", 2);
        send(typeAndBody[0], typeAndBody[1]);
        assertThat(flagged()).isEqualTo(LISTED);

        cluster.dismiss("rejected-venue");
        assertThat(flagged()).isEmpty();
    }

    @Test
    void aCopyOfADismissedReportFlagsNobodyAndAnotherReportDoes() {
        send("8", "17=E1|" + FILL);
        cluster.dismiss("rejected-venue");

        send("8", "17=E1|" + FILL);
        assertThat(flagged()).isEmpty();
        send("8", "17=E2|" + FILL);
        assertThat(flagged()).isEqualTo(LISTED);
    }

    @Test
    void theGapEndsInAShardOnceThatHasBookedEveryReport() {
        send("8", "17=E1|" + FILL);
        send("8", "17=E2|" + FILL);

        send("8", "17=E1|1=" + LISTED.getFirst() + "|" + FILL);
        assertThat(flagged()).isEqualTo(LISTED);
        send("8", "17=E2|1=" + LISTED.getFirst() + "|" + FILL);
        assertThat(flagged()).doesNotContain(LISTED.getFirst());
    }

    @Test
    void itEndsInEveryShardOnceEachReportIsBookedInAny() {
        send("8", "17=E1|" + FILL);
        send("8", "17=E2|" + FILL);
        exchangeNews();
        assertThat(flagged()).isEqualTo(LISTED);

        send("8", "17=E1|1=" + LISTED.getFirst() + "|" + FILL);
        exchangeNews();
        assertThat(flagged()).isEqualTo(LISTED);

        send("8", "17=E2|1=" + LISTED.getLast() + "|" + FILL);
        assertThat(flagged()).contains(LISTED.getFirst());
        exchangeNews();
        assertThat(flagged()).isEmpty();

        send("8", "17=E1|" + FILL);
        assertThat(flagged()).isEmpty();
    }

    @Test
    void anotherTradeUnderItsExecIdEndsItInNoShard() {
        send("8", "17=E1|" + FILL);
        send("8", "17=E1|1=" + LISTED.getFirst() + "|" + FILL.replace("32=10", "32=11"));
        exchangeNews();

        assertThat(flagged()).isEqualTo(LISTED);
    }

    private void exchangeNews() {
        cluster.shards.getFirst().hearFrom(cluster.shards.getLast());
        cluster.shards.getLast().hearFrom(cluster.shards.getFirst());
    }

    @Test
    void aBustThatNamesItsTradeFlagsOnlyThatTradesAccount() {
        send("8", "17=E1|1=" + LISTED.getLast() + "|" + FILL);
        send("8", "17=B1|19=E1|37=O|150=H|55=ELM|54=1|");

        assertThat(flagged()).containsExactly(LISTED.getLast());
    }

    @Test
    void itOpensAPlainGapUntilVersion8IsActive() {
        cluster.close();
        cluster = new SimulatedCluster(time, Version.V7);
        venue.renumber();
        logOn();

        send("8", "17=E1|" + FILL);
        assertThat(flagged()).isEqualTo(LISTED);
    }

    private void send(String type, String body) {
        venue.send(new ModelTrades.Report(type, "60=" + ModelTrades.TIME.format(time.now()) + "|" + body), false);
        time.pass(Duration.ofSeconds(1));
    }

    private List<String> flagged() {
        return ACCOUNTS.stream()
                .filter(account -> cluster.shardOf(account).margin(account).incomplete())
                .toList();
    }
}
