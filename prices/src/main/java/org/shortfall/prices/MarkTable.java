package org.shortfall.prices;

import static org.shortfall.prices.InstrumentRows.AT_ONCE;
import static org.shortfall.prices.InstrumentRows.EMPTY;
import static org.shortfall.prices.InstrumentRows.JOURNALED_PRICE;
import static org.shortfall.prices.InstrumentRows.JOURNALED_TIME;
import static org.shortfall.prices.InstrumentRows.PRICE;
import static org.shortfall.prices.InstrumentRows.TIME;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.Marks;

/**
 * For each instrument, the latest mark in this replica's committed journal, and the latest that this site's feeds or its
 * peers have offered. Epochs and relays are both read from here.
 */
final class MarkTable {
    /** Decides whether the table takes the price in a row of ticks or marks, which has the time of the standing mark. */
    interface Tiebreak {
        boolean admits(int row, long positionNs);
    }

    private static final long SILENCED = Long.MAX_VALUE;

    final InstrumentRows rows = new InstrumentRows();
    final ReplacedMarks replaced = new ReplacedMarks(rows);

    /** The offered mark supersedes the journal's. For any other instrument, the journal reflects every tick ever offered. */
    private final IdSet unjournaled = new IdSet();

    /** Offered since a leader last cut the mark, or a follower last relayed it as late. */
    private final IdSet unsent = new IdSet();

    /** Offered by this site's feeds alone, and neither cut nor relayed in any way since. */
    private final IdSet unrelayed = new IdSet();

    /** By epochs. A price that the ledger has lowered for a dividend is still the feed's. */
    private final TakenBack takenBack = new TakenBack();

    /** The price that the feed gave, before dividends lowered it to the journal's mark of this date. */
    private record Quote(long price, long markNs) {}

    private final Int2ObjectHashMap<Quote> beforeDividends = new Int2ObjectHashMap<>();

    // Working space.
    private final IdSet chosen = new IdSet();
    private final int[] keptRows = new int[Ticks.MAX_SIZE];
    private final int[] dueIds = new int[AT_ONCE];
    private final Marks.Builder part = new Marks.Builder(1_024);

    private long latestTimeNs;
    private long latestJournaledNs;

    MarkTable() {
        makeRoomFor(0);
    }

    /** The latest date on any mark, or on a tick of this site's. */
    long latestTimeNs() {
        return Math.max(latestTimeNs, latestJournaledNs);
    }

    /** Whether the journal has this mark or one that supersedes it. */
    boolean isJournaled(int id, long price, long timeNs) {
        return !Tick.supersedes(timeNs, price, journaledTimeNs(id), journaledPrice(id));
    }

    long journaledPrice(int id) {
        return rows.get(id, JOURNALED_PRICE);
    }

    long journaledTimeNs(int id) {
        return rows.get(id, JOURNALED_TIME);
    }

    /** The journal's price as its feed gave it, which is what a copy's prices are compared with. */
    long journaledQuote(int id) {
        Quote quote = beforeDividends.get(id);
        return quote != null && quote.markNs == journaledTimeNs(id) ? quote.price : journaledPrice(id);
    }

    /** The journal's present mark is this price less dividends. */
    void loweredFrom(int id, long price) {
        beforeDividends.put(id, new Quote(price, journaledTimeNs(id)));
    }

    /** The standing mark is the one that the journal will have once it has all that was offered. */
    long standingQuote(int id) {
        return isOfferJournaled(id) ? journaledQuote(id) : rows.get(id, PRICE);
    }

    long standingTimeNs(int id) {
        return Math.max(journaledTimeNs(id), rows.get(id, TIME));
    }

    /** Whether this is another price for the time of the standing mark. */
    boolean ties(int id, long price, long timeNs) {
        return Corrections.mayTie(timeNs, standingTimeNs(id)) && price != standingQuote(id);
    }

    boolean wouldStand(int id, long price, long timeNs) {
        return !isJournaled(id, price, timeNs)
                && Tick.supersedes(timeNs, price, rows.get(id, TIME), rows.get(id, PRICE));
    }

    /** Whether this replica has seen the journal have this tick, and then another price for its time. */
    boolean hasReplaced(int id, long price, long sourceNs) {
        return rows.has(id)
                && Corrections.mayDate(sourceNs, journaledTimeNs(id))
                && price != journaledQuote(id)
                && takenBack.has(id, price, journaledTimeNs(id));
    }

    /**
     * Returns the ticks from {@code fromNs} on that the journal lacks. All must have been offered, so that one bit settles
     * most of them without a wait for memory.
     */
    Ticks unjournaled(Ticks ticks, long fromNs) {
        int candidates = 0;
        for (int row = 0; row < ticks.size(); row++) {
            keptRows[candidates] = row;
            candidates += unjournaled.bit(ticks.ref(row));
        }
        int kept = 0;
        for (int at = 0; at < candidates; at++) {
            if (at % AT_ONCE == 0) {
                prefetchCandidates(ticks, at, Math.min(candidates, at + AT_ONCE));
            }
            int row = keptRows[at];
            long timeNs = ticks.timeNs(row);
            if (timeNs >= fromNs
                    && (timeNs > latestJournaledNs || !isJournaled(ticks.ref(row), ticks.price(row), timeNs))) {
                keptRows[kept++] = row;
            }
        }
        return ticks.only(keptRows, kept);
    }

