package org.shortfall.ledger.market.prices;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.backoffice.definitions.MixedUnits;
import org.shortfall.ledger.backoffice.definitions.OldClassTerms;
import org.shortfall.ledger.backoffice.definitions.OpenedPremiums;
import org.shortfall.ledger.backoffice.definitions.RedefinedHoldings;
import org.shortfall.ledger.backoffice.definitions.UnclearGroups;
import org.shortfall.ledger.backoffice.definitions.UndefinedClasses;
import org.shortfall.ledger.backoffice.definitions.UnstatedRates;
import org.shortfall.ledger.backoffice.flags.EarlyFills;
import org.shortfall.ledger.backoffice.payouts.Lapses;
import org.shortfall.ledger.backoffice.payouts.UnsettledExpiries;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.market.MarkHistory;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Limits;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Epoch;

/** Tells each kind of doubt about an instrument's price of the changes that concern it. The first version had none. */
public final class PriceDoubts {
    /** How long an option's price may wait for a live feed's tick that would bear it out, before it is doubted. */
    public static final long TICKS_OVERDUE_NS = TimeUnit.MILLISECONDS.toNanos(2L * Limits.FRESH_MS);

    public final SuspectMarks suspectMarks;
    public final OptionJumps jumps;
    public final LaggingOptions lagging;
    public final UnquotedOptions unquoted;
    public final ContradictedRates contradictedRates;
    public final MarkHistory history = new MarkHistory();
    public final SuspectOptions options;
    public final Confirmations confirmations;
    public final EarlyFills earlyFills;
    public final ManualPrices manual;
    public final VouchedPrices vouched;
    public final LapsedPrices lapsed;
    public final QuietPrices quiet;
    public final PricesAhead ahead;
    public final EarlyActions earlyActions;
    public final Lapses lapses;
    public final Unmentioned unmentioned;
    public final RedefinedHoldings redefinedHoldings;
    public final UndefinedClasses classes;
    public final UnclearGroups groups;
    private final MixedUnits units;
    private final UnstatedRates rates;
    public final OldClassTerms oldClassTerms;
    public final OpenedPremiums premiums;
    private final UnsettledExpiries expiries;
    private final Sections state;

    public PriceDoubts(Sections state, Effects effects) {
        this.state = state;
        suspectMarks = new SuspectMarks(state);
        jumps = new OptionJumps(state);
        lagging = new LaggingOptions(state);
        unquoted = new UnquotedOptions(state);
        contradictedRates = new ContradictedRates(state);
        options = new SuspectOptions(state, jumps, lagging);
        confirmations = new Confirmations(state);
        earlyFills = new EarlyFills(state);
        vouched = new VouchedPrices(state);
        lapsed = new LapsedPrices(state);
        manual = new ManualPrices(state, effects);
        quiet = new QuietPrices(state);
        ahead = new PricesAhead(state);
        earlyActions = new EarlyActions(state);
        lapses = new Lapses(state, effects);
        unmentioned = new Unmentioned(state, effects);
        redefinedHoldings = new RedefinedHoldings(state);
        classes = new UndefinedClasses(state);
        groups = new UnclearGroups(state);
        units = new MixedUnits(state);
        state.versions.onActivation(RuleChange.TERMS_SHARE_THEIR_UNITS, units::doubtStored);
        state.versions.onActivation(RuleChange.CURRENCY_NAMES_ARE_IN_DOLLARS, units::doubtStoredCurrencies);
        rates = new UnstatedRates(state);
        state.versions.onActivation(RuleChange.RATES_ARE_STATED, rates::reviewAll);
        oldClassTerms = new OldClassTerms(state);
        premiums = new OpenedPremiums(state, effects);
        expiries = new UnsettledExpiries(state);
        state.instruments.onDefined(this::defined);
        state.adjustments.onChanged(this::adjusted);
        // An old journal does not say which feed a tick came from. The images that follow the upgrade do.
        state.versions.onActivation(
                RuleChange.CHECKED_PRICES, () -> state.instruments.forEachListed(id -> defined(null, id)));
        state.versions.onActivation(RuleChange.ONE_GATE_FOR_MARKS, state.undatedPrices::askFeedsAgain);
    }

    /** A currency at zero would erase every balance and charge in it. */
    public boolean refusesMark(int id, long price) {
        return price == 0 && state.doubts.isInForce() && state.instruments.isCurrency(id);
    }

    public static Verdict worthlessCurrency(String name) {
        return Verdict.refused("the price is 0, which the currency " + name + " can't have");
    }

    /** The price that is trusted in place of each mark that has jumped, by instrument. */
    public Map<Integer, Long> trustedPrices() {
        Map<Integer, Long> prices = new HashMap<>(suspectMarks.table.referencesOfSuspects());
        prices.putAll(jumps.trustedPrices());
        return prices;
    }

