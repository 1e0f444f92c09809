package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;

class VersionsTest {
    private static final Activation SECOND = new Activation(Version.V2);

    @Test
    void anActivationTakesAPositionOnlyWhereItCanChangeAFigure() {
        assertThat(new Rig(1, 1, Version.V1).apply(SECOND).tag().position()).isZero();

        Rig rig = new Rig(1, 1, Version.V1);
        rig.apply(account("A", 5));
        assertThat(rig.ledger.version()).isEqualTo(Version.V1);
        assertThat(rig.apply(SECOND).tag().position()).isEqualTo(2);
        assertThat(rig.apply(SECOND).tag().position()).isEqualTo(2);
        assertThat(rig.apply(new Activation(Version.V1)).tag().position()).isEqualTo(2);
        assertThat(rig.ledger.version()).isEqualTo(Version.V2);
    }

    @Test
    void aSnapshotKeepsTheVersionAndItsHashTellsVersionsApart() {
        Rig.Saved first = new Rig(1, 1, Version.V1).snapshot();
        Rig.Saved second = new Rig(1, 1, Version.V2).snapshot();

        assertThat(second.hash).isNotEqualTo(first.hash);
        assertThat(Rig.restored(first.chunks, 2, 1).ledger.version()).isEqualTo(Version.V1);
        assertThat(Rig.restored(second.chunks, 2, 1).ledger.version()).isEqualTo(Version.V2);
    }

    @Test
    void aSnapshotKeepsTheVersionThatTheShardWasUpgradedFrom() {
        Rig.Saved fromFourth = upgradedFrom(Version.V4);

        assertThat(fromFourth.hash).isNotEqualTo(upgradedFrom(Version.V3).hash);
        assertThat(Rig.restored(fromFourth.chunks, 2, 1).snapshot().hash).isEqualTo(fromFourth.hash);
    }

    private static Rig.Saved upgradedFrom(Version version) {
        Rig rig = new Rig(1, 1, version);
        rig.apply(account("A", 5));
        rig.apply(new Activation(Version.V6));
        return rig.snapshot();
    }

    @Test
    void aKindOfInputIsRefusedUntilItsVersionIsActive() {
        Rig rig = new Rig(1, 1, Version.V1);
        AccountChange change = new AccountChange("A", Method.PORTFOLIO, null);

        assertThat(rig.apply(change).reasons().get(0)).contains("needs version 2");
        rig.apply(SECOND);
        assertThat(rig.apply(change).outcomes()).containsExactly(Outcome.SAVED);
    }

    @Test
    void aBuildThatLacksTheActivatedVersionStopsAndSaysWhy() {
        Rig rig = new Rig(1, 1);
        rig.ledger.apply(ByteBuffer.wrap(new byte[] {Body.ACTIVATION, 99}));

        assertThatThrownBy(rig::settle).hasMessageContaining("newer release").hasMessageContaining("version 99");
    }

    @Test
    void theHashOfValuationsFollowsTheFiguresAndNotTheWorkers() {
        assertThat(valuations(1, 50)).isPresent().isEqualTo(valuations(3, 50)).isNotEqualTo(valuations(3, 51));
    }

    @Test
    void aReplicaThatCatchesUpValuesNothing() {
        Rig rig = new Rig(2, 1);
        rig.ledger.catchingUp(true);

        assertThat(rig.snapshot().digest.valuations()).isEmpty();
    }

    private static OptionalLong valuations(int workers, long mark) {
        Rig rig = new Rig(workers, workers);
        rig.apply(stock("X", mark), account("A", 100), account("B", 200), account("C", 300));
        rig.apply(fill(1, "B", "X", 10, 50));
        return rig.snapshot().digest.valuations();
    }
}
