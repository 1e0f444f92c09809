package org.shortfall.node;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.shortfall.audit.Audit;
import org.shortfall.audit.OldRules;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.Version;
import org.shortfall.storage.ChildFolder;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.Disk;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.FolderIdentity;
import org.shortfall.storage.ForkCopy;
import org.shortfall.storage.History;
import org.shortfall.storage.OldRelease;
import org.shortfall.storage.StorageException;
import org.shortfall.storage.StorageOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data folder on the real disk. */
final class DataFolders {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration ARCHIVE_PATIENCE = Duration.ofSeconds(5);

    private DataFolders() {}

    static void initialise(ClusterFolder cluster, VoterConfig node) {
        DataFolder.initialise(FileDisk.open(cluster.dataFolder(node)), identity(cluster, node));
    }

    static void initialiseForked(ClusterFolder cluster, NodeConfig node) {
        ChildFolder.initialise(FileDisk.open(cluster.dataFolder(node)), identity(cluster, node));
    }

    /**
     * For a forked shard's node, it first waits for the parent's state.
     *
     * @param mayUpgrade whether an operator has asked to open a folder from before {@link Version#OLDEST_PEER}
     */
    static DataFolder open(ClusterFolder cluster, NodeConfig node, boolean mayUpgrade) {
        requireKnownMachine(cluster, node);
        Optional<StorageException> refusal = refusalWithoutUpgrade(cluster.dataFolder(node));
        boolean isOld = refusal.isPresent();
        if (isOld && !mayUpgrade) {
            throw refusal.get();
        } else if (mayUpgrade && !isOld) {
            LOG.warn(
                    "{} needs no --upgrade. Remove the option, which would let an old copy of its folder pass for current",
                    node.name());
        }
        ChildFolder.open(FileDisk.open(cluster.dataFolder(node)), identity(cluster, node))
                .ifPresent(child -> {
                    try (child) {
                        ParentFetch.into(child, cluster, node);
                    }
                });
        StorageOptions options = cluster.archiveFolder(node)
                .map(archive -> StorageOptions.DEFAULTS.withArchive(() -> openArchive(archive, node)))
                .orElse(StorageOptions.DEFAULTS);
        Integer historyMib = cluster.config().historyMib();
        if (historyMib != null) {
            options = options.withHistoryBytes(historyMib * 1024L * 1024L);
        }
        return open(cluster, node, options, isOld);
    }

    /** For a witness, or for a node that is not about to run. */
    static DataFolder openAsItIs(ClusterFolder cluster, VoterConfig voter) {
        requireKnownMachine(cluster, voter);
        if (voter instanceof NodeConfig) {
            refusalWithoutUpgrade(cluster.dataFolder(voter)).ifPresent(refusal -> {
                throw refusal;
            });
        }
        return open(cluster, voter, StorageOptions.DEFAULTS, false);
    }

    /** For a witness's folder that will move to its own host. Like one that init made, it has no high-water file until it first starts. */
    static DataFolder openToSeed(ClusterFolder cluster, VoterConfig witness) {
        return openUnstarted(cluster, witness, StorageOptions.DEFAULTS);
    }

    private static DataFolder openUnstarted(ClusterFolder cluster, VoterConfig node, StorageOptions options) {
        FileDisk disk = FileDisk.open(cluster.dataFolder(node));
        closeToOthers(cluster.dataFolder(node));
        Consumer<String> events = event -> LOG.error("{} {}", node.name(), event);
        return DataFolder.open(disk, identity(cluster, node), options, events);
    }

    private static DataFolder open(ClusterFolder cluster, VoterConfig node, StorageOptions options, boolean isOld) {
        DataFolder folder = openUnstarted(cluster, node, options);
        try {
            if (isOld) {
                folder.markUpgraded();
            }
            folder.keepHighWaterIn(FileDisk.open(cluster.path()));
            return folder;
        } catch (RuntimeException e) {
            folder.close();
            throw e;
        }
    }

