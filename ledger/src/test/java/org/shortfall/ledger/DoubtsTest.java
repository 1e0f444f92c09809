package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.LATE_TICK;
import static org.shortfall.model.Reason.Cause.REJECTED_REPORT;
import static org.shortfall.model.Reason.Cause.SUSPENSE;
import static org.shortfall.model.Reason.Cause.TOO_MANY_DOUBTS;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Kind;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason;
import org.shortfall.model.Side;
import org.shortfall.model.Slots;
import org.shortfall.model.SourceGap;
import org.shortfall.model.TermsDismissal;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.Version;
import org.shortfall.protocol.Fork;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.Query;

class DoubtsTest {
    private static final LocalDate DAY = LocalDate.of(2026, 3, 2);

    private final Desk desk = new Desk(stock("ACME", 10), account("A", 1000), account("B", 1000));

    @Test
    void anUnbookedReportFlagsOnlyItsAccountUntilThatVeryReportIsBooked() {
        assertThat(desk.send(unbooked("e1", "A"))).isEqualTo(SAVED);
        assertThat(desk.send(unbooked("e1", "A"))).isEqualTo(DUPLICATE);
        desk.restart();
        assertThat(desk.rig.margin("A").reasons())
                .containsExactly(new Reason(
                        REJECTED_REPORT, "ACME", "", "execution e1 of source drop (buy, 2026-03-02)", "no price"));
        assertThat(desk.rig.margin("B").incomplete()).isFalse();

        desk.send(execution("e2", "A", Side.BUY, "ACME"));
        desk.send(execution("e1", "B", Side.BUY, "ACME"));
        desk.send(execution("e1", "A", Side.SELL, "ACME"));
        assertThat(causes("A")).containsExactly(REJECTED_REPORT);

        desk.send(execution("e1", "A", Side.BUY, "ACME"));
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        assertThat(desk.send(unbooked("e1", "A"))).isEqualTo(DUPLICATE);
        assertThat(desk.send(unbooked("e2", "A"))).as("it was booked first").isEqualTo(DUPLICATE);
        assertThat(open()).isEmpty();
    }

    @Test
    void aReportWithAnUnknownAccountOrNoneIsStillInSight() {
        desk.send(unbooked("e1", "TYPO"));
        desk.send(new UnbookedReport("drop", null, "e2", "", null, "", "no account"));

        assertThat(causes("TYPO")).containsExactly(REJECTED_REPORT);
        assertThat(desk.rig.read("")).isNull();
        assertThat(open())
                .extracting(DoubtList.Item::account, DoubtList.Item::holders)
                .containsExactly(tuple(null, List.of("A", "B")), tuple("TYPO", List.of("TYPO")), tuple("", List.of()));

        desk.send(execution("e2", "B", Side.SELL, "ACME"));
        assertThat(open()).extracting(DoubtList.Item::account).containsExactly("TYPO");
    }

    @Test
    void aReportWithNoAccountIsStillAwaitedAfterTheEmptyNameHasMovedToAnotherShard() {
        desk.send(new UnbookedReport("drop", null, "e1", "", null, "", "no account"));
        desk.rig.apply(new Fork(
                2,
                1,
                List.of(2),
                IntStream.range(0, Slots.COUNT)
                        .mapToObj(slot -> slot == Slots.of("") ? 2 : 1)
                        .toList()));

        desk.send(SourceGap.ifNamesNoAccount(new UnbookedReport("drop", null, "e2", "", null, "", "no account")));
        desk.send(execution("e2", "A", Side.SELL, "ACME"));
        assertThat(desk.causesAfterRestart("B")).containsExactly(REJECTED_REPORT);

        desk.send(execution("e1", "A", Side.SELL, "ACME"));
        assertThat(desk.causesAfterRestart("B")).isEmpty();
    }

