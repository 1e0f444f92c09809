package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Account;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Side;
import org.shortfall.model.SourceGap;
import org.shortfall.model.StatedTerms;
import org.shortfall.protocol.Records;

class DropCopyInputsTest {
    private final Desk desk = new Desk(Instrument.stock("ACME", 10 * ONE), account("A"), account("B"), account("C"));

    private static Account account(String name) {
        return Account.complete(name, Method.RULES, BigDecimal.TEN);
    }

    private static ExecutionId id(String source, String execId, String account) {
        return new ExecutionId(source, LocalDate.of(2026, 3, 2), execId, account, Side.BUY);
    }

    private void buy(ExecutionId id, String instrument) {
        assertThat(desk.send(new Execution(id, "", instrument, 5, 10 * ONE, 0))).isEqualTo(Outcome.SAVED);
    }

    private List<String> flagged() {
        return Stream.of("A", "B", "C")
                .filter(name -> desk.rig.margin(name).incomplete())
                .toList();
    }

    @Test
    void aGapFlagsEveryAccountUntilItIsDismissed() {
        buy(id("drop", "1", "A"), "ACME");
        buy(id("other", "1", "B"), "ACME");
        desk.restart();
        for (int round = 0; round < 2; round++) {
            desk.send(new SourceGap("drop", "G", "message 3 is missing"));
            assertThat(flagged()).containsExactly("A", "B", "C");
            desk.restart();
            buy(id("drop", "later" + round, "C"), "ACME");
            assertThat(flagged()).containsExactly("A", "B", "C");
            assertThat(desk.send(new GapDismissal("G", "ann", "loaded"))).isEqualTo(Outcome.SAVED);
            assertThat(flagged()).isEmpty();
        }
    }

    /** Sessions that fall behind together open and end their gaps just when the shard has least time. */
    @Test
    void aGapCostsNoObjectForEachAccount() {
        int accounts = 20_000;
        for (int first = 0; first < accounts; first += 1000) {
            desk.rig.apply(IntStream.range(first, first + 1000)
                    .mapToObj(number -> account("N" + number))
                    .toArray(Input[]::new));
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long bytes = 0;
        for (String gap : List.of("loads the classes", "is measured")) {
            long before = threads.getCurrentThreadAllocatedBytes();
            desk.send(new SourceGap("drop", gap, "message 3 is missing"));
            assertThat(desk.rig.margin("N19999").incomplete()).isTrue();
            desk.send(new GapDismissal(gap, "ann", "loaded"));
            assertThat(desk.rig.margin("N19999").incomplete()).isFalse();
            bytes = threads.getCurrentThreadAllocatedBytes() - before;
        }
        assertThat(bytes / accounts).isLessThan(16);
    }

    @Test
    void aBustFindsItsTradeByAnAliasThatComesLater() {
        desk.send(new ExecutionBust(id("drop", "bust", "A"), "alias"));
        buy(id("drop", "1", "A"), "ACME");
        buy(id("drop", "2", "A"), "ACME");
        ExecutionAlias alias = new ExecutionAlias(id("drop", "alias", "A"), "1");
        assertThat(desk.send(alias)).isEqualTo(Outcome.SAVED);
        desk.restart();
        assertThat(desk.send(alias)).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.quantity("A", "ACME")).isEqualTo(5);
        assertThat(flagged()).isEmpty();
        assertThat(desk.send(new ExecutionAlias(alias.id(), "2"))).isEqualTo(Outcome.CONFLICT);
        assertThat(flagged()).containsExactly("A");
    }

    @Test
    void anOpeningThatWaitedStaysInDoubtOnlyIfItsInstrumentHasAnotherMultiplier() {
        desk.send(new StatedTerms(id("opening", "NEW", "A"), "NEW", "with a multiplier of 1"));
        desk.send(new StatedTerms(id("opening", "NEW", "B"), "NEW", "with a multiplier of 100"));
        desk.send(new OpeningPosition("A", "", "NEW", 5));
        desk.send(new OpeningPosition("B", "", "NEW", 5));
        desk.send(Instrument.stock("NEW", 10 * ONE));
        assertThat(flagged()).containsExactly("B");
    }

    @Test
    void whatAWaitingFillStatedGoesWithTheLastOfItsRows() {
        for (String account : List.of("A", "B")) {
            desk.send(new StatedTerms(id("drop", "1", account), "NEW", "in JPY"));
            buy(id("drop", "1", account), "NEW");
        }
        buy(id("drop", "2", "B"), "NEW");
        for (String account : List.of("A", "B")) {
            desk.send(new ExecutionBust(id("drop", "9", account), "1"));
        }
        assertThat(flagged()).containsExactly("B");
        desk.send(Instrument.stock("NEW", 10 * ONE));
        assertThat(flagged()).containsExactly("B");
    }

    @Test
    void andALateCopyOfItsBatchDoesNotRaiseItAgain() {
        StatedTerms claim = new StatedTerms(id("drop", "1", "A"), "NEW", "in JPY");
        Records batch = new Records(7, List.of(claim));
        desk.rig.apply(batch);
        buy(claim.id(), "NEW");
        desk.send(new ExecutionBust(id("drop", "9", "A"), "1"));
        desk.restart();
        assertThat(desk.rig.apply(batch).outcomes()).containsExactly(Outcome.DUPLICATE);
        assertThat(flagged()).isEmpty();

        // A file that has grown makes the same claim for its new rows.
        desk.send(claim);
        buy(id("drop", "2", "A"), "NEW");
        desk.send(Instrument.stock("NEW", 10 * ONE));
        assertThat(flagged()).containsExactly("A");
    }

    @Test
    void orWithACorrectionOfItsSymbolButNotOfItsSize() {
        for (String account : List.of("A", "B")) {
            desk.send(new StatedTerms(id("drop", "1", account), "NEW", "in JPY"));
            buy(id("drop", "1", account), "NEW");
            String symbol = account.equals("A") ? "ACME" : "NEW";
            desk.send(new ExecutionCorrection(id("drop", "9", account), "1", symbol, 6, 10 * ONE, 0));
        }
        assertThat(flagged()).containsExactly("B");
        desk.send(Instrument.stock("NEW", 10 * ONE));
        assertThat(flagged()).containsExactly("B");
    }

    @Test
    void aFillThatWaitedStaysInDoubtOnlyIfItsInstrumentHasAnotherCurrency() {
        buy(id("drop", "1", "A"), "NEW");
        desk.send(new StatedTerms(id("drop", "1", "A"), "NEW", "in USD"));
        buy(id("drop", "2", "B"), "NEW");
        desk.send(new StatedTerms(id("drop", "2", "B"), "NEW", "in JPY"));
        buy(id("drop", "3", "C"), "NEW");
        desk.restart();
        desk.send(Instrument.stock("NEW", 10 * ONE));
        desk.send(new StatedTerms(id("drop", "3", "C"), "NEW", "in USD"));
        assertThat(flagged()).containsExactly("B");
    }
}