    /**
     * A new machine must have a certificate that {@code shortfall replace} issued for it. With a copy of the old one, its peers could
     * not tell it from the machine that it replaces, and it would not know which of theirs have been replaced.
     */
    private static void requireKnownMachine(ClusterFolder cluster, VoterConfig voter) {
        if (!cluster.config().tls() || Files.exists(cluster.highWaterFile(voter))) {
            return;
        }
        Disk data = FileDisk.open(cluster.dataFolder(voter));
        boolean hasRunHere = DataFolder.holdsData(data) && Files.exists(cluster.peerCertificatesFile(voter));
        if (!hasRunHere && !DataFolder.precedesHighWater(data)) {
            throw new StorageException("""
                %1$s has not run on this machine: %2$s is missing. Nothing has been changed.
                If this machine replaces another, run `shortfall replace %1$s NEW` where tls/ca.key is, and start %1$s from the folder NEW.
                If %1$s is new, give it the data folder that init, reshard or seed-witnesses made for it.""".formatted(voter.name(), cluster.highWaterFile(voter)));
        }
    }

    /** It writes nothing, so the old release can still run a folder that is refused. */
    private static Optional<StorageException> refusalWithoutUpgrade(Path folder) {
        FileDisk disk = FileDisk.open(folder);
        if (OldRelease.lastRan(disk)) {
            return Optional.of(isFromRelease4(folder));
        } else if (OldRelease.isUpgraded(disk)) {
            return Optional.empty();
        }
        return OldRules.activeIn(FileDisk.readOnly(folder)).map(active -> hasOldRules(folder, active));
    }

    private static StorageException hasOldRules(Path folder, Version active) {
        return new StorageException("""
            %s follows version %d of the rules, and opens only with --upgrade. Nothing has been changed.
            A cluster from before version %d can't be upgraded node by node. Stop all its nodes, replace them together, \
            and start each one once with --upgrade. See docs/upgrading.md.
            If this folder is an old copy and the node has run since, do not upgrade it: empty it, and the node rebuilds from its peers.""".formatted(folder, active.number(), Version.OLDEST_PEER.number()));
    }

    private static StorageException isFromRelease4(Path folder) {
        return new StorageException("""
            %s was last run by release 0.4.0 or earlier, and opens only with --upgrade. Nothing has been changed.
            Under the old release, first have every FIX venue log out, let any reshard finish, and book the day's statement. \
            Then stop all nodes, and start each one once with --upgrade. Afterwards, load the corporate actions again, \
            replace the tokens that name no source or feed, and take new backups.
            If this folder is an old copy and the node has run since, do not upgrade it: empty it, and the node rebuilds from its peers.""".formatted(folder));
    }

    /** Gives the empty folder of a forked shard's node its parent's state, if that can be had now. */
    static void fetchFromParent(ClusterFolder cluster, NodeConfig node) {
        ChildFolder.ofEmpty(FileDisk.open(cluster.dataFolder(node)), identity(cluster, node))
                .ifPresent(child -> {
                    try (child) {
                        ParentFetch.tryInto(child, cluster, node);
                    }
                });
    }

    /** While the archive fails or hangs, the past is answered as far back as the node's own folder goes. */
    static Supplier<Audit> history(ClusterFolder cluster, NodeConfig node, DataFolder folder) {
        Disk own = folder.readOnlyView();
        Disk archive = cluster.archiveFolder(node)
                .map(path -> new WatchedDisk(path.toString(), () -> FileDisk.readOnly(path), ARCHIVE_PATIENCE))
                .orElse(null);
        return () -> {
            try {
                return new Audit(History.open(own, archive));
            } catch (StorageException _) {
                return new Audit(History.open(own, null));
            }
        };
    }

    static ForkCopy forkCopy(ClusterFolder cluster, NodeConfig node) {
        return new ForkCopy(FileDisk.open(cluster.dataFolder(node)));
    }

    private static FileDisk openArchive(Path archive, NodeConfig node) {
        // A mount that is dead holds the archive's thread up here, so the log names it first.
        LOG.info("{} opens its archive, {}", node.name(), archive);
        FileDisk disk = FileDisk.open(archive.toAbsolutePath().normalize());
        closeToOthers(archive);
        return disk;
    }

    /** For a folder that an operator or an earlier release made. What its group may do is the operator's choice. */
    private static void closeToOthers(Path folder) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(folder);
            if (permissions.removeAll(Set.of(OTHERS_READ, OTHERS_WRITE, OTHERS_EXECUTE))) {
                Files.setPosixFilePermissions(folder, permissions);
            }
        } catch (IOException e) {
            LOG.warn("Other users may be able to read {}: {}", folder, e.toString());
        }
    }

    private static FolderIdentity identity(ClusterFolder cluster, VoterConfig node) {
        return new FolderIdentity(cluster.config().id().toString(), node.shard(), node.name());
    }
}
