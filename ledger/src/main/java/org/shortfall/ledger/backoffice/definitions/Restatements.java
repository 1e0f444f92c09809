package org.shortfall.ledger.backoffice.definitions;

import static org.shortfall.ledger.backoffice.definitions.TermColumn.HOUSE_MULTIPLIER;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.METHOD;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.OVERRIDE;
import static org.shortfall.ledger.backoffice.definitions.TermColumn.SCENARIOS;

import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Stated;
import org.shortfall.model.Version;

/** Compares each kind of input that sets values with those that stand. It changes nothing. */
record Restatements(Sections state) {
    /** The id of the account or instrument that the input is about. */
    int idOf(Input input) {
        InstrumentNames names = state.names.instruments();
        return switch (input) {
            case Input.ForAccount row -> state.names.accounts().id(row.account());
            case PriceOverride override -> names.idAt(override.instrument(), override.timeNs());
            default -> names.id(FirmOrder.instrumentOf(input).orElseThrow());
        };
    }

    /** The input has had its time taken off. */
    Restatement of(Input input, boolean isDated) {
        int id = idOf(input);
        return switch (input) {
            case Account row ->
                ofAccount(id, row, new AccountChange(row.account(), row.method(), null, row.houseMultiplier()));
            case AccountChange row -> ofAccount(id, row, row);
            case Instrument terms -> ofTerms(id, terms, isDated);
            case InstrumentChange row -> ofTerms(id, row, isDated);
            case Scenarios vector -> ofVector(id, vector);
            case PriceOverride override -> {
                PriceOverride standing = state.adjustments.of(id).override();
                boolean isSame =
                        standing != null && standing.equals(override.given(standing.instrument(), standing.timeNs()));
                yield ofOne(override.instrument(), override, OVERRIDE, wasNeverOverridden(id), isSame);
            }
            case PriceRelease release ->
                ofOne(
                        release.instrument(),
                        release,
                        OVERRIDE,
                        false,
                        state.adjustments.of(id).override() == null);
            default -> throw new IllegalArgumentException("it states no terms: " + input);
        };
    }

    /** Whether the input has the price that stands, and differs only by a later {@code good_until}. */
    boolean onlyVouchesForLonger(Input input, Restatement row) {
        if (input instanceof PriceOverride sent) {
            PriceOverride standing = state.adjustments.of(idOf(sent)).override();
            return standing != null
                    && sent.goodUntilNs() > standing.goodUntilNs()
                    && standing.goodUntil(sent.goodUntilNs())
                            .equals(sent.given(standing.instrument(), standing.timeNs()));
        } else if (!row.changed().equals(Set.of(TermColumn.GOOD_UNTIL))
                || !row.stated().contains(TermColumn.PRICE)) {
            return false;
        }
        Instrument old = state.instruments.defined(row.name());
        RiskTerms sent = input instanceof Instrument whole ? whole.risk() : ((InstrumentChange) input).risk();
        return old != null
                && Objects.requireNonNullElse(sent.goodUntilNs(), 0L)
                        > Objects.requireNonNullElse(old.risk().goodUntilNs(), 0L);
    }

    /** The columns of an instrument that the input states. */
    static Set<TermColumn> statedBy(Input input) {
        return switch (input) {
            case Instrument _ -> EnumSet.copyOf(TermColumn.ofInstruments());
            case InstrumentChange row ->
                TermColumn.where(TermColumn.ofInstruments(), column -> column.cellOf(row) != null);
            case Scenarios _ -> EnumSet.of(SCENARIOS);
            case PriceOverride _, PriceRelease _ -> EnumSet.of(OVERRIDE);
            default -> Set.of();
        };
    }

    private boolean wasNeverOverridden(int id) {
        return state.latestTerms.ofInstruments.timeNs(id, OVERRIDE) == TermTimes.NEVER
                && state.adjustments.of(id).override() == null;
    }

    private Restatement ofAccount(int id, Input sent, AccountChange row) {
        boolean isNew = id < 0 || !state.accounts.isDefined(id);
        Set<TermColumn> stated =
                TermColumn.where(Set.of(METHOD, HOUSE_MULTIPLIER, TermColumn.SCHEDULE), column -> switch (column) {
                    case METHOD -> row.method() != null;
                    case HOUSE_MULTIPLIER -> row.houseMultiplier() != null;
                    default -> row.schedule() != null;
                });
        Set<TermColumn> changed = TermColumn.where(stated, column -> !isNew && differs(column, row, id));
        return new Restatement(
                "account " + row.account(),
                state.accounts.times,
                isNew,
                stated,
                changed,
                later -> later.isEmpty()
                        ? sent
                        : new AccountChange(
                                row.account(),
                                later.contains(METHOD) ? null : row.method(),
                                row.cash(),
                                later.contains(HOUSE_MULTIPLIER) ? null : row.houseMultiplier(),
                                Stated.UNDATED,
                                later.contains(TermColumn.SCHEDULE) ? null : row.schedule()));
    }

    private boolean differs(TermColumn column, AccountChange row, int id) {
        Account present = state.accounts.terms(id, row.account());
        return switch (column) {
            case METHOD -> row.method() != present.method();
            case HOUSE_MULTIPLIER -> !Objects.equals(row.houseMultiplier(), present.houseMultiplier());
            default -> !Objects.equals(RiskTerms.nameOrNull(row.schedule()), state.accounts.scheduleOf(id));
        };
    }

