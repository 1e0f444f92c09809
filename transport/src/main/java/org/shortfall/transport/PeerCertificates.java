package org.shortfall.transport;

import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.shortfall.cluster.CertificateClaims;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.DurableFiles;
import org.shortfall.cluster.VoterConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of a peer's certificates still stand. One that has been renewed may be a thief's, and one of a replaced machine may
 * belong to a process that lacks saved fills. What it learns is kept in a file, as a node may restart while that peer is down.
 */
final class PeerCertificates {
    private static final Logger LOG = LoggerFactory.getLogger(PeerCertificates.class);

    private record Machine(String peer, Instant installed) {}

    private final Path file;
    private final String clusterId;
    private final Map<Channel, Machine> admitted = new HashMap<>();

    /** The date of each peer's newest certificate, under its name, and that of its machine's replacement, under {@link #keyOf}. */
    private final Map<String, Instant> newest = new ConcurrentSkipListMap<>();

    private volatile CompletableFuture<?> saving = CompletableFuture.completedFuture(true);

    PeerCertificates(ClusterFolder folder, VoterConfig self) {
        file = folder.peerCertificatesFile(self);
        clusterId = folder.config().id().toString();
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
        Tls.replacementsKnownTo(folder, self)
                .forEach((peer, at) -> newest.merge(keyOf(peer), at, BinaryOperator.maxBy(Instant::compareTo)));
    }

    /**
     * Says whether a channel comes from the peer's present machine. A certificate may also tell of replacements that this node had
     * missed, and the channels of those machines are then closed. Call it on the mesh's loop.
     */
    boolean admitsMachine(String peer, CertificateClaims claims, Channel channel) {
        claims.replacements().forEach((voter, at) -> note(keyOf(voter), at));
        admitted.entrySet().stream()
                .filter(each -> isReplaced(each.getValue()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(Sockets::close);
        Machine machine = new Machine(peer, claims.replacedAt(peer));
        if (isReplaced(machine)) {
            return false;
        }
        admitted.put(channel, machine);
        channel.closeFuture().addListener(_ -> admitted.remove(channel));
        return true;
    }

    private boolean isReplaced(Machine machine) {
        return machine.installed.isBefore(newest.getOrDefault(keyOf(machine.peer), Instant.MIN));
    }

    /** A host may still have the file of an earlier cluster, whose replacements would shut out a sound peer of the same name. */
    private String keyOf(String peer) {
        return "machine:" + clusterId + ":" + peer;
    }

    /**
     * Notes a peer's certificate, and says whether it still stands. Call it on the mesh's loop.
     *
     * @param renewed when this host's certificates were made. None as new as that is refused, so a renewal on a wrong clock can be made again
     */
    boolean admits(String peer, Instant made, Instant renewed) {
        note(peer, made);
        return made.equals(newest.get(peer)) || !made.isBefore(renewed);
    }

    private void note(String key, Instant date) {
        if (date.isAfter(newest.getOrDefault(key, Instant.MIN))) {
            newest.put(key, date);
            // The network's thread must not wait for a disk.
            saving = saving.thenRunAsync(this::save, Thread::startVirtualThread);
        }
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