    @Test
    void underVersion7AReportWithNoAccountFlagsNobody() {
        Desk old = new Desk(Version.V7, Inputs.account("A", 0));
        old.send(new UnbookedReport("drop", null, "e2", "", null, "", "no account"));

        assertThat(old.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void aDismissalEndsOneDoubtForGoodAndItsLateCopyEndsNoOther() {
        desk.send(unbooked("e1", "A"));
        long position = open().getFirst().position();
        assertThat(desk.send(dismissal("B", position))).isEqualTo(DUPLICATE);
        assertThat(desk.send(dismissal("A", position + 100))).isEqualTo(REFUSED);
        assertThat(desk.send(dismissal("NOBODY", position))).isEqualTo(REFUSED);
        assertThat(causes("A")).containsExactly(REJECTED_REPORT);

        assertThat(desk.send(dismissal("A", position))).isEqualTo(SAVED);
        desk.restart();
        assertThat(desk.send(unbooked("e1", "A"))).isEqualTo(DUPLICATE);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();

        desk.send(unbooked("e2", "A"));
        assertThat(desk.send(dismissal("A", position))).isEqualTo(DUPLICATE);
        assertThat(causes("A")).containsExactly(REJECTED_REPORT);
    }

    @Test
    void aTradeDismissedFromSuspenseIsNeverBookedNorUndone() {
        Fill fill = fill(7, "A", "LATER", 5, 10);
        Execution execution = execution("e1", "A", Side.BUY, "LATER");
        desk.rig.apply(fill, execution);
        assertThat(causes("A")).containsExactly(SUSPENSE, SUSPENSE);

        open().forEach(doubt -> desk.send(dismissal("A", doubt.position())));
        desk.restart();
        assertThat(desk.rig.apply(fill, execution).outcomes()).containsOnly(DUPLICATE);
        desk.send(new ExecutionBust(execution.id().withExecId("b1"), "e1"));
        desk.send(stock("LATER", 20));
        desk.send(new FillBust("venue", 8, fill));

        assertThat(desk.quantity("A", "LATER")).isZero();
        assertThat(desk.equity("A")).isEqualByComparingTo("1000");
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
    }

    @Test
    void dismissedTermsAreNotAppliedWhenWhatTheyWaitedForArrives() {
        desk.send(Inputs.instrument("SAP", Kind.STOCK, 10, Rates.DEFAULT, "EUX", "main"));
        assertThat(desk.send(new TermsDismissal("SAP", true, "ann", "typo"))).isEqualTo(DUPLICATE);
        assertThat(desk.send(new TermsDismissal("SAP", false, "ann", "typo"))).isEqualTo(SAVED);
        desk.send(currency("EUX", 1));

        assertThat(desk.rig.suspense()).isEmpty();
        assertThat(desk.rig.ledger.terms(desk.rig.ledger.names().instruments().id("SAP")))
                .isNull();
    }

    @Test
    void pastTheLimitAnAccountStaysFlaggedUntilItsLatestDoubtIsDismissed() {
        for (int from = 0; from < AccountDoubts.MOST_OPEN; from += 1000) {
            desk.rig.apply(IntStream.range(from, from + 1000)
                    .mapToObj(id -> unbooked("e" + id, "A"))
                    .toArray(Input[]::new));
        }
        assertThat(causes("A")).hasSize(Reason.MOST_PER_FLAG);
        long first = desk.rig.apply(unbooked("x1", "B")).tag().position();
        long second = desk.rig.apply(unbooked("x2", "B")).tag().position();

        desk.send(dismissal("B", first));
        desk.send(execution("x2", "B", Side.BUY, "ACME"));
        assertThat(causes("B")).containsExactly(TOO_MANY_DOUBTS);
        desk.send(dismissal("B", second));
        assertThat(causes("B")).isEmpty();
    }

    @Test
    void aLoadOfMoreAccountsThanTheLimitEndsAllItsDoubtsAndLeavesRoomForOthers() {
        for (int from = 0; from < AccountDoubts.MOST_OPEN; from += 1000) {
            desk.rig.apply(IntStream.range(from, from + 1000)
                    .mapToObj(id -> new LoadNotice("other" + id, 1, false))
                    .toArray(Input[]::new));
        }
        desk.restart();
        desk.send(new LoadNotice("A", 1, false));
        desk.send(unbooked("e1", "B"));
        assertThat(causes("A")).containsExactly(Reason.Cause.HALF_LOADED);
        assertThat(causes("B")).containsExactly(REJECTED_REPORT);

        desk.send(new LoadNotice("A", 1, true));
        assertThat(causes("A")).isEmpty();
    }

    @Test
    void aSitesOwnDoubtReachesOnlyHoldersAndIsNoPartOfTheState() {
        desk.fill("A", "ACME", 1, "10", 0);
        Long hash = desk.rig.snapshot().hash;
        Reason late = Reason.of(LATE_TICK).withInstrument("ACME");
        int acme = desk.rig.ledger.names().instruments().id("ACME");
        LocalDoubts local = desk.rig.ledger.localDoubts();

        // The end travels behind the journal, and so reaches the books after the second beginning.
        local.raise(List.of(new InstrumentReason(acme, late)));
        local.end(LATE_TICK, acme);
        local.raise(List.of(new InstrumentReason(acme, late)));
        desk.rig.settle();

        assertThat(desk.rig.read("A").staleReasons()).containsOnlyOnce(late);
        assertThat(desk.rig.margin("A").incomplete()).isFalse();
        assertThat(desk.rig.read("B").staleReasons()).isEmpty();
        assertThat(open()).containsExactly(new DoubtList.Item(late, 0, null, List.of("A"), 1));
        assertThat(desk.rig.snapshot().hash).isEqualTo(hash);

        local.end(LATE_TICK, acme);
        desk.rig.settle();
        assertThat(desk.rig.read("A").staleReasons()).doesNotContain(late);
    }

    private List<Reason.Cause> causes(String account) {
        return desk.rig.margin(account).reasons().stream().map(Reason::cause).toList();
    }

    /** No feed runs here, so instruments that were never priced are left out. */
    private List<DoubtList.Item> open() {
        OpenDoubts open = desk.rig.await(done -> desk.rig.ledger.doubts(new Query.Doubts(100, 100, null), 0, done));
        return open.list(List.of()).items().stream()
                .filter(item -> item.reason().cause() != Reason.Cause.NEVER_PRICED)
                .toList();
    }

    private static UnbookedReport unbooked(String execId, String account) {
        return new UnbookedReport("drop", DAY, execId, account, Side.BUY, "ACME", "no price");
    }

    private static Execution execution(String execId, String account, Side side, String instrument) {
        return new Execution(new ExecutionId("drop", DAY, execId, account, side), "", instrument, 5, 10 * ONE, 0);
    }

    private static Dismissal dismissal(String account, long position) {
        return new Dismissal(account, position, "ann", "it was a test order");
    }
}
