package org.shortfall.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.provision.Provisioner;

final class OldCertificates {
    private OldCertificates() {}

    /** Renews a cluster's certificates, and returns a copy of its folder from before. */
    static ClusterFolder renew(ClusterFolder folder, Path copy) throws IOException, InterruptedException {
        try (Stream<Path> files = Files.walk(folder.path())) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(folder.path().relativize(file)));
            }
        }
        // A certificate's dates are in whole seconds.
        Thread.sleep(1000);
        Provisioner.renewCertificates(folder);
        return ClusterFolder.open(copy);
    }
}