    /** Terms that wait in suspense are later than those in force, so a row is compared with them. */
    private Restatement ofTerms(int id, Input sent, boolean isDated) {
        InstrumentChange row = sent instanceof Instrument whole ? InstrumentChange.of(whole) : (InstrumentChange) sent;
        Set<TermColumn> stated = statedBy(sent);
        Instrument old = switch (state.suspense.like(sent)) {
            case Instrument waiting -> waiting;
            case InstrumentChange waiting -> waiting.applyTo(null, state.instruments::defined);
            case null, default -> state.instruments.defined(row.instrument());
        };
        TermTimes times = state.latestTerms.ofInstruments;
        if (old == null) {
            return new Restatement(row.instrument(), times, true, stated, Set.of(), _ -> sent);
        }
        Version version = state.versions.active();
        Instrument given = sent instanceof Instrument whole ? whole : applied(row, old);
        Set<TermColumn> changed = differences(
                old.asIn(version),
                state.adjustments.inPresentShares(
                        id, given.named(old.instrument()).asIn(version), version));
        // A new kind resets columns that its row leaves empty.
        stated.addAll(changed);
        if (!isDated && hasTicked(id)) {
            if (changed.remove(TermColumn.PRICE) && endsGoodUntil(row)) {
                changed.remove(TermColumn.GOOD_UNTIL);
            }
        }
        return new Restatement(row.instrument(), times, false, stated, changed, later -> {
            if (later.isEmpty()) {
                return sent;
            }
            InstrumentChange rest = TermColumn.only(TermColumn.where(stated, column -> !later.contains(column)), row);
            return sent instanceof Instrument
                    ? rest.then(TermColumn.only(later, InstrumentChange.of(old)))
                            .applyTo(null, _ -> null)
                    : keepsTimes() && later.contains(TermColumn.GOOD_UNTIL)
                            ? rest.then(TermColumn.only(Set.of(TermColumn.GOOD_UNTIL), InstrumentChange.of(old)))
                            : rest;
        });
    }

    /** The terms after a row. A new price does not inherit the {@code good_until} of the one before. */
    Instrument applied(InstrumentChange row, @Nullable Instrument old) {
        Instrument terms = row.applyTo(old, state.instruments::defined);
        return old != null
                        && old.risk().goodUntilNs() != null
                        && endsGoodUntil(row)
                        && state.adjustments
                                        .inPresentShares(idOf(row), terms, state.versions.active())
                                        .price()
                                != old.price()
                ? unvouched(InstrumentChange.of(terms)).applyTo(null, _ -> null)
                : terms;
    }

    /** The same for two rows of an option that waits for its underlying. */
    InstrumentChange joined(InstrumentChange earlier, InstrumentChange row) {
        return (endsGoodUntil(row) && !Objects.equals(row.price(), earlier.price()) ? unvouched(earlier) : earlier)
                .then(row);
    }

    private boolean endsGoodUntil(InstrumentChange row) {
        return keepsTimes() && row.price() != null && row.risk().goodUntilNs() == null;
    }

    private static InstrumentChange unvouched(InstrumentChange row) {
        return TermColumn.only(EnumSet.complementOf(EnumSet.of(TermColumn.GOOD_UNTIL)), row);
    }

    private boolean keepsTimes() {
        return state.versions.has(RuleChange.VALUES_KEEP_THEIR_TIMES);
    }

    /** The opening price then changes no figure. */
    private boolean hasTicked(int id) {
        return state.instruments.isListed(id)
                && state.instruments.latestTick(id).timeNs() != ListedInstrument.NEVER_TICKED;
    }

    /** Two names of one underlying, currency or class make no difference. */
    Set<TermColumn> differences(Instrument one, Instrument other) {
        InstrumentChange first = InstrumentChange.of(one);
        InstrumentChange second = InstrumentChange.of(other);
        return TermColumn.where(
                TermColumn.ofInstruments(), column -> !Objects.equals(meaning(column, first), meaning(column, second)));
    }

    @Nullable
    Object meaning(TermColumn column, InstrumentChange row) {
        Object cell = column.cellOf(row);
        return column.namesAnInstrument() && cell instanceof String name
                ? state.names.instruments().symbol(name)
                : cell;
    }

    private Restatement ofVector(int id, Scenarios vector) {
        boolean isListed = state.instruments.isListed(id);
        Input waiting = state.suspense.like(vector);
        boolean isNew = isListed ? state.instruments.get(id).scenarios().isEmpty() : waiting == null;
        boolean isSame = isListed
                ? !isNew && state.instruments.isOption(id) && new Vectors(state).isRepeat(id, vector)
                : waiting instanceof Scenarios earlier && vector.equals(earlier.statedAt(Stated.UNDATED));
        return ofOne(vector.instrument(), vector, SCENARIOS, isNew, isSame);
    }

    private Restatement ofOne(String name, Input sent, TermColumn column, boolean isNew, boolean isSame) {
        Set<TermColumn> stated = EnumSet.of(column);
        return new Restatement(
                name, state.latestTerms.ofInstruments, isNew, stated, isNew || isSame ? Set.of() : stated, _ -> sent);
    }
}
