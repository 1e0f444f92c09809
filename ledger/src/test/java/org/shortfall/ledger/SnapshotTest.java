package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Inputs.epoch;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.longRate;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.model.Account;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.SnapshotChunks;

class SnapshotTest {
    private static final String GOLDEN = "snapshot-v1.bin";

    /** Has something in every part of a snapshot. */
    private static Rig sample(Version version) {
        Rig rig = new Rig(1, 1, version);
        Instrument put = new Instrument(
                "PUT",
                Kind.PUT,
                2 * ONE,
                100,
                "ACME",
                50 * ONE,
                LocalDate.of(2030, 1, 18),
                0,
                longRate(40),
                500,
                "USD",
                "options");
        rig.apply(new Records(
                7,
                List.of(
                        stock("ACME", 50),
                        put,
                        currency("EUR", 2),
                        new Scenarios("PUT", Collections.nCopies(10, ONE), version == Version.V1 ? null : 50 * ONE),
                        Account.complete("A", Method.PORTFOLIO, BigDecimal.valueOf(-3000)),
                        new OpeningPosition("A", "hedge", "PUT", 1),
                        fill(1, "A", "ACME", 100, 49),
                        cash(2, "A", 10, "EUR"),
                        fill(3, "LATE", "ACME", 1, 50),
                        new SettledRange("venue", 100, 200),
                        new CloseSource("yesterday"))));
        rig.apply(epoch(0, 51, 1000));
        return rig;
    }

    @Test
    void theStoredFormatIsWrittenAsBefore() throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        sample(Version.V1).snapshot().chunks.forEach(chunk -> SnapshotChunks.write(file, chunk));
        SnapshotChunks.end(file);
        if (Boolean.getBoolean("golden.update")) {
            Files.write(Path.of("src/test/resources/org/shortfall/ledger", GOLDEN), file.toByteArray());
            return;
        }

        try (InputStream golden = getClass().getResourceAsStream(GOLDEN)) {
            assertThat(file.toByteArray()).isEqualTo(golden.readAllBytes());
        }
    }

    @Test
    void theStoredFormatIsStillRead() throws IOException {
        List<byte[]> chunks = new ArrayList<>();
        try (InputStream golden = getClass().getResourceAsStream(GOLDEN)) {
            for (byte[] chunk = SnapshotChunks.read(golden); chunk != null; chunk = SnapshotChunks.read(golden)) {
                chunks.add(chunk);
            }
        }

        Rig rig = Rig.restored(chunks, 3, 1);

        assertThat(rig.ledger.applied()).isEqualTo(new Tag(1, 12, 1));
        assertThat(rig.listed)
                .map(ListedInstrument::markTimeNs)
                .containsExactly(1000L, ListedInstrument.NEVER_TICKED, ListedInstrument.NEVER_TICKED);
        assertThat(rig.margin("A").equity()).isEqualByComparingTo("-2580");
        assertThat(rig.margin("LATE").incomplete()).isTrue();
        Applied receipt = rig.apply(
                fill(1, "A", "ACME", 100, 49),
                fill(1, "A", "ACME", 99, 49),
                fill(150, "A", "ACME", 1, 1),
                new OpeningPosition("A", "hedge", "PUT", 1),
                new SettledRange("yesterday", 1, 2),
                account("LATE", 0));
        assertThat(receipt.outcomes()).containsExactly(DUPLICATE, CONFLICT, DUPLICATE, DUPLICATE, REFUSED, SAVED);
        assertThat(rig.margin("LATE").equity()).isEqualByComparingTo("1");
        assertThat(rig.margin("LATE").incomplete()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void aSnapshotWithAChunkMissingOrOfAnotherVersionIsRefused(Version version) {
        List<byte[]> chunks = sample(version).snapshot().chunks;
        chunks.remove(chunks.size() - 2);
        assertThatThrownBy(() -> Rig.restored(chunks, 1, 1)).hasMessageContaining("incomplete or damaged");

        chunks.getFirst()[0] = 9;
        assertThatThrownBy(() -> Rig.restored(chunks, 1, 1)).hasMessageContaining("format version 9");
    }

    @ParameterizedTest
    @EnumSource
    void theHashSeesCashAndIdentities(Version version) {
        List<Long> hashes = new ArrayList<>();
        for (Input last :
                List.of(account("B", 1), account("B", 2), fill(8, "A", "ACME", 0, 1), fill(9, "A", "ACME", 0, 1))) {
            Rig rig = sample(version);
            rig.apply(last);
            hashes.add(rig.snapshot().hash);
        }

        assertThat(hashes).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource
    void aStalledSinkHoldsUpTheSnapshotButNotTheShard(Version version) {
        Rig rig = sample(version);
        for (int first = 1000; first < 800_000; first += Postings.MAX_ROWS) {
            Postings batch = new Postings(Postings.Type.FILLS, Postings.MAX_ROWS);
            IntStream.range(first, first + Postings.MAX_ROWS)
                    .forEach(sequence -> batch.addFill(0, sequence, 0, 0, 0, 1, ONE, 0));
            rig.ledger.apply(Rig.bytes(batch));
        }
        Rig.Saved unhurried = rig.snapshot();
        Rig.Saved slow = new Rig.Saved();
        slow.stalled = true;
        rig.ledger.snapshot(slow);

        assertThat(rig.apply(fill(4, "A", "ACME", 5, 1), account("LATE", 0)).outcomes())
                .containsOnly(SAVED);
        rig.apply(epoch(0, 60, 2000));
        assertThat(slow.chunks).hasSizeLessThan(unhurried.chunks.size() / 2);

        slow.resume();
        rig.settle();
        assertThat(slow.hash).isEqualTo(unhurried.hash);
    }
}
