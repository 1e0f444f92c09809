package org.shortfall.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.shortfall.model.InvalidInputException;

/** A cluster's folder and its configuration. A client needs only {@code cluster.toml}, {@code tls/ca.crt} and a token. */
public record ClusterFolder(Path path, ClusterConfig config) {
    public static final String CONFIG_FILE = "cluster.toml";
    private static final int FORMAT_VERSION = 1;

    public static ClusterFolder open(Path path) {
        Path file = path.resolve(CONFIG_FILE);
        Checks.require(
                Files.exists(file),
                path + " is not a cluster folder: it has no " + CONFIG_FILE + " (see `shortfall init`)");
        return new ClusterFolder(path, TomlFiles.read(file, FORMAT_VERSION, ClusterConfig.class));
    }

    /** Replaces the configuration file durably, in one step. Running nodes take only a later slot table from it. */
    public static ClusterFolder save(Path path, ClusterConfig config) {
        Path file = path.resolve(CONFIG_FILE);
        try {
            DurableFiles.replace(file, TomlFiles.format(FORMAT_VERSION, config));
        } catch (IOException e) {
            throw new UncheckedIOException("can't write " + file, e);
        }
        return new ClusterFolder(path, config);
    }

    public Path adminTokenFile() {
        return path.resolve("admin.token");
    }

    public String adminToken() {
        return readSecret(adminTokenFile());
    }

    public Path nodeTokenFile() {
        return path.resolve("node.token");
    }

    /** A folder that has the admin token needs no {@code node.token}, and one that it has may be older. */
    public NodeCredentials nodeCredentials() {
        return Files.exists(adminTokenFile())
                ? NodeCredentials.of(adminToken())
                : NodeCredentials.parse(readSecret(nodeTokenFile()), nodeTokenFile());
    }

    /** False too if the folder has no usable file to tell by, as a client's need not. */
    public boolean isAdminToken(String apiToken) {
        try {
            return nodeCredentials().equals(NodeCredentials.of(apiToken));
        } catch (InvalidInputException | UncheckedIOException _) {
            return false;
        }
    }

    private static String readSecret(Path file) {
        Checks.require(Files.exists(file), file + " does not exist");
        try {
            String secret = Files.readString(file).strip();
            Checks.require(!secret.isEmpty(), file + " is empty");
            return secret;
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + file, e);
        }
    }

    public Path dataFolder(VoterConfig node) {
        return node.data() == null ? path.resolve("data").resolve(node.name()) : path.resolve(node.data());
    }

    public Optional<Path> archiveFolder(VoterConfig node) {
        return Optional.ofNullable(config.archive())
                .map(archive -> path.resolve(archive.folder()).resolve(node.name()));
    }

    /** The voter keeps this file outside its data folder. It is empty on a new machine that has yet to run the voter. */
    public Path highWaterFile(VoterConfig voter) {
        return path.resolve(voter.name() + ".high-water");
    }

    public Path peerCertificatesFile(VoterConfig voter) {
        return path.resolve(voter.name() + ".peer-certificates");
    }

    /** The launcher reads this file, if it exists. */
    public Path jvmOptions(VoterConfig node) {
        return path.resolve("jvm").resolve(node.name() + ".options");
    }

    public Path tlsFolder() {
        return path.resolve("tls");
    }

    public Path caCertificate() {
        return tlsFolder().resolve("ca.crt");
    }

    public Path caKey() {
        return tlsFolder().resolve("ca.key");
    }

    public Path certificate(VoterConfig node) {
        return tlsFolder().resolve("nodes").resolve(node.name() + ".crt");
    }

    public Path privateKey(VoterConfig node) {
        return tlsFolder().resolve("nodes").resolve(node.name() + ".key");
    }

    /** The name in a node's certificate that peers and clients check, whatever address they reached it by. */
    public static String certifiedName(VoterConfig node) {
        return node.name() + ".shortfall.internal";
    }
}
