package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.DIVIDEND_IN_OPENING;
import static org.shortfall.model.Reason.Cause.DIVIDEND_ON_STATED_SHARES;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.service.Inventory;

/** However an amount is reported, it is booked once or its account is flagged. X goes ex at hour 20, and it is now hour 500. */
class MoneyReportedTwiceTest {
    private static final long HOUR = 3600 * Times.NS_PER_S;

    private Desk desk = newDesk(Version.CURRENT);
    private long sequence;

    private static Desk newDesk(Version version) {
        Desk desk = new Desk(version, stock("X", 60));
        desk.clock(500 * 3600);
        return desk;
    }

    /** The custodian credits the dividend that stands on its pay date, and the account is owed just that one throughout. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aDividendCountsOnceHoweverOftenItIsCorrected(int seed) {
        Random random = new Random(seed);
        open(1, 0, 100);
        for (long hour = 30; hour < 400; hour += 50) {
            long amount = 1L + random.nextInt(2);
            long payHour = 25 + 50L * random.nextInt(9);
            assertThat(desk.send(dividend(amount).payableAt(payHour * HOUR))).isEqualTo(SAVED);
            assertThat(reconcile(hour, payHour <= hour ? 100 * amount : 0))
                    .isEqualByComparingTo(BigDecimal.valueOf(100 * amount));
            desk.restart();
            assertThat(desk.send(dividend(-amount))).isEqualTo(SAVED);
        }
    }

    @Test
    void aTakeBackThatFitsTwoPayDatesFlagsUntilItStatesOne() {
        open(1, 0, 100);
        desk.rig.apply(dividend(2).payableAt(100 * HOUR), dividend(3).payableAt(200 * HOUR));
        assertThat(desk.refusal(dividend(-1))).contains("give the pay_date");
        assertThat(causes()).containsExactly(DISPUTED_ACTION);
        assertThat(desk.send(dividend(-1).payableAt(200 * HOUR))).isEqualTo(SAVED);
        assertThat(reconcile(150, 200)).isEqualByComparingTo("400");
        assertThat(causes()).isEmpty();
    }

    @Test
    void aDividendThatVersion6TookBackIsNotTakenBackAgain() {
        desk = newDesk(Version.V6);
        open(1, 0, 100);
        desk.rig.apply(
                dividend(1).payableAt(50 * HOUR), dividend(-1), dividend(1).payableAt(200 * HOUR));
        desk.restart();
        desk.rig.apply(new Activation(Version.V7));
        desk.rig.apply(dividend(-1), dividend(1).payableAt(300 * HOUR));
        assertThat(reconcile(100, 0)).isEqualByComparingTo("100");
    }

    @ParameterizedTest
    @CsvSource({"100, 100, true", "100, 100, false", "-100, -100, true", "100, 0, true", "-100, 0, false"})
    void anOpeningBeforeAPayDateHasItsDividendFromTheFirstStatementOn(long shares, long cash, boolean isDividendFirst) {
        List<Runnable> steps =
                List.of(() -> desk.send(dividend(1).payableAt(100 * HOUR)), () -> open(30, cash, shares));
        (isDividendFirst ? steps : steps.reversed()).forEach(Runnable::run);
        assertThat(causes()).containsExactly(DIVIDEND_IN_OPENING);

        assertThat(reconcile(50, 0)).isEqualByComparingTo(BigDecimal.valueOf(shares));
        assertThat(causes()).contains(DIVIDEND_IN_OPENING);
        assertThat(reconcile(100, shares)).isEqualByComparingTo(BigDecimal.valueOf(shares));
        assertThat(causes()).isEmpty();
    }

    @Test
    void aLateDividendIsPaidIfAStatementHasLeftItOut() {
        assertPaidAfterAStatementOf(50);
    }

    @Test
    void soItIsIfThatStatementHasTheOpeningsCutOff() {
        assertPaidAfterAStatementOf(30);
    }

    private void assertPaidAfterAStatementOf(long hour) {
        open(30, 0, 100);
        reconcile(hour, 0);

        desk.send(dividend(1).payableAt(100 * HOUR));

        assertThat(causes()).containsExactly(DIVIDEND_IN_OPENING);
        assertThat(desk.cash("A")).isEqualByComparingTo("100");
    }

    @Test
    void oneWithNoPayDateThatWasPaidBeforeTheOpeningIsNotPaidAgain() {
        assertCountsOnceIfItLaterProvesPayableAt(25, 100);
    }

    @Test
    void oneWithNoPayDateIsPaidOnceItProvesUnpaid() {
        assertCountsOnceIfItLaterProvesPayableAt(100, 0);
    }

    /** The opening's 100 shares were 50 at the ex time. Its cash has their dividend, which the statement's lacks. */
    @ParameterizedTest
    @CsvSource({"V7, true, 100", "V8, true, 50", "V8, false, 50"})
    void aLateSplitBeforeTheOpeningChangesWhatItEarned(Version version, boolean isAfterStatement, long cash) {
        desk = newDesk(version);
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 50, 100);
        if (isAfterStatement) {
            reconcile(50, 0);
        }
        assertThat(desk.send(new Split("actions", 99, "X", 2, 1, 25 * HOUR, 500 * HOUR)))
                .isEqualTo(SAVED);
        desk.restart();

