package org.shortfall.ledger;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.ledger.backoffice.firm.ReusedPositions;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.GapDoubts;
import org.shortfall.ledger.doubts.InstrumentDoubts;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.engine.HolderListener;
import org.shortfall.model.Input;
import org.shortfall.model.Reason;
import org.shortfall.model.Scope;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.DoubtList;
import org.shortfall.protocol.service.Query;

/**
 * The open doubts at one position. The apply thread copies them, the workers find their holders, and any thread
 * lists them.
 */
public final class OpenDoubts {
    /** When a feed has named none of its instruments, each is a doubt with many holders. Their counts are always given. */
    private static final int MOST_NAMES_PAST_LIMIT = 100_000;

    private final Query.Doubts query;

    /** The ids of the accounts in the query's scope, or null for all. */
    private final @Nullable BitSet inScope;

    private final Tag tag;
    private final ReusedPositions reused;
    private final Names accounts;
    private final Names feeds;
    private final int accountCount;
    private final List<Suspended> suspended;
    private final List<AccountDoubts.Open> onAccounts;
    private final List<InstrumentDoubts.Open> onInstruments = new ArrayList<>();
    private final List<DoubtList.Item> gaps = new ArrayList<>();

    /** How many of those in suspense or on accounts were not copied. */
    private final int leftOut;

    private final Queue<Share> shares = new ConcurrentLinkedQueue<>();
    private final Queue<DoubtList.Item> noted = new ConcurrentLinkedQueue<>();
    private final BitSet suspect = new BitSet();

    /** Null if no mark is suspect. */
    private final @Nullable Stakes stakes;

    /** What one worker found. */
    private final class Share implements HolderListener {
        final Map<Integer, Holders> byInstrument = new HashMap<>();
        final Map<Integer, Holders> byFeed = new HashMap<>();
        private final Book book;
        private final BitSet copied = new BitSet();

        Share(Book book) {
            this.book = book;
        }

        @Override
        public void usesMark(int account, int instrument) {
            if (!isInScope(account)) {
                return;
            }
            add(byInstrument, instrument, account);
            if (stakes != null && suspect.get(instrument) && !copied.get(account)) {
                copied.set(account);
                stakes.add(accounts.name(account), book, account);
            }
        }

        @Override
        public void usesFeeds(int account, long used) {
            if (used != 0 && isInScope(account)) {
                BitSet.valueOf(new long[] {used}).stream().forEach(feed -> add(byFeed, feed, account));
            }
        }

