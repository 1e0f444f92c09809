package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Executions.DAY;
import static org.shortfall.ledger.Executions.bust;
import static org.shortfall.ledger.Executions.correction;
import static org.shortfall.ledger.Executions.execution;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Side;
import org.shortfall.model.Split;
import org.shortfall.model.Version;
import org.shortfall.protocol.Records;

class TextIdentityTest {
    private static final String GOLDEN = "reports-v1.bin";
    private static final byte REPORTS_PART = 51;

    private final Rig rig = new Rig(2, 1);

    @BeforeEach
    void define() {
        rig.apply(stock("ACME", 50), account("A", 0), account("B", 0));
    }

    private static Execution oneShare(String source, int day, String execId, String account, Side side) {
        return new Execution(new ExecutionId(source, DAY.plusDays(day), execId, account, side), "", "ACME", 1, ONE, 0);
    }

    private static Execution onDay(int day) {
        return oneShare("drop", day, "X", "A", Side.BUY);
    }

    @Test
    void eachPartOfTheIdentityMakesAnotherFill() {
        Input[] fills = {
            onDay(0),
            onDay(1),
            oneShare("other", 0, "X", "A", Side.BUY),
            oneShare("drop", 0, "Y", "A", Side.BUY),
            oneShare("drop", 0, "X", "B", Side.BUY),
            oneShare("drop", 0, "X", "A", Side.SELL)
        };
        assertThat(rig.apply(fills).outcomes()).containsOnly(SAVED);
        assertThat(rig.apply(fills).outcomes()).containsOnly(DUPLICATE);
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("147");
    }

    @Test
    void aRepeatIsJudgedAgainstWhatWasFirstSent() {
        rig.apply(execution("T", "ACME", 100, 49), correction("C", "T", 90, 48, 1), bust("B", "LATER"));
        Applied receipt = rig.apply(
                execution("T", "ACME", 100, 49),
                correction("C", "T", 90, 48, 2),
                execution("T", "ACME", 90, 48),
                correction("C", "T", 91, 48, 1),
                bust("B", "T"),
                bust("T", "C"),
                execution("C", "ACME", 100, 49),
                execution("C", "ACME", 90, 48));
        assertThat(receipt.outcomes())
                .containsExactly(DUPLICATE, DUPLICATE, CONFLICT, CONFLICT, CONFLICT, CONFLICT, CONFLICT, DUPLICATE);
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("180");
    }

    @Test
    void aFillOlderThanTheKeptDatesIsRefusedAndNotDoubled() {
        for (int day = 0; day <= ExecutionId.KEPT_TRADE_DATES; day++) {
            rig.apply(onDay(3 * day));
        }
        Rig restarted = Rig.restored(rig.snapshot().chunks, 1, 1);
        Applied receipt = restarted.apply(onDay(0), bust("B", "X"), onDay(3), onDay(4), onDay(3));
        assertThat(receipt.outcomes()).containsExactly(REFUSED, REFUSED, DUPLICATE, SAVED, REFUSED);
        assertThat(receipt.reasons().get(0))
                .isEqualTo("trade date 2026-03-02 is too old: identities are kept for 7 trade dates, from 2026-03-05");
        assertThat(restarted.margin("A").equity()).isEqualByComparingTo("441");
    }

    @Test
    void aBustWithoutItsFillShowsInSuspenseEvenOnceItsDateIsDropped() {
        rig.apply(bust("B", "NEVER"));
        assertThat(rig.suspense())
                .map(Suspended::waitsFor)
                .containsExactly("execution NEVER of source drop (buy, 2026-03-02)");
        IntStream.range(1, ExecutionId.KEPT_TRADE_DATES).forEach(day -> rig.apply(onDay(day)));
        assertThat(rig.margin("A").incomplete()).isTrue();
        rig.apply(onDay(ExecutionId.KEPT_TRADE_DATES));
        assertThat(rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void aRefusedFillLeavesItsIdentityFree() {
        Applied receipt = rig.apply(
                execution("T", "ACME", 1, -1),
                execution("T", "ACME", 1, 1),
                new CloseSource("drop"),
                execution("U", "ACME", 1, 1),
                bust("B", "T"));
        assertThat(receipt.outcomes()).containsExactly(REFUSED, SAVED, SAVED, REFUSED, REFUSED);
    }

    @Test
    void aSnapshotHoldsExactlyTheFillsBeforeItWhileMoreArrive() {
        int batches = 80;
        IntStream.range(0, batches)
                .forEach(batch -> assertThat(send(rig, batch)).containsOnly(SAVED));
        Long hash = rig.snapshot().hash;
        Rig.Saved slow = new Rig.Saved();
        slow.stalled = true;
        rig.ledger.snapshot(slow);
        send(rig, batches);
        rig.apply(bust("B", "E79999"));
        slow.resume();
        rig.settle();

        Rig restarted = Rig.restored(slow.chunks, 1, 1);
        assertThat(restarted.snapshot().hash).isEqualTo(hash);
        IntStream.range(0, batches)
                .forEach(batch -> assertThat(send(restarted, batch)).containsOnly(DUPLICATE));
        assertThat(send(restarted, batches)).containsOnly(SAVED);
        assertThat(restarted.margin("A").equity()).isEqualByComparingTo("81000");
    }

    private static List<Outcome> send(Rig to, int batch) {
        List<Input> fills = IntStream.range(1000 * batch, 1000 * (batch + 1))
                .<Input>mapToObj(i -> execution("E" + i, "ACME", 1, 49))
                .toList();
        return to.<Applied>await(done -> to.ledger.apply(Rig.bytes(new Records(batch, fills)), false, done))
                .outcomes();
    }

    @Test
    void theStoredFormatIsWrittenAsBefore() throws IOException {
        // Version 5 adds notes, and has other fingerprints.
        Rig before = new Rig(2, 1, Version.V4);
        before.apply(stock("ACME", 50), account("A", 0), account("B", 0));
        before.apply(
                execution("T", "ACME", 100, 49),
                execution("U", "ACME", 100, 49),
                correction("C", "T", 90, 48, 1),
                bust("B", "LATER"),
                fill(1, "A", "ACME", 5, 50),
                new FillBust("venue", 2, fill(1, "A", "ACME", 5, 50)));
        ByteArrayOutputStream reports = new ByteArrayOutputStream();
        before.snapshot().chunks.stream()
                .filter(chunk -> chunk[1] == REPORTS_PART)
                .forEach(reports::writeBytes);
        if (Boolean.getBoolean("golden.update")) {
            Files.write(Path.of("src/test/resources/org/shortfall/ledger", GOLDEN), reports.toByteArray());
            return;
        }
        try (InputStream golden = getClass().getResourceAsStream(GOLDEN)) {
            assertThat(reports.toByteArray()).isNotEmpty().isEqualTo(golden.readAllBytes());
        }
    }

    @Test
    void aTradeFromBeforeASplitIsCorrectedAndBustedInItsOwnShares() {
        rig.apply(execution("T", "ACME", 100, 49), new Split("actions", 1, "ACME", 2, 1, 100, 50));
        rig.apply(Inputs.epoch(0, 25, 200));
        assertThat(rig.margin("A").requirement()).isEqualByComparingTo("1250");
        rig.apply(correction("C", "T", 80, 48, 300));
        assertThat(rig.margin("A").requirement()).isEqualByComparingTo("1000");
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("160");
        rig.apply(bust("B", "C"));
        assertThat(rig.margin("A").requirement()).isZero();
        assertThat(rig.margin("A").equity()).isZero();
    }
}
