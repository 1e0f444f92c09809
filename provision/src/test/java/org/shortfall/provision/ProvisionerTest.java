package org.shortfall.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.Site;
import org.shortfall.model.InvalidInputException;

class ProvisionerTest {
    private static final String TOPOLOGY = """
            nodes = [
              { site = "a", host = "10.0.0.1" }, { site = "a", host = "10.0.0.1" },
              { site = "b", host = "b1.example" }, { site = "b", host = "b2.example", peer_port = 9000 },
              { site = "c", host = "c1.example" }, { site = "c", host = "c2.example", name = "far", shard = 2 },
            ]
            """;

    @TempDir
    Path temp;

    @Test
    void aLocalClusterStaysWithinAHundredPorts() {
        ClusterFolder folder = Provisioner.create(temp.resolve("local"), Topologies.local(8, 9000, false));
        ClusterConfig config = ClusterFolder.open(folder.path()).config();
        assertThat(config.members(8)).extracting(NodeConfig::name).containsExactly("a8", "b8", "c8");
        assertThat(config.nodes()).allMatch(node -> node.peerPort() >= 9000 && node.fixPort() < 9100);
        assertThat(folder.adminToken()).hasSize(64);
        assertThat(folder.tlsFolder()).doesNotExist();
        assertThatThrownBy(() -> Topologies.local(9, 9000, false)).hasMessageContaining("1 to 8 shards");
        assertThat(Topologies.temporary(10, 9000, false).nodes()).hasSize(30);
        assertThatThrownBy(() -> Topologies.local(1, 65_530, false)).hasMessageContaining("outside 1 to 65535");
    }

    @Test
    void neverOverwritesACluster() {
        ClusterFolder folder = Provisioner.create(temp, Topologies.local(1, 9000, false));
        String token = folder.adminToken();
        assertThatThrownBy(() -> Provisioner.create(temp, Topologies.local(1, 9000, false)))
                .hasMessageContaining("not empty");
        assertThat(folder.adminToken()).isEqualTo(token);
    }

    @Test
    void aTopologyMayListFixSessions() throws IOException {
        String session = "[[fix_sessions]]\nsource = 'nyse'\nsender_comp_id = 'NYSEDC'\nfix_version = 4.2\n";
        assertThat(read(TOPOLOGY + session).fixSessions())
                .containsExactly(FixSession.of("nyse", "4.2", "NYSEDC").withDelivery(null, null, null, null, null));
        String stated =
                session + "copy = 'b'\nresends = false\nhours = 'Mon 09:30-16:00 UTC'\nholidays = [2027-01-18]\n"
                        + "accounts = ['A*']\nspreads = 'legs'\nmonthly_options = true\n";
        assertThat(read(TOPOLOGY + stated).fixSessions())
                .containsExactly(FixSession.of("nyse", "4.2", "NYSEDC")
                        .withDelivery("b", false, "Mon 09:30-16:00 UTC", List.of("2027-01-18"), List.of("A*"))
                        .withReports("legs", true));
        assertThatThrownBy(() -> read(TOPOLOGY + stated.replace(" UTC", ""))).hasMessageContaining("nyse's hours");
        assertThatThrownBy(() -> read(TOPOLOGY + stated + session.replace("NYSEDC", "OTHER")))
                .hasMessageContaining("list different accounts");
        assertThatThrownBy(() -> read(TOPOLOGY + session + session)).hasMessageContaining("listed twice");
        assertThatThrownBy(() -> read(TOPOLOGY + session.replace("4.2", "5.0"))).hasMessageContaining("not 4.2 or 4.4");
    }

    @Test
    void aTopologyNeedsOnlySitesAndHosts() throws IOException {
        ClusterConfig config = read(TOPOLOGY);
        assertThat(config.tls()).isTrue();
        assertThat(config.sites()).containsExactly(new Site("a", true), new Site("b", true), new Site("c", false));
        assertThat(config.members(2)).extracting(NodeConfig::name).containsExactly("a2", "b2", "far");
        assertThat(config.members(2)).extracting(NodeConfig::clientPort).containsExactly(7405, 9001, 7401);
    }

