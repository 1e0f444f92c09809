package org.shortfall.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.DurableFiles;
import org.shortfall.cluster.VoterConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When each peer's newest certificate was made. An older one has been replaced, and may be a thief's. It is kept in a file, as a
 * node may restart while that peer is down.
 */
final class PeerCertificates {
    private static final Logger LOG = LoggerFactory.getLogger(PeerCertificates.class);

    private final Path file;
    private final Map<String, Instant> newest = new ConcurrentSkipListMap<>();
    private volatile CompletableFuture<?> saving = CompletableFuture.completedFuture(true);

    PeerCertificates(ClusterFolder folder, VoterConfig self) {
        file = folder.path().resolve(self.name() + ".peer-certificates");
        try {
            for (String line : Files.readAllLines(file)) {
                int space = line.indexOf(' ');
                newest.put(line.substring(0, Math.max(0, space)), Instant.parse(line.substring(space + 1)));
            }
        } catch (NoSuchFileException _) {
            LOG.debug("{} has not seen a peer's certificate yet", self.name());
        } catch (IOException | DateTimeParseException e) {
            LOG.warn(
                    "Can't read {}, so a replaced certificate works until its node shows the new one: {}",
                    file,
                    e.toString());
        }
    }

    /**
     * Notes a peer's certificate, and says whether it still stands. Call it on the mesh's loop.
     *
     * @param renewed when this host's certificates were made. None as new as that is refused, so a renewal on a wrong clock can be made again
     */
    boolean admits(String peer, Instant made, Instant renewed) {
        Instant known = newest.getOrDefault(peer, Instant.MIN);
        if (made.isAfter(known)) {
            newest.put(peer, made);
            // The network's thread must not wait for a disk.
            saving = saving.thenRunAsync(this::save, Thread::startVirtualThread);
        }
        return !made.isBefore(known) || !made.isBefore(renewed);
    }

    /** Waits until the file is up to date. */
    void awaitSaved() {
        saving.join();
    }

    private void save() {
        String lines = newest.entrySet().stream()
                .map(peer -> peer.getKey() + " " + peer.getValue() + "\n")
                .collect(Collectors.joining());
        try {
            DurableFiles.replace(file, lines);
        } catch (IOException e) {
            LOG.warn(
                    "Can't write {}, so after a restart a peer's replaced certificate may work: {}",
                    file,
                    e.toString());
        }
    }
}
