package org.shortfall.ledger.backoffice.payouts;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Delivery;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Smile;

/**
 * What each exercise and assignment was booked as, until its option is forgotten. It notes those whose facts have changed since,
 * so that {@link Deliveries} can take them back and book them as if they had come last.
 */
public final class BookedDeliveries implements Section {
    /** @param remainder what the strike comes to, less the trade's value at a price of 8 decimals */
    record UnderlyingTrade(int instrument, long millionths, long price, BigDecimal remainder) {
        UnderlyingTrade opposite() {
            return new UnderlyingTrade(instrument, -millionths, price, remainder.negate());
        }
    }

    public record Booked(int option, int account, long position, Delivery delivery, UnderlyingTrade trade) {
        public long timeNs() {
            return delivery.timeNs();
        }

        private Key key() {
            return new Key(option, account, position);
        }
    }

    /** @param mayLackContracts whether its account must again be found to hold them */
    record Outdated(Booked booked, boolean mayLackContracts) {}

    private record Key(int option, int account, long position) {}

    private record Change(long millionths, long timeNs, boolean isAmendment) {}

    private record Leg(int account, int option, long timeNs) {}

    private static final Comparator<Key> ORDER =
            Comparator.comparingInt(Key::option).thenComparingInt(Key::account).thenComparingLong(Key::position);

    private final Sections state;
    private final NavigableMap<Key, Booked> all = new TreeMap<>(ORDER);

    // Both are empty between bodies.
    private final Map<Long, Outdated> outdated = new TreeMap<>();
    private final Map<Key, List<Change>> changesByHolding = new TreeMap<>(ORDER);

    private boolean isDelivering;

    public BookedDeliveries(Sections state) {
        this.state = state;
    }

    public boolean anyOf(int option) {
        Key first = all.isEmpty() ? null : all.ceilingKey(new Key(option, 0, 0));
        return first != null && first.option == option;
    }

    private NavigableMap<Key, Booked> of(int option) {
        return all.subMap(new Key(option, 0, 0), true, new Key(option + 1, 0, 0), false);
    }

    private Collection<Booked> of(Key holding) {
        return all.subMap(holding, new Key(holding.option, holding.account + 1, 0))
                .values();
    }

    /** Those of this time or later. A fork leaves other shards' here, and they are passed over. */
    public List<Booked> since(int option, long timeNs) {
        return of(option).values().stream()
                .filter(booked -> booked.timeNs() >= timeNs && state.ownership.owns(booked.account))
                .toList();
    }

    void add(Booked booked) {
        if (state.versions.has(RuleChange.DELIVERIES_JUDGED_AGAIN)) {
            put(booked);
            doubtIfOutlivedBySplit(booked);
        }
    }

    private void put(Booked booked) {
        state.instruments.cleared.revoke(booked.option);
        all.put(booked.key(), booked);
    }

    /** Books a delivery's own trades, which say nothing new about the others. */
    void deliver(Runnable trades) {
        isDelivering = true;
        trades.run();
        isDelivering = false;
    }

    /** Follows each trade that is booked. */
    public void traded(int account, int option, long millionths, long timeNs, boolean isAmendment) {
        boolean isUnrecorded = state.arrivals.isUnrecordedSince(option, timeNs) && state.instruments.isOption(option);
        if ((all.isEmpty() && !isUnrecorded) || isDelivering) {
            return;
        }
        Key holding = new Key(option, account, 0);
        if (isUnrecorded || !of(holding).isEmpty()) {
            changesByHolding
                    .computeIfAbsent(holding, _ -> new ArrayList<>())
                    .add(new Change(millionths, timeNs, isAmendment));
        }
    }

