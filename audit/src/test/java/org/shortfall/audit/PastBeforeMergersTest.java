package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.ledger.FrozenHoldings;
import org.shortfall.ledger.Inputs;
import org.shortfall.ledger.Rig;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.storage.StorageOptions;

/** The cut-off is at 100 s. By then A has bought 1,000 of the target T and sold 1,000 of its buyer X. */
class PastBeforeMergersTest {
    private static final long SECOND = 1_000_000_000L;
    private static final long CUT_OFF_NS = 100 * SECOND;

    private final Rig live = new Rig(2, 1);
    private NodeFiles files;
    private long sequence;

    @TempDir
    Path data;

    @BeforeEach
    void trade() {
        files = new NodeFiles(data, StorageOptions.DEFAULTS);
        save(Inputs.account("A", 0), Inputs.stock("OLD", 30), Inputs.stock("X", 60), Inputs.stock("Y", 30));
        clock(50);
        save(new SymbolChange("OLD", "T", 50 * SECOND, SymbolChange.Type.RENAME));
        clock(120);
        save(fill("T", 1000, 30, 80), fill("X", -1000, 60, 80), fill("T", -400, 31, 110));
    }

    @AfterEach
    void close() {
        files.close();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aLaterMergerLeavesPastPositionsAsTheyWere(boolean hasRatio, boolean takesSnapshots) {
        Runnable snapshot = takesSnapshots ? files::snapshot : () -> {};
        Map<String, String> before = rows(inventory());
        snapshot.run();
        clock(121);
        snapshot.run();

        if (hasRatio) {
            merge("T", "X", 1, 2, 115);
        } else {
            save(new SymbolChange("T", "Y", 115 * SECOND, SymbolChange.Type.MERGER), fill("Y", -600, 30, 116));
        }
        snapshot.run();
        save(fill("X", 7, 61, 118));
        snapshot.run();

        assertThat(before).containsEntry("T", "1000").containsEntry("X", "-1000");
        assertThat(rows(inventory())).isEqualTo(before);
        assertThat(marks(inventory())).isEmpty();
    }

    @Test
    void soDoesAChainOfTwo() {
        Map<String, String> before = rows(inventory());

        merge("T", "X", 1, 2, 115);
        save(fill("X", 100, 60, 116));
        merge("X", "Y", 2, 1, 117);

        assertThat(rows(inventory())).isEqualTo(before);
        assertThat(marks(inventory())).isEmpty();
    }

    @Test
    void soDoesTheBuyersNextDividend() {
        Map<String, String> before = rows(inventory());

        merge("T", "X", 1, 2, 115);
        save(new Dividend("d", 1, "X", ONE, 118 * SECOND).asRegular().payableAt(119 * SECOND));

        Inventory inventory = inventory();
        assertThat(rows(inventory)).isEqualTo(before);
        assertThat(marks(inventory)).isEmpty();
    }

    @Test
    void aRenamedTargetIsNotItsBuyerInAStatementFromBeforeTheMerger() {
        merge("T", "X", 1, 2, 115);

        assertThat(inventory().aliases()).doesNotContainKey("T").containsEntry("OLD", "T");
    }

    @Test
    void aLateInputFromBeforeTheCutOffCountsAndKeepsTheMark() {
        merge("T", "X", 1, 2, 115);
        save(new CashMovement("bank", 1, "A", BigDecimal.TEN, "USD", 90 * SECOND));

        assertThat(rows(inventory())).isEqualTo(Map.of("T", "1000", "X", "-1000", "USD", "30010"));
        assertThat(marks(inventory())).containsExactly(Reason.Cause.INEXACT_PAST);
    }

    @Test
    void theMarkStaysIfTheNodeNeverHadTheMergerInItsJournal() {
        Body missed = new Records(99, List.of(new SymbolChange("T", "Y", 115 * SECOND, SymbolChange.Type.MERGER)));
        files.miss(missed);
        live.apply(missed);
        files.catchUpFromPeer();

        assertThat(marks(inventory())).containsExactly(Reason.Cause.INEXACT_PAST);
    }

    private void merge(String target, String buyer, int newShares, int oldShares, long timeS) {
        save(
                Split.inEffect("s", ++sequence, target, newShares, oldShares, timeS * SECOND),
                new SymbolChange(target, buyer, timeS * SECOND, SymbolChange.Type.MERGER));
    }

    private Inventory inventory() {
        FrozenHoldings taken = live.await(done -> live.ledger.frozenHoldings(null, CUT_OFF_NS, done));
        Audit audit = Audit.of(data, null);
        return taken.inventory(
                (empty, position) -> audit.gather(empty.get(), position, null),
                (accounts, cutOffNs, mergers, position) ->
                        audit.acrossMergers(accounts, cutOffNs, mergers, position, null));
    }

    private static Map<String, String> rows(Inventory inventory) {
        AccountStatement account = inventory.open(inventory.accounts().getFirst());
        Map<String, String> rows = new TreeMap<>();
        account.cash()
                .forEach((currency, amount) ->
                        rows.put(currency, Decimals.shortest(amount).toPlainString()));
        account.positions()
                .forEach(line -> rows.put(
                        line.instrument(), Decimals.shortest(line.quantity()).toPlainString()));
        return rows;
    }

    private static List<Reason.Cause> marks(Inventory inventory) {
        return inventory.accounts().getFirst().reasons().stream()
                .map(Reason::cause)
                .filter(Reason.Cause.INEXACT_PAST::equals)
                .toList();
    }

    private Fill fill(String stock, long quantity, long price, long timeS) {
        return new Fill("venue", ++sequence, "A", "", stock, quantity, price * ONE, timeS * SECOND);
    }

    private void clock(long timeS) {
        Body epoch = Epoch.of(timeS * SECOND, new Marks.Builder(0).build());
        files.commit(epoch);
        live.apply(epoch);
    }

    private void save(Input... inputs) {
        Body body = new Records(++sequence, List.of(inputs));
        files.commit(body);
        assertThat(live.apply(body).outcomes()).containsOnly(Outcome.SAVED);
    }
}
