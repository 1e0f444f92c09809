package org.shortfall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.InvalidInputException;

class ClusterFolderTest {
    private static final Path GOLDEN = Path.of("src/test/resources/org/shortfall/cluster/cluster-v1.toml");
    private static final NodeConfig A1 = new NodeConfig("a1", "a", 1, "10.0.0.1", 7400, 7401, 7402, 7403, "/srv/a1");
    private static final NodeConfig B1 = new NodeConfig("b1", "b", 1, "b.example", 7400, 7401, 7402, 7403, null);
    private static final NodeConfig C1 = new NodeConfig("c1", "c", 1, "fd00::3", 7400, 7401, 7402, 7403, null);
    private static final ClusterConfig CONFIG = new ClusterConfig(
            new UUID(1, 2),
            true,
            List.of(new Site("a", true), new Site("b", true), new Site("c", false)),
            List.of(C1, A1, B1),
            List.of(new Route("c", "a1", new Address("gate.example", 9000), new Address("fd00::9", 9001))),
            512,
            25,
            new Archive("archive"),
            SlotTable.even(1),
            List.of());

    @TempDir
    Path folder;

    @Test
    void writesAndReadsFormatVersionOne() {
        ClusterFolder.save(folder, CONFIG);
        assertThat(folder.resolve(ClusterFolder.CONFIG_FILE)).hasSameTextualContentAs(GOLDEN);
        assertThat(ClusterFolder.open(folder).config()).isEqualTo(CONFIG);
    }

    @Test
    void numbersMembersInTheOrderOfSites() {
        assertThat(CONFIG.members(1)).containsExactly(A1, B1, C1);
        assertThat(CONFIG.memberNumber(C1)).isEqualTo(2);
    }

    @Test
    void aRouteAppliesOnlyFromItsSite() {
        assertThat(CONFIG.peerAddress("c", A1)).hasToString("gate.example:9000");
        assertThat(CONFIG.clientAddress("c", A1)).hasToString("[fd00::9]:9001");
        assertThat(CONFIG.peerAddress("b", A1)).hasToString("10.0.0.1:7400");
        assertThat(CONFIG.url(C1)).isEqualTo("https://[fd00::3]:7402");
    }

    @Test
    void findsEachNodesFolders() {
        ClusterFolder cluster = new ClusterFolder(folder, CONFIG);
        assertThat(cluster.dataFolder(A1)).isEqualTo(Path.of("/srv/a1"));
        assertThat(cluster.dataFolder(B1)).isEqualTo(folder.resolve("data/b1"));
        assertThat(cluster.archiveFolder(B1)).contains(folder.resolve("archive/b1"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            version = 1      | version = 2       | format version 2
            tls = true       | tls = false       | must use TLS
            data =           | date =            | unknown key nodes.2.date
            tls = true       | tls = [           | is not valid TOML
            shard = 1        | shard = 'one'     | nodes.1.shard has a value of the wrong kind
            peer_port = 7400 | peer_port = 70000 | c1's peer_port is 70000
            peer_port = 7400 | peer_port = 7401  | is used twice
            site = 'c'       | site = 'd'        | unknown site d
            to = 'a1'        | to = 'a9'         | ends at an unknown node
            example:9000     | example           | not of the form host:port
            shards = .1      | shards = [2       | names shard 2
            shards = .1,     | shards = [        | each of 1024 slots
            """)
    void namesAMistakeInAnEditedFile(String before, String after, String problem) throws IOException {
        Files.writeString(
                folder.resolve(ClusterFolder.CONFIG_FILE),
                Files.readString(GOLDEN).replaceFirst(before, after));
        assertThatThrownBy(() -> ClusterFolder.open(folder))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(ClusterFolder.CONFIG_FILE, problem);
    }

    @Test
    void namesAFolderThatIsNoCluster() {
        assertThatThrownBy(() -> ClusterFolder.open(folder)).hasMessageContaining("is not a cluster folder");
    }
}
