package org.shortfall.provision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.IssueToken;

/** Writes a new cluster's folder. */
public final class Provisioner {
    private Provisioner() {}

    /** The folder must be absent or empty. The configuration is written last, so a half-made folder is no cluster. */
    public static ClusterFolder create(Path path, ClusterConfig config) {
        ClusterFolder folder = new ClusterFolder(path, config);
        try {
            requireEmpty(path);
            Files.createDirectories(path);
            writeSecret(folder.adminTokenFile(), IssueToken.newSecret() + "\n");
            if (config.tls()) {
                writeCertificates(folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't create a cluster in " + path + ": " + e, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("can't make the cluster's certificates: " + e, e);
        }
        return ClusterFolder.save(path, config);
    }

    private static void requireEmpty(Path path) throws IOException {
        if (!Files.exists(path)) {
            return;
        }
        if (!Files.isDirectory(path)) {
            throw new InvalidInputException(path + " is a file; a new cluster needs a new or empty folder");
        }
        try (Stream<Path> entries = Files.list(path)) {
            if (entries.findAny().isPresent()) {
                throw new InvalidInputException(path + " is not empty; a new cluster needs a new or empty folder");
            }
        }
    }

    private static void writeCertificates(ClusterFolder folder) throws IOException, GeneralSecurityException {
        CertificateAuthority authority =
                new CertificateAuthority(folder.config().id());
        write(authority.own(), folder.caCertificate(), folder.caKey());
        for (NodeConfig node : folder.config().nodes()) {
            write(authority.issue(node), folder.certificate(node), folder.privateKey(node));
        }
    }

    private static void write(CertificateAuthority.Credentials credentials, Path certificate, Path key)
            throws IOException {
        Files.createDirectories(certificate.getParent());
        Files.writeString(certificate, credentials.certificatePem());
        writeSecret(key, credentials.keyPem());
    }

    private static void writeSecret(Path file, String text) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text);
    }
}
