package org.shortfall.provision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.DurableFiles;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.NodeCredentials;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.IssueToken;

/** Writes a new cluster's folder. */
public final class Provisioner {
    private Provisioner() {}

    /** The folder must be absent or empty. The configuration is written last, so a half-made folder is no cluster. */
    public static ClusterFolder create(Path path, ClusterConfig config) {
        ClusterFolder folder = new ClusterFolder(path, config);
        try {
            requireEmpty(path, "a new cluster");
            Files.createDirectories(path);
            DurableFiles.replaceSecret(folder.adminTokenFile(), IssueToken.newSecret() + "\n");
            writeNodeToken(folder);
            writeJvmOptions(folder, config.voters());
            if (config.tls()) {
                writeCertificates(folder, new CertificateAuthority(config.id()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't create a cluster in " + path + ": " + e, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("can't make the cluster's certificates: " + e, e);
        }
        return ClusterFolder.save(path, config);
    }

    /** Writes the file that hosts are given in place of the admin token. */
    public static void writeNodeToken(ClusterFolder folder) {
        try {
            DurableFiles.replaceSecret(
                    folder.nodeTokenFile(),
                    NodeCredentials.of(folder.adminToken()).format());
        } catch (IOException e) {
            throw new UncheckedIOException("can't write " + folder.nodeTokenFile(), e);
        }
    }

    /** Writes the options and certificates of nodes that are about to join the folder's cluster. */
    public static void addNodes(ClusterFolder folder, List<? extends VoterConfig> nodes) {
        try {
            writeJvmOptions(folder, nodes);
            if (folder.config().tls()) {
                issue(CertificateAuthority.of(folder, Instant.now()), folder, nodes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't write the new nodes' files", e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("can't make the new nodes' certificates: " + e, e);
        }
    }

    /** For a host whose copy of the cluster's folder lacks the node's file. */
    public static void writeJvmOptions(ClusterFolder folder, VoterConfig node) throws IOException {
        writeJvmOptions(folder, List.of(node));
    }

    private static void writeJvmOptions(ClusterFolder folder, List<? extends VoterConfig> nodes) throws IOException {
        for (VoterConfig node : nodes) {
            Files.createDirectories(folder.jvmOptions(node).getParent());
            DurableFiles.replace(
                    folder.jvmOptions(node),
                    node instanceof NodeConfig replica
                            ? JvmOptions.of(replica, folder.config())
                            : JvmOptions.ofWitness(node));
        }
    }

    /** Gives each node a new key and certificate, for its present host, and the authority a new term on its old key. */
    public static void renewCertificates(ClusterFolder folder) {
        renewCertificates(folder, Instant.now());
    }

    static void renewCertificates(ClusterFolder folder, Instant now) {
        if (!folder.config().tls()) {
            throw new InvalidInputException("this cluster is on loopback, and has no certificates");
        }
        try {
            writeCertificates(folder, CertificateAuthority.of(folder, now));
        } catch (IOException e) {
            throw new UncheckedIOException("can't renew the certificates", e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("can't renew the certificates: " + e, e);
        }
    }

    static void requireEmpty(Path path, String user) throws IOException {
        if (!Files.exists(path)) {
            return;
        }
        if (!Files.isDirectory(path)) {
            throw new InvalidInputException(path + " is a file; " + user + " needs a new or empty folder");
        }
        try (Stream<Path> entries = Files.list(path)) {
            if (entries.findAny().isPresent()) {
                throw new InvalidInputException(path + " is not empty; " + user + " needs a new or empty folder");
            }
        }
    }

    private static void writeCertificates(ClusterFolder folder, CertificateAuthority authority)
            throws IOException, GeneralSecurityException {
        write(authority.own(), folder.caCertificate(), folder.caKey());
        issue(authority, folder, folder.config().voters());
    }

    private static void issue(CertificateAuthority authority, ClusterFolder folder, List<? extends VoterConfig> nodes)
            throws IOException, GeneralSecurityException {
        for (VoterConfig node : nodes) {
            Map<String, Instant> replacements = CertificateAuthority.replacementsIn(folder, node.shard());
            write(authority.issue(node, replacements), folder.certificate(node), folder.privateKey(node));
        }
    }

    static void write(CertificateAuthority.Credentials credentials, Path certificate, Path key) throws IOException {
        Files.createDirectories(certificate.getParent());
        DurableFiles.replace(certificate, credentials.certificatePem());
        DurableFiles.replaceSecret(key, credentials.keyPem());
    }
}
