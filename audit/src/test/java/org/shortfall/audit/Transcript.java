package org.shortfall.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.consensus.LogFold;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.Rig;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tag;
import org.shortfall.model.Version;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.SnapshotChunks;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.History;
import org.shortfall.storage.JournalRecord;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;

/** What a ledger says as it replays a data folder, in lines that any version can be compared by. */
public final class Transcript {
    private final Rig rig;
    private final List<String> lines = new ArrayList<>();
    private final Map<String, String> answers = new HashMap<>();

    private Transcript(int workers) {
        rig = new Rig(workers, 1, Version.V1);
    }

    public static void main(String[] arguments) throws IOException {
        of(Path.of(arguments[0]), 0, 1).forEach(System.out::println);
    }

    /** Starts at the snapshot at this position, or at 0 with the first entry. */
    static List<String> of(Path folder, long position, int workers) throws IOException {
        Transcript transcript = new Transcript(workers);
        try (Replay replay = History.open(FileDisk.readOnly(folder), null).from(position)) {
            transcript.play(replay);
        }
        return transcript.lines;
    }

    private void play(Replay replay) throws IOException {
        SnapshotId start = replay.snapshot();
        if (start != null) {
            restore(replay);
        }
        LogFold fold = new LogFold(
                start == null ? 0 : start.index(),
                start == null ? 0 : start.term(),
                entry -> InputBatch.unpack(entry.payload()).forEach(batch -> apply(batch.body())));
        for (JournalRecord record = replay.next(); record != null; record = replay.next()) {
            fold.accept(record.bytes());
        }
    }

    private void restore(Replay replay) throws IOException {
        try (InputStream file = replay.readSnapshot()) {
            for (byte[] chunk = SnapshotChunks.read(file); chunk != null; chunk = SnapshotChunks.read(file)) {
                rig.ledger.restore(chunk, () -> {});
            }
        }
        rig.<Tag>await(rig.ledger::finishRestore);
        addChangedAnswers();
        lines.clear();
    }

    private void apply(ByteBuffer body) {
        Applied receipt = rig.await(done -> rig.ledger.apply(body, false, done));
        Map<Outcome, Long> outcomes = receipt.outcomes().stream()
                .collect(Collectors.groupingBy(outcome -> outcome, TreeMap::new, Collectors.counting()));
        // A snapshot's last chunk is its format's version and the state hash.
        String hash = HexFormat.of().formatHex(rig.snapshot().chunks.getLast());
        lines.add(
                "%d %d %s %s".formatted(receipt.tag().position(), receipt.tag().epoch(), hash, outcomes));
        addChangedAnswers();
    }

    private void addChangedAnswers() {
        for (TaggedValuation value : rig.<Census>await(rig.ledger::census).accounts()) {
            Margin margin = value.margin();
            String line = "  %s %s %s feeds %d%s%s%s"
                    .formatted(
                            value.account(),
                            margin.equity(),
                            margin.requirement(),
                            value.feeds(),
                            margin.incomplete() ? " incomplete" : "",
                            margin.overridden() ? " overridden" : "",
                            rig.ledger.version() == Version.V1 ? "" : causes(value));
            if (!line.equals(answers.put(value.account(), line))) {
                lines.add(line);
            }
        }
    }

    /** Version 1 gave no reasons. Their words are left out, as those may change. */
    private static String causes(TaggedValuation value) {
        return Stream.concat(value.margin().reasons().stream(), value.staleReasons().stream())
                .map(reason -> " " + reason.cause().label())
                .distinct()
                .sorted()
                .collect(Collectors.joining());
    }
}
