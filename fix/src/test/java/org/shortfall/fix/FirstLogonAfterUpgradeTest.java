package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.CLUSTER;
import static org.shortfall.fix.VenueRun.SESSION;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Account;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.SessionReport;
import org.shortfall.model.Side;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.Version;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** Under version 4 node a1 has had a venue's reports 1 to 3. After the upgrade the venue logs on at b1, which has no file of them. */
class FirstLogonAfterUpgradeTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);
    private static final LocalDate DAY = LocalDate.of(2027, 1, 5);
    private static final String ACCOUNT = ACCOUNTS.getFirst();

    private final Timeline time = new Timeline(1);
    private final List<LedgerShard> shards =
            List.of(new LedgerShard(1, time, Version.V4), new LedgerShard(2, time, Version.V4));
    private final LedgerShard shard = shards.getFirst();
    private final ModelVenue venue = new ModelVenue(time, SESSION, true);
    private int trades;

    @BeforeEach
    void define() {
        shards.forEach(each -> ModelTrades.INSTRUMENTS.forEach(each::save));
        shard.save(new Account(ACCOUNT, Method.RULES, BigDecimal.ZERO));
    }

    @AfterEach
    void close() {
        shards.forEach(LedgerShard::close);
    }

    private void trade(boolean isBooked) {
        String execId = "E" + ++trades;
        String fields = "17=%s|37=O|150=F|75=20270105|1=%s|55=ELM|54=1|32=1|31=50|60=%s|"
                .formatted(execId, ACCOUNT, ModelTrades.TIME.format(time.now()));
        venue.send(new ModelTrades.Report("8", fields), false);
        if (isBooked) {
            ExecutionId id = new ExecutionId("venue", DAY, execId, ACCOUNT, Side.BUY);
            shard.save(new Execution(id, "", "ELM", Quantity.of(1), 50 * Decimals.ONE, time.nowNs()));
        }
        time.pass(A_WHILE);
    }

    private void receive(boolean isSecondBooked, boolean logsOut) {
        trade(true);
        trade(isSecondBooked);
        trade(true);
        tell(SessionReport.State.LOGGED_ON, 1);
        tell(SessionReport.State.CAUGHT_UP, 4);
        time.pass(Duration.ofSeconds(1));
        if (logsOut) {
            tell(SessionReport.State.LOGGED_OUT, 0);
        }
        time.pass(A_WHILE);
    }

    private void tell(SessionReport.State state, int number) {
        shards.forEach(each -> each.save(new SessionReport("venue", "V", "a1", state, number, List.of(1000L, 1000L))));
    }

    /** Those that are left once an operator has dismissed the session's gap. */
    private List<Reason> reasonsAfterLogon() {
        logOnAfterUpgrade();
        shard.save(new GapDismissal("reset-V", "ann", "reconciled"));
        return shard.margin(ACCOUNT).reasons();
    }

    private void logOnAfterUpgrade() {
        shards.forEach(LedgerShard::upgrade);
        time.pass(A_WHILE);
        if (venue.nextNumber() > 1) {
            trade(false);
        }
        venue.beginLogon(
                new SimulatedNode(CLUSTER.node("b1"), new SimulatedNode.Disk(SESSION), SESSION, CLUSTER, shards, time),
                false);
        assertThat(venue.awaitLogon()).isTrue();
        trade(false);
    }

    private void assertGap() {
        assertThat(shard.margin(ACCOUNT).reasons()).extracting(Reason::input).contains("gap reset-V");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogonThatGoesOnWithTheOldSequenceBooksWhatWasTradedMeanwhileAndOpensAGapOnce(boolean logsOut) {
        receive(true, logsOut);
        logOnAfterUpgrade();
        assertGap();
        assertThat(shard.figures(ACCOUNT)).containsEntry("ELM", (long) trades);
        shard.save(new GapDismissal("reset-V", "ann", "reconciled"));
        venue.cut(true);
        logOnAfterUpgrade();
        assertThat(shard.margin(ACCOUNT).reasons()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewSequenceIsQuietOnlyAfterALogout(boolean logsOut) {
        receive(true, logsOut);
        venue.renumber();
        logOnAfterUpgrade();
        assertThat(shard.margin(ACCOUNT).incomplete()).isEqualTo(!logsOut);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewSequenceThatHasPassedTheOldIsALoss(boolean logsOut) {
        receive(true, logsOut);
        trade(false);
        venue.renumber();
        for (int i = 0; i < 5; i++) {
            trade(false);
        }
        logOnAfterUpgrade();
        assertGap();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVenueThatHasLostItsStoreIsALoss(boolean logsOut) {
        receive(true, logsOut);
        trade(false);
        venue.loseStore();
        logOnAfterUpgrade();
        assertGap();
    }

    @ParameterizedTest
    @CsvSource({"BUY, 2027-01-05", "BUY,", ", 2027-01-05", ","})
    void aReportThatWasRejectedAndDismissedMayHaveBeenBookedByHand(@Nullable Side side, @Nullable LocalDate date) {
        trade(true);
        time.after(2000, () -> tell(SessionReport.State.CAUGHT_UP, 3));
        trade(false);
        dismiss(reject("E2", side, date));
        assertThat(reasonsAfterLogon()).singleElement().asString().contains("BOOKED_TWICE", "E2");
    }

    @Test
    void soMayOneWhoseAccountWasNotRead() {
        trade(true);
        time.after(2000, () -> tell(SessionReport.State.CAUGHT_UP, 3));
        trade(false);
        long position = shard.save(new UnbookedReport("venue", DAY, "E2", "", Side.BUY, "ELM", "account is empty"))
                .tag()
                .position();
        shard.save(new Dismissal("", position, "ann", "booked by hand"));
        assertThat(reasonsAfterLogon()).singleElement().asString().contains("BOOKED_TWICE", "E2");
    }

    @Test
    void butNotIfItWasNeverDismissed() {
        trade(true);
        time.after(2000, () -> tell(SessionReport.State.CAUGHT_UP, 3));
        trade(false);
        reject("E2", Side.BUY, DAY);
        assertThat(reasonsAfterLogon()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soMayABustWhateverBringsIt(boolean isDismissed) {
        trade(true);
        long position = reject("B", null, DAY);
        if (isDismissed) {
            dismiss(position);
        }
        shard.upgrade();
        shard.save(new ExecutionBust(new ExecutionId("venue", DAY, "B", ACCOUNT, Side.BUY), "E1"));
        assertThat(shard.margin(ACCOUNT).incomplete()).isEqualTo(isDismissed);
    }

    @Test
    void aLaterDayMayUseADismissedExecIdAgain() {
        trade(true);
        dismiss(reject("E2", null, null));
        dismiss(reject("B", null, null));
        shard.upgrade();
        ExecutionId id = new ExecutionId("venue", DAY.plusDays(7), "E2", ACCOUNT, Side.BUY);
        long laterNs = time.nowNs() + Duration.ofDays(7).toNanos();
        List<Input> reports = List.of(
                new Execution(id, "", "ELM", Quantity.of(1), 50 * Decimals.ONE, laterNs),
                new ExecutionBust(id.withExecId("B"), "E2"));
        assertThat(shard.apply(new Timed(laterNs, new Records(-1, reports))).outcomes())
                .containsOnly(Outcome.SAVED);
        assertThat(shard.margin(ACCOUNT).incomplete()).isFalse();
    }

    @Test
    void soMayAShardsOnlyReport() {
        trade(false);
        dismiss(reject("E1", Side.BUY, DAY));
        tell(SessionReport.State.CAUGHT_UP, 2);
        assertThat(reasonsAfterLogon()).isNotEmpty();
    }

    private long reject(String execId, @Nullable Side side, @Nullable LocalDate date) {
        return shard.save(new UnbookedReport("venue", date, execId, ACCOUNT, side, "", "it can't be read"))
                .tag()
                .position();
    }

    private void dismiss(long position) {
        assertThat(shard.save(new Dismissal(ACCOUNT, position, "ann", "booked by hand"))
                        .outcomes())
                .containsExactly(Outcome.SAVED);
    }
}
