package org.shortfall.node;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.consensus.KnownBoots;
import org.slf4j.LoggerFactory;

/** Keeps a voter's {@link KnownBoots} in the cluster's folder, where they outlast its data folder. */
final class PeerStartsFile implements AutoCloseable {
    private final String name;
    private final NotesFile file;

    PeerStartsFile(ClusterFolder cluster, VoterConfig voter) {
        name = voter.name() + ".peer-starts";
        file = new NotesFile(cluster.path().resolve(name));
    }

    KnownBoots read() {
        Map<String, String> notes = file.notes();
        try {
            return notes.isEmpty()
                    ? KnownBoots.NONE
                    : new KnownBoots(
                            Long.parseLong(notes.getOrDefault("era", "")),
                            Stream.of(notes.getOrDefault("numbers", "").split(" "))
                                    .map(Long::valueOf)
                                    .toList());
        } catch (NumberFormatException e) {
            LoggerFactory.getLogger(Node.class).error("Can't read {}, so its notes are lost: {}", name, e.toString());
            return KnownBoots.NONE;
        }
    }

    void write(KnownBoots boots) {
        file.set(Map.of(
                "era", Long.toString(boots.era()),
                "numbers", boots.numbers().stream().map(String::valueOf).collect(Collectors.joining(" "))));
    }

    @Override
    public void close() {
        file.close();
    }
}
