package org.shortfall.ledger.backoffice.splits;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.backoffice.definitions.DatedNames;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Alias;
import org.shortfall.model.Expiry;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.naming.OsiSymbol;

/**
 * Restates a carried input about an option, whose figures bear no date, if a split of its stock has taken effect here but
 * had not at the deciding shard. That shard converts the same figures when the split takes effect there. It also gives the
 * option its name here, if that split or an adjustment whose time came since has changed it.
 */
public record OwnShares(Sections state, long acceptedNs) {
    /** An input that can't be restated, such as a change of terms that still wait, stays as it came. */
    public Input of(Input sent) {
        try {
            Input named = state.names.instruments().formerOwners.isEmpty() && !state.splitAgreement.mayBeAhead()
                    ? sent
                    : withOwnName(new DatedNames(state).asDecided(sent));
            int id = FirmOrder.instrumentOf(named)
                    .map(state.names.instruments()::id)
                    .orElse(Names.UNKNOWN);
            return state.instruments.isListed(id)
                            && (!state.instruments.isOption(id)
                                    || state.adjustments.of(id).splits() != null)
                            && state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER)
                    ? new ActionsAhead(state, id, acceptedNs).restate(named)
                    : restate(named);
        } catch (InvalidInputException e) {
            return sent;
        }
    }

    /** From version 5, this is only for an option that has no history to go by. */
    private Input restate(Input carried) {
        Instrument terms = state.splitAgreement.mayBeAhead() ? termsFor(carried) : null;
        if (terms == null || !terms.kind().isOption()) {
            return carried;
        }
        List<Split> ahead = state.splitAgreement.aheadBy(Objects.requireNonNull(terms.underlying()));
        Input input = !ahead.isEmpty() && carried instanceof InstrumentChange ? terms : carried;
        for (Split split : ahead) {
            Instrument before = input instanceof Instrument restated ? restated : terms;
            Conversion conversion = Conversion.unchanged(split.effectiveNs(), 0, before, List.of(), null)
                    .bySplit(new Ratio(split.newShares(), split.oldShares()), isRenamed(before.instrument()));
            Ratio ratio = conversion.ratio();
            input = switch (input) {
                case Instrument old -> conversion.terms(old);
                case Scenarios old ->
                    new Scenarios(
                            old.instrument(),
                            ratio.scenarios(old.gains()),
                            old.underlyingPrice() == null
                                    ? null
                                    : new Ratio(split.newShares(), split.oldShares()).price(old.underlyingPrice()),
                            old.statedAtNs());
                case Expiry old -> old.at(ratio.price(old.price()));
                default -> input;
            };
        }
        return input;
    }

    private Input withOwnName(Input input) {
        return switch (input) {
            case Instrument it -> it.named(ownName(it.instrument(), it.underlying()));
            case InstrumentChange it ->
                InstrumentChange.ofRisk(ownName(it.instrument(), it.underlying()), RiskTerms.NONE)
                        .then(it);
            case Scenarios it ->
                new Scenarios(ownName(it.instrument(), null), it.gains(), it.underlyingPrice(), it.statedAtNs());
            case Expiry it -> it.of(ownName(it.instrument(), null));
            case PriceOverride it
            when !state.versions.has(RuleChange.NAMES_HAVE_SPANS) ->
                new PriceOverride(ownName(it.instrument(), null), it.price(), it.operator(), it.reason(), it.timeNs());
            case PriceRelease it -> new PriceRelease(ownName(it.instrument(), null), it.operator(), it.reason());
            case PriceConfirmation it
            when state.versions.has(RuleChange.NAMES_HAVE_SPANS) -> it.of(ownName(it.instrument(), null));
            case Alias it -> new Alias(ownName(it.instrument(), null), it.alias(), it.effectiveNs());
            case SymbolChange it ->
                new SymbolChange(ownName(it.instrument(), null), it.newSymbol(), it.effectiveNs(), it.type());
            default -> input;
        };
    }

    /** @param underlying null if the input states none */
    private String ownName(String name, @Nullable String underlying) {
        if (!isRenamed(name)) {
            return name;
        }
        InstrumentNames names = state.names.instruments();
        int then = names.idAt(name, acceptedNs);
        Conversion latest = state.adjustments.of(then).latestConversion();
        OptionAdjustment stated = latest == null ? null : latest.stated();
        if (stated != null && stated.effectiveNs() > Math.max(stated.sentNs(), acceptedNs)) {
            return names.name(then);
        }
        String stock = underlying != null
                ? names.symbol(underlying)
                : names.everyMeaning(name)
                        .filter(id -> state.instruments.isListed(id) && state.instruments.isOption(id))
                        .mapToObj(id ->
                                names.name(state.instruments.get(id).terms().underlying()))
                        .findFirst()
                        .orElse("");
        OsiSymbol symbol = Objects.requireNonNull(OsiSymbol.parse(name));
        for (Split split : state.splitAgreement.aheadBy(stock)) {
            Ratio ratio = new Ratio(split.newShares(), split.oldShares());
            symbol = ratio.isWhole() ? symbol.withStrike(OsiSymbol.inCents(ratio.price(symbol.strike()))) : symbol;
        }
        return symbol.toString();
    }

    private boolean isRenamed(String option) {
        return state.versions.has(RuleChange.RENAMED_BY_SPLITS) && OsiSymbol.parse(option) != null;
    }

    /** Null for a change of a defined instrument, whose history recognises the figures that a split has replaced. */
    private @Nullable Instrument termsFor(Input input) {
        return switch (input) {
            case Instrument terms when state.instruments.defined(terms.instrument()) == null -> terms;
            case InstrumentChange change
            when state.instruments.defined(change.instrument()) == null ->
                change.applyTo(null, state.instruments::defined);
            case Scenarios scenarios -> state.instruments.defined(scenarios.instrument());
            case Expiry expiry -> state.instruments.defined(expiry.instrument());
            default -> null;
        };
    }
}