    private void prefetchCandidates(Ticks ticks, int from, int end) {
        int count = 0;
        for (int at = from; at < end; at++) {
            dueIds[count] = ticks.ref(keptRows[at]);
            count += ticks.timeNs(keptRows[at]) <= latestJournaledNs ? 1 : 0;
        }
        rows.prefetch(dueIds, count);
    }

    /** Every instrument must be defined. Their rows are in the cache, since the ticks have just been dated. */
    void offer(Ticks ticks, long positionNs, Tiebreak ties) {
        for (int row = 0; row < ticks.size(); row++) {
            int id = ticks.ref(row);
            if (placeUnlessTied(id, ticks.timeNs(row), positionNs) || ties.admits(row, positionNs)) {
                offer(id, ticks.price(row), ticks.timeNs(row));
            }
        }
        latestTimeNs = Math.max(latestTimeNs, ticks.latestNs());
    }

    /** A price that the sender's copy has abandoned did not hold at that copy's position, so its own time stands in. */
    void offer(Marks marks, Progress progress, FeedAssignments assignments, Tiebreak ties) {
        makeRoomFor(marks);
        for (int row = 0; row < marks.size(); row++) {
            if (row % AT_ONCE == 0) {
                rows.prefetch(marks, row);
            }
            int id = marks.instrument(row);
            int feed = assignments.feedOf(id);
            long positionNs = feed == FeedAssignments.NO_FEED ? 0 : progress.positionsNs()[feed];
            long heldAtNs = progress.abandoned().get(row) ? Math.min(positionNs, marks.timeNs(row)) : positionNs;
            if (placeUnlessTied(id, marks.timeNs(row), heldAtNs) || ties.admits(row, positionNs)) {
                offer(id, marks.price(row), marks.timeNs(row));
                unrelayed.remove(id);
                latestTimeNs = Math.max(latestTimeNs, marks.timeNs(row));
            }
        }
    }

    /** Keeps the position of a price that is later than the standing one. Returns false if the two may be of one source time. */
    private boolean placeUnlessTied(int id, long timeNs, long positionNs) {
        long standingNs = standingTimeNs(id);
        if (Corrections.mayTie(timeNs, standingNs)) {
            return false;
        }
        if (timeNs > standingNs) {
            rows.setPosition(id, positionNs);
        }
        return true;
    }

    /** Whether the offered mark would replace the journal's, and has not left this site. */
    boolean mayWithdraw(int id) {
        return unrelayed.contains(id) && !isOfferJournaled(id);
    }

    /** Takes back the offered mark, so that it is neither cut nor relayed. */
    void withdraw(int id) {
        put(id, PRICE, journaledPrice(id), journaledTimeNs(id));
        compareAgain(id);
    }

    /** Offers a price that has lost to this other one, with the earliest date at which it wins. */
    void offerOver(int id, long price, long otherPrice, long otherNs) {
        boolean winsAsItIs = price > otherPrice && wouldStand(id, price, otherNs);
        offer(id, price, winsAsItIs ? otherNs : otherNs + 1);
        unrelayed.remove(id);
    }

    void offer(int id, long price, long timeNs) {
        if (Tick.supersedes(timeNs, price, rows.get(id, TIME), rows.get(id, PRICE))) {
            put(id, PRICE, price, timeNs);
            if (!isJournaled(id, price, timeNs)) {
                unjournaled.add(id);
                unrelayed.add(id);
                unsent.add(id);
            }
        }
    }

    /**
     * @param displaced takes each instrument whose offered price has lost to the mark, which is of the same time
     * @param tied takes each instrument for which a feed at this site has another price of the mark's time
     */
    void setJournaled(Marks marks, IntConsumer displaced, IntConsumer tied) {
        makeRoomFor(marks);
        for (int from = 0; from < marks.size(); from += AT_ONCE) {
            rows.prefetch(marks, from);
            setJournaled(marks, from, Math.min(marks.size(), from + AT_ONCE), displaced, tied);
        }
    }

    private void setJournaled(Marks marks, int from, int end, IntConsumer displaced, IntConsumer tied) {
        for (int row = from; row < end; row++) {
            int id = marks.instrument(row);
            if (Corrections.mayDate(journaledTimeNs(id), marks.timeNs(row))
                    && !isJournaled(id, marks.price(row), marks.timeNs(row))) {
                takenBack.add(id, journaledQuote(id), journaledTimeNs(id));
            }
            setJournaled(id, marks.price(row), marks.timeNs(row));
            if (marks.price(row) != rows.get(id, PRICE)
                    && Corrections.mayTie(marks.timeNs(row), rows.get(id, TIME))
                    && isOfferJournaled(id)) {
                displaced.accept(id);
            }
            if ((marks.price(row) != rows.get(id, InstrumentRows.FEED_PRICE) || unjournaled.contains(id))
                    && Corrections.mayTie(marks.timeNs(row), rows.get(id, InstrumentRows.FEED_TIME))) {
                tied.accept(id);
            }
        }
    }

