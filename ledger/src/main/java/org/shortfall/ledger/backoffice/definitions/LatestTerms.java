package org.shortfall.ledger.backoffice.definitions;

import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.shortfall.ledger.backoffice.flags.UnverifiedAccounts;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.core.Versions;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Outcome;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Stated;
import org.shortfall.model.Times;
import org.shortfall.protocol.Records;

/**
 * Lets the latest statement of each term, vector and override stand, in whatever order the inputs arrive. The shard that
 * decides on an input compares times. The other shards get what it has applied, with the time that places it against their
 * corporate actions.
 */
public final class LatestTerms {
    /**
     * What was applied, which lacks any superseded columns of the input that was sent.
     *
     * @param stands whether that much holds here, even if the sender hears only that the other columns do not
     */
    public record Taken(Input input, Verdict verdict, boolean stands) {
        public Taken(Input input, Verdict verdict) {
            this(input, verdict, verdict.holds());
        }

        /** A shard that was recovered may lack what is only a repeat here. */
        public Verdict forOtherShards() {
            return stands && !verdict.holds() ? Verdict.DUPLICATE : verdict;
        }
    }

    private static final String SAVED_IN_PART = "the rest was saved, but ";

    private static final Map<TermColumn, TermColumn> DATED = new EnumMap<>(
            Map.of(TermColumn.DATED_OVERRIDE, TermColumn.OVERRIDE, TermColumn.DATED_GOOD_UNTIL, TermColumn.GOOD_UNTIL));

    public final TermTimes ofInstruments = new TermTimes();

    private final Sections state;
    private final Restatements restatements;

    public LatestTerms(Sections state) {
        this.state = state;
        restatements = new Restatements(state);
        state.versions.onActivation(RuleChange.LATEST_STATEMENT_STANDS, this::dateStoredTerms);
        state.versions.onActivation(RuleChange.WHOLE_JOINS, new EarlierJoins(state)::noteAll);
        state.versions.onActivation(RuleChange.OLD_STATE_IS_UNVERIFIED, new StateBeforeVersion7(state)::flag);
        // Version 6 did not record which rows had a time of their own.
        state.versions.onActivation(
                RuleChange.LONGER_LIFE_NEEDS_NO_TIME,
                () -> state.instruments.forEachListed(id -> DATED.forEach(
                        (dated, column) -> ofInstruments.set(id, Set.of(dated), ofInstruments.timeNs(id, column)))));
    }

    /** Earlier versions kept no times, so all that is known of a stored value is that it stood at their last input. */
    private void dateStoredTerms() {
        Versions.Step step = state.versions.step();
        long upgradeNs = Math.max(
                1,
                step.target().has(RuleChange.UNDATED_ROWS_KEEP_THEIR_PLACE)
                        ? step.lastInputNs()
                        : state.postings.presentNs());
        Set<TermColumn> all = EnumSet.range(TermColumn.METHOD, TermColumn.SCHEDULE);
        state.instruments.forEachListed(id -> {
            if (!state.names.instruments().isForgotten(id)) {
                ofInstruments.set(id, all, upgradeNs);
            }
        });
        state.suspense.forEachInput(input -> {
            if (input instanceof Stated<?>) {
                ofInstruments.set(restatements.idOf(input), all, upgradeNs);
            }
        });
        state.accounts.forEachDefined(id -> state.accounts.times.set(id, all, upgradeNs));
    }

