package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.consensus.KnownBoots;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

class PeerStartsFileTest {
    @Test
    void itOutlastsARestartButMeansNothingInAnotherCluster(@TempDir Path temp) throws IOException {
        ClusterFolder own = Provisioner.create(temp.resolve("own"), Topologies.local(1, 7000, false));
        ClusterFolder other = Provisioner.create(temp.resolve("other"), Topologies.local(1, 7000, false));
        KnownBoots boots = new KnownBoots(3, List.of(0L, 65_538L, 2L));
        try (PeerStartsFile file = open(own)) {
            file.write(boots);
        }
        Files.copy(own.path().resolve("a1.peer-starts"), other.path().resolve("a1.peer-starts"));

        try (PeerStartsFile kept = open(own);
                PeerStartsFile leftOver = open(other)) {
            assertThat(kept.read()).isEqualTo(boots);
            assertThat(leftOver.read()).isEqualTo(KnownBoots.NONE);
        }
    }

    private static PeerStartsFile open(ClusterFolder cluster) {
        return new PeerStartsFile(cluster, cluster.config().node("a1"));
    }
}
