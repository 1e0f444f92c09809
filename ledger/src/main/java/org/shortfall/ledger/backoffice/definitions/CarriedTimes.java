package org.shortfall.ledger.backoffice.definitions;

import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.firm.Recoveries;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Schedule;
import org.shortfall.model.Stated;
import org.shortfall.model.Times;
import org.shortfall.protocol.Carried;

/**
 * Keeps the times of what the deciding shard carries here. After its recovery that shard accepts the old files again, one by one,
 * and they must not replace the later statements that it has lost and this shard has not.
 *
 * @param hasWaited later inputs may have been applied here before this one
 */
public record CarriedTimes(Sections state, Carried batch, boolean hasWaited) {
    public Verdict take(Input input, Function<Input, Verdict> apply) {
        if (!batch.version().has(RuleChange.VALUES_KEEP_THEIR_TIMES)) {
            return apply.apply(input);
        }
        return switch (input) {
            case Schedule schedule -> take(schedule, apply);
            case PriceOverride override -> take(input, input, override.timeNs(), apply);
            case Stated<?> stated ->
                take(
                        input,
                        stated.statedAt(Stated.UNDATED),
                        stated.statedAtNs() == Stated.WHEN_SENT ? batch.acceptedNs() : stated.statedAtNs(),
                        apply);
            default -> apply.apply(input);
        };
    }

    private Verdict take(Schedule sent, Function<Input, Verdict> apply) {
        long heldNs = state.instruments.schedules.statedAtNs(sent.name());
        if (isLostAndLater(heldNs, sent.statedAtNs())) {
            return Verdict.DUPLICATE;
        }
        return apply.apply(
                new Schedule(sent.name(), sent.minimumEquity(), sent.rows(), Math.max(heldNs, sent.statedAtNs())));
    }

    private Verdict take(Input sent, Input plain, long statedNs, Function<Input, Verdict> apply) {
        Restatements restatements = new Restatements(state);
        Input rest = recoveredNs() == 0 && !hasWaited ? sent : withoutSuperseded(sent, plain, statedNs);
        Verdict verdict = rest == null ? Verdict.DUPLICATE : apply.apply(rest);
        int id = restatements.idOf(plain);
        if (verdict.holds() && id >= 0) {
            state.latestTerms.ofInstruments.set(
                    id,
                    TermColumn.where(Restatements.statedBy(plain), column -> heldNs(id, column) < statedNs),
                    statedNs);
        }
        return verdict;
    }

    /** Null if nothing that it would change is left. */
    private @Nullable Input withoutSuperseded(Input sent, Input plain, long statedNs) {
        Restatements restatements = new Restatements(state);
        int id = restatements.idOf(plain);
        try {
            Restatement row = restatements.of(plain, true);
            Set<TermColumn> later =
                    TermColumn.where(row.changed(), column -> isLostAndLater(heldNs(id, column), statedNs));
            if (later.isEmpty()) {
                return sent;
            }
            return later.equals(row.changed()) || row.changed().contains(TermColumn.KIND)
                    ? null
                    : row.without().apply(later);
        } catch (InvalidInputException _) {
            // Applying it gives the same refusal.
            return sent;
        }
    }

    /** A shard that has been recovered itself may need a repeat with no time to catch up. */
    private boolean isLostAndLater(long heldNs, long statedNs) {
        return heldNs > Math.max(statedNs, TermTimes.NEVER)
                && (hasWaited
                        || (heldNs < recoveredNs()
                                && (statedNs > 0 || state.recoveries.ids().isEmpty())));
    }

    /** The end of the second in which the deciding shard was last recovered, or zero. */
    private long recoveredNs() {
        long seconds = Recoveries.before(batch.number());
        return seconds == 0 ? 0 : (seconds + 1) * Times.NS_PER_S;
    }

    private long heldNs(int id, TermColumn column) {
        return state.latestTerms.heldNs(state.latestTerms.ofInstruments, id, column);
    }
}
