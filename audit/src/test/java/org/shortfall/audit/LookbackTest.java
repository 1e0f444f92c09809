package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.ledger.FrozenHoldings;
import org.shortfall.ledger.Inputs;
import org.shortfall.ledger.Rig;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Fill;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.storage.StorageOptions;

class LookbackTest {
    private static final long CUT_OFF_NS = 1000;
    private static final int BATCH = 4096;

    private final Rig live = new Rig(2, 1);
    private long sequence;

    @TempDir
    Path data;

    @Test
    void moreLaterFillsThanTheShardKeepsAreFoundInItsFiles() {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            commit(files, new Records(1, List.of(Inputs.account("A", 0), Inputs.stock("X", 1))));
            commit(files, fills(3, CUT_OFF_NS));
            commit(files, fills(5, CUT_OFF_NS + 1));
            files.snapshot();
            commit(files, Epoch.of(2 * CUT_OFF_NS, new Marks.Builder(0).build()));
            commit(files, new Records(2, List.of(new CashMovement("bank", 1, "A", BigDecimal.TEN, "USD"))));
            for (int sent = 0; sent <= RecentFills.KEPT + BATCH; sent += BATCH) {
                commit(files, fills(BATCH, CUT_OFF_NS + 2));
            }
            files.snapshot();
            commit(files, fills(4, CUT_OFF_NS - 1));
            FrozenHoldings taken = frozenHoldings();
            commit(files, fills(9, CUT_OFF_NS + 3));

            Inventory inventory = taken.inventory(Audit.of(data, null)::gather);
            AccountStatement account = inventory.open(inventory.accounts().getFirst());
            assertThat(account.positions().getFirst().quantity()).isEqualByComparingTo("7");
            assertThat(account.cash().get("USD")).isEqualByComparingTo("-7");

            Body missed = fills(1, CUT_OFF_NS + 4);
            files.miss(missed);
            live.apply(missed);
            files.catchUpFromPeer();
            commit(files, fills(1, CUT_OFF_NS + 5));
            assertThatThrownBy(() -> frozenHoldings().inventory(Audit.of(data, null)::gather))
                    .hasMessageContaining("does not reach back to the cut-off");
        }
    }

    private FrozenHoldings frozenHoldings() {
        return live.await(done -> live.ledger.frozenHoldings(null, CUT_OFF_NS, done));
    }

    private void commit(NodeFiles files, Body body) {
        files.commit(body);
        live.apply(body);
    }

    private Body fills(int count, long timeNs) {
        return Inputs.fills(LongStream.range(0, count)
                .mapToObj(_ -> new Fill("venue", ++sequence, "A", "", "X", 1, ONE, timeNs))
                .toList());
    }
}
