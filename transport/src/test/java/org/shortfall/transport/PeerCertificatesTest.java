package org.shortfall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

class PeerCertificatesTest {
    private static final Instant REPLACED = Instant.parse("2027-01-01T00:00:00Z");
    private static final Instant RENEWED = Instant.parse("2027-02-01T00:00:00Z");

    private final Path temp;
    private final ClusterFolder cluster;

    PeerCertificatesTest(@TempDir Path temp) {
        this.temp = temp;
        cluster = Provisioner.create(temp.resolve("cluster"), Topologies.local(1, Topologies.freeBasePort(), false));
    }

    @Test
    void aReplacedCertificateIsRefusedAfterARestartEvenIfACrashLeftADraft() throws IOException {
        Files.writeString(cluster.path().resolve("a1.peer-certificates.new"), "b1 20");
        noteRenewalOfB1();

        PeerCertificates restarted = start();

        assertThat(restarted.admits("b1", REPLACED, RENEWED)).isFalse();
        assertThat(restarted.admits("b1", RENEWED, RENEWED)).isTrue();
    }

    /** The flight recorder reports each sync, which nothing in the folder would show. */
    @Test
    void theFileIsSyncedAndThenItsFolder() throws IOException {
        Path events = temp.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            noteRenewalOfB1();
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events).stream()
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(sync -> Path.of(sync.getString("path"))))
                .containsSubsequence(cluster.path().resolve("a1.peer-certificates.new"), cluster.path());
    }

    private void noteRenewalOfB1() {
        PeerCertificates certificates = start();
        assertThat(certificates.admits("b1", RENEWED, RENEWED)).isTrue();
        certificates.awaitSaved();
    }

    private PeerCertificates start() {
        return new PeerCertificates(cluster, cluster.config().node("a1"));
    }
}
