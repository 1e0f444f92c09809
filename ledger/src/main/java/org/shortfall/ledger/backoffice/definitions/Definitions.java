package org.shortfall.ledger.backoffice.definitions;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.market.InstrumentTable;
import org.shortfall.ledger.market.prices.PriceDoubts;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Stated;
import org.shortfall.model.Validator;
import org.shortfall.model.Version;

/** Definitions and changes of terms. Those that name something undefined wait in suspense, so any order will do. */
public final class Definitions {
    private final Sections state;
    private final InstrumentNames names;
    private final InstrumentTable instruments;
    private final Suspense suspense;
    private final Consumer<Need> met;
    private final Contradictions contradictions;
    private final UnstatedSettlements settlements;
    private final Restatements restatements;
    private final ContractTimes contracts;
    private final TwinOptions twins;

    /** {@code met} hears of each definition that something in suspense may be waiting for. */
    public Definitions(Sections state, Consumer<Need> met) {
        this.state = state;
        names = state.names.instruments();
        instruments = state.instruments;
        suspense = state.suspense;
        this.met = met;
        contradictions = new Contradictions(state);
        settlements = new UnstatedSettlements(state);
        restatements = new Restatements(state);
        contracts = new ContractTimes(state);
        twins = new TwinOptions(state);
        state.versions.onActivation(RuleChange.INDEX_OPTIONS_STATE_SETTLEMENT, settlements::doubtStored);
        state.versions.onActivation(
                RuleChange.EARLY_TERMS_WAIT, () -> state.instruments.forEachListed(new EarlyTerms(state)::upgrade));
        state.versions.onActivation(RuleChange.CONSISTENT_TERMS, contradictions::doubtEarlierTerms);
        state.versions.onActivation(RuleChange.RETURNS_TO_OLD_TERMS_ARE_FLAGGED, state.replacedRates::noteUpgrade);
        state.versions.onActivation(RuleChange.LATEST_STATEMENT_STANDS, state.replacedRates::retire);
    }

    /**
     * The input always has a cash amount, even if its sender only means to change the method. So the amount is taken as
     * a statement of opening cash only if it is not zero and the method is unchanged.
     */
    public Verdict account(Account account) {
        int id = state.names.accounts().intern(account.account());
        return account(id, account, account.cash().signum() != 0 && account.method() == state.accounts.methodOf(id));
    }

    public Verdict account(AccountChange change) {
        String schedule = RiskTerms.nameOrNull(change.schedule());
        if (schedule != null && !instruments.schedules.inForce().containsKey(schedule)) {
            return Verdict.refused("there is no schedule " + schedule + ": load the schedules first");
        }
        int id = state.names.accounts().intern(change.account());
        Verdict verdict = account(id, change.applyTo(state.accounts.methodOf(id)), change.cash() != null);
        return verdict.holds() && change.schedule() != null && state.accounts.setSchedule(id, schedule)
                ? Verdict.SAVED
                : verdict;
    }

    private Verdict account(int id, Account account, boolean statesCash) {
        if (!state.accounts.isDefined(id)) {
            state.openingCash.opened(id, account.cash());
        } else if (statesCash && !state.openingCash.agrees(id, account.cash())) {
            return state.openingCash.conflict(id);
        }
        boolean isNew = !state.accounts.isDefined(id);
        if (state.accounts.isDefined(id) && state.replacedRates.applies()) {
            Account old = state.accounts.terms(id, account.account());
            Long multiplier = account.houseMultiplier() == null ? old.houseMultiplier() : account.houseMultiplier();
            state.replacedRates.change(
                    id,
                    old,
                    new Account(old.account(), account.method(), old.cash(), multiplier),
                    account.cash().signum() != 0 && state.openingCash.agrees(id, account.cash()));
        }
        Verdict verdict = state.accounts.define(id, account);
        if (account.complete() && state.openingStages.end(id).equals(Verdict.SAVED)) {
            verdict = Verdict.SAVED;
        }
        if (isNew) {
            state.lookAlikes.defined(id);
        }
        met.accept(Need.account(id));
        return verdict;
    }

