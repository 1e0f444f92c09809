package org.shortfall.ledger.backoffice.definitions;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.market.Plausibility;
import org.shortfall.ledger.names.FormerNames;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Alias;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;

/**
 * Keeps an input from reaching another company than the one that it names. A merged stock's name leads to its buyer, as that is where
 * its holdings are, and a reused ticker leads to its new owner. journal/names-and-joins.md has the design.
 */
public record DatedNames(Sections state) {
    /** A cash merger pays within 2% of the stock's last price. */
    private static final int DEAL_SPREADS_IN_MARK = 50;

    /** Gives {@code apply} an input that the shard decides on, unless its name is not plainly that of the instrument that it would change. */
    public LatestTerms.Taken take(Input input, Function<Input, LatestTerms.Taken> apply) {
        if (!(input instanceof Input.ForEveryShard) || names().formerOwners.isEmpty() || !isInForce()) {
            return apply.apply(input);
        } else if (input instanceof Expiry expiry) {
            return takeExpiry(expiry, apply);
        }
        Verdict refusal = refusal(input);
        return refusal == null ? apply.apply(input) : new LatestTerms.Taken(input, refusal);
    }

    /** Splits and dividends have identities, so their own classes recognise a repeat before they ask about its name. */
    private @Nullable Verdict refusal(Input input) {
        String name = FirmOrder.instrumentOf(input).orElse(null);
        if (name == null || !names().hasChangedHands(name)) {
            return null;
        }
        return switch (input) {
            case Split _, Dividend _ -> null;
            // A price from before the ratio decides what the fractions are paid, and Ticks applies no other.
            case Tick tick -> names().isOfBoughtStock(name) ? null : ifBought(name, tick.timeNs());
            case Alias row -> haveMeantOneStock(name, row.alias()) ? null : ifBought(name, row.effectiveNs() - 1);
            case SymbolChange row ->
                haveMeantOneStock(name, row.newSymbol()) ? null : ifBought(name, row.effectiveNs() - 1);
            case PriceOverride override -> ifBought(name, override.timeNs());
            case PriceConfirmation confirmation -> unlessPresent(name, confirmation.timeNs());
            case PriceRelease release -> unlessPresent(name, release.statedAtNs());
            case Stated<?> row -> ifBought(name, row.statedAtNs());
            default -> ifBought(name, 0);
        };
    }

    /** A file of changes that is loaded again then repeats the merger, or a row from before it. */
    private boolean haveMeantOneStock(String name, String other) {
        return names().everyMeaning(name).anyMatch(id -> id == names().id(other));
    }

    /** An input with no time, which is zero or less here, goes by the present names. */
    private @Nullable Verdict ifBought(String name, long timeNs) {
        long atNs = timeNs > 0 ? timeNs : Long.MAX_VALUE;
        return names().isOfBoughtStock(name, atNs)
                ? Verdict.superseded(
                        "the stock has been merged, so this would change its buyer. If that is meant, name "
                                + names().symbolAt(name, atNs))
                : null;
    }

    /** For an input that applies to whatever has the name now. */
    private @Nullable Verdict unlessPresent(String name, long timeNs) {
        return timeNs > 0 && !names().symbolAt(name, timeNs).equals(names().symbol(name))
                ? Verdict.superseded("at %s, %s was a name of the present %s"
                        .formatted(Times.toInstant(timeNs), name, names().symbolAt(name, timeNs)))
                : ifBought(name, timeNs);
    }

