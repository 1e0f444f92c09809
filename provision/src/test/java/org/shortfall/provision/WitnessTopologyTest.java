package org.shortfall.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.InvalidInputException;

class WitnessTopologyTest {
    private static final String NODES = entries("nodes", "ny:ny1", "nj:nj1", "chi:chi1");
    private static final String FIVE = entries("witnesses", "ny:ny2", "ny:ny3", "nj:nj2", "nj:nj3", "chi:chi2");
    private static final String SIXTH = entries("witnesses", "chi:chi3");

    @TempDir
    Path scratch;

    @Test
    void witnessesFollowTheirNodesInTheSitesOrderAndGetTheirOwnFiles() throws IOException {
        Path path = Provisioner.create(scratch.resolve("cluster"), Topologies.read(file(NODES + SIXTH + FIVE)))
                .path();

        ClusterFolder folder = ClusterFolder.open(path);
        assertThat(folder.config().voters(1))
                .extracting(VoterConfig::name)
                .containsExactly("ny1", "nj1", "chi1", "ny1-w1", "nj1-w1", "chi1-w1", "ny1-w2", "nj1-w2", "chi1-w2");
        assertThat(folder.privateKey(folder.config().voter("nj1-w2"))).exists();
        assertThat(folder.jvmOptions(folder.config().voter("nj1-w2"))).content().contains("-Xmx");
        assertThatThrownBy(() -> folder.config().node("nj1-w2")).hasMessageContaining("nj1-w2 is a witness");
    }

    @Test
    void aWrongTopologyIsRefusedWithItsCause() {
        Map.of(
                        FIVE,
                        "shard 1 has 1 witness at site chi",
                        FIVE + SIXTH + entries("witnesses", "chi:chi4"),
                        "chi2-w1 is for shard 2, which has no node at site chi",
                        FIVE + entries("witnesses", "chi:chi1"),
                        "chi1 and chi1-w2 are both on chi1",
                        FIVE + entries("witnesses", "la:la1"),
                        "unknown site la",
                        FIVE + "[[witnesses]]\nsite = 'chi'\n",
                        "witness number 6 needs a site and a host",
                        FIVE + SIXTH + "name = 'ny1'\n",
                        "ny1 is listed twice",
                        FIVE + SIXTH + "http_port = 80\n",
                        "unknown key witnesses.6.http_port")
                .forEach((witnesses, cause) -> assertThatThrownBy(() -> Topologies.read(file(NODES + witnesses)))
                        .isInstanceOf(InvalidInputException.class)
                        .hasMessageContaining(cause));
    }

    @Test
    void votersWithDifferentListsDoNotKnowEachOther() throws IOException {
        ClusterConfig three = Topologies.read(file(NODES));
        ClusterConfig nine = Growth.withWitnesses(three, file(NODES + FIVE + SIXTH));
        ClusterConfig renamed = Growth.withWitnesses(three, file(NODES + FIVE + SIXTH + "name = 'other'\n"));

        assertThat(three.peersId(1)).isEqualTo(three.id());
        assertThat(List.of(three.peersId(1), nine.peersId(1), renamed.peersId(1)))
                .doesNotHaveDuplicates();
    }

    @Test
    void aNewShardNeedsWitnessesIfTheOthersHaveThem() throws IOException {
        ClusterConfig nine = Topologies.read(file(NODES + FIVE + SIXTH));
        Path grown = file(NODES + entries("nodes", "ny:ny2", "nj:nj2", "chi:chi2"));

        assertThatThrownBy(() -> Growth.read(nine, 2, grown))
                .hasMessageContaining("shard 2 has 0 witnesses at site ny");
    }

    private Path file(String topology) throws IOException {
        return Files.writeString(scratch.resolve("topology.toml"), topology);
    }

    private static String entries(String table, String... sitesAndHosts) {
        return Stream.of(sitesAndHosts)
                .map(each -> "[[" + table + "]]\nsite = '" + each.replace(":", "'\nhost = '") + "'\n")
                .collect(Collectors.joining());
    }
}