    /**
     * Gives {@code apply} what no later statement supersedes. An input of any other kind goes to it as it is.
     *
     * @param stamp that of the input's call: see {@link Records}
     */
    public Taken take(Input sent, long stamp, Function<Input, Verdict> apply) {
        Input plain = sent;
        long statedNs = Stated.UNDATED;
        if (sent instanceof Stated<?> stated) {
            plain = stated.statedAt(Stated.UNDATED);
            statedNs = stated.statedAtNs();
        } else if (sent instanceof PriceOverride override) {
            plain = override.given(override.instrument(), override.timeNs());
            statedNs =
                    override.undated() ? Stated.UNDATED : override.timeNs() > 0 ? override.timeNs() : Stated.WHEN_SENT;
        } else {
            return new Taken(sent, apply.apply(sent));
        }
        if (!state.versions.has(RuleChange.LATEST_STATEMENT_STANDS)) {
            return new Taken(plain, apply.apply(plain));
        }
        if ((plain instanceof Instrument || plain instanceof InstrumentChange) && isOfBoughtStock(plain)) {
            return new Taken(
                    plain, Verdict.superseded("the stock has been merged, and its shares now have the buyer's terms"));
        }
        try {
            // An override's time has checks of its own, as it may follow a split that the journal has yet to reach.
            return take(
                    plain,
                    sent instanceof Stated<?> ? Stated.requireNotAhead(statedNs, nowNs()) : statedNs,
                    stamp,
                    apply);
        } catch (InvalidInputException e) {
            return new Taken(plain, Verdict.refused(String.valueOf(e.getMessage())));
        }
    }

    private boolean isOfBoughtStock(Input terms) {
        return state.names
                .instruments()
                .isOfBoughtStock(FirmOrder.instrumentOf(terms).orElseThrow());
    }

    private Taken take(Input plain, long statedNs, long stamp, Function<Input, Verdict> apply) {
        Restatement row = restatements.of(plain, isDated(statedNs));
        RowsAcrossSplits.Withheld withheld =
                new RowsAcrossSplits(state, statedNs).of(plain, restatements.idOf(plain), row);
        if (withheld == null) {
            return takeLatest(plain, row, statedNs, stamp, apply);
        } else if (statedNs == Stated.WHEN_SENT && withheld.columns().contains(TermColumn.LIQUID_QUANTITY)) {
            // It may be an old edit that is sent again for a recovered shard, so it is converted, and its sender is
            // told.
            Taken edit = takeLatest(plain, row, statedNs, stamp, apply);
            return edit.verdict().holds()
                    ? new Taken(edit.input(), new Verdict(Outcome.SAVED, SAVED_IN_PART + withheld.reason()))
                    : edit;
        } else if (withheld.columns().isEmpty()) {
            return new Taken(plain, Verdict.refused(withheld.reason()));
        }
        Input rest = row.without().apply(withheld.columns());
        Taken taken = takeLatest(rest, restatements.of(rest, true), statedNs, stamp, apply);
        if (!taken.verdict().holds()) {
            return taken;
        } else if (taken.verdict().outcome() == Outcome.DUPLICATE) {
            return new Taken(taken.input(), Verdict.refused(withheld.reason()), carriesRest(plain));
        }
        String also = taken.verdict().reason();
        return new Taken(
                taken.input(),
                new Verdict(
                        Outcome.SAVED,
                        (also.isEmpty() ? SAVED_IN_PART : also + "; and ")
                                + withheld.reason().replace(Outcome.SUPERSEDED, "")));
    }