    /**
     * These instruments have new terms from this time on. Returns their trades since then, without those of the deliveries,
     * which are put right or flagged here.
     */
    public List<RecentFills.Trade> converted(BitSet instruments, long effectiveNs, List<RecentFills.Trade> trades) {
        if (!state.versions.has(RuleChange.DELIVERIES_JUDGED_AGAIN)) {
            return trades;
        }
        instruments.stream()
                .boxed()
                .flatMap(stock -> state.instruments.optionsOn(stock).stream())
                .filter(option -> state.unadjusted.expiredBefore(option, effectiveNs))
                .forEach(option -> since(option, effectiveNs).forEach(this::doubtIfOutlivedBySplit));
        Map<Leg, Long> unexplained = new HashMap<>();
        // A split has converted any trade that is no longer kept as if it were from before.
        boolean isSplit = instruments.stream().anyMatch(id -> !state.instruments.isOption(id));
        instruments.stream().forEach(option -> {
            for (Booked booked : since(option, effectiveNs)) {
                unexplained.merge(
                        new Leg(booked.account, option, booked.timeNs()),
                        booked.delivery.contracts().millionths(),
                        Long::sum);
                boolean isLost =
                        isSplit && (isForgotten(option, booked) || isForgotten(booked.trade.instrument, booked));
                if (isLost || !canBeTakenBack(booked)) {
                    doubtTerms(booked);
                } else {
                    outdated.putIfAbsent(booked.position, new Outdated(booked, false));
                }
            }
        });
        trades.stream()
                .filter(trade -> trade.price() == 0)
                .forEach(trade -> unexplained.merge(legOf(trade), trade.millionths(), Long::sum));
        return trades.stream()
                .filter(trade -> trade.price() != 0 || unexplained.getOrDefault(legOf(trade), 0L) != 0)
                .toList();
    }

    private boolean isForgotten(int instrument, Booked booked) {
        return state.recentFills.forgottenUntilNs(instrument) >= booked.timeNs();
    }

    private static Leg legOf(RecentFills.Trade trade) {
        return new Leg(trade.account(), trade.instrument(), trade.timeNs());
    }

    /** A statement since may have put it right already, and a merger has moved what it delivered. */
    private boolean canBeTakenBack(Booked booked) {
        return !state.cutOffs.coversTrade(booked.account, booked.timeNs())
                && state.names.instruments().survives(booked.trade.instrument);
    }

    /** A row with no time is dated as it comes. If its option had expired before a split, it would deliver new shares for old. */
    private void doubtIfOutlivedBySplit(Booked booked) {
        if (Stream.of(new MarksAtExpiry(state).underlying(booked.option), booked.trade.instrument)
                .flatMap(stock -> state.adjustments.of(stock).conversions().stream())
                .anyMatch(split -> split.effectiveNs() <= booked.timeNs()
                        && state.unadjusted.expiredBefore(booked.option, split.effectiveNs()))) {
            doubt(booked, Reason.Cause.LATE_SPLIT, Wording.DELIVERED_AFTER_ITS_DAY);
        }
    }

    private void doubtTerms(Booked booked) {
        doubt(booked, Reason.Cause.LATE_SPLIT, Wording.DELIVERED_ON_OLD_TERMS);
    }

    private void doubt(Booked booked, Reason.Cause cause, Wording why) {
        doubt(booked.key(), cause, why);
    }

    private void doubt(Key holding, Reason.Cause cause, Wording why) {
        state.doubts.raise(
                holding.account,
                StoredReason.of(cause)
                        .withInstrument(state.names.instruments().name(holding.option))
                        .withDetail(why));
    }

    /** Takes out those whose facts have changed since the last call, oldest first. */
    List<Outdated> takeOutdated() {
        if (changesByHolding.isEmpty() && outdated.isEmpty()) {
            return List.of();
        }
        changesByHolding.forEach((holding, changes) -> {
            of(holding).forEach(booked -> review(booked, changes));
            reviewUnrecorded(holding, changes);
        });
        changesByHolding.clear();
        List<Outdated> taken = new ArrayList<>();
        for (Outdated each : outdated.values()) {
            if (all.remove(each.booked.key()) != null) {
                taken.add(each);
            }
        }
        outdated.clear();
        return taken;
    }