    @Test
    void certifiesEachNodeAndKeepsSecretsPrivate() throws Exception {
        ClusterFolder folder = Provisioner.create(temp.resolve("real"), read(TOPOLOGY));
        NodeConfig a1 = folder.config().node("a1");
        X509Certificate certificate = certificate(folder.certificate(a1));
        certificate.verify(certificate(folder.caCertificate()).getPublicKey());
        certificate.checkValidity();
        assertThat(certificate.getSubjectAlternativeNames())
                .map(name -> name.get(1).toString())
                .containsExactly("a1.shortfall.internal", "10.0.0.1", "urn:shortfall:role:node");
        assertThat(Duration.between(
                        certificate.getNotBefore().toInstant(),
                        certificate.getNotAfter().toInstant()))
                .as("the most that Apple's systems accept")
                .isLessThan(Duration.ofDays(825));
        for (Path secret : List.of(folder.adminTokenFile(), folder.caKey(), folder.privateKey(a1))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void renewalNeedsTheRightKeyAndKeepsOldAndNewCertificatesTrusted() throws Exception {
        ClusterFolder folder = Provisioner.create(temp.resolve("real"), read(TOPOLOGY));
        Path a1 = folder.certificate(folder.config().node("a1"));
        X509Certificate oldAuthority = certificate(folder.caCertificate());
        X509Certificate oldNode = certificate(a1);

        Provisioner.renewCertificates(folder);
        assertThat(certificate(a1).getPublicKey()).isNotEqualTo(oldNode.getPublicKey());
        assertThat(certificate(a1).getIssuerX500Principal()).isEqualTo(oldAuthority.getSubjectX500Principal());
        certificate(a1).verify(oldAuthority.getPublicKey());
        oldNode.verify(certificate(folder.caCertificate()).getPublicKey());

        Files.write(
                folder.caKey(),
                Files.readAllBytes(folder.privateKey(folder.config().node("a1"))));
        assertThatThrownBy(() -> Provisioner.renewCertificates(folder)).hasMessageContaining("is not the key of");
    }

    @Test
    void aRenewalIsDatedAfterCertificatesThatAFastClockMade() throws Exception {
        ClusterFolder folder = Provisioner.create(temp.resolve("real"), read(TOPOLOGY));
        Path a1 = folder.certificate(folder.config().node("a1"));
        Provisioner.renewCertificates(folder, Instant.now().plus(Duration.ofHours(5)));
        X509Certificate old = certificate(a1);

        Provisioner.renewCertificates(folder);
        Provisioner.addNodes(folder, List.of(folder.config().node("a1")));

        certificate(a1).checkValidity();
        assertThat(certificate(folder.caCertificate()).getNotBefore())
                .isAfter(old.getNotBefore())
                .isBeforeOrEqualTo(certificate(a1).getNotBefore());
    }

    @Test
    void butNotAfterOnesThatAreNotYetValid() throws Exception {
        ClusterFolder folder = Provisioner.create(temp.resolve("real"), read(TOPOLOGY));
        Provisioner.renewCertificates(folder, Instant.now().plus(Duration.ofDays(365)));

        Provisioner.renewCertificates(folder);

        certificate(folder.certificate(folder.config().node("a1"))).checkValidity();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "c", host = "c1.example" | "a", host = "a3", shard = 1, name = "x" | site a holds a majority of shard 1
            shard = 2                | shard = 3                   | shard 2 has 2 nodes
            name = "far"             | name = "a1"                 | node a1 is listed twice
            name = "far"             | name = "../far"             | lower-case letters
            name = "far"             | nmae = "far"                | unknown key nodes.6.nmae
            , host = "c1.example"    | ''                          | node number 5 needs a site and a host
            c1.example               | localhost                   | where other hosts can't reach it
            c1.example               | c1.example:7400             | no host name or IP address
            """)
    void refusesAMistakeByName(String before, String after, String problem) {
        String topology = TOPOLOGY.replace(before, after);
        assertThatThrownBy(() -> read(topology))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("topology.toml", problem);
    }

    @Test
    void refusesAnEmptyTopology() {
        assertThatThrownBy(() -> read("")).hasMessageContaining("no nodes");
    }

    private ClusterConfig read(String topology) throws IOException {
        return Topologies.read(Files.writeString(temp.resolve("topology.toml"), topology));
    }

    private static X509Certificate certificate(Path file) throws Exception {
        try (InputStream in = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }

    @Test
    void nodesShareOnlyTheirOwnHostsMemory(@TempDir Path dir) throws Exception {
        Path topology = Files.writeString(dir.resolve("topology.toml"), """
   nodes = [{site = "a", host = "a.example"}, {site = "a", host = "a.example"},
            {site = "b", host = "b1.example"}, {site = "b", host = "b2.example"},
            {site = "c", host = "c1.example"}, {site = "c", host = "c2.example"}]
   """);
        ClusterFolder folder = Provisioner.create(dir.resolve("cluster"), Topologies.read(topology));

        assertThat(folder.jvmOptions(folder.config().node("a2")))
                .content()
                .contains("-XX:MaxRAMPercentage=35.0", "-XX:-AlwaysPreTouch");
        assertThat(folder.jvmOptions(folder.config().node("b2")))
                .content()
                .contains("-XX:MaxRAMPercentage=70.0", "-XX:InitialRAMPercentage=20")
                .doesNotContain("PreTouch");
    }
}