    /** A settlement has no time and is final, so its price must show which of the name's owners it is for. */
    private LatestTerms.Taken takeExpiry(Expiry expiry, Function<Input, LatestTerms.Taken> apply) {
        String name = expiry.instrument();
        int present = names().id(name);
        if (!state.instruments.isListed(present) || formerOwners(name).isEmpty()) {
            return apply.apply(expiry);
        }
        long mark = state.adjustments.markInForce(present);
        boolean isOwnRepeat = isSettledAt(present, expiry.price());
        String ownName = names().namesOf(present).stream()
                .filter(other -> formerOwners(other).isEmpty() && !names().isOfBoughtStock(other))
                .findFirst()
                .orElse(null);
        if (isOwnRepeat) {
            return ownName == null
                    ? new LatestTerms.Taken(expiry, Verdict.superseded(name + " has been settled at that price"))
                    : apply.apply(expiry.of(ownName));
        }
        for (int former : formerOwners(name)) {
            boolean isRepeat = isSettledAt(former, expiry.price());
            if (isRepeat && Math.abs(expiry.price() - mark) > Math.abs(mark) / DEAL_SPREADS_IN_MARK) {
                return apply.apply(expiry.of(names().name(former)));
            } else if (isRepeat || ownName == null || isPlausible(former, expiry.price())) {
                state.disputes.mayBeOf(present, expiry);
                if (!isRepeat && isPlausible(former, expiry.price())) {
                    state.disputes.mayBeOf(former, expiry);
                }
                return new LatestTerms.Taken(
                        expiry,
                        Verdict.refused(
                                "%1$s was a name of %2$s, and a settlement has no time: name %2$s, or give the present %1$s an alias and name that"
                                        .formatted(name, names().name(former))));
            }
        }
        return apply.apply(expiry.of(Objects.requireNonNull(ownName)));
    }

    /**
     * The deciding shard settles an instrument only under a name that it has not seen change hands. If this shard has, the other has lost that
     * in a recovery, and means the name's first owner.
     */
    public Input asDecided(Input carried) {
        return carried instanceof Expiry expiry
                        && isInForce()
                        && state.propagation.wasDecidedWith(RuleChange.NAMES_KEEP_THEIR_COMPANY)
                        && !formerOwners(expiry.instrument()).isEmpty()
                ? expiry.of(names().name(formerOwners(expiry.instrument()).getFirst()))
                : carried;
    }

    /** The other instruments that have handed this name on, oldest first. */
    private List<Integer> formerOwners(String name) {
        return names().formerOwners.of(names().spellings().id(name)).stream()
                .filter(span -> span.isKept() && !names().isOfBoughtStock(name, span.untilNs() - 1))
                .map(span -> names().survivor(span.instrument()))
                .filter(former -> former != names().id(name) && state.instruments.isListed(former))
                .toList();
    }

    private boolean isSettledAt(int id, long price) {
        Settlement settlement = state.adjustments.of(id).settlement();
        return settlement != null && settlement.price() == price;
    }

    private boolean isPlausible(int id, long price) {
        long mark = state.adjustments.markInForce(id);
        return mark == 0
                || Plausibility.ofMark(state.instruments.get(id).terms(), mark, price, state.versions.active());
    }

    /**
     * Whether a quantity of this time is under the name of a stock that had been merged at a ratio. A custodian goes on stating the old
     * shares until it has the new ones, while another sender only keeps the old name.
     */
    public boolean isInUnknownShares(int spelling, long timeNs) {
        List<FormerNames.Former> mergers = names().formerOwners.mergersBefore(spelling, timeNs);
        return !mergers.isEmpty()
                && isInForce()
                && mergers.stream()
                        .anyMatch(merger ->
                                state.adjustments.of(merger.instrument()).splits() != null
                                        && timeNs >= state.arrivals.absorbedNs(merger.instrument()));
    }

    /** The merged stock that the spelling is a name of, if at this time that leads to a buyer. Otherwise {@link Names#UNKNOWN}. */
    public int targetOf(int spelling, long timeNs) {
        List<FormerNames.Former> mergers = names().formerOwners.mergersBefore(spelling, timeNs);
        return mergers.isEmpty() || !isInForce()
                ? Names.UNKNOWN
                : mergers.getFirst().instrument();
    }

    private boolean isInForce() {
        return state.versions.has(RuleChange.NAMES_KEEP_THEIR_COMPANY);
    }

    private InstrumentNames names() {
        return state.names.instruments();
    }
}
