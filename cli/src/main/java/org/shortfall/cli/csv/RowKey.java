package org.shortfall.cli.csv;

import java.util.function.UnaryOperator;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Alias;
import org.shortfall.model.Amendment;
import org.shortfall.model.Booking;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.TermsDismissal;
import org.shortfall.model.Tick;
import org.shortfall.model.UnbookedReport;

/**
 * What a row is about. Two rows with the same key must say the same.
 *
 * @param columns names the key for the user
 */
record RowKey(String columns, String first, String second, String third, long number) {
    private static final long ODD_MIXER = 0x9E3779B97F4A7C15L;

    static RowKey of(Input input, UnaryOperator<String> symbols, boolean legsShareIds) {
        return switch (input) {
            case InstrumentChange row -> new RowKey("instrument", row.instrument(), "", "", 0);
            case Scenarios row -> new RowKey("instrument", row.instrument(), "", "", 0);
            case AccountChange row -> new RowKey("account", row.account(), "", "", 0);
            case OpeningPosition row ->
                new RowKey(
                        "account, book and instrument", row.account(), row.book(), symbols.apply(row.instrument()), 0);
            case Fill row -> numbered(row.source(), row.sequence());
            case Amendment.OfFill row -> numbered(row.source(), row.sequence());
            case Execution row -> text(row.id(), legsShareIds ? symbols.apply(row.instrument()) : "");
            case Amendment.OfExecution row -> text(row.id(), "");
            case CashMovement row -> numbered(row.source(), row.sequence());
            case Split row -> numbered(row.source(), row.sequence());
            case Dividend row -> numbered(row.source(), row.sequence());
            case Delivery row -> numbered(row.source(), row.sequence());
            case OptionAdjustment row ->
                new RowKey("instrument and effective", row.instrument(), "", "", row.effectiveNs());
            case SymbolChange row -> new RowKey("instrument", row.instrument(), "", "", 0);
            case Alias row -> new RowKey("alias", row.alias(), "", "", 0);
            case Expiry row -> new RowKey("instrument", row.instrument(), "", "", 0);
            case PriceOverride row -> new RowKey("instrument", row.instrument(), "", "", 0);
            case PriceConfirmation row -> new RowKey("instrument", row.instrument(), "", "", 0);
            case PriceRelease row -> new RowKey("instrument", row.instrument(), "", "", 0);
            case UnbookedReport row ->
                new RowKey("source, exec_id, account and cause", row.reason().input(), row.account(), row.cause(), 0);
            case Dismissal row -> new RowKey("account and position", row.account(), "", "", row.position());
            case Booking row -> new RowKey("account and position", row.account(), "", "", row.position());
            case GapDismissal row -> new RowKey("gap", row.gap(), "", "", 0);
            case TermsDismissal row ->
                new RowKey("instrument", row.instrument(), row.ofScenarios() ? "scenarios" : "terms", "", 0);
            case Tick row -> new RowKey("instrument and time", row.instrument(), "", "", row.timeNs());
            default -> throw new IllegalArgumentException("No file holds " + input);
        };
    }

    /** A hash of what a repeat must match, which leaves out a fill's time. */
    static long contentHash(Input input) {
        Input content = switch (input) {
            case Fill f ->
                new Fill(
                        f.source(),
                        f.sequence(),
                        f.account(),
                        f.book(),
                        f.instrument(),
                        f.exactQuantity(),
                        f.price(),
                        0);
            case Execution e -> new Execution(e.id(), e.book(), e.instrument(), e.exactSize(), e.price(), 0);
            case ExecutionCorrection c ->
                new ExecutionCorrection(c.id(), c.refExecId(), c.instrument(), c.exactSize(), c.price(), 0);
            case Delivery d ->
                new Delivery(d.source(), d.sequence(), d.account(), d.book(), d.option(), d.contracts(), 0);
            case OptionAdjustment a ->
                new OptionAdjustment(
                        a.instrument(), a.newSymbol(), a.strike(), a.multiplier(), a.deliverable(), 0, 1, a.carry());
            case CashMovement c -> new CashMovement(c.source(), c.sequence(), c.account(), c.amount(), c.currency());
            default -> input;
        };
        return mix(0, content.toString());
    }

    long wideHash() {
        return mix(mix(mix(mix(0, number), first), second), third);
    }

    static long wideHash(String name) {
        return mix(0, name);
    }

    private static RowKey text(ExecutionId id, String instrument) {
        long dateAndSide = id.side().signed(id.tradeDate().toEpochDay() + 1);
        return new RowKey(
                "source, trade_date, exec_id, account and side",
                id.source(),
                id.execId(),
                id.account(),
                mix(dateAndSide, instrument));
    }

    private static RowKey numbered(String source, long sequence) {
        return new RowKey("source and sequence", source, "", "", sequence);
    }

    private static long mix(long start, String text) {
        long hash = start;
        for (int i = 0; i < text.length(); i++) {
            hash = mix(hash, text.charAt(i));
        }
        return mix(hash, -1);
    }

    private static long mix(long hash, long value) {
        long mixed = (hash ^ value) * ODD_MIXER;
        return mixed ^ (mixed >>> Integer.SIZE);
    }
}
