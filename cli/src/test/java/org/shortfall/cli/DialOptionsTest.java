package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;
import picocli.CommandLine;

class DialOptionsTest {
    @ParameterizedTest
    @CsvSource({"venue.example, true", "venue.example --no-tls, false", "127.0.0.1, false", "127.0.0.1 --tls, true"})
    void aDialLeavesThisHostOnlyWithTlsUnlessItIsToldOtherwise(String words, boolean tls, @TempDir Path path) {
        ClusterFolder folder = Provisioner.create(path, Topologies.local(1, 20_000, false));
        DialOptions options =
                CommandLine.populateCommand(new DialOptions(), ("--port 1 --host " + words).split(" ", -1));
        assertThat(options.toDial(folder).tls()).isEqualTo(tls);
    }
}
