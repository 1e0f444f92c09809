package org.shortfall.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Amendment;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Outcome;
import org.shortfall.model.SettledRange;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;

/**
 * Finds the runs of a source's numbers that have been acknowledged. A shard sees only a scattering of them, and can
 * store a run in their place. That saves the shards memory, and shows them a number that is used again for an account in
 * another shard. Nothing depends on it, so a number that does not fit is left out. Any thread may call it.
 */
final class SettledRanges {
    static final int PAGE_NUMBERS = 1024;
    static final int MAX_PAGES = 16_384;

    /** A page that is not full waits this many rounds for its stragglers. */
    static final int IDLE_ROUNDS = 3;

    /** A shorter run would cost more in the journal than it saves. */
    static final int MIN_RUN = 32;

    private static final int RECENT_SOURCES = 64;

    private record Key(String source, long page) {}

    private static final class Page {
        final Key key;
        final BitSet numbers = new BitSet(PAGE_NUMBERS);
        final short[] shards = new short[PAGE_NUMBERS];
        long touchedInRound;

        Page(Key key) {
            this.key = key;
        }
    }

    private final boolean useful;

    /** This and the others that are told of its acknowledgements. */
    private final List<SettledRanges> group;

    private final Map<Key, Page> pages = new HashMap<>();

    /** The page last used for a source, by its hash. A source's numbers mostly come in order. */
    private final @Nullable Page[] recent = new Page[RECENT_SOURCES];

    /** By the same hash: no higher number has been acknowledged. Most new ones are higher, and need no search. */
    private final long[] highest = new long[RECENT_SOURCES];

    private long round;

    SettledRanges(int shardCount) {
        this(shardCount, new ArrayList<>());
    }

    private SettledRanges(int shardCount, List<SettledRanges> group) {
        // A lone shard sees every number itself.
        useful = shardCount > 1;
        this.group = group;
        group.add(this);
    }

    /**
     * One for each of several clients. They can't share one, since a run that one client has taken is not ahead of
     * another's inputs on its way to the shards.
     */
    static List<SettledRanges> group(int shardCount, int size) {
        List<SettledRanges> group = new ArrayList<>();
        return Stream.generate(() -> new SettledRanges(shardCount, group))
                .limit(size)
                .toList();
    }

    /** A refused input leaves its number free. */
    void add(int shard, Body body, Outcome[] outcomes, Dictionary dictionary) {
        if (useful) {
            group.forEach(each -> each.addRows(shard, body, outcomes, dictionary));
        }
    }

    private synchronized void addRows(int shard, Body body, Outcome[] outcomes, Dictionary dictionary) {
        for (int row = 0; row < outcomes.length; row++) {
            if (outcomes[row] == Outcome.REFUSED) {
                continue;
            }
            if (body instanceof Postings fills && fills.type() == Postings.Type.FILLS) {
                int ref = fills.ref(NameSpace.SOURCE, row);
                add(shard, ref < 0 ? fills.literal(ref) : dictionary.name(NameSpace.SOURCE, ref), fills.sequence(row));
            } else if (body instanceof Records records && records.inputs().get(row) instanceof CashMovement cash) {
                add(shard, cash.source(), cash.sequence());
            } else if (body instanceof Records records && records.inputs().get(row) instanceof Delivery delivery) {
                add(shard, delivery.source(), delivery.sequence());
            } else if (body instanceof Records records && records.inputs().get(row) instanceof Amendment.OfFill named) {
                add(shard, named.source(), named.sequence());
            }
        }
    }

    /** The runs that the shards must hear of before this input, if another shard has just acknowledged its number. */
    List<SettledRange> takeBefore(Input input, ToIntFunction<String> shardOf) {
        return !useful
                ? List.of()
                : switch (input) {
                    case Fill fill -> takeBefore(fill.source(), fill.sequence(), fill.account(), shardOf);
                    case Delivery delivery ->
                        takeBefore(delivery.source(), delivery.sequence(), delivery.account(), shardOf);
                    case CashMovement cash -> takeBefore(cash.source(), cash.sequence(), cash.account(), shardOf);
                    default -> List.of();
                };
    }

    List<SettledRange> takeBefore(String source, long sequence, String account, ToIntFunction<String> shardOf) {
        return useful ? takePageOf(source, sequence, account, shardOf) : List.of();
    }

    private synchronized List<SettledRange> takePageOf(
            String source, long sequence, String account, ToIntFunction<String> shardOf) {
        Page page = sequence > highest[slot(source)] ? null : pages.get(new Key(source, sequence / PAGE_NUMBERS));
        int at = (int) (sequence % PAGE_NUMBERS);
        if (page == null || !page.numbers.get(at) || page.shards[at] == shardOf.applyAsInt(account)) {
            return List.of();
        }
        pages.remove(page.key);
        recent[slot(source)] = null;
        List<SettledRange> runs = new ArrayList<>();
        appendRuns(page.key, page.numbers, runs);
        return runs;
    }

    synchronized void add(int shard, String source, long sequence) {
        int slot = slot(source);
        highest[slot] = Math.max(highest[slot], sequence);
        Page page = recent[slot];
        if (page == null || page.key.page != sequence / PAGE_NUMBERS || !page.key.source.equals(source)) {
            Key key = new Key(source, sequence / PAGE_NUMBERS);
            page = pages.size() == MAX_PAGES ? pages.get(key) : pages.computeIfAbsent(key, Page::new);
            if (page == null) {
                return;
            }
            recent[slot] = page;
        }
        page.numbers.set((int) (sequence % PAGE_NUMBERS));
        page.shards[(int) (sequence % PAGE_NUMBERS)] = (short) shard;
        page.touchedInRound = round;
    }

    private static int slot(String source) {
        return source.hashCode() & (RECENT_SOURCES - 1);
    }

    /** Ends a round, and gives up the runs in the pages that are full or idle. */
    synchronized List<SettledRange> take() {
        round++;
        Arrays.fill(recent, null);
        List<SettledRange> runs = new ArrayList<>();
        pages.entrySet().stream()
                .filter(entry -> isFinished(entry.getValue()))
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparing(Key::source).thenComparingLong(Key::page))
                .toList()
                .forEach(key -> appendRuns(key, Objects.requireNonNull(pages.remove(key)).numbers, runs));
        runs.removeIf(run -> run.last() - run.first() + 1 < MIN_RUN);
        return runs;
    }

    private boolean isFinished(Page page) {
        return page.numbers.cardinality() == PAGE_NUMBERS || round - page.touchedInRound > IDLE_ROUNDS;
    }

    private static void appendRuns(Key key, BitSet numbers, List<SettledRange> runs) {
        long base = key.page * PAGE_NUMBERS;
        for (int from = numbers.nextSetBit(0); from >= 0; ) {
            int end = numbers.nextClearBit(from);
            boolean continues = !runs.isEmpty()
                    && runs.getLast().source().equals(key.source)
                    && runs.getLast().last() + 1 == base + from;
            long first = continues ? runs.removeLast().first() : base + from;
            runs.add(new SettledRange(key.source, first, base + end - 1));
            from = numbers.nextSetBit(end);
        }
    }
}
