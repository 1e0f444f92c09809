package org.shortfall.ledger.backoffice.payouts;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.backoffice.bookings.Trades;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.backoffice.splits.Adjustments;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.market.InstrumentTable;
import org.shortfall.ledger.market.JournalDays;
import org.shortfall.ledger.market.prices.PriceDoubts;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.ActionList;
import org.shortfall.model.Expiry;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Validator;

/** Takes expiries, overrides and releases. */
public final class Actions {
    private final Sections state;
    private final InstrumentNames names;
    private final InstrumentTable instruments;
    private final Adjustments adjustments;
    private final Effects effects;

    public Actions(Sections state, Effects effects) {
        this.state = state;
        names = state.names.instruments();
        instruments = state.instruments;
        adjustments = state.adjustments;
        this.effects = effects;
        state.versions.onActivation(
                RuleChange.OVERRIDES_GO_EX, () -> adjustments.all().keySet().forEach(this::mayHaveBeenRepeated));
    }

    /** An override that was repeated after a dividend allows for it already, and version 6 kept no sign of that. */
    private void mayHaveBeenRepeated(int id) {
        if (adjustments.of(id).override() != null && state.versions.has(RuleChange.OVERRIDES_GO_EX)) {
            state.latestTerms.ofInstruments.set(id, Set.of(TermColumn.DROPPED_REPEAT), state.postings.presentNs());
            ExMarks.lowerOverride(state, id);
        }
    }

