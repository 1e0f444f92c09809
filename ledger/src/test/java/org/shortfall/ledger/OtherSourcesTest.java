package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Executions.DAY;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Side;
import org.shortfall.model.Version;
import org.shortfall.protocol.Postings;

/** An execution is compared with those of every other source, at the cost of one probe. */
class OtherSourcesTest {
    private static final long TIME_NS = TimeUnit.DAYS.toNanos(DAY.toEpochDay()) + TimeUnit.SECONDS.toNanos(50_407);

    private Rig rig = open(Version.CURRENT);

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 200})
    void aNewExecutionCostsOneProbeHoweverManySourcesItsAccountHas(int sources) {
        IntStream.range(0, sources).forEach(source -> rig.apply(trade(source, "first" + source, 1)));
        long before = rig.store.probes();
        int batches = 250;
        int rows = 400;
        for (int batch = 0; batch < batches; batch++) {
            Postings fills = new Postings(Postings.Type.EXECUTIONS, 0);
            for (int row = 0; row < rows; row++) {
                // Ids this long fill a segment, so that later probes meet its index on disk.
                addRow(fills, row % sources, "X".repeat(100) + (100_000 + batch * rows + row), 1);
            }
            assertThat(rig.apply(fills).outcomes()).containsOnly(SAVED);
        }
        assertThat(rig.store.probes() - before).isEqualTo((long) batches * rows);
        assertThat(rig.store.blocksRead()).isLessThan(20);
        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"V5, false", "V6, true"})
    void aCopyIsFlaggedThoughItsTimeIsMinutesLater(Version version, boolean isFlagged) {
        rig = open(version);
        Execution copy = trade(1, "T", 1);
        rig.apply(
                trade(0, "T", 1),
                new Execution(copy.id(), "", "ACME", 1, ONE, TIME_NS + TimeUnit.SECONDS.toNanos(200)));
        assertThat(causes().contains(Reason.Cause.BOOKED_TWICE)).isEqualTo(isFlagged);
    }

    @ParameterizedTest
    @CsvSource({"V5, 63, true", "V5, 64, false", "V6, 64, true", "V6, 198, true"})
    void aCopyIsFlaggedWhicheverOfManySourcesHasTheTrade(Version version, int original, boolean isFlagged) {
        rig = open(version);
        IntStream.range(0, 200).forEach(source -> rig.apply(trade(source, "first" + source, 1)));
        rig.apply(trade(original, "T", 1));
        rig = Rig.restored(rig.snapshot().chunks, 1, 1);
        Postings copy = new Postings(Postings.Type.EXECUTIONS, 0);
        addRow(copy, 199, "T", 1);
        assertThat(rig.apply(copy).outcomes()).containsOnly(SAVED);
        assertThat(causes().contains(Reason.Cause.BOOKED_TWICE)).isEqualTo(isFlagged);
    }

    @Test
    void anExecIdThatHundredsOfSourcesHaveCostsOnlyAFewProbes() {
        IntStream.range(0, 200).forEach(source -> rig.apply(trade(source, "T", source + 1)));
        long before = rig.store.probes();

        rig.apply(trade(200, "T", 999));

        assertThat(rig.store.probes() - before).isLessThan(50);
    }

    @Test
    void onlySoManySourcesMayShareAnExecId() {
        for (int source = 0; source < ExecutionId.MOST_SOURCES; source++) {
            assertThat(rig.apply(trade(source, "T", source + 1)).outcomes()).containsOnly(SAVED);
        }
        assertThat(causes()).isEmpty();
        assertThat(rig.apply(
                                trade(0, "T", 1),
                                trade(ExecutionId.MOST_SOURCES, "U", 1),
                                trade(ExecutionId.MOST_SOURCES, "T", 999))
                        .outcomes())
                .containsExactly(DUPLICATE, SAVED, REFUSED);
        assertThat(causes()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {OrderFill.FIRST_FILL, OrderFill.HINT})
    void anyNumberOfSourcesMayShareAMadeUpId(String prefix) {
        for (int source = 0; source <= ExecutionId.MOST_SOURCES; source++) {
            assertThat(rig.apply(trade(source, prefix + "1", 1)).outcomes()).containsOnly(SAVED);
        }
    }

    private static Rig open(Version version) {
        Rig rig = new Rig(1, 1, version);
        rig.apply(stock("ACME", 1), account("A", 0));
        return rig;
    }

    private static Execution trade(int source, String execId, long size) {
        return new Execution(
                new ExecutionId("venue" + source, DAY, execId, "A", Side.BUY), "", "ACME", size, ONE, TIME_NS);
    }

    /** The account, the book and the instrument are each the first of their kind, and sources were named in order. */
    private static void addRow(Postings fills, int source, String execId, long size) {
        fills.addExecution(source, DAY.toEpochDay(), 0, Side.BUY, 0, 0, size * Quantity.ONE, ONE, TIME_NS);
        fills.executions().execIds().add(execId);
        fills.executions().orders().add("");
    }

    private List<Reason.Cause> causes() {
        return rig.margin("A").reasons().stream()
                .map(Reason::cause)
                .filter(cause -> cause != Reason.Cause.NEVER_PRICED)
                .toList();
    }
}