    /** Takes a mark from the committed journal. */
    void setJournaled(int id, long price, long timeNs) {
        if (isJournaled(id, price, timeNs)) {
            return;
        }
        // Before an instrument's first mark its holders are stale as never priced, and nobody else is concerned.
        if (journaledTimeNs(id) != EMPTY) {
            replaced.add(id, journaledPrice(id), journaledTimeNs(id));
        }
        put(id, JOURNALED_PRICE, price, timeNs);
        latestJournaledNs = Math.max(latestJournaledNs, timeNs);
        if (isOfferJournaled(id)) {
            unjournaled.remove(id);
        }
    }

    /** The marks for the next epoch, in parts of at most so many. There is always a part. */
    List<Marks> takeUnsent(int mostInPart) {
        return take(unsent, mostInPart);
    }

    /** Forgets what earlier terms cut, since their epochs may never commit. */
    void markAllUnsent() {
        unsent.copyFrom(unjournaled);
    }

    /** Chooses these ticks' instruments for {@link #takeChosen}. */
    void choose(Ticks ticks) {
        for (int row = 0; row < ticks.size(); row++) {
            chosen.add(ticks.ref(row));
        }
    }

    /** Chooses the instrument, once for each mark that is offered, and returns whether it did. Only a follower may call this. */
    boolean chooseIfUnsent(int id) {
        boolean isUnsent = unsent.contains(id);
        if (isUnsent) {
            unsent.remove(id);
            chosen.add(id);
        }
        return isUnsent;
    }

    /** The chosen instruments' latest marks, unless journaled, in parts of at most so many. There is always a part. */
    List<Marks> takeChosen(int mostInPart) {
        return take(chosen, mostInPart);
    }

    private List<Marks> take(IdSet set, int mostInPart) {
        List<Marks> parts = new ArrayList<>();
        set.drain((ids, count) -> {
            rows.prefetch(ids, count);
            for (int at = 0; at < count; at++) {
                int id = ids[at];
                if (!isOfferJournaled(id)) {
                    if (part.size() == mostInPart) {
                        parts.add(part.build());
                    }
                    unrelayed.remove(id);
                    part.add(id, rows.get(id, PRICE), rows.get(id, TIME));
                }
            }
        });
        parts.add(part.build());
        return parts;
    }

    /** From now on every mark of the instrument counts as journaled, so none is cut or relayed. */
    void silence(int id) {
        clear(id);
        rows.set(id, JOURNALED_TIME, SILENCED);
    }

    /** Resets the instrument's marks, as if its id had never been used. */
    void clear(int id) {
        put(id, PRICE, EMPTY, EMPTY);
        clearJournaled(id);
    }

    /** Forgets the journal's mark, so that an offered mark which had lost to it counts again. */
    void clearJournaled(int id) {
        put(id, JOURNALED_PRICE, EMPTY, EMPTY);
        compareAgain(id);
    }

    /** Mirrors what the ledger does for {@code Epoch.undateAfterNs}. Unjournaled marks of such a date are dropped. */
    void undateAfter(long limitNs) {
        latestTimeNs = 0;
        latestJournaledNs = 0;
        for (int id = 0; id < rows.capacity(); id++) {
            if (journaledTimeNs(id) == SILENCED) {
                continue;
            }
            boolean future = Math.max(rows.get(id, TIME), journaledTimeNs(id)) > limitNs;
            if (journaledTimeNs(id) > limitNs) {
                rows.set(id, JOURNALED_TIME, 0);
            }
            if (future) {
                put(id, PRICE, journaledPrice(id), journaledTimeNs(id));
                compareAgain(id);
            }
            latestTimeNs = Math.max(latestTimeNs, rows.get(id, TIME));
            latestJournaledNs = Math.max(latestJournaledNs, journaledTimeNs(id));
        }
    }

    /** Must come before any other use of an id. */
    void makeRoomFor(int id) {
        rows.makeRoomFor(id);
        unjournaled.growTo(rows.capacity());
        unsent.growTo(rows.capacity());
        unrelayed.growTo(rows.capacity());
        chosen.growTo(rows.capacity());
    }

    /** A peer may know of instruments that this replica has yet to define. */
    private void makeRoomFor(Marks marks) {
        if (marks.size() > 0) {
            makeRoomFor(marks.instrument(marks.size() - 1));
        }
    }

    private void compareAgain(int id) {
        if (isOfferJournaled(id)) {
            unjournaled.remove(id);
        } else {
            unjournaled.add(id);
            unsent.add(id);
        }
    }

    boolean isOfferJournaled(int id) {
        return isJournaled(id, rows.get(id, PRICE), rows.get(id, TIME));
    }

    private void put(int id, int priceColumn, long price, long timeNs) {
        rows.set(id, priceColumn, price);
        rows.set(id, priceColumn + 1, timeNs);
    }
}
