package org.shortfall.ledger.backoffice.bookings;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.TradeTime;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.ActionDate;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;
import org.shortfall.model.TradeDays;
import org.shortfall.protocol.ByteReader;

/**
 * Places an execution by its trade date wherever a cut-off or a corporate action was given as a date. The rules for actions compare
 * times, so an execution whose date and time disagree about an action is booked at the nearest time on the side of its date.
 */
public final class TradeDates implements Section, RecentFills.Placement {
    /** For each instrument. A shard takes no execution that is older than these. */
    private static final int MOST_KEPT = 32;

    private record Start(long day, long timeNs) {}

    private final Sections state;
    private final Effects effects;

    /** By the id of a name or an instrument, oldest first. */
    private final Map<Integer, List<Start>> starts = new TreeMap<>();

    private final BitSet hasStarts = new BitSet();

    // The part of a UTC day that belongs to the same date in the zone of every start, as offsets from its midnight.
    private long agreedFromNs = Long.MIN_VALUE;
    private long agreedUntilNs = Long.MAX_VALUE;

    public TradeDates(Sections state, Effects effects) {
        this.state = state;
        this.effects = effects;
    }

    public Verdict take(ActionDate given) {
        InstrumentNames names = state.names.instruments();
        Start start = new Start(given.date().toEpochDay(), given.startNs());
        int spelling = names.spellings().intern(given.instrument());
        BitSet ids = new BitSet();
        ids.set(spelling);
        ids.set(names.meaningAt(spelling, start.timeNs - 1));
        ids.set(names.meaningAt(spelling, start.timeNs));
        if (ids.stream().allMatch(id -> startsOf(id).contains(start))) {
            return Verdict.DUPLICATE;
        }
        BitSet family = (BitSet) ids.clone();
        ids.stream()
                .filter(state.instruments::isListed)
                .forEach(id -> state.instruments.forEachOptionOn(id, family::set));
        state.recentFills.forEachDated(family, (account, instrument, time) -> {
            long movedNs = TradeDays.placed(time.placedNs(), time.day(), start.day, start.timeNs);
            if (hasActedBetween(instrument, time.placedNs(), movedNs)) {
                doubt(account, instrument, start.timeNs);
            }
        });
        ids.stream().forEach(id -> add(id, start));
        return Verdict.SAVED;
    }

    /** A booked trade can't be moved across an action that has already been applied to it. */
    private boolean hasActedBetween(int instrument, long oneNs, long otherNs) {
        if (oneNs == otherNs) {
            return false;
        }
        InstrumentNames names = state.names.instruments();
        return !names.nameAt(instrument, oneNs).equals(names.nameAt(instrument, otherNs))
                || LongStream.concat(
                                state.adjustments.of(instrument).conversions().stream()
                                        .mapToLong(Conversion::effectiveNs),
                                state.dividends.paid(instrument).stream().mapToLong(Dividend::exTimeNs))
                        .anyMatch(actionNs -> (oneNs >= actionNs) != (otherNs >= actionNs));
    }

    private void doubt(int account, int instrument, long actionNs) {
        effects.toAccount(
                account,
                new AccountEffect.Noted(state.statedActions.doubt(Reason.Cause.UNCLEAR_ORDER, instrument, actionNs)));
    }

    /** A kept trade is named as of its own time, so its bust or correction may find another instrument than was booked. */
    void doubtIfRenamed(int account, int spelling, TradeTime time) {
        InstrumentNames names = state.names.instruments();
        if (time.madeNs() != time.placedNs()) {
            int placed = names.meaningAt(spelling, time.placedNs());
            if (placed != names.meaningAt(spelling, time.madeNs())) {
                doubt(account, placed, time.placedNs());
            }
        }
    }

