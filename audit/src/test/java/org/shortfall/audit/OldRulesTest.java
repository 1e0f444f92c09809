package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Records;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.StorageOptions;

class OldRulesTest {
    @TempDir
    Path data;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFolderIsOldUntilItHasCommittedTheActivationOfVersion7(boolean takesSnapshots) {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS, Version.V5)) {
            Runnable snapshot = takesSnapshots ? files::snapshot : () -> {};
            files.commit(new Records(1, List.of(Instrument.stock("X", Decimals.ONE))));
            snapshot.run();
            assertThat(found()).contains(Version.V5);

            files.commit(new Activation(Version.V6));
            files.abandon(new Activation(Version.V7));
            assertThat(found()).contains(Version.V6);

            files.commit(new Activation(Version.V7));
            assertThat(found()).isEmpty();
            snapshot.run();
            assertThat(found()).isEmpty();
        }
    }

    @Test
    void anEmptyFolderIsNotOld() {
        assertThat(found()).isEmpty();
    }

    private Optional<Version> found() {
        return OldRules.activeIn(FileDisk.readOnly(data));
    }
}