        assertThat(desk.cash("A")).isEqualByComparingTo(BigDecimal.valueOf(cash));
        assertThat(reconcile(60, 0)).isEqualByComparingTo(BigDecimal.valueOf(cash));
    }

    /** The second statement has no cash, so running it again will not set the cash. */
    @Test
    void soItDoesWhileAStatementOfPositionsAloneIsUnderWay() {
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 50, 100);
        reconcile(50, 0);
        desk.send(new CutOff("A", 60 * HOUR, false));

        desk.send(new Split("actions", 99, "X", 2, 1, 25 * HOUR, 500 * HOUR));

        assertThat(desk.cash("A")).isEqualByComparingTo("50");
    }

    /** It held 30 shares at the ex time, and bought 20 before the split. */
    private void dismissATradeBeforeALateSplit() {
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 30, 100);
        sendAndDismiss(20, 22);
        desk.send(new Split("actions", 99, "X", 2, 1, 25 * HOUR, 500 * HOUR));
    }

    @Test
    void aLateSplitAfterADismissedTradeFlagsUntilThePayDate() {
        dismissATradeBeforeALateSplit();

        reconcile(50, 0);
        assertThat(causes()).contains(Reason.Cause.DIVIDEND_ON_OLD_SHARES);
        assertThat(reconcile(110, 30)).isEqualByComparingTo("30");
        assertThat(causes()).as("only the undated price is still in doubt").containsExactly(Reason.Cause.UNDATED_PRICE);
    }

    @Test
    @ExpectedToFail(value = "The quantity of a dismissed trade is not kept", withExceptions = AssertionError.class)
    void aLateSplitAfterADismissedTradeChangesWhatTheOpeningEarned() {
        dismissATradeBeforeALateSplit();

        assertThat(reconcile(50, 0)).isEqualByComparingTo("30");
    }

    @Test
    void aTradeThatIsDismissedAfterAStatementTakesItsDividendOutOfTheCash() {
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 70, 100);
        reconcile(50, 0);

        sendAndDismiss(30, 25);

        assertThat(desk.cash("A")).isEqualByComparingTo("70");
        assertThat(reconcile(60, 0)).isEqualByComparingTo("70");
    }

    private void assertCountsOnceIfItLaterProvesPayableAt(long hour, long cash) {
        open(30, cash, 100);
        reconcile(50, cash);
        Dividend undated = dividend(1);
        desk.send(undated);
        assertThat(causes()).containsExactly(DIVIDEND_IN_OPENING);

        desk.send(undated.payableAt(hour * HOUR));

        assertThat(desk.cash("A")).isEqualByComparingTo("100");
    }

    @Test
    void theFirstStatementMayTakeOutTheDividendOfSharesSoldBeforeTheOpening() {
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 100, 0);
        reconcile(50, 0);
        assertThat(causes()).containsExactly(DIVIDEND_ON_STATED_SHARES);
    }

    @Test
    @ExpectedToFail(
            value =
                    "an opening that lacks the dividend of shares sold before it looks like that of an account that never held them",
            withExceptions = AssertionError.class)
    void anOpeningThatLacksThatDividendIsFlagged() {
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 0, 0);
        assertThat(causes()).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "An opening does not say when its shares were bought",
            withExceptions = AssertionError.class)
    void sharesBoughtBetweenTheExTimeAndTheOpeningEarnNoDividend() {
        desk.send(dividend(1).payableAt(100 * HOUR));

        // The shares were bought at hour 25.
        open(30, 0, 100);

        assertThat(reconcile(50, 0)).isZero();
    }

    /** Nobody sent A's purchase of 100 X, so its statements show only what that and the settlement did to its cash. */
    @ParameterizedTest
    @CsvSource({
        "dividend settlement break, true",
        "dividend break settlement, true",
        "break dividend, true",
        "break agreement dividend, true",
        "dividend agreement, false",
        "dividend agreement break, false",
        "agreement break dividend, false"
    })
    void aCashBreakMayHideSharesThatEarnedADividend(String steps, boolean isFlagged) {
        open(1, 0, 0);
        long hour = 40;
        long balance = 0;
        for (String step : steps.split(" ", -1)) {
            balance -= step.equals("break") ? 100 : 0;
            switch (step) {
                case "dividend" -> desk.send(dividend(1).payableAt(100 * HOUR));
                case "settlement" -> desk.send(new Expiry("X", 59 * ONE));
                default -> reconcile(hour++, balance);
            }
        }
        assertThat(causes()).isEqualTo(isFlagged ? List.of(DIVIDEND_ON_STATED_SHARES) : List.of());
        assertThat(reconcile(100, 0)).isZero();
        assertThat(causes()).isEmpty();
    }

    /** Allocation stands for the work, as a busy machine does not change it. */
    @Test
    void aCashBreakDoesNotWorkOutEveryPayDateAgain() {
        for (int i = 0; i < 2000; i++) {
            desk.rig.apply(
                    stock("S" + i, 60),
                    new Dividend("d", ++sequence, "S" + i, ONE, 20 * HOUR)
                            .asRegular()
                            .payableAt(100 * HOUR));
        }
        List<StatementAdjustment> breaks = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            String name = "A" + i;
            desk.rig.apply(
                    CutOff.ofOpening(name, HOUR),
                    account(name, 0),
                    new OpeningPosition(name, "", "X", 1),
                    new CutOff(name, 50 * HOUR, true));
            List<OfCash> lines = List.of(new OfCash("USD", BigDecimal.ONE));
            breaks.add(new StatementAdjustment(
                    name, 50 * HOUR, Integer.MAX_VALUE, 1, 0, true, List.of(), lines, "ann", "interest"));
        }
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        breaks.forEach(desk::send);
        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / breaks.size())
                .isLessThan(300_000);
        assertThat(desk.causesAfterRestart("A99")).containsExactly(DIVIDEND_ON_STATED_SHARES);
    }

    @Test
    void aCashBreaksDoubtOutlastsTheTakeBackOfAnotherDividend() {
        open(1, 0, 0);
        desk.rig.apply(
                stock("Y", 60),
                new Dividend("e", 1, "Y", ONE, 20 * HOUR).asRegular().payableAt(100 * HOUR),
                dividend(1).payableAt(200 * HOUR));
        reconcile(40, -100);
        desk.send(dividend(-1));
        reconcile(41, -100);
        assertThat(causes()).contains(DIVIDEND_ON_STATED_SHARES);
    }

    @ParameterizedTest
    @CsvSource({"100, 100, 25, 0", "100, 30, 25, 70", "0, -100, 25, 100", "-100, -100, 20, 0", "100, 100, 19, 100"})
    void theTradesThatAnOpeningIncludesShowWhatItEarned(long opened, long traded, long hour, BigDecimal earned) {
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 0, opened);
        reconcile(40, 0);

        sendAndDismiss(traded, hour);
        sendAndDismiss(traded, hour);

        assertThat(causes()).contains(DIVIDEND_IN_OPENING);
        assertThat(reconcile(50, 0)).isEqualByComparingTo(earned);
        assertThat(reconcile(100, earned.longValue())).isEqualByComparingTo(earned);
        assertThat(causes()).isEmpty();
    }

    @Test
    void theFlagCanThenBeDismissedBeforeThePayDate() {
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 0, 100);
        sendAndDismiss(30, 25);
        reconcile(50, 0);

        LongStream.rangeClosed(1, desk.rig.ledger.applied().position())
                .forEach(position -> desk.send(new Dismissal("A", position, "ann", "checked")));

        assertThat(causes()).isEmpty();
        assertThat(reconcile(60, 0)).isEqualByComparingTo("70");
        assertThat(causes()).isEmpty();
    }

    @Test
    void aTradeThatWasDismissedBeforeItsDividendCameFlags() {
        open(30, 0, 0);
        sendAndDismiss(-100, 25);

        desk.send(dividend(1).payableAt(100 * HOUR));

        assertThat(causes()).containsExactly(DIVIDEND_ON_STATED_SHARES);
    }

    @Test
    void aTradeTakesNothingFromAnOpeningOfVersion6() {
        desk = newDesk(Version.V6);
        desk.send(dividend(1).payableAt(100 * HOUR));
        open(30, 0, 100);
        desk.rig.apply(new Activation(Version.V7));
        desk.restart();

        sendAndDismiss(100, 25);

        assertThat(reconcile(50, 0)).isZero();
    }

    @Test
    void aCashBreaksDoubtOutlastsAnEarlyPayDateThatAnotherDividendGains() {
        open(1, 0, 0);
        Dividend undated = dividend(1);
        desk.rig.apply(
                stock("Y", 60),
                new Dividend("e", 1, "Y", ONE, 20 * HOUR).asRegular().payableAt(100 * HOUR),
                undated);
        reconcile(40, -100);

        desk.send(undated.payableAt(45 * HOUR));
        reconcile(50, -100);

        assertThat(causes()).containsExactly(DIVIDEND_ON_STATED_SHARES);
        reconcile(100, 0);
        assertThat(causes()).isEmpty();
    }

    private void sendAndDismiss(long shares, long hour) {
        desk.send(new Fill("oms", 1, "A", "", "X", shares, 60 * ONE, hour * HOUR));
        desk.send(new Dismissal("A", desk.rig.ledger.applied().position(), "ann", "the opening has it"));
    }

    @ParameterizedTest
    @CsvSource({"V7, BOOKED_TWICE", "V8, REJECTED_REPORT"})
    void anEveningTradeWhoseFirstDateIsDroppedIsKnownOrFlagged(Version version, Reason.Cause cause) {
        desk = newDesk(version);
        desk.send(account("A", 0));
        desk.rig.apply(evening("KNOWN", 10), evening("KNOWN", 11), evening("FORGOTTEN", 10));
        for (int day = 12; day <= 17; day++) {
            desk.send(new Execution(Executions.id("D").onDay(day), "", "X", 1, 60 * ONE, (24L * day + 15) * HOUR));
        }
        desk.restart();
        assertSoftly(softly -> {
            softly.assertThat(desk.send(evening("KNOWN", 11))).isEqualTo(DUPLICATE);
            desk.send(evening("FORGOTTEN", 11));
            softly.assertThat(causes()).containsExactly(cause);
            softly.assertThat(desk.refusal(new ExecutionBust(Executions.id("B").onDay(11), "KNOWN")))
                    .contains("too old");
        });
    }

    @Test
    void anEveningTradeWhoseFirstDateIsDroppedCountsOnce() {
        desk.rig.apply(account("A", 0), evening("E", 10));
        for (int day = 11; day <= 17; day++) {
            desk.send(new Execution(Executions.id("D").onDay(day), "", "X", 1, 60 * ONE, (24L * day + 15) * HOUR));
        }
        long held = desk.quantity("A", "X");

        desk.send(evening("E", 11));

        assertThat(desk.quantity("A", "X")).isEqualTo(held);
    }

    private static Execution evening(String execId, long day) {
        return new Execution(Executions.id(execId).onDay(day), "", "X", 5, 60 * ONE, (24 * 10 + 23) * HOUR);
    }

    private Dividend dividend(long amount) {
        return new Dividend("d", ++sequence, "X", amount * ONE, 20 * HOUR).asRegular();
    }

    private void open(long hour, long cash, long shares) {
        desk.rig.apply(
                CutOff.ofOpening("A", hour * HOUR), account("A", cash), new OpeningPosition("A", "", "X", shares));
    }

    /** Books a statement with this balance, and returns the cash that margin then counts. */
    private BigDecimal reconcile(long hour, long balance) {
        desk.send(new CutOff("A", hour * HOUR, true));
        FrozenHoldings frozen = desk.rig.await(done -> desk.rig.ledger.frozenHoldings(List.of("A"), hour * HOUR, done));
        Inventory inventory = frozen.inventory((empty, _) -> empty.get());
        BigDecimal change = BigDecimal.valueOf(balance)
                .subtract(inventory.open(inventory.accounts().getFirst()).cash().getOrDefault("USD", BigDecimal.ZERO));
        long position = inventory.tag().position();
        List<OfCash> lines = change.signum() == 0 ? List.of() : List.of(new OfCash("USD", change));
        assertThat(desk.send(new StatementAdjustment(
                        "A", hour * HOUR, position, position, 0, true, List.of(), lines, "ann", "the statement")))
                .isEqualTo(SAVED);
        return desk.cash("A");
    }

    private List<Reason.Cause> causes() {
        return desk.causesAfterRestart("A");
    }
}
