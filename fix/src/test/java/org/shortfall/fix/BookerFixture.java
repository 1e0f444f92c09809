package org.shortfall.fix;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.Consistency;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Booker;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Instrument;
import org.shortfall.model.Outcome;
import org.shortfall.model.Side;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.Query;

/** A drop copy's booker on real nodes, with an account and a source for each case. */
@Tag("network")
abstract class BookerFixture {
    static FixCluster cluster;
    private static int accounts;

    final LocalDate dayZero = LocalDate.now(ZoneOffset.UTC).minusDays(1);

    /** Each case has its own source, since a shard remembers the ExecIDs that stray amendments name.  */
    final FixSession session = FixSession.of("venue" + accounts, "4.4", "V").withReports("both", null);

    Booker booker;
    String account;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = new FixCluster(folder.resolve("cluster"), false, List.of());
        cluster.client
                .submitAll(List.of(Instrument.stock("BETA", 20 * ONE), Instrument.future("ESH7", 50 * ONE, 50, ONE)))
                .join();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void open() {
        account = "A" + ++accounts;

        cluster.buyer(session, account);
        restart();
    }

    void restart() {
        booker = new Booker(session, cluster.client, new ClusterDirectory(cluster.client, 1));
    }

    String at(int day, String time) {
        return "60=" + dayZero.plusDays(day).format(BASIC_ISO_DATE) + "-" + time;
    }

    String report(String fields) {
        return Texts.message("35=8|37=O|150=F|55=ACME|54=1|32=10|31=50|1=" + account + "|" + at(0, "12:00:00"), fields);
    }

    String capture(String fields) {
        return Texts.message("35=AE|55=ACME|32=10|31=50|" + at(0, "12:00:00"), fields + "|552=1|54=1|1=" + account);
    }

    List<Result> book(String... messages) {
        return booker.book(List.of(messages)).join().stream()
                .map(Booker.Settled::result)
                .toList();
    }

    List<String> positions(String name) {
        return cluster
                .client
                .query(1, new Query.Detail(name, 10), Consistency.CONFIRMED)
                .join()
                .value()
                .positions()
                .stream()
                .map(held -> held.instrument() + " "
                        + held.quantity().stripTrailingZeros().toPlainString())
                .toList();
    }

    void assertFlagged(String... expected) {
        assertThat(positions(account)).containsExactlyInAnyOrder(expected);
        assertThat(cluster.margin(account).incomplete()).isTrue();
    }

    void assertHolds(String... expected) {
        assertThat(positions(account)).containsExactlyInAnyOrder(expected);
        assertThat(cluster.margin(account).incomplete())
                .as("flagged: %s", cluster.margin(account).reasons())
                .isFalse();
    }

    void assertEquity(String expected) {
        assertThat(cluster.margin(account).equity()).isEqualByComparingTo(expected);
    }

    Outcome load(String execId, int day, Side side, String instrument, long size, long price) {
        long timeNs = Times.toNs(dayZero.atTime(12, 0).toInstant(ZoneOffset.UTC));
        ExecutionId id = new ExecutionId(session.source(), dayZero.plusDays(day), execId, account, side);
        return cluster.client
                .submit(new Execution(id, "", instrument, size, price * ONE, timeNs))
                .join()
                .outcome();
    }

    void dismissAll() {
        cluster.client
                .query(1, new Query.Doubts(100, 0, account), Consistency.CONFIRMED)
                .join()
                .value()
                .items()
                .forEach(doubt -> cluster.client
                        .submit(new Dismissal(account, doubt.position(), "ann", "booked by hand"))
                        .join());
    }

    void restart(FixSession other) {
        booker = new Booker(other, cluster.client, new ClusterDirectory(cluster.client, 1));
    }

    /** @param spreads null if the session states no form */
    void declare(@Nullable String spreads) {
        restart(session.withReports(spreads, null));
    }
}
