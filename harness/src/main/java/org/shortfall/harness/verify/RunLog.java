package org.shortfall.harness.verify;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.results.ResultFiles;
import org.shortfall.harness.results.Run;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/**
 * The runs that a loaded book has had, noted in this host's copy of the cluster's folder. The final check needs them
 * all, since each one moved cash.
 */
public final class RunLog {
    private static final int VERSION = 1;

    private final Path folder;

    private record Entry(int version, Run run) {
        Entry {
            Limits.whole("the version of a run's note", version, VERSION, VERSION);
        }
    }

    public RunLog(ClusterFolder cluster) {
        folder = cluster.path()
                .resolve("bench-runs")
                .resolve(cluster.config().id().toString());
    }

    public void note(Run run) {
        ResultFiles.write(folder.resolve(run.startMs() + ".json"), new Entry(VERSION, run));
    }

    public Optional<Run> latestBefore(long startMs) {
        return startedBefore(startMs).stream().reduce((_, later) -> later);
    }

    /** Every run up to this one, which must be the latest: the cluster now shows only that one's end. */
    List<Run> upTo(Run run) {
        note(run);
        List<Run> runs = startedBefore(Long.MAX_VALUE);
        if (!runs.getLast().equals(run)) {
            throw new InvalidInputException(
                    "only the latest run can be checked against the cluster, and this one has been followed by another");
        }
        return runs;
    }

    /** Goes by the files' names, since another load process may be writing the note of the present run. */
    private List<Run> startedBefore(long startMs) {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            return files.filter(
                            file -> Long.parseLong(file.getFileName().toString().replace(".json", "")) < startMs)
                    .map(file -> ResultFiles.read(file, Entry.class).run())
                    .sorted(Comparator.comparingLong(Run::startMs))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