    /** It builds on any terms that still wait in suspense, as those are the latest. */
    public Verdict change(InstrumentChange dated) {
        InstrumentChange sent = dated.statedAt(Stated.UNDATED);
        if (state.names.instruments().isOfBoughtStock(sent.instrument())) {
            return Verdict.DUPLICATE;
        }
        Input waiting = suspense.like(sent);
        InstrumentChange change =
                waiting instanceof InstrumentChange earlier ? restatements.joined(earlier, sent) : sent;
        Instrument old = waiting instanceof Instrument terms ? terms : instruments.defined(sent.instrument());
        Instrument terms = restatements.applied(change, old);
        if (sent.kind() != null) {
            contradictions.checkNoFormerSymbol(sent.instrument(), terms);
        }
        String underlying = terms.underlying();
        if (old != null || !terms.kind().isOption() || underlying == null || instruments.defined(underlying) != null) {
            return instrument(terms, sent.kind() != null && sent.price() != null, dated.statedAtNs());
        }
        // A new option takes some terms from its underlying, so the row itself must wait for that.
        names.intern(sent.instrument());
        Verdict refusal = refusal(terms, null);
        if (refusal != null || lacksRoom()) {
            return Objects.requireNonNullElse(refusal, Suspense.FULL);
        }
        admitFeed(terms.feed());

        if (sent.strike() != null) {
            contracts.defining(names.id(sent.instrument()), dated.statedAtNs());
        }
        suspense.supersede(change);
        suspense.add(state.progress.position(), change, Need.instrument(names.intern(underlying)));
        return Verdict.SAVED;
    }

    public void place(long position, InstrumentChange change) {
        place(position, change.applyTo(null, instruments::defined).asIn(state.versions.active()));
    }

    /** This shard's own fills can't keep out terms that the deciding shard has accepted. */
    private boolean lacksRoom() {
        return suspense.isFullFor(Suspense.NO_SOURCE) && !state.propagation.isTaking();
    }

    public Verdict instrument(Instrument sent) {
        return instrument(sent.statedAt(Stated.UNDATED), true, sent.statedAtNs());
    }

    private Verdict instrument(Instrument sent, boolean isWhole, long statedNs) {
        if (state.names.instruments().isOfBoughtStock(sent.instrument())) {
            return Verdict.DUPLICATE;
        }
        contradictions.checkNoFormerSymbol(sent.instrument(), sent);
        if (state.expired.hasSpareId() && isNewAndReady(sent)) {
            state.expired.giveSpareIdTo(sent.instrument());
        }
        int id = names.intern(sent.instrument());
        Version version = state.versions.active();
        Instrument given = state.adjustments.inPresentShares(id, sent.asIn(version), version);
        Definition old = instruments.find(id);
        Verdict refusal = refusal(given, old);
        if (refusal != null) {
            return refusal;
        }
        if (need(given) != null && lacksRoom()) {
            return Suspense.FULL;
        }
        if (old != null) {
            state.replacedRates.change(id, instruments.given(id), given, sent.price(), isWhole);
        }
        admitFeed(given.feed());
        if (old != null && instruments.given(id).equals(given) && !suspense.holdsLike(given)) {
            return Verdict.DUPLICATE;
        }
        suspense.supersede(given);
        if (old == null && isWhole && (given.kind().isOption() || contracts.mayBeStockFuture(given))) {
            contracts.defining(id, statedNs);
        }
        place(state.progress.position(), given, statedNs);
        return Verdict.SAVED;
    }

    /** Whether the name is unknown, and these terms would define it at once. Asking what they need may make it known. */
    private boolean isNewAndReady(Instrument terms) {
        return need(terms) == null && names.id(terms.instrument()) == Names.UNKNOWN && refusal(terms, null) == null;
    }

    public void place(long position, Instrument given) {
        place(position, given, Stated.UNDATED);
    }

    private void place(long position, Instrument given, long statedNs) {
        Need need = need(given);
        if (need == null) {
            String riskClass = given.risk().riskClass();
            if (riskClass != null) {
                names.intern(riskClass);
            }
            int id = names.id(given.instrument());
            Definition old = instruments.find(id);
            Long markBefore =
                    old != null && old.terms().kind() == given.kind() ? state.adjustments.marketMark(id) : null;
            Instrument before = old == null ? null : instruments.given(id);
            instruments.define(id, state.adjustments.inPresentShares(id, given, state.versions.active()));
            state.arrivals.stated(id, before);
            if (before == null) {
                contracts.defined(id, given);
                twins.defined(id);
            } else {
                contracts.changed(id, before, statedNs);
                twins.changed(id, Objects.requireNonNull(old).terms());
            }
            if (old == null || old.openingPrice() != instruments.get(id).openingPrice()) {
                state.prices.opened(id, markBefore);
            }
            contradictions.endDoubtIfMended(id);
            settlements.endDoubtIfStated(id);
            if (position != state.progress.position()) {
                settlements.doubtIfUnstated(id);
            }
            if (before == null || !Objects.equals(before.expiry(), given.expiry())) {
                settlements.joined(id);
            }
            met.accept(Need.instrument(id));
        } else {
            suspense.add(position, given, need);
        }
    }

    public void finishBody() {
        twins.finishBody();
    }