    private Taken takeLatest(Input plain, Restatement row, long statedNs, long stamp, Function<Input, Verdict> apply) {
        boolean isDated = isDated(statedNs);
        int id = restatements.idOf(plain);
        ToLongFunction<TermColumn> heldNs = column -> row.isNew() ? TermTimes.NEVER : heldNs(row.times(), id, column);
        if (isLoadedAgainForLonger(plain, row, id, statedNs)) {
            Input again = withTime(plain, statedNs, id);
            return new Taken(again, apply.apply(again));
        }
        if (!isDated && !row.changed().isEmpty()) {
            throw new InvalidInputException(
                    "this would change the %s of %s, and may be an old row: give the time as of which it is right in stated_at, or for a whole file with --stated-at"
                            .formatted(TermColumn.labels(row.changed()), row.name()));
        }
        long timeNs = statedNs > 0 ? statedNs : isDated ? editedNs(stamp, row.stated(), heldNs) : undatedNs(plain, row);
        Set<TermColumn> tied = TermColumn.where(row.changed(), column -> heldNs.applyAsLong(column) == timeNs);
        if (!tied.isEmpty()) {
            throw new InvalidInputException("%s already has another %s as of %s: to change that, give a later stated_at"
                    .formatted(row.name(), TermColumn.labels(tied), Times.toInstant(timeNs)));
        }
        Set<TermColumn> later = TermColumn.where(row.changed(), column -> heldNs.applyAsLong(column) > timeNs);
        Set<TermColumn> renewed =
                TermColumn.where(row.stated(), column -> isRenewed(heldNs.applyAsLong(column), timeNs, isDated));
        if (keepsTimes() && later.contains(TermColumn.PRICE)) {
            // The row vouches for its own price, and not for the one that stands.
            later.addAll(TermColumn.where(row.changed(), TermColumn.GOOD_UNTIL::equals));
            renewed.remove(TermColumn.GOOD_UNTIL);
        }
        // The other columns of a row that has an outdated kind describe another thing.
        if (later.contains(TermColumn.KIND)
                || (!later.isEmpty() && row.changed().contains(TermColumn.KIND))) {
            return new Taken(plain, Verdict.superseded(describe(row, later, heldNs)));
        } else if (!later.isEmpty() && later.equals(row.changed())) {
            Verdict superseded = Verdict.superseded(describe(row, later, heldNs));
            renew(row, id, renewed, timeNs, isDated);
            if (!carriesRest(plain) || later.containsAll(row.stated())) {
                return new Taken(plain, superseded);
            }
            Input repeat = withTime(row.without().apply(later), statedNs, id);
            return new Taken(repeat, superseded, apply.apply(repeat).holds());
        }
        Input rest = row.without().apply(later);
        Verdict verdict = apply.apply(withTime(rest, statedNs, id));
        if (verdict.holds()) {
            if (new EarlyTerms(state).mayHoldBack(row.changed())) {
                // A shard where the split has come already would convert the early figures again.
                Restatement heldBack = restatements.of(rest, true);
                renewed.removeAll(heldBack.changed());
                rest = heldBack.without().apply(heldBack.changed());
            }
            renew(row, restatements.idOf(plain), renewed, timeNs, isDated);
        }
        return new Taken(
                withTime(rest, statedNs, id),
                later.isEmpty() || !verdict.holds()
                        ? verdict
                        : new Verdict(Outcome.SAVED, SAVED_IN_PART + describe(row, later, heldNs)));
    }

    /** A length such as {@code --good-until 8h} ends later each time that its file is loaded. Only a dated row since stands in its way. */
    private boolean isLoadedAgainForLonger(Input plain, Restatement row, int id, long statedNs) {
        TermColumn life = plain instanceof PriceOverride ? TermColumn.DATED_OVERRIDE : TermColumn.DATED_GOOD_UNTIL;
        return state.versions.has(RuleChange.LONGER_LIFE_NEEDS_NO_TIME)
                && statedNs != Stated.WHEN_SENT
                && restatements.onlyVouchesForLonger(plain, row)
                && ofInstruments.timeNs(id, life) == Math.max(TermTimes.NEVER, statedNs);
    }

    /** Gives the input back the time that every shard needs. An undated repeat of an override is as old as the one that stands. */
    private Input withTime(Input plain, long statedNs, int id) {
        return switch (plain) {
            case Instrument terms when keepsTimes() -> terms.statedAt(statedNs);
            case InstrumentChange change when keepsTimes() -> change.statedAt(statedNs);
            case Scenarios vector when keepsTimes() -> vector.statedAt(statedNs);
            case PriceRelease release when keepsTimes() -> release.statedAt(statedNs);
            case PriceOverride repeat when keepsTimes() && !isDated(statedNs) -> asOldAsTheStanding(repeat, id);
            default -> plain;
        };
    }

    private PriceOverride asOldAsTheStanding(PriceOverride repeat, int id) {
        PriceOverride standing = state.adjustments.of(id).override();
        PriceOverride dated = standing == null ? repeat : repeat.given(repeat.instrument(), standing.timeNs());
        return restatements.idOf(dated) == id ? dated : repeat;
    }

