package org.shortfall.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.InstrumentDoubts;
import org.shortfall.ledger.state.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.ledger.state.Suspended;
import org.shortfall.margin.HolderListener;
import org.shortfall.model.Input;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.Query;

/**
 * The open doubts at one position. The apply thread copies them, the partitions find their holders, and any thread
 * lists them.
 */
public final class OpenDoubts {
    private static final Comparator<DoubtList.Item> WIDEST_FIRST = Comparator.comparingInt(DoubtList.Item::holderCount)
            .reversed()
            .thenComparingLong(DoubtList.Item::position)
            .thenComparing(DoubtList.Item::reason);

    private final Query.Doubts query;
    private final Tag tag;
    private final Names accounts;
    private final Names feeds;
    private final int accountCount;
    private final List<Suspended> suspended;
    private final List<AccountDoubts.Open> onAccounts;
    private final List<InstrumentDoubts.Open> onInstruments = new ArrayList<>();

    /** How many of those in suspense or on accounts were not copied. */
    private final int leftOut;

    private final List<Share> shares = new ArrayList<>();

    /** What one partition found. */
    private final class Share implements HolderListener {
        final Map<Integer, Holders> byInstrument = new HashMap<>();
        final Map<Integer, Holders> byFeed = new HashMap<>();
        private final Partition partition;

        Share(Partition partition) {
            this.partition = partition;
        }

        @Override
        public void usesMark(int account, int instrument) {
            add(byInstrument, instrument, account);
        }

        @Override
        public void usesFeeds(int account, long used) {
            if (used != 0) {
                BitSet.valueOf(new long[] {used}).stream().forEach(feed -> add(byFeed, feed, account));
            }
        }

        private void add(Map<Integer, Holders> index, int key, int account) {
            Holders holders = index.computeIfAbsent(key, _ -> new Holders());
            if (holders.count++ < query.holders()) {
                holders.first.addInt(partition.accountId(account));
            }
        }
    }

    private static final class Holders {
        final IntArrayList first = new IntArrayList();
        int count;
    }

    OpenDoubts(Query.Doubts query, Sections state, LocalDoubts local) {
        this.query = query;
        tag = state.progress.tag();
        accounts = state.names.accounts();
        feeds = state.feeds;
        accountCount = state.accounts.count();
        Collection<AccountDoubts.Open> own;
        int waiting;
        if (query.account() == null) {
            own = state.doubts.onAccounts.all();
            waiting = state.suspense.size();
            suspended = state.suspense.oldest(query.limit(), state.instruments::isListed);
            onInstruments.addAll(state.doubts.onInstruments.all());
            local.all().stream()
                    .distinct()
                    .forEach(doubt ->
                            onInstruments.add(new InstrumentDoubts.Open(doubt.instrument(), doubt.reason(), 0)));
        } else {
            int account = accounts.id(query.account());
            own = state.doubts.onAccounts.allOf(account);
            waiting = state.suspense.sizeFor(account);
            suspended = state.suspense.oldestFor(account, query.limit(), state.instruments::isListed);
        }
        onAccounts = own.stream().limit(query.limit()).toList();
        leftOut = waiting - suspended.size() + own.size() - onAccounts.size();
    }

    void findHolders(Partitions partitions, long lateFeeds, Consumer<OpenDoubts> done) {
        if (query.account() != null || (onInstruments.isEmpty() && lateFeeds == 0)) {
            done.accept(this);
            return;
        }
        partitions.all().forEach(partition -> shares.add(new Share(partition)));
        AtomicInteger missing = new AtomicInteger(shares.size());
        Runnable arrive = () -> {
            if (missing.decrementAndGet() == 0) {
                done.accept(this);
            }
        };
        for (Share share : shares) {
            share.partition.submit(
                    tag, tag, false, book -> share.partition.value(book.findHolders(lateFeeds, share), arrive));
        }
    }

    /** Adds {@code ofNode}, which flag every account. */
    public DoubtList list(List<Reason> ofNode) {
        List<DoubtList.Item> items = new ArrayList<>();
        for (Suspended waiting : suspended) {
            items.add(
                    waiting.input() instanceof Input.ForAccount named
                            ? onAccount(waiting.reason(), waiting.position(), named.account())
                            : new DoubtList.Item(waiting.reason(), waiting.position(), null, List.of(), 0));
        }
        onAccounts.forEach(
                doubt -> items.add(onAccount(doubt.reason(), doubt.position(), accounts.name(doubt.account()))));
        for (InstrumentDoubts.Open doubt : onInstruments) {
            Stream<Map<Integer, Holders>> found = shares.stream().map(share -> share.byInstrument);
            DoubtList.Item item = held(doubt.reason(), doubt.position(), doubt.instrument(), found);
            if (item.holderCount() > 0
                    || !InstrumentDoubts.isRoutine(doubt.reason().cause())) {
                items.add(item);
            }
        }
        shares.stream()
                .flatMap(share -> share.byFeed.keySet().stream())
                .distinct()
                .forEach(feed -> items.add(held(
                        Reason.of(Reason.Cause.LATE_FEED).withFeed(feeds.name(feed)),
                        0,
                        feed,
                        shares.stream().map(share -> share.byFeed))));
        if (query.account() == null) {
            ofNode.forEach(reason -> items.add(new DoubtList.Item(reason, 0, null, List.of(), accountCount)));
        }
        return new DoubtList(
                tag, items.stream().sorted(WIDEST_FIRST).limit(query.limit()).toList(), items.size() + leftOut);
    }

    private DoubtList.Item onAccount(Reason reason, long position, String account) {
        int count = account.isEmpty() ? 0 : 1;
        return new DoubtList.Item(
                reason, position, account, count == 0 || query.holders() == 0 ? List.of() : List.of(account), count);
    }

    private DoubtList.Item held(Reason reason, long position, int key, Stream<Map<Integer, Holders>> found) {
        List<Holders> parts =
                found.flatMap(index -> Stream.ofNullable(index.get(key))).toList();
        List<String> names = parts.stream()
                .flatMap(part -> part.first.stream())
                .map(accounts::name)
                .sorted()
                .limit(query.holders())
                .toList();
        int count = parts.stream().mapToInt(part -> part.count).sum();
        return new DoubtList.Item(reason, position, null, names, count);
    }
}
