package org.shortfall.provision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.DurableFiles;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.InvalidInputException;

/**
 * Replaces a voter's machine. The old machine may still be running, and may be the first that a later new machine meets. So the
 * replacement is recorded in the administrator's folder, and every certificate that is issued for the shard afterwards states it.
 */
public final class Replacement {
    private Replacement() {}

    /** Issues the voter a new certificate in {@code folder}, and writes the new machine's own cluster folder at {@code target}. */
    public static ClusterFolder prepare(ClusterFolder folder, VoterConfig voter, Path target) {
        return prepare(folder, voter, target, Instant.now());
    }

    static ClusterFolder prepare(ClusterFolder folder, VoterConfig voter, Path target, Instant now) {
        if (!folder.config().tls()) {
            throw new InvalidInputException("this cluster is on loopback, so it has no machine to replace: empty "
                    + folder.dataFolder(voter) + " and start " + voter.name());
        }
        if (!Files.exists(folder.caKey())) {
            throw new InvalidInputException(
                    folder.caKey() + " does not exist: replace a machine from the administrator's cluster folder");
        }
        try {
            Provisioner.requireEmpty(target, "a new machine");
            CertificateAuthority authority = CertificateAuthority.of(folder, now);
            Map<String, Instant> replacements = CertificateAuthority.replacementsIn(folder, voter.shard());
            // Peers accept only the latest machine, so the time must rise even if this clock is behind the last one.
            replacements.merge(voter.name(), now, (last, _) -> Collections.max(List.of(now, last.plusSeconds(1))));
            CertificateAuthority.Credentials credentials = authority.issue(voter, replacements);
            String nodeToken =
                    voter instanceof NodeConfig ? folder.nodeCredentials().format() : null;

            ClusterFolder machine = new ClusterFolder(target, folder.config());
            Files.createDirectories(machine.tlsFolder());
            Provisioner.write(credentials, folder.certificate(voter), folder.privateKey(voter));
            Provisioner.write(credentials, machine.certificate(voter), machine.privateKey(voter));
            Files.copy(folder.caCertificate(), machine.caCertificate());
            if (nodeToken != null) {
                DurableFiles.replaceSecret(machine.nodeTokenFile(), nodeToken);
            }
            Provisioner.writeJvmOptions(machine, voter);
            if (Files.exists(folder.jvmOptions(voter))) {
                DurableFiles.replace(machine.jvmOptions(voter), Files.readString(folder.jvmOptions(voter)));
            }
            DurableFiles.replace(machine.highWaterFile(voter), "");
            Files.copy(folder.path().resolve(ClusterFolder.CONFIG_FILE), target.resolve(ClusterFolder.CONFIG_FILE));
            return machine;
        } catch (IOException e) {
            throw new UncheckedIOException("can't write the folder for " + voter.name() + "'s new machine: " + e, e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("can't make " + voter.name() + "'s new certificate: " + e, e);
        }
    }
}
