package org.shortfall.ledger.reports;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.QuantityCode;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.identities.IdentityStore;
import org.shortfall.storage.identities.KeyHash;

class KeptReportsTest {
    private static final LocalDate DATE = LocalDate.of(2027, 1, 4);
    private static final int COUNT = 20_000;

    private final NameTables names = new NameTables();
    private final int source = names.sources().intern("venue");
    private final int book = names.books().intern("");

    @TempDir
    Path folder;

    KeptReportsTest() {
        names.instruments().intern("ACME");
        IntStream.range(0, COUNT / 100).forEach(account -> names.accounts().intern("A" + account));
    }

    /** A log that fits one segment is written as earlier releases wrote every log: as pages alone. */
    @Test
    void aSnapshotThatHoldsEveryPageIsSealedAsItIsRestored() {
        KeptReports old = open("old", IdentityStore.SEGMENT_PAGES);
        KeptReports live = open("live", 1);
        for (int i = 0; i < COUNT; i++) {
            old.put(execution(i).id(), Kept.Root.of(execution(i)));
            live.put(execution(i).id(), Kept.Root.of(execution(i)));
        }
        assertThat(items(old.segments())).isEmpty();
        assertThat(items(old)).hasSizeGreaterThan(10);

        KeptReports migrated = open("migrated", 1);
        restore(old, migrated);
        assertThat(items(migrated)).hasSize(1).isEqualTo(items(live));
        assertThat(items(migrated.segments())).hasSize(1).isEqualTo(items(live.segments()));

        KeptReports restarted = open("migrated", 1);
        restore(migrated.segments(), restarted.segments());
        restore(migrated, restarted);
        assertThat(restarted.accountsOf("venue").cardinality()).isEqualTo(COUNT / 100);
        for (int i = 0; i < COUNT; i++) {
            assertThat(restarted.get(execution(i).id())).isEqualTo(Kept.Root.of(execution(i)));
        }
    }

    @Test
    void aBatchKeepsAndFindsWhatObjectsDo() {
        KeptReports byObjects = open("objects", 1);
        KeptReports byBytes = open("bytes", 1);
        Execution trade = execution(0);
        byObjects.put(trade.id(), Kept.Root.of(trade));
        byObjects.put(trade.id().withExecId("alias"), new Kept.Link(0, 0, trade.id(), Rank.ORIGINAL));

        ExecutionKeys keys = byBytes.newBatch();
        byte[] execId = trade.id().execId().getBytes(StandardCharsets.UTF_8);
        int account = names.accounts().id(trade.account());
        int instrument = names.instruments().id(trade);
        long quantity = QuantityCode.of(trade.exactQuantity());
        int own = keys.add(DATE.toEpochDay(), source, account, false, execId, 0, execId.length);
        int alias = keys.add(DATE.toEpochDay(), source, account, false, "alias".getBytes(StandardCharsets.UTF_8), 0, 5);
        keys.readAhead();
        assertThat(keys.isFree(own)).isTrue();
        keys.keep(own, book, false, instrument, quantity, trade.price(), trade.timeNs());
        keys.keepAlias(alias, execId, 0, execId.length);
        assertThat(items(byBytes)).isEqualTo(items(byObjects));
        assertThat(keys.isFree(own)).isFalse();

        byBytes.put(trade.id(), new Kept.Root(trade, null, Rank.ORIGINAL));
        assertThat(keys.holdsTrade(own, book, false, instrument, quantity, trade.price()))
                .isTrue();
        assertThat(keys.holdsTrade(own, book, false, instrument, quantity, trade.price() + 1))
                .isFalse();
        assertThat(keys.holdsTrade(alias, book, false, instrument, quantity, trade.price()))
                .isFalse();
    }

    private KeptReports open(String name, int segmentPages) {
        Queue<Runnable> tasks = new ArrayDeque<>();
        Executor inTurn = task -> {
            tasks.add(task);
            for (boolean isFirst = tasks.size() == 1; isFirst && !tasks.isEmpty(); tasks.remove()) {
                tasks.element().run();
            }
        };
        return new KeptReports(
                names,
                new IdentityStore(FileDisk.open(folder.resolve(name)), new KeyHash(1, 2), segmentPages, inTurn, inTurn),
                _ -> true,
                () -> 0);
    }

    private static Execution execution(int number) {
        return new Execution(
                new ExecutionId("venue", DATE, "E" + number, "A" + number / 100, Side.BUY),
                "",
                "ACME",
                1 + number,
                Decimals.ONE,
                number);
    }

    private static void restore(Section from, Section into) {
        items(from).forEach(item -> into.restore(new ByteReader(HexFormat.of().parseHex(item))));
    }

    private static List<String> items(Section section) {
        Items items = section.freeze();
        List<String> written = new ArrayList<>();
        for (int index = 0; index < items.count(); index++) {
            ByteWriter out = new ByteWriter();
            items.writer().accept(out, index);
            if (out.size() > 0) {
                written.add(HexFormat.of().formatHex(out.toArray()));
            }
        }
        return written;
    }
}