    public Verdict scenarios(Scenarios sent) {
        if (sent.underlyingPrice() != null && !state.versions.has(RuleChange.MODEL_VECTORS)) {
            return Verdict.refused(
                    "underlying_price needs version 2, which takes effect once all three nodes of the shard have it");
        }
        int id = names.intern(sent.instrument());
        Vectors vectors = new Vectors(state);
        Scenarios scenarios = vectors.inPresentShares(id, sent);
        Definition old = instruments.find(id);
        if (old == null && lacksRoom()) {
            return Suspense.FULL;
        }
        if (old != null) {
            Validator.scenarios(scenarios.instrument(), old.terms().kind());
        }
        if (old != null && vectors.isRepeat(id, sent)) {
            state.repricing.supplied.restated(id, sent.statedAtNs());
            return Verdict.DUPLICATE;
        }
        if (state.versions.has(RuleChange.CONSISTENT_TERMS) && !state.propagation.isTaking()) {
            Validator.statesItsPrice(scenarios);
        }
        suspense.supersede(scenarios);
        place(state.progress.position(), scenarios.statedAt(contracts.timeOfVector(sent)));
        return Verdict.SAVED;
    }

    public void place(long position, Scenarios scenarios) {
        int id = names.meaningAtPosition(names.spellings().id(scenarios.instrument()), position);
        Definition old = instruments.find(id);
        if (old == null) {
            suspense.add(position, scenarios, Need.instrument(id));
        } else {
            instruments.setScenarios(id, old, scenarios.gains());
            state.repricing.supplied(id, scenarios.underlyingPrice(), scenarios.statedAtNs());
        }
    }

    private @Nullable Verdict refusal(Instrument given, @Nullable Definition old) {
        String name = given.instrument();
        boolean isFx = given.kind() == Kind.FX;
        Validator.terms(given, old == null ? null : old.terms().kind());
        if (given.risk().settles() != null && !state.versions.has(RuleChange.MORNING_SETTLEMENT)) {
            return Verdict.refused(
                    "settles needs version 3, which takes effect once all three nodes of the shard have it");
        }
        Verdict forgotten = old == null ? state.expired.refusalOfNew(given) : null;
        if (forgotten != null) {
            return forgotten;
        }
        contradictions.checkTerms(given, old == null ? null : instruments.given(names.id(name)));
        if (isFx
                && given.price() == 0
                && state.versions.has(RuleChange.CHECKED_PRICES)
                && (old == null || old.openingPrice() != 0)) {
            return PriceDoubts.worthlessCurrency(name);
        }
        if (given.kind().isOption() && names.id(name) == names.id(Objects.requireNonNull(given.underlying()))) {
            return Verdict.refused(Validator.ownUnderlying(name));
        }
        if (given.kind().isOption() && isBarredAsUnderlying(names.id(Objects.requireNonNull(given.underlying())))) {
            return Verdict.refused(Validator.optionAsUnderlying(given.underlying()));
        }
        if (given.kind().isOption()
                && old != null
                && !old.terms().kind().isOption()
                && state.versions.has(RuleChange.NO_OPTIONS_ON_OPTIONS)
                && !instruments.optionsOn(names.id(name)).isEmpty()) {
            return Verdict.refused(name + " has options on it, so it can't become an option");
        }
        if (isPastTheLimit(given.feed()) && idleFeed() == Names.UNKNOWN) {
            return Verdict.refused("feed " + given.feed() + " is past the limit of " + Limits.MAX_FEEDS + " feeds");
        }
        int currency = instruments.currencyId(given.currency());
        boolean known = instruments.isListed(currency) || currency == names.id(name);
        return known && !instruments.isCurrency(currency) ? instruments.notACurrency(currency) : null;
    }

    private boolean isPastTheLimit(String feed) {
        return state.feeds.id(feed) == Names.UNKNOWN && state.feeds.size() == Limits.MAX_FEEDS;
    }

    /**
     * A feed that no instrument uses, and whose bit a new feed may therefore take. There is none while terms wait in
     * suspense, since those may name any feed.
     */
    private int idleFeed() {
        return state.versions.has(RuleChange.REUSED_FEEDS) && !suspense.holdsTerms()
                ? instruments.firstUnusedFeed()
                : Names.UNKNOWN;
    }

    private void admitFeed(String feed) {
        if (isPastTheLimit(feed)) {
            state.feeds.replace(idleFeed(), feed);
        } else {
            state.feeds.intern(feed);
        }
    }

    private @Nullable Need need(Instrument given) {
        String underlying = given.underlying();
        int underlyingId = underlying == null ? Names.UNKNOWN : names.intern(underlying);
        if (given.kind().isOption() && (!instruments.isListed(underlyingId) || isBarredAsUnderlying(underlyingId))) {
            return Need.instrument(underlyingId);
        }
        int currency = instruments.currencyId(given.currency());
        return instruments.isCurrency(currency) ? null : Need.instrument(currency);
    }

    private boolean isBarredAsUnderlying(int id) {
        return state.versions.has(RuleChange.NO_OPTIONS_ON_OPTIONS)
                && instruments.isListed(id)
                && instruments.get(id).terms().kind().isOption();
    }
}
