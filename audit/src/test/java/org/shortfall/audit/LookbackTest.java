package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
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

            Inventory inventory = taken.inventory(fromFiles(data, null));
            AccountStatement account = inventory.open(inventory.accounts().getFirst());
            assertThat(account.positions().getFirst().quantity()).isEqualByComparingTo("7");
            assertThat(account.cash().get("USD")).isEqualByComparingTo("-7");

            Body missed = fills(1, CUT_OFF_NS + 4);
            files.miss(missed);
            live.apply(missed);
            files.catchUpFromPeer();
            commit(files, fills(1, CUT_OFF_NS + 5));
            assertThatThrownBy(() -> frozenHoldings().inventory(fromFiles(data, null)))
                    .hasMessageContaining("does not reach back to the cut-off");
        }
    }

    @Test
    void aForkedShardAsksItsParentForWhatCameBeforeTheFork(@TempDir Path childData) {
        try (NodeFiles parent = new NodeFiles(data, StorageOptions.DEFAULTS);
                NodeFiles child = new NodeFiles(childData, StorageOptions.DEFAULTS)) {
            List<Body> shared = new ArrayList<>(List.of(
                    new Records(1, List.of(Inputs.account("A", 0), Inputs.stock("X", 1))),
                    fills(3, CUT_OFF_NS),
                    Epoch.of(2 * CUT_OFF_NS, new Marks.Builder(0).build()),
                    new Records(2, List.of(new CashMovement("bank", 1, "A", BigDecimal.TEN, "USD")))));
            for (int sent = 0; sent <= RecentFills.KEPT + BATCH; sent += BATCH) {
                shared.add(fills(BATCH, CUT_OFF_NS + 2));
            }
            long fork = 0;
            for (Body body : shared) {
                commit(parent, body);
                fork = child.miss(body);
            }
            child.catchUpFromPeer();
            parent.commit(fills(100, CUT_OFF_NS + 3));
            commit(child, fills(5, CUT_OFF_NS + 3));

            Parent toParent = new Parent(fork, query -> Audit.of(data, null).gatherForChild(query, null));
            Inventory inventory = frozenHoldings().inventory(fromFiles(childData, toParent));
            AccountStatement account = inventory.open(inventory.accounts().getFirst());
            assertThat(account.positions().getFirst().quantity()).isEqualByComparingTo("3");
            assertThat(account.cash().get("USD")).isEqualByComparingTo("-3");
        }
    }

    private static FrozenHoldings.Files fromFiles(Path folder, Parent parent) {
        return (empty, position) -> Audit.of(folder, null).gather(empty.get(), position, parent);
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