    private void add(int id, Start start) {
        List<Start> all = Stream.concat(startsOf(id).stream(), Stream.of(start))
                .distinct()
                .sorted(Comparator.comparingLong(Start::timeNs))
                .toList();
        starts.put(id, all.subList(Math.max(0, all.size() - MOST_KEPT), all.size()));
        hasStarts.set(id);
        long offsetNs = start.timeNs - start.day * Times.NS_PER_DAY;
        agreedFromNs = Math.max(agreedFromNs, offsetNs);
        agreedUntilNs = Math.min(agreedUntilNs, offsetNs + Times.NS_PER_DAY);
    }

    private List<Start> startsOf(int id) {
        return hasStarts.get(id) ? starts.getOrDefault(id, List.of()) : List.of();
    }

    /** The trade date that counts for a trade, or {@link TradeDays#NONE}. */
    public long dayOf(Trade trade) {
        return trade instanceof Execution execution && !execution.dateInferred() && areInForce()
                ? execution.id().tradeDate().toEpochDay()
                : TradeDays.NONE;
    }

    boolean areInForce() {
        return state.versions.has(RuleChange.TRADES_GO_BY_THEIR_DATES);
    }

    public TradeTime timeOf(Trade trade) {
        long day = dayOf(trade);
        return new TradeTime(
                trade.timeNs(),
                day,
                mayMove(trade.timeNs(), day)
                        ? placedNs(state.names.instruments().spellings().id(trade.instrument()), trade.timeNs(), day)
                        : trade.timeNs());
    }

    /** A trade in the daytime stops here. */
    private boolean mayMove(long timeNs, long day) {
        long sinceMidnightNs = timeNs - day * Times.NS_PER_DAY;
        return day != TradeDays.NONE && (sinceMidnightNs < agreedFromNs || sinceMidnightNs >= agreedUntilNs);
    }

    /** {@code id} is that of a name or of an instrument. A derivative is also placed by its underlying's actions. */
    @Override
    public long placedNs(int id, long timeNs, long day) {
        if (id < 0 || !mayMove(timeNs, day)) {
            return timeNs;
        }
        int instrument = state.names.instruments().meaningAt(id, timeNs);
        long placedNs = placedBy(instrument, placedBy(id, timeNs, day), day);
        return state.instruments.isListed(instrument)
                ? placedBy(state.instruments.get(instrument).terms().underlying(), placedNs, day)
                : placedNs;
    }

    private long placedBy(int id, long timeNs, long day) {
        long placedNs = timeNs;
        for (Start start : id < 0 ? List.<Start>of() : startsOf(id)) {
            placedNs = TradeDays.placed(placedNs, day, start.day, start.timeNs);
        }
        return placedNs;
    }

    /** The time to compare with the account's cut-offs, for a trade or for its charges. */
    public long placedByCutOffs(int account, long timeNs, long day) {
        if (day == TradeDays.NONE) {
            return timeNs;
        }
        Closed closed = state.cutOffs.of(account);
        return TradeDays.placedByCutOff(TradeDays.placedByCutOff(timeNs, day, closed.cashNs()), day, closed.tradesNs());
    }

    public long placedByCutOffs(int account, Trade trade) {
        return placedByCutOffs(account, trade.timeNs(), dayOf(trade));
    }

    /** Whether an execution that has been cleared by its time needs the back office because of its date. */
    boolean movesRow(int account, int spelling, long timeNs, long day) {
        return day != TradeDays.NONE
                && ((day <= state.cutOffs.latestDay() && placedByCutOffs(account, timeNs, day) != timeNs)
                        || placedNs(spelling, timeNs, day) != timeNs);
    }

    @Override
    public Items freeze() {
        return Items.of(List.copyOf(new TreeMap<>(starts).entrySet()), (each, out) -> {
            out.varint(each.getKey());
            each.getValue().forEach(start -> out.varint(start.day).varint(start.timeNs));
        });
    }

    @Override
    public void restore(ByteReader item) {
        int id = (int) item.varint();
        while (item.remaining() > 0) {
            add(id, new Start(item.varint(), item.varint()));
        }
    }
}
