package org.shortfall.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.CertificateClaims;
import org.shortfall.cluster.ClusterFolder;

class ReplacementTest {
    private final Path temp;
    private final ClusterFolder admin;

    ReplacementTest(@TempDir Path temp) {
        this.temp = temp;
        admin = Provisioner.create(
                temp.resolve("admin"),
                Topologies.withLocalWitnesses(Topologies.local(2, Topologies.DEFAULT_BASE_PORT, true)));
    }

    @Test
    void aNewMachineGetsItsOwnSecretsAndNoOthers() throws Exception {
        assertThat(filesOf(replace("a1", Instant.now())))
                .containsExactlyInAnyOrder(
                        "cluster.toml",
                        "node.token",
                        "a1.high-water",
                        "jvm/a1.options",
                        "tls/ca.crt",
                        "tls/nodes/a1.crt",
                        "tls/nodes/a1.key");
        assertThat(filesOf(replace("a1-w1", Instant.now()))).hasSize(6).doesNotContain("node.token");
    }

    @Test
    void everyLaterCertificateOfTheShardStatesTheReplacement() throws Exception {
        Instant now = Instant.now();
        replace("a1", now);

        assertThat(claims(replace("b1", now), "b1").replacedAt("a1")).isEqualTo(now);
        Provisioner.renewCertificates(admin);
        assertThat(claims(admin, "a1").replacements()).containsOnlyKeys("a1", "b1");
        assertThat(claims(admin, "c1-w2").replacedAt("a1")).isEqualTo(now);
        assertThat(claims(admin, "a2").replacements()).isEmpty();
    }

    @Test
    void aReplacementOutranksOneThatWasMadeOnAFastClock() throws Exception {
        ClusterFolder first = replace("a1", Instant.now().plus(Duration.ofDays(365)));

        ClusterFolder second = replace("a1", Instant.now());

        assertThat(claims(second, "a1").replacedAt("a1"))
                .isAfter(claims(first, "a1").replacedAt("a1"));
    }

    @Test
    void aRefusedReplacementChangesNothing() throws Exception {
        assertThatThrownBy(() -> Replacement.prepare(admin, admin.config().node("a1"), admin.path()))
                .hasMessageContaining("a new machine needs a new or empty folder");
        Files.delete(admin.caKey());
        assertThatThrownBy(() -> replace("a1", Instant.now())).hasMessageContaining("ca.key does not exist");

        assertThat(claims(admin, "a1").replacements()).isEmpty();
    }

    private ClusterFolder replace(String name, Instant now) throws Exception {
        return Replacement.prepare(admin, admin.config().voter(name), Files.createTempDirectory(temp, name), now);
    }

    private static String[] filesOf(ClusterFolder folder) throws Exception {
        try (Stream<Path> files = Files.walk(folder.path())) {
            return files.filter(Files::isRegularFile)
                    .map(file -> folder.path().relativize(file).toString())
                    .toArray(String[]::new);
        }
    }

    private static CertificateClaims claims(ClusterFolder folder, String name) throws Exception {
        try (InputStream pem =
                Files.newInputStream(folder.certificate(folder.config().voter(name)))) {
            return CertificateClaims.of(
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
    }
}
