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
    private final String clusterId;
    private final NotesFile file;

    PeerStartsFile(ClusterFolder cluster, VoterConfig voter) {
        name = voter.name() + ".peer-starts";
        clusterId = cluster.config().id().toString();
        file = new NotesFile(cluster.path().resolve(name));
    }

    /** A host may still have the file of an earlier cluster, whose numbers would make a sound partner seem replaced. */
    KnownBoots read() {
        Map<String, String> notes = file.notes();
        try {
            return !clusterId.equals(notes.get("cluster"))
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
                "cluster", clusterId,
                "era", Long.toString(boots.era()),
                "numbers", boots.numbers().stream().map(String::valueOf).collect(Collectors.joining(" "))));
    }

    @Override
    public void close() {
        file.close();
    }
}
