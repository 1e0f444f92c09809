package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.currency;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.ledger.Inputs;
import org.shortfall.model.Account;
import org.shortfall.model.Activity;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Movement;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.storage.StorageOptions;

class ActionsAuditTest {
    private static final int OPENED = 5;

    @TempDir
    Path data;

    private Audit audit;

    @BeforeEach
    void writeTheDay() {
        List<Input> morning = List.of(
                stock("ACME", 90),
                Instrument.option("CALL", Kind.CALL, 6 * ONE, "ACME", 90 * ONE),
                account("A", 0),
                new OpeningPosition("A", "", "ACME", 101),
                new OpeningPosition("A", "", "CALL", 2),
                Split.inEffect("actions", 1, "ACME", 3, 2, 50),
                new PriceConfirmation("CALL", "ann", "not adjusted", 50));
        List<Input> afternoon = List.of(
                new Fill("venue", 1, "A", "", "ACME", 1, 80 * ONE, 40),
                new Tick("ACME", 62 * ONE, 60),
                new PriceOverride("ACME", 61 * ONE, "ann", "bad print", 70),
                new Expiry("CALL", ONE).fixedAt(6066666667L),
                new PriceRelease("ACME", "ann", "it was right", 80));
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(new Records(1, morning));
            files.snapshot();
            files.commit(new Records(2, afternoon));
        }
        audit = Audit.of(data, null);
    }

    @Test
    void eachPositionIsRecomputed() {
        List<AccountAt> positions = LongStream.rangeClosed(OPENED, 12)
                .mapToObj(position -> new AccountAt("A", position))
                .toList();

        assertThat(audit.asOf(positions))
                .map(value -> value.margin().equity() + (value.margin().overridden() ? "!" : ""))
                .containsExactly(
                        "10290.00", "10290.00", "10290.00", "10300.00", "10606.00", "10453.00!", "9453.00!", "9606.00");
        assertThat(audit.recompute().accounts().getFirst().margin().requirement())
                .isEqualByComparingTo("2371.50");
    }

    @Test
    void aLaterEntryFindsNoHolderOfASettledOption(@TempDir Path settled) {
        Instrument put = Instrument.option("P1", Kind.PUT, ONE, "ELM", 40 * ONE).withExpiry(LocalDate.of(2027, 1, 15));
        Fill bought = new Fill("venue", 1, "A", "", "P1", 5, ONE, 10);
        try (NodeFiles files = new NodeFiles(settled, StorageOptions.DEFAULTS)) {
            files.commit(new Records(1, List.of(stock("ELM", 50), put, account("A", 0), bought)));
            long closeNs = Times.toNs(Instant.parse("2027-01-15T21:00:00Z"));
            files.commit(new EntryTime(closeNs));
            files.commit(Inputs.epoch(0, 50, closeNs));
            files.commit(new Records(2, List.of(new Expiry("P1", 0).fixedAt(50 * ONE))));
            files.commit(new Records(3, List.of(put.named("P2"))));
        }

        var margin = Audit.of(settled, null).recompute().accounts().getFirst().margin();

        assertThat(margin.equity()).isEqualByComparingTo("-500");
        assertThat(margin.incomplete()).isFalse();
    }

    @Test
    void aSplitIsNeitherAPriceMoveNorATrade() {
        assertThat(equityByCause(audit.why("A", OPENED, OPENED + 1))).containsOnly(0);
        // 151 shares gained 2 and 200 units of the call lost 5. The late fill's 2 shares are worth 124, for 80 and 30
        // in lieu.
        assertThat(equityByCause(audit.why("A", OPENED, 12))).containsExactly(-698, 0, 0, 14);
    }

    @Test
    void activityAndWhyHaveEachLateFillOnce(@TempDir Path late) {
        try (NodeFiles files = new NodeFiles(late, StorageOptions.DEFAULTS)) {
            files.commit(new Records(
                    1,
                    List.of(
                            stock("ACME", 300),
                            Instrument.future("OIL", 70 * ONE, 10, ONE),
                            account("A", 0),
                            new Fill("venue", 1, "A", "", "OIL", 1, 70 * ONE, 10),
                            new Fill("venue", 2, "A", "", "ACME", 5, 100 * ONE, 60),
                            Split.inEffect("actions", 1, "ACME", 3, 1, 50),
                            new Expiry("OIL", 71 * ONE),
                            new Fill("venue", 3, "A", "", "ACME", 1000, 297 * ONE, 40),
                            new Fill("venue", 4, "A", "", "OIL", 2, 68 * ONE, 40))));
        }
        Audit files = Audit.of(late, null);
        assertThat(files.activity("A", 5, 9, 10).items())
                .map(item -> "%s %s %s %s".formatted(item.type(), item.instrument(), item.quantity(), item.amount()))
                .containsExactly(
                        "EXPIRY OIL -1 710", "FILL ACME 1000 -297000", "FILL OIL 2 -1360", "EXPIRY OIL -2 1420");
        assertThat(files.why("A", 7, 9).instruments())
                .map(mover -> mover.instrument() + " " + mover.equity())
                .containsExactlyInAnyOrder("ACME 3000.00", "OIL 60.00");
    }

    @Test
    void aSplitOptionMayMoveToAnUnderlyingThatIsNewerThanTheStart(@TempDir Path renamed) {
        try (NodeFiles files = new NodeFiles(renamed, StorageOptions.DEFAULTS)) {
            files.commit(new Records(
                    1,
                    List.of(
                            stock("ACME", 90),
                            Instrument.option("CALL", Kind.CALL, 6 * ONE, "ACME", 120 * ONE),
                            account("A", 0),
                            new OpeningPosition("A", "", "CALL", -2),
                            Split.inEffect("actions", 1, "ACME", 2, 1, 50),
                            stock("NEWCO", 45),
                            Instrument.option("CALL", Kind.CALL, 3 * ONE, "NEWCO", 60 * ONE))));
        }
        assertThat(equityByCause(Audit.of(renamed, null).why("A", 4, 7))).containsOnly(0);
    }

    @Test
    void activityAddsUpOverALateAdjustmentADividendAndAFraction(@TempDir Path late) {
        Audit files = auditOf(
                late,
                stock("ACME", 120),
                Instrument.option("CALL", Kind.CALL, 30 * ONE, "ACME", 90 * ONE),
                account("A", 0),
                new OpeningPosition("A", "", "ACME", 101),
                Split.inEffect("actions", 1, "ACME", 3, 2, 50),
                new Fill("venue", 1, "A", "", "CALL", 10, 20 * ONE, 60),
                new OptionAdjustment("CALL", null, 60 * ONE, Multiplier.of(150), null, 50, 70),
                new Dividend("dividends", 1, "ACME", ONE, 80),
                new Fill("venue", 2, "A", "", "ACME", 9, 80 * ONE, 70));

        Activity activity = files.activity("A", 4, 10, 10);

        assertThat(activity.items())
                .map(item -> "%s %s %s".formatted(item.type(), item.instrument(), item.amount()))
                .containsExactly(
                        "CORPORATE_ACTION ACME 40",
                        "FILL CALL -20000",
                        "CORPORATE_ACTION CALL -10000",
                        "DIVIDEND ACME 151",
                        "FILL ACME -720",
                        "DIVIDEND ACME 9");
        assertThat(activity.cashAfter().get("USD")).isEqualByComparingTo("-30520");
        assertThat(files.why("A", 6, 8).other().equity()).isZero();
    }

    @Test
    void whyFollowsAContractWhoseSymbolASplitGivesToAnother(@TempDir Path renamed) {
        String low = "ACME  270319C00050000";
        String high = "ACME  270319C00100000";
        Audit files = auditOf(
                renamed,
                stock("ACME", 120),
                Instrument.option(low, Kind.CALL, 70 * ONE, "ACME", 50 * ONE),
                Instrument.option(high, Kind.CALL, 20 * ONE, "ACME", 100 * ONE),
                account("A", 0),
                new OpeningPosition("A", "", high, 10),
                new Fill("venue", 1, "A", "", low, -3, 71 * ONE, 40),
                Split.inEffect("actions", 1, "ACME", 2, 1, 50));

        assertThat(files.why("A", 6, 8).instruments())
                .filteredOn(mover -> mover.equity().signum() != 0)
                .map(mover -> mover.instrument() + " " + mover.equity())
                .containsExactly("ACME  270319C00025000 300.00");
    }

    @Test
    void aLateActionIsNoTradeUnlessTheSpanHasTheFillThatItCorrects(@TempDir Path late) {
        Audit files = auditOf(
                late,
                stock("ACME", 100),
                stock("BOLT", 100),
                account("A", 0),
                account("B", 0),
                new Tick("ACME", 100 * ONE, 70),
                new Tick("BOLT", 50 * ONE, 70),
                new Fill("venue", 1, "A", "", "ACME", 1000, 100 * ONE, 60),
                new Fill("venue", 2, "A", "", "BOLT", 1000, 50 * ONE, 60),
                new Fill("venue", 3, "A", "", "ACME", 1000, 100 * ONE, 60),
                new Fill("venue", 4, "A", "", "BOLT", 1000, 49 * ONE, 60),
                new Fill("venue", 5, "B", "", "ACME", 1000, 100 * ONE, 60),
                new Dividend("dividends", 1, "ACME", 2 * ONE, 50),
                Split.inEffect("actions", 1, "BOLT", 2, 1, 50));

        assertThat(equityByCause(files.why("A", 12, 13))).as("the dividend").containsOnly(0);
        assertThat(equityByCause(files.why("A", 13, 14))).as("the split").containsOnly(0);
        assertThat(equityByCause(files.why("A", 9, 14))).containsExactly(0, 0, 0, 1000);
    }

    @Test
    void norIsAnActionThatALateRenameBrings(@TempDir Path late) {
        Audit files = auditOf(
                late,
                stock("OLD", 100),
                stock("NEW", 100),
                account("A", 0),
                account("B", 0),
                new Fill("venue", 1, "A", "", "NEW", 1000, 100 * ONE, 40),
                new Fill("venue", 2, "A", "", "NEW", 500, 100 * ONE, 40),
                new Dividend("dividends", 1, "OLD", 2 * ONE, 50),
                new Tick("NEW", 98 * ONE, 70),
                new SymbolChange("OLD", "NEW", 30, SymbolChange.Type.RENAME));

        assertThat(equityByCause(files.why("A", 9, 10))).containsExactly(3000, 0, 0, 0);
        assertThat(equityByCause(files.why("A", 6, 10))).containsOnly(0);
    }

    @Test
    void aCurrencyThatIsBoughtCountsAgainstItsCost(@TempDir Path folder) {
        Audit files = auditOf(
                folder,
                currency("EUR", 2),
                stock("ACME", 100),
                account("A", 0),
                account("B", 0),
                new Fill("venue", 1, "A", "", "EUR", 1000, 19 * ONE / 10, 60));

        Movement moved = files.why("A", 5, 6);

        assertThat(moved.instruments())
                .map(mover -> mover.instrument() + " " + mover.equity())
                .containsExactly("EUR 100.00");
        assertThat(moved.other().equity()).isZero();
    }

    /** Its class bears the charge, and it was sold at its mark. */
    @Test
    void aHoldingThatChangesIsListedThoughItMovesNothingItself(@TempDir Path folder) {
        Audit files = auditOf(
                folder,
                stock("ACME", 100),
                Instrument.option("CALL", Kind.CALL, 3 * ONE, "ACME", 110 * ONE),
                Account.complete("A", Method.PORTFOLIO, BigDecimal.ZERO),
                account("B", 0),
                new Fill("venue", 1, "A", "", "CALL", -5, 3 * ONE, 60));

        assertThat(files.why("A", 5, 6).instruments())
                .map(mover -> mover.instrument() + " " + mover.quantityAfter())
                .containsExactly("ACME 0", "CALL -5");
    }

    /** A forked shard gets the first half from its parent. */
    @Test
    void aSpanHasTheSameMoversWhereverItIsCutInTwo(@TempDir Path folder) {
        List<Input> inputs = new ArrayList<>(List.of(account("A", 0)));
        for (int i = 0; i < 120; i++) {
            inputs.add(stock("S" + i, 100));
            inputs.add(new OpeningPosition("A", "", "S" + i, 1000 - i));
        }
        int from = inputs.size() + 1;
        IntStream.range(0, 120).forEach(i -> inputs.add(new Tick("S" + i, 110 * ONE, 40)));
        int firstCut = inputs.size();
        inputs.addAll(List.of(
                new Fill("venue", 1, "A", "", "S2", -998, 111 * ONE, 45),
                Split.inEffect("actions", 1, "S0", 2, 1, 50),
                new SymbolChange("S1", "ASH"),
                new SymbolChange("S2", "YEW"),
                new Tick("ASH", 115 * ONE, 60),
                new Tick("S119", 115 * ONE, 60)));
        int to = inputs.size() + 1;
        Audit files = auditOf(folder, inputs.toArray(Input[]::new));
        Movement whole = files.why("A", from, to);

        assertThat(whole.instruments()).map(Movement.Mover::instrument).contains("S0", "ASH", "YEW", "S119");
        for (int cut = firstCut; cut < to; cut++) {
            assertThat(files.whyUncut("A", cut, to, files.whyUncut("A", from, cut, null))
                            .withLargestMovers())
                    .as("cut at " + cut)
                    .isEqualTo(whole);
        }
    }

    /** An epoch follows the first four, so that the shard's time has passed every action's. */
    private static Audit auditOf(Path folder, Input... inputs) {
        try (NodeFiles files = new NodeFiles(folder, StorageOptions.DEFAULTS)) {
            files.commit(new Records(1, List.of(inputs).subList(0, 4)));
            files.commit(Epoch.of(100, new Marks.Builder(1).build()));
            files.commit(new Records(2, List.of(inputs).subList(4, inputs.length)));
        }
        return Audit.of(folder, null);
    }

    private static List<Integer> equityByCause(Movement movement) {
        return List.of(movement.prices(), movement.terms(), movement.cash(), movement.trades()).stream()
                .map(Movement.Change::equity)
                .map(BigDecimal::intValueExact)
                .toList();
    }
}