    /** A later trade may honestly turn the position round. But a later purchase may have let it pass, so a bust of that counts. */
    private void review(Booked booked, List<Change> changes) {
        boolean canBeTakenBack = canBeTakenBack(booked);
        boolean isUndercut = goesAgainst(booked, changes, change -> change.timeNs <= booked.timeNs())
                || (canBeTakenBack && goesAgainst(booked, changes, Change::isAmendment) && !hasTurnedSince(booked));
        if (!isUndercut) {
            return;
        }
        if (canBeTakenBack) {
            outdated.put(booked.position, new Outdated(booked, true));
        } else {
            doubt(booked, Reason.Cause.BUST_AFTER_STATEMENT, Wording.DELIVERED_ON_LOST_CONTRACTS);
        }
    }

    /**
     * A delivery from before the upgrade is not kept here, so it can't be taken back. It shows as a trade at no price while that
     * is kept. After that, any amended trade may have been its basis.
     */
    private void reviewUnrecorded(Key holding, List<Change> changes) {
        List<Change> old = changes.stream()
                .filter(change -> state.arrivals.isUnrecordedSince(holding.option, change.timeNs))
                .toList();
        int direction = Long.signum(old.stream().mapToLong(Change::millionths).sum());
        if (direction == 0) {
            return;
        }
        boolean isAmended = old.stream().anyMatch(Change::isAmendment);
        long sinceNs = old.stream().mapToLong(Change::timeNs).min().orElseThrow() + (isAmended ? 0 : 1);
        BitSet only = new BitSet();
        only.set(holding.option);
        if ((isAmended && state.recentFills.forgottenUntilNs(holding.option) >= sinceNs)
                || state.recentFills.since(sinceNs, only).stream()
                        .anyMatch(trade -> trade.account() == holding.account
                                && trade.price() == 0
                                && Long.signum(trade.millionths()) == direction
                                && state.arrivals.isUnrecordedSince(holding.option, trade.timeNs()))) {
            doubt(holding, Reason.Cause.BUST_AFTER_STATEMENT, Wording.DELIVERED_ON_LOST_CONTRACTS);
        }
    }

    private static boolean goesAgainst(Booked booked, List<Change> changes, Predicate<Change> counts) {
        return isAgainst(
                booked,
                changes.stream().filter(counts).mapToLong(Change::millionths).sum());
    }

    private static boolean isAgainst(Booked booked, long millionths) {
        return Long.signum(millionths) == -booked.delivery.contracts().signum();
    }

    /** Whether later fills have taken from the holding, so that what is held now says nothing of what was held then. */
    private boolean hasTurnedSince(Booked booked) {
        BitSet only = new BitSet();
        only.set(booked.option);
        return isAgainst(
                booked,
                state.recentFills.since(booked.timeNs() + 1, only).stream()
                        .filter(trade -> trade.account() == booked.account && trade.price() != 0)
                        .mapToLong(RecentFills.Trade::millionths)
                        .sum());
    }

    public void merged(int from, int into) {
        for (Booked old : List.copyOf(of(from).values())) {
            Booked moved = new Booked(into, old.account, old.position, old.delivery, old.trade);
            all.remove(old.key());
            put(moved);
            outdated.computeIfPresent(old.position, (_, each) -> new Outdated(moved, each.mayLackContracts));
        }
    }

    /** The instruments' ids are about to mean nothing. An option on a future may outlast what it delivered. */
    public void forget(BitSet ids) {
        all.values().removeIf(booked -> ids.get(booked.option) || ids.get(booked.trade.instrument));
    }

    @Override
    public Items freeze() {
        return Items.of(
                List.copyOf(all.values()),
                (booked, out) -> out.varint(booked.option)
                        .varint(booked.account)
                        .varint(booked.position)
                        .bytes(Smile.encode(booked.delivery))
                        .varint(booked.trade.instrument)
                        .signed(booked.trade.millionths)
                        .signed(booked.trade.price)
                        .string(booked.trade.remainder.toPlainString()));
    }

    @Override
    public void restore(ByteReader item) {
        put(new Booked(
                (int) item.varint(),
                (int) item.varint(),
                item.varint(),
                Smile.decode(item.bytes(), Delivery.class),
                new UnderlyingTrade((int) item.varint(), item.signed(), item.signed(), new BigDecimal(item.string()))));
    }
}
