package org.shortfall.ledger.market.prices;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.protocol.ByteReader;

/**
 * Doubts a mark that may have come under a name while it was changing hands. A site reads a feed's names as it knows them,
 * and hears of a renaming only after the journal has it. So a quote from just then may have reached the old owner.
 */
public final class RenamedQuotes implements Section {
    /** Far longer than a site that is in touch takes to hear of a renaming. */
    private static final long HEARD_AFTER_NS = Duration.ofSeconds(1).toNanos();

    /** An instrument that has had no quote for this long after a renaming is no longer looked at in each epoch. */
    private static final long WATCHED_NS = Duration.ofMinutes(1).toNanos();

    private static final Reason.Cause CAUSE = Reason.Cause.LATE_SPLIT;

    /**
     * A quote that is dated from {@code fromNs} to just before {@code toNs} is in doubt.
     *
     * @param judgedNs the time of the latest quote that has been judged, which an operator may have confirmed since
     */
    private record Watch(String name, long fromNs, long toNs, long judgedNs) {}

    private final Sections state;
    private final Map<Integer, Watch> watches = new TreeMap<>();

    public RenamedQuotes(Sections state) {
        this.state = state;
    }

    /** The instrument has lost the name at this time. */
    public void watchOldOwner(int instrument, String name, long effectiveNs) {
        long toNs = Math.max(effectiveNs, state.calendar.bodyNs()) + HEARD_AFTER_NS;
        watches.put(instrument, new Watch(name, effectiveNs, toNs, ListedInstrument.NEVER_TICKED));
        judge(instrument);
    }

    /** A feed's next image may still have the old owner's last quote under the name. */
    public void watchNewOwner(int instrument, String name, long effectiveNs) {
        watches.put(
                instrument,
                new Watch(
                        name,
                        0,
                        effectiveNs,
                        state.instruments.latestTick(instrument).timeNs()));
    }

    /** The instrument's latest price came as a record, whose name the shard has read at the price's own time. */
    void pricedByName(int instrument) {
        Watch watch = watches.get(instrument);
        if (watch != null) {
            watches.put(
                    instrument,
                    new Watch(watch.name, watch.fromNs, watch.toNs, state.instruments.latestTickNs(instrument)));
            if (state.doubts.onInstruments.has(instrument, CAUSE, Wording.QUOTED_AT_RENAMING)) {
                state.doubts.endOnInstrument(instrument, CAUSE);
            }
        }
    }

    void afterEpoch() {
        if (!watches.isEmpty()) {
            List.copyOf(watches.keySet()).forEach(this::judge);
        }
    }

    private void judge(int instrument) {
        watches.computeIfPresent(instrument, (_, watch) -> {
            long quotedNs = state.instruments.latestTick(instrument).timeNs();
            boolean isDoubted = state.doubts.onInstruments.has(instrument, CAUSE, Wording.QUOTED_AT_RENAMING);
            if (quotedNs >= watch.toNs) {
                if (isDoubted) {
                    state.doubts.endOnInstrument(instrument, CAUSE);
                }
                return null;
            }
            if (quotedNs != watch.judgedNs && quotedNs >= watch.fromNs) {
                if (!state.doubts.isOnInstrument(instrument, CAUSE)) {
                    state.doubts.raiseOnInstrument(
                            instrument, CAUSE, Phrase.of(Wording.QUOTED_AT_RENAMING, watch.name));
                }
                return new Watch(watch.name, watch.fromNs, watch.toNs, quotedNs);
            }
            boolean isOver = watch.fromNs != 0 && state.calendar.nowNs() - watch.toNs > WATCHED_NS;
            return isOver && !isDoubted ? null : watch;
        });
    }

    @Override
    public Items freeze() {
        return Items.of(watches.entrySet().stream().map(Map.Entry::copyOf).toList(), (each, out) -> {
            Watch watch = each.getValue();
            out.varint(each.getKey())
                    .string(watch.name)
                    .i64(watch.fromNs)
                    .i64(watch.toNs)
                    .i64(watch.judgedNs);
        });
    }

    @Override
    public void restore(ByteReader item) {
        watches.put((int) item.varint(), new Watch(item.string(), item.i64(), item.i64(), item.i64()));
    }
}