    private boolean carriesRest(Input row) {
        return FirmOrder.isCarried(row) && state.versions.has(RuleChange.SUPERSEDED_ROWS_ARE_CARRIED);
    }

    private boolean keepsTimes() {
        return state.versions.has(RuleChange.VALUES_KEEP_THEIR_TIMES);
    }

    /** A repeat with no time may be any old file, so it does not make a value newer. */
    private boolean isRenewed(long heldNs, long timeNs, boolean isDated) {
        return heldNs < timeNs
                && (isDated
                        || heldNs == TermTimes.NEVER
                        || !state.versions.has(RuleChange.UNDATED_ROWS_KEEP_THEIR_PLACE));
    }

    private static boolean isDated(long statedNs) {
        return statedNs > 0 || statedNs == Stated.WHEN_SENT;
    }

    /** A value that is stated again is as new as that statement, so an older row that differs can't replace it. */
    private void renew(Restatement row, int id, Set<TermColumn> columns, long timeNs, boolean isDated) {
        row.times().set(id, columns, timeNs);
        if (row.times() == state.accounts.times) {
            new UnverifiedAccounts(state).termsStated(id);
        }
        if (isDated && row.times() == ofInstruments) {
            state.mergedTerms.restated(id, columns);
            if (state.versions.has(RuleChange.LONGER_LIFE_NEEDS_NO_TIME)) {
                ofInstruments.set(
                        id, TermColumn.where(DATED.keySet(), life -> columns.contains(DATED.get(life))), timeNs);
            }
        }
    }

    /** A time that is still ahead was taken while the clocks were fast, and must not keep out every true statement. */
    public long heldNs(TermTimes times, int id, TermColumn column) {
        long timeNs = times.timeNs(id, column);
        return Stated.isAhead(timeNs, nowNs()) ? TermTimes.NEVER : timeNs;
    }

    /**
     * The stamp says when the edit's call began. The stamps have already refused an edit that a later call overtook, so
     * it replaces whatever stands, even if another sender's clock dated that a little later.
     */
    private long editedNs(long stamp, Set<TermColumn> columns, ToLongFunction<TermColumn> heldNs) {
        long sentNs = stamp == Records.UNSTAMPED ? nowNs() : Math.min(stamp, nowNs());
        return Math.max(sentNs, columns.stream().mapToLong(heldNs).max().orElse(TermTimes.NEVER) + 1);
    }

    /**
     * An undated row is as new as its arrival, less what a sender's clock may lag. In a recovery it is a lost row that is sent again,
     * and must give way to the dated changes that followed it.
     * A first override has the time of its sending, and a release of nothing must not make the next override need a time.
     */
    private long undatedNs(Input plain, Restatement row) {
        if (plain instanceof PriceOverride override && row.isNew()) {
            return override.timeNs();
        } else if (plain instanceof PriceRelease) {
            return TermTimes.NEVER;
        }
        return undatedNs(row.isNew());
    }

    /** The time of a schedule that is new and states none. */
    public long undatedScheduleNs() {
        return state.versions.has(RuleChange.UNDATED_ROWS_KEEP_THEIR_PLACE)
                ? undatedNs(true)
                : nowNs() - nowNs() % Times.NS_PER_DAY - 1;
    }

    private long undatedNs(boolean isNew) {
        if (state.versions.has(RuleChange.UNDATED_ROWS_KEEP_THEIR_PLACE)) {
            return isNew && !state.recoveries.isOpen() ? Math.max(1, nowNs() - Stated.MOST_AHEAD_NS) : 1;
        }
        return Math.max(1, nowNs() / Times.NS_PER_DAY * Times.NS_PER_DAY - 1);
    }

    private static String describe(Restatement row, Set<TermColumn> later, ToLongFunction<TermColumn> heldNs) {
        Instant latest = Times.toInstant(later.stream().mapToLong(heldNs).max().orElseThrow());
        return "%s keeps its %s, stated as of %s, which is later than this row's stated_at"
                .formatted(row.name(), TermColumn.labels(later), latest);
    }

    private long nowNs() {
        return state.calendar.bodyNs();
    }
}