    /** A tick that came as a record is now the instrument's latest. */
    void ticked(int id) {
        manual.ticked(id);
        unmentioned.ticked(id);
        quiet.review(id);
        lagging.review(id);
        if (state.versions.has(RuleChange.OPTIONS_PRICED_AT_THE_MARKS)) {
            // The time of a price by hand decides which quotes go with it, even if the mark has hardly moved.
            state.instruments.anchors.outdated.add(id);
        }
    }

    /**
     * A user has just defined the instrument with this opening price, which it did not have. That is dated and judged like any
     * other price. A split only converts it, and so does not come here.
     *
     * @param before the market's mark until then, or null for a new instrument
     */
    public void opened(int id, @Nullable Long before) {
        if (!hasOneGate()) {
            return;
        }
        if (state.versions.has(RuleChange.VALUES_KEEP_THEIR_TIMES) && manual.isOpeningPrice(id)) {
            state.undatedPrices.opened(id);
        }
        manual.opened(id);
        long mark = state.adjustments.marketMark(id);
        // An opening price of zero only says that none was known.
        if (before != null && before != mark && (before != 0 || suspectMarks.table.get(id) != null)) {
            long timeNs = state.calendar.bodyNs();
            suspectMarks.moved(id, before, mark, SuspectMarks.periodAt(timeNs), timeNs);
        }
    }

    /** The instrument's id is about to mean nothing. */
    void forget(int id) {
        unquoted.clear(id);
        contradictedRates.clear(id);
        manual.forget(id);
        vouched.forget(id);
        quiet.forget(id);
        ahead.forget(id);
        history.clear(id);
    }

    /** The instrument's feed has named it. Its first tick may have moved no mark, and yet dates an option's quote. */
    void fed(int id) {
        manual.fed(id);
        quiet.review(id);
        if (state.versions.has(RuleChange.OPTIONS_PRICED_AT_THE_MARKS)) {
            options.lookAgain(id);
        }
    }

    private boolean hasOneGate() {
        return state.versions.has(RuleChange.ONE_GATE_FOR_MARKS);
    }

    /** Follows an epoch's marks. The journal's time was {@code beforeNs} until then. */
    void afterEpoch(Epoch epoch, long beforeNs) {
        if (state.doubts.isInForce()) {
            expiries.timeMovedFrom(beforeNs);
            rates.timeMovedFrom(beforeNs);
            manual.afterEpoch(epoch, beforeNs);
            quiet.afterEpoch(epoch, beforeNs);
            ahead.afterEpoch(beforeNs);
            lagging.afterEpoch();
            unquoted.afterEpoch();
            contradictedRates.afterEpoch();
            earlyFills.afterEpoch();
            state.calendar.needEpochAt(Math.min(expiries.nextReviewNs(), manual.nextReviewNs()));
            earlyActions.afterEpoch(beforeNs);
            unmentioned.drop(epoch.drops());
            unmentioned.dispute(epoch);
            unmentioned.take(epoch.mentions());
            unmentioned.tellDesk();
        }
    }

    private void defined(@Nullable Definition old, int id) {
        if (!state.doubts.isInForce()) {
            return;
        }
        if (old == null
                || old.terms().feed() != state.instruments.get(id).terms().feed()) {
            unmentioned.joinedFeed(id);
        }
        if (old != null) {
            suspectMarks.redefined(id, old.terms());
            jumps.redefined(id, old);
            if (old.terms().underlying() != state.instruments.get(id).terms().underlying()) {
                unquoted.clear(id);
            }
            redefinedHoldings.defined(id, old.terms());
        }
        if (old != null && old.openingPrice() != state.instruments.get(id).openingPrice() && !hasOneGate()) {
            manual.openingPriceChanged(id);
        }
        manual.follow(id);
        expiries.review(id);
        quiet.review(id);
        classes.defined(old, id);
        groups.defined(old, id);
        units.defined(old, id);
        rates.defined(old, id);
        oldClassTerms.defined(old, id);
    }

    private void adjusted(Adjustment old, int id) {
        suspectMarks.adjusted(id, old);
        jumps.adjusted(id, old);
        state.lostActions.adjusted(id, old);
        Adjustment now = state.adjustments.of(id);
        if (now.conversions().size() > old.conversions().size()) {
            Conversion conversion = now.conversions().getLast();
            unquoted.converted(id, conversion);
            history.convert(id, conversion.effectiveNs(), conversion.ratio()::price);
        }
        if (now.settlement() != null || !Objects.equals(old.override(), now.override())) {
            options.lookAgain(id);
            manual.follow(id);
            quiet.review(id);
        } else if (now.inOverride() != null) {
            manual.follow(id);
        }
        if (now.settlement() != null) {
            unmentioned.settled(id);
            rates.review(id);
            expiries.review(id);
            if (!state.instruments.get(id).terms().kind().isOption()) {
                state.instruments.optionsOn(id).forEach(expiries::review);
            }
        }
    }
}
