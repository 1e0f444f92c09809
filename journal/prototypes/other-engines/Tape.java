// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench
package org.shortfall.harness.workload;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.MarkedTerms;
import org.shortfall.margin.RiskVector;
import org.shortfall.model.Account;
import org.shortfall.model.Method;

/** The benchmark's untidy book and a few seconds of its traffic, in plain arrays. Vectors renew by the ledger's own bands. */
public final class Tape {
    public static final boolean CRASH = System.getProperty("day", "PEAK").equals("CRASH");
    /** The measured epochs' marks all come in the last one, so that a crash is a single jump. */
    public static final boolean GAP = Boolean.getBoolean("gap");
    public static final long EPOCH_NS = Integer.getInteger("epochMs", 10) * 1_000_000L;
    public static final long BATCH_NS = 500_000;
    public static final int BATCHES = (int) (EPOCH_NS / BATCH_NS);
    /** The share of fills that this replica answers. */
    private static final int ANSWERED_PERCENT = Integer.getInteger("answered", 33);
    /** Every account is also read in turn, once in so many seconds. */
    private static final int READ_ALL_S = 3;

    /** An event is WIDTH longs. */
    public static final int KIND = 0, ACCOUNT = 1, BOOK = 2, INSTRUMENT = 3, QUANTITY = 4, PRICE = 5, WIDTH = 6;
    public static final int FILL = 0, ANSWERED_FILL = 1, READ = 2;

    private final Workload workload = new Workload(new BookShape(1, Integer.getInteger("seed", 1), Boolean.getBoolean("wide"), true));
    private final Schedule schedule = new Schedule(1, CRASH ? Day.CRASH : Day.PEAK, !Boolean.getBoolean("steady"), 4, Integer.getInteger("seconds", 4),
            List.of(new Load(Integer.getInteger("fills", 400_000), Integer.getInteger("ticks", 1_500_000), 3L * Integer.getInteger("reads", 17_000))));

    public final Valuer opening = new Valuer(workload, workload.instruments()::openingCents);
    public final int instruments = workload.instruments().count();
    public final int accounts = workload.accounts().count();
    /** The measured epochs: the calm seconds after the warm-up, or the half second in which prices fall. */
    public final int first = (int) ((CRASH ? schedule.eventS() : schedule.warmUpS()) * Schedule.NS_PER_S / EPOCH_NS);
    public final int end = CRASH ? first + (int) (500_000_000 / EPOCH_NS) : (int) (schedule.endNs() / EPOCH_NS);

    public final int[][] changed = new int[end][];
    public final long[][] marks = new long[end][];
    public final int[][] renewed = new int[end][];
    public final RiskVector[][] vectors = new RiskVector[end][];
    public final int[] options;
    public final RiskVector[] openingVectors;
    /** What deciding on renewals took in the measured epochs. That is the ledger thread's work under every design. */
    public long anchoringNs;

    private final List<Account> opened = new OpeningBook(workload).accounts();

    public Tape() {
        conflate();
        Refreshes refreshes = new Refreshes(IntStream.range(0, instruments).mapToObj(opening::listing).toArray(MarkedTerms[]::new), opening.today());
        Refreshes.Vectors all = refreshes.opening();
        options = all.options();
        openingVectors = all.vectors();
        for (int epoch = 0; epoch < end; epoch++) {
            long start = System.nanoTime();
            Refreshes.Vectors some = refreshes.after(changed[epoch], marks[epoch], epoch * EPOCH_NS, (epoch + 1) * EPOCH_NS);
            anchoringNs += epoch >= first ? System.nanoTime() - start : 0;
            renewed[epoch] = some.options();
            vectors[epoch] = some.vectors();
        }
    }

    public Method method(int account) {
        return opened.get(account).method();
    }

    public List<Holding> held(int account) {
        return workload.positions().of(account);
    }

    /** With what its futures were bought for taken out. */
    public BigDecimal cash(int account, List<Holding> held) {
        BigDecimal cash = opened.get(account).cash();
        for (Holding each : held) {
            cash = cash.subtract(opening.carriedValue(each));
        }
        return cash;
    }

    private void conflate() {
        int feeds = workload.instruments().feeds();
        long[][][] byFeed = new long[feeds][end][];
        IntStream.range(0, feeds).parallel().forEach(feed -> {
            long[] latest = new long[instruments];
            LongArrayList ticked = new LongArrayList();
            TickStream tick = workload.ticks(schedule, feed);
            boolean more = tick.next();
            for (int epoch = 0; epoch < end; epoch++) {
                boolean isHeldBack = GAP && epoch >= first && epoch < end - 1;
                for (; more && !isHeldBack && tick.timeNs() < (epoch + 1) * EPOCH_NS; more = tick.next()) {
                    if (latest[tick.instrument()] == 0) {
                        ticked.addLong(tick.instrument());
                    }
                    latest[tick.instrument()] = tick.priceCents();
                }
                byFeed[feed][epoch] = Arrays.stream(ticked.toLongArray()).map(id -> id << 32 | latest[(int) id]).toArray();
                ticked.forEachOrderedLong(id -> latest[(int) id] = 0);
                ticked.clear();
            }
        });
        IntStream.range(0, end).parallel().forEach(epoch -> {
            long[] all = Arrays.stream(byFeed).flatMapToLong(feed -> Arrays.stream(feed[epoch])).sorted().toArray();
            changed[epoch] = Arrays.stream(all).mapToInt(each -> (int) (each >> 32)).toArray();
            marks[epoch] = Arrays.stream(all).map(each -> (int) each * WorkloadInstruments.CENT).toArray();
        });
    }

    /** By worker and by batch of half a millisecond. Account a is worker a % workers's account a / workers. */
    public long[][][] events(int workers) {
        int batches = end * BATCHES;
        LongArrayList[][] lists = new LongArrayList[workers][batches];
        Arrays.stream(lists).forEach(row -> Arrays.setAll(row, _ -> new LongArrayList(64, Long.MIN_VALUE)));
        long count = 0;
        for (Source source : Source.all()) {
            for (FillStream fill = workload.fills(schedule, source); fill.next() && fill.timeNs() < end * EPOCH_NS; ) {
                int kind = count++ * 37 % 100 < ANSWERED_PERCENT ? ANSWERED_FILL : FILL;
                add(lists, fill.timeNs(), kind, fill.account(), fill.book(), fill.instrument(), fill.quantity(), fill.priceCents() * WorkloadInstruments.CENT);
            }
            if (source.site() == 0) {
                for (ReadStream read = workload.reads(schedule, source); read.next() && read.timeNs() < end * EPOCH_NS; ) {
                    add(lists, read.timeNs(), READ, read.account(), 0, 0, 0, 0);
                }
            }
        }
        long gapNs = READ_ALL_S * Schedule.NS_PER_S / accounts;
        for (long turn = 0; turn * gapNs < end * EPOCH_NS; turn++) {
            add(lists, turn * gapNs, READ, (int) (turn * 7919 % accounts), 0, 0, 0, 0);
        }
        return Arrays.stream(lists).map(row -> Arrays.stream(row).map(LongArrayList::toLongArray).toArray(long[][]::new)).toArray(long[][][]::new);
    }

    private static void add(LongArrayList[][] lists, long timeNs, int kind, int account, int book, int instrument, long quantity, long price) {
        LongArrayList list = lists[account % lists.length][(int) (timeNs / BATCH_NS)];
        for (long field : new long[] {kind, account / lists.length, book, instrument, quantity, price}) {
            list.addLong(field);
        }
    }
}