        private void add(Map<Integer, Holders> index, int key, int account) {
            Holders holders = index.computeIfAbsent(key, _ -> new Holders());
            if (holders.count++ < query.holders()) {
                holders.first.addInt(account);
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
        reused = state.recoveries.reused();
        accounts = state.names.accounts();
        feeds = state.feeds;
        Scope scope = Objects.requireNonNullElse(query.scope(), Scope.EVERYTHING);
        inScope = scope.limitsAccounts()
                ? IntStream.range(0, accounts.size())
                        .filter(id -> scope.namesAccount(accounts.name(id)))
                        .collect(BitSet::new, BitSet::set, BitSet::or)
                : null;
        accountCount = inScope == null
                ? state.accounts.count()
                : (int) inScope.stream().filter(state.accounts::isDefined).count();
        Collection<AccountDoubts.Open> own;
        int waiting;
        if (query.account() == null) {
            if (inScope == null) {
                own = state.doubts.onAccounts.all();
                waiting = state.suspense.size();
                suspended = state.suspense.oldest(query.limit(), state.instruments::isListed);
            } else {
                own = inScope.stream()
                        .boxed()
                        .flatMap(id -> state.doubts.onAccounts.allOf(id).stream())
                        .toList();
                waiting = inScope.stream().map(state.suspense::sizeFor).sum();
                suspended = inScope.stream()
                        .filter(id -> state.suspense.sizeFor(id) > 0)
                        .boxed()
                        .flatMap(
                                id -> state.suspense.oldestFor(id, query.limit(), state.instruments::isListed).stream())
                        .limit(query.limit())
                        .toList();
            }
            state.doubts.onInstruments.all().stream()
                    .filter(doubt -> doubt.reason().flag() != Reason.Flag.NOTE)
                    .forEach(onInstruments::add);
            state.doubts.ofGaps.all().stream().map(this::ofGap).forEach(gaps::add);
            local.all().stream()
                    .distinct()
                    .forEach(doubt ->
                            onInstruments.add(new InstrumentDoubts.Open(doubt.instrument(), doubt.reason(), 0)));
        } else {
            int account = scope.namesAccount(query.account()) ? accounts.id(query.account()) : Names.UNKNOWN;
            own = state.doubts.onAccounts.allOf(account);
            state.doubts.ofGaps.all().stream()
                    .filter(gap -> account != Names.UNKNOWN && gap.accounts().get(account))
                    .forEach(gap -> gaps.add(onAccount(gap.reason(), gap.position(), accounts.name(account), null)));
            waiting = state.suspense.sizeFor(account);
            suspended = state.suspense.oldestFor(account, query.limit(), state.instruments::isListed);
        }
        onAccounts = own.stream().limit(query.limit()).toList();
        leftOut = waiting - suspended.size() + own.size() - onAccounts.size();
        onInstruments.stream()
                .filter(doubt -> doubt.reason().cause() == Reason.Cause.SUSPECT_MARK)
                .forEach(doubt -> suspect.set(doubt.instrument()));
        stakes = suspect.isEmpty() ? null : new Stakes(state.doubts.frozenMarket());
    }

    private boolean isInScope(int account) {
        return inScope == null || inScope.get(account);
    }

    void findHolders(Workers workers, long lateFeeds, Consumer<OpenDoubts> done) {
        boolean needsHolders = query.account() == null && (!onInstruments.isEmpty() || lateFeeds != 0);
        Runnable arrive = Workers.afterAll(workers.all().size(), () -> done.accept(this));
        for (Worker worker : workers.all()) {
            worker.submit(tag, tag, false, book -> {
                addNoted(book);
                if (!needsHolders) {
                    arrive.run();
                    return;
                }
                Share share = new Share(book);
                shares.add(share);
                worker.value(book.findHolders(lateFeeds, share), arrive);
            });
        }
    }

    private void addNoted(Book book) {
        book.noted().accounts().forEach(id -> {
            String account = accounts.name(id);
            if (isInScope(id) && (query.account() == null || query.account().equals(account))) {
                book.noted()
                        .of(id)
                        .forEach(doubt -> noted.add(onAccount(doubt.reason(), doubt.position(), account, null)));
            }
        });
    }

    /** Adds {@code ofNode}, which flag every account. Call it once. */
    public DoubtList list(List<Reason> ofNode) {
        Map<Integer, DoubtList.Stake> sizes = stakes == null ? Map.of() : stakes.take(query.holders());
        List<DoubtList.Item> items = new ArrayList<>(gaps);
        items.addAll(noted);
        for (Suspended waiting : suspended) {
            items.add(
                    waiting.input() instanceof Input.ForAccount named
                            ? onAccount(waiting.reason(), waiting.position(), named.account(), null)
                            : new DoubtList.Item(waiting.reason(), waiting.position(), null, List.of(), 0));
        }
        onAccounts.forEach(doubt -> items.add(
                onAccount(doubt.reason(), doubt.position(), accounts.name(doubt.account()), doubt.atStake())));
        for (InstrumentDoubts.Open doubt : onInstruments) {
            Stream<Map<Integer, Holders>> found = shares.stream().map(share -> share.byInstrument);
            DoubtList.Stake stake =
                    doubt.reason().cause() == Reason.Cause.SUSPECT_MARK ? sizes.get(doubt.instrument()) : null;
            DoubtList.Item item = held(doubt.reason(), doubt.position(), doubt.instrument(), found, stake);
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
                        shares.stream().map(share -> share.byFeed),
                        null)));
        if (inScope != null) {
            items.removeIf(item -> item.holderCount() == 0);
        }
        if (query.account() == null) {
            ofNode.forEach(reason -> items.add(new DoubtList.Item(reason, 0, null, List.of(), accountCount)));
        }
        return new DoubtList(tag, largestAndShared(items), items.size() + leftOut);
    }

    /** A doubt that other shards share is added up from all their copies, so the limit cuts none of those. */
    private List<DoubtList.Item> largestAndShared(List<DoubtList.Item> items) {
        items.sort(DoubtList.LARGEST_FIRST);
        int within = Math.min(query.limit(), items.size());
        List<DoubtList.Item> kept = new ArrayList<>(items.subList(0, within));
        int names = 0;
        for (DoubtList.Item item : items.subList(within, items.size())) {
            if (item.isShared() && query.limit() > 0) {
                names += item.holders().size();
                kept.add(names <= MOST_NAMES_PAST_LIMIT ? item : item.withoutNames());
            }
        }
        return kept;
    }

    private DoubtList.Item ofGap(GapDoubts.Open gap) {
        List<String> holders = gap.accounts().stream()
                .filter(this::isInScope)
                .limit(query.holders())
                .mapToObj(accounts::name)
                .sorted()
                .toList();
        return new DoubtList.Item(
                gap.reason(),
                reused.listed(gap.position()),
                null,
                holders,
                inScope == null
                        ? gap.accounts().cardinality()
                        : (int) inScope.stream().filter(gap.accounts()::get).count());
    }

    private DoubtList.Item onAccount(Reason reason, long position, String account, @Nullable BigDecimal atStake) {
        int count = account.isEmpty() ? 0 : 1;
        return new DoubtList.Item(
                reason,
                reused.listed(position),
                account,
                count == 0 || query.holders() == 0 ? List.of() : List.of(account),
                count,
                atStake == null ? null : new DoubtList.Stake(atStake, null, List.of(), 0));
    }

    private DoubtList.Item held(
            Reason reason,
            long position,
            int key,
            Stream<Map<Integer, Holders>> found,
            DoubtList.@Nullable Stake stake) {
        List<Holders> parts =
                found.flatMap(index -> Stream.ofNullable(index.get(key))).toList();
        List<String> names = parts.stream()
                .flatMap(part -> part.first.stream())
                .map(accounts::name)
                .sorted()
                .limit(query.holders())
                .toList();
        int count = parts.stream().mapToInt(part -> part.count).sum();
        return new DoubtList.Item(reason, position, null, names, count, stake);
    }
}