    public Verdict expire(Expiry expiry) {
        int id = instruments.listedId(expiry.instrument());
        Adjustment adjustment = adjustments.of(id);
        Terms terms = instruments.get(id).terms();
        if (adjustment.settlement() != null) {
            return adjustment.settlement().price() == expiry.price() ? Verdict.DUPLICATE : Verdict.CONFLICT;
        } else if (names.isOfBoughtStock(expiry.instrument()) && state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER)) {
            return Verdict.refused(
                    "%1$s has been merged into %2$s, so this would settle %2$s. If that is meant, name it"
                            .formatted(expiry.instrument(), names.name(id)));
        }
        String objection = objectionToSettling(id);
        if (objection != null) {
            return Verdict.refused(objection);
        } else if (instruments.refusesPrice(id, expiry.price())) {
            return instruments.negativePrice(id);
        }
        String misprint = state.versions.has(RuleChange.CHECKED_SETTLEMENTS) && !state.propagation.isTaking()
                ? new PayoutCheck(state).ofSettlement(id, expiry.price(), expiry.underlyingPrice())
                : null;
        if (misprint != null) {
            return Verdict.refused(misprint);
        }
        Settlement settlement = new Settlement(
                id,
                terms.currency(),
                terms.multiplier(),
                expiry.price(),
                (expiry.lapsesInTheMoney() && state.propagation.isTaking())
                        || new Fixings(state, id).isExercised(expiry.price(), expiry.underlyingPrice())
                        || state.prices.lapses.isDoubtful(id, expiry.price()));
        adjustments.set(id, adjustment.settledAt(settlement));
        if (settlement.awaitsDeliveries()) {
            state.prices.lapses.raise(id);
        } else {
            effects.expired(settlement);
        }
        state.arrivals.settled(id);
        state.postings.settled(id);
        // Fills that waited for a split of the underlying have nothing to wait for now.
        state.met.add(Need.instrument(id));
        state.unadjusted.end(id);
        state.expired.settled(id);
        return Verdict.SAVED;
    }

    public Verdict override(PriceOverride override) {
        int id = overridden(override);
        if (adjustments.isSettled(id)) {
            return Verdict.refused(override.instrument() + " has expired");
        } else if (instruments.refusesPrice(id, override.price())) {
            return instruments.negativePrice(id);
        } else if (state.prices.refusesMark(id, override.price())) {
            return PriceDoubts.worthlessCurrency(override.instrument());
        } else if (!state.splits.reachIfCredible(id, override.timeNs())) {
            return Verdict.refused("it is dated after a split of " + override.instrument() + " that is still to come");
        }
        if (!state.propagation.wasDecidedWith(RuleChange.OVERRIDES_GO_EX)) {
            mayHaveBeenRepeated(id);
        }
        Adjustment old = adjustments.of(id);
        Adjustment next = ExMarks.exDividends(state, id, old.withOverride(override));
        PriceOverride standing = old.override();
        if (standing != null && isRestated(old, standing, override)) {
            adjustments.set(id, next);
            return old.mark(0) == next.mark(0) ? Verdict.DUPLICATE : Verdict.SAVED;
        }
        // A row is dated as it is sent, so one that comes again after a split has the old shares' price.
        if (standing != null
                && !isNewPrice(standing, override)
                && (old.mark(0) == next.mark(0)
                        || (standing.price() == override.price() && state.versions.has(RuleChange.ONE_GATE_FOR_MARKS)))
                && standing.goodUntilNs() == override.goodUntilNs()
                && standing.operator().equals(override.operator())
                && standing.reason().equals(override.reason())) {
            return Verdict.DUPLICATE;
        }
        adjustments.set(id, next);
        return Verdict.SAVED;
    }

    /** It may give the mark that stands, but an action from before its time, if sent later, must not move it. */
    private boolean isNewPrice(PriceOverride standing, PriceOverride override) {
        return state.versions.has(RuleChange.OVERRIDES_GO_EX)
                && override.timeNs() > standing.timeNs()
                && override.price() != standing.price();
    }

    /** The same price of the same shares, as of a later time. No dividend before that time is in it, whenever that is sent. */
    private boolean isRestated(Adjustment old, PriceOverride standing, PriceOverride override) {
        SplitHistory splits = old.splits();
        return state.versions.has(RuleChange.OVERRIDES_GO_EX)
                && override.timeNs() > standing.timeNs()
                && standing.equals(override.given(standing.instrument(), standing.timeNs()))
                && (splits == null || splits.eraAt(standing.timeNs()) == splits.eraAt(override.timeNs()));
    }

    private int overridden(PriceOverride override) {
        String name = override.instrument();
        if (!state.versions.has(RuleChange.NAMES_HAVE_SPANS) || names.isOfBoughtStock(name)) {
            return instruments.listedId(name);
        }
        int id = new Trades(state, effects).instrumentAt(names.spellings().id(name), override.timeNs());
        if (!instruments.isListed(id) || !names.survives(id)) {
            throw new InvalidInputException(names.undefined(name, id));
        }
        return id;
    }

    public Verdict release(PriceRelease release) {
        int id = instruments.listedId(release.instrument());
        if (adjustments.of(id).override() == null) {
            return Verdict.DUPLICATE;
        }
        adjustments.set(id, adjustments.of(id).withOverride(null));
        return Verdict.SAVED;
    }

    public ActionList list() {
        List<Expiry> expiries = new ArrayList<>();
        List<ActionList.Standing> overrides = new ArrayList<>();
        adjustments.all().forEach((id, adjustment) -> {
            long latest = instruments.latestTick(id).price();
            if (adjustment.settlement() != null) {
                expiries.add(new Expiry(names.name(id), adjustment.settlement().price()));
            } else if (adjustment.override() != null) {
                long marketPrice = adjustment.withOverride(null).mark(latest);
                overrides.add(new ActionList.Standing(adjustment.override(), adjustment.mark(latest), marketPrice));
            }
        });
        return new ActionList(
                state.progress.tag().shard(),
                List.copyOf(state.calendar.toCome()),
                List.copyOf(state.calendar.inEffect()),
                expiries,
                overrides,
                state.dividends.toCome(),
                state.dividends.paid(),
                state.names.instruments().aliases());
    }

    /** A settlement is final, so a mistyped row must not close what still trades. */
    private @Nullable String objectionToSettling(int id) {
        Instrument given = instruments.given(id);
        if (!state.versions.has(RuleChange.CHECKED_SETTLEMENTS)) {
            return given.kind().expires()
                    ? null
                    : given.instrument() + " is neither an option nor a future, so it can't expire";
        }
        LocalDate expiry = given.expiry();
        // Allow one day's slack, because the shard's day is Chicago's, and some markets settle while it is still the
        // day before there.
        boolean isEarly = expiry != null && expiry.toEpochDay() > JournalDays.dayAt(state.calendar.bodyNs()) + 1;
        boolean followsUnderlying = given.kind().isOption()
                && adjustments.isSettled(instruments.get(id).terms().underlying());
        Validator.settlement(given.instrument(), given.kind());
        return isEarly && !followsUnderlying && !state.propagation.isTaking()
                ? "%s does not expire until %s. If that date is wrong, change its expiry first"
                        .formatted(given.instrument(), expiry)
                : state.unadjusted.objectionToSettling(id);
    }
}
