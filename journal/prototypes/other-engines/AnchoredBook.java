// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench -Ddesign=anchored
package org.shortfall.margin;

import static org.shortfall.margin.Evaluator.*;
import static org.shortfall.margin.Layout.CENT;

import java.util.Arrays;

/**
 * One worker's accounts under the proposed version 3, all kept current.
 *
 * <pre>requirement = the sum of units x live figure, over positions + the sum of offsets, over nets, at the family's risk marks</pre>
 *
 * So a tick walks one flat list and nothing else. A net is worked out from scratch, on a fill or when its family is anchored again.
 * Left out: fractions, currencies, house multipliers, doubts, guards against overflow, changes of terms, and dropping flat legs.
 */
final class AnchoredBook {
    /** Every array here starts with its count, and keeps its records in the order of their accounts. */
    private static final int COUNT = 0;
    /**
     * A list then has the five figures that its records were last counted at, and the epoch and move that set them.
     * A record is units, twice the account, and its method.
     */
    private static final int FIGURES = 1, MOVED = FIGURES + LiveFigures.FIGURES, RECORDS = MOVED + 1;
    /** Arrays of nets have records from here, of one word (a leg) or two (an operation), and in the same place of their second half, its offset. */
    private static final int FIRST = 1;
    private static final int ACCOUNT_MASK = (1 << UNITS_SHIFT - WEIGHT_SHIFT) - 1;
    private static final long LIST_KEY = 0xFFFF_FFFEL, LEG_KEY = (long) ACCOUNT_MASK << WEIGHT_SHIFT | SLOT_MASK, OPERATION_KEY = -1L << 44;
    private static final long[] EMPTY = new long[FIRST];
    private static final int MOST_EXPECTED = 256;
    /** About a tenth of a millisecond: records walked, or eight times the legs recharged. */
    private static final int SLICE = 30_000;
    /** A row of `kept` is a group's net with many legs: its key, its charge, and ten sums and a minimum for each class. */
    private static final int KEPT_ROWS = 1024, KEPT_WIDTH = 64, KEPT_FROM = 24;

    private final Layout layout;
    private final Evaluator sums;
    private final Compiler compiler;
    private final PullBook.Crossings crossings;
    /** By slot, and then again for the units of a stock beyond its liquid quantity. */
    private final long[][] lists;
    /** By a family's first slot: the legs of nets that are charged by their worst loss. */
    private final long[][] stressed;
    /** By underlying: the legs of nets under method rules, which only fills read, and what Pairing made of them. */
    private final long[][] paired, operations;
    /** Equity with cash, and requirement. */
    private final long[] totals;
    /** While an epoch is being applied ahead of its place in the journal: the totals, figures and sheet that answers are still at. */
    private final long[] shown;
    private long[] shownFigures = new long[0];
    private Sheet shownSheet;
    private boolean isApplying;
    private long[] moves;
    private int epoch, nextMove, nextFamily, nextAccount;
    /** By a family's first slot, the last epoch that anchored it, and the last that changed its members' gains or minimums. */
    private final int[] anchoredIn, stressedIn;
    private final long[] kept = new long[KEPT_ROWS * KEPT_WIDTH];
    private final byte[] isPortfolio, inShortfall;
    private final long[] changes = new long[4];
    private long[] offsets = new long[1 << 16];
    private long touched;
    long walked, recharged, rechargeNs;

    private final long[][] searched = new long[3 * MOST_EXPECTED][];
    private final long[] keys = new long[3 * MOST_EXPECTED], masks = new long[3 * MOST_EXPECTED], probed = new long[3 * MOST_EXPECTED];
    private final int[] froms = new int[3 * MOST_EXPECTED], counts = new int[3 * MOST_EXPECTED], expected = new int[2 * MOST_EXPECTED];
    private final int[] active = new int[3 * MOST_EXPECTED], wanted = new int[10 * MOST_EXPECTED + 2];
    private int expectedCount;

    AnchoredBook(Layout layout, int accounts, PullBook.Crossings crossings) {
        if (accounts > ACCOUNT_MASK) {
            throw new IllegalArgumentException("too many accounts for a leg's bits");
        }
        this.layout = layout;
        this.crossings = crossings;
        sums = new Evaluator(layout);
        compiler = new Compiler(layout);
        lists = new long[2 * layout.count][];
        for (int slot = 0; slot < layout.count; slot++) {
            lists[slot] = new long[RECORDS];
            lists[layout.count + slot] = layout.liquid[slot] < Integer.MAX_VALUE ? new long[RECORDS] : null;
        }
        stressed = new long[layout.count][];
        paired = new long[layout.count][];
        operations = new long[layout.count][];
        Arrays.fill(stressed, EMPTY);
        Arrays.fill(paired, EMPTY);
        Arrays.fill(operations, EMPTY);
        totals = new long[2 * accounts];
        shown = new long[2 * accounts];
        anchoredIn = new int[layout.count];
        stressedIn = new int[layout.count];
        isPortfolio = new byte[accounts];
        inShortfall = new byte[accounts];
    }

    private static int account(long leg) {
        return (int) (leg >> WEIGHT_SHIFT) & ACCOUNT_MASK;
    }

    // ---- An epoch

    /** Opens the book at these figures, before any account is loaded. */
    void open(long[] moves, Sheet risk) {
        begin(moves, risk, false);
        while (nextMove < moves.length) {
            walkSome();
        }
        nextFamily = risk.changedFamilies;
    }

    void load(int account, boolean portfolio, long cash, long[] legs) {
        isPortfolio[account] = (byte) (portfolio ? 1 : 0);
        totals[2 * account] = cash;
        for (int i = 0; i < legs.length; i++) {
            int slot = slot(legs[i]), next = i + 1 < legs.length ? slot(legs[i + 1]) : Integer.MAX_VALUE;
            change(account, Layout.INFO * layout.instrument[slot], units(legs[i]), next >= (portfolio || slot >= layout.firstScan ? layout.netEnd : layout.headEnd)[slot], false);
        }
    }

    /** Starts to apply an epoch. If it is early, fills and answers go on at the old one between its slices. */
    void begin(long[] newMoves, Sheet risk, boolean isEarly) {
        if (isEarly) {
            System.arraycopy(totals, 0, shown, 0, shown.length);
        }
        isApplying = isEarly;
        shownSheet = sums.sheet;
        shownFigures = shownFigures.length < newMoves.length ? new long[newMoves.length] : shownFigures;
        sums.sheet = risk;
        moves = newMoves;
        epoch++;
        nextMove = nextFamily = nextAccount = 0;
        for (int at = 0; at < risk.changedFamilies; at++) {
            anchoredIn[risk.families[at] >> 1] = epoch;
            if ((risk.families[at] & 1) != 0) {
                stressedIn[risk.families[at] >> 1] = epoch;
            }
        }
    }

    /** Returns whether all of the epoch has been applied. */
    boolean slice() {
        Sheet risk = sums.sheet;
        for (long until = walked + SLICE; walked < until && nextMove < moves.length; ) {
            walkSome();
        }
        if (nextMove < moves.length) {
            return false;
        }
        rechargeNs -= System.nanoTime();
        for (long until = recharged + SLICE / 8; recharged < until && nextFamily < risk.changedFamilies; ) {
            for (int at = nextFamily, end = Math.min(risk.changedFamilies, at + 8); nextFamily % 8 == 0 && nextAccount == 0 && at < end; at++) {
                readAhead(risk.families[at] >> 1);
            }
            rechargeSome(risk.families[nextFamily] >> 1);
        }
        rechargeNs += System.nanoTime();
        return nextFamily == risk.changedFamilies;
    }

    /** At the epoch's place in the journal. */
    void takeEffect() {
        while (!slice()) {}
        isApplying = false;
        judge();
    }

    private void walkSome() {
        long[] moves = this.moves;
        int to = Math.min(moves.length, nextMove + 32 * LiveFigures.WIDTH);
        long sum = 0;
        for (int move = nextMove; move < to; move += LiveFigures.WIDTH) {
            sum += lists[(int) moves[move]][COUNT];
        }
        for (int move = nextMove; move < to; move += LiveFigures.WIDTH) {
            long[] list = lists[(int) moves[move]];
            for (int at = RECORDS, end = RECORDS + Math.min(128, (int) list[COUNT]); at < end; at += 8) {
                sum += list[at];
            }
        }
        touched += sum;
        for (long until = walked + SLICE; nextMove < to && walked < until; nextMove += LiveFigures.WIDTH) {
            walk(lists[(int) moves[nextMove]], nextMove + 1);
        }
    }

    private void walk(long[] list, int figures) {
        long[] totals = this.totals, changes = this.changes;
        long change = moves[figures] - list[FIGURES];
        for (int each = 0; each < 4; each++) {
            changes[each] = moves[figures + 1 + each] - list[FIGURES + 1 + each];
        }
        for (int each = 0; each < LiveFigures.FIGURES; each++) {
            shownFigures[figures + each] = list[FIGURES + each];
            list[FIGURES + each] = moves[figures + each];
        }
        list[MOVED] = (long) epoch << 32 | figures;
        for (int at = RECORDS, end = RECORDS + (int) list[COUNT]; at < end; at++) {
            long record = list[at], units = record >> 32;
            totals[(int) record & -2] += units * change;
            totals[(int) record | 1] += units * changes[column(record)];
        }
        walked += list[COUNT];
    }

    /** Which of the four charges is a record's. */
    private static int column(long record) {
        return (int) (record << 1 | record >>> 63) & 3;
    }

    private void readAhead(int first) {
        boolean isStressed = stressedIn[first] == epoch;
        long sum = (isStressed ? touch(stressed[first]) : 0) + touch(operations[first]);
        for (int slot = first, end = Math.min(Math.min(layout.netEnd[first], first + 32), layout.firstScan); slot < end; slot++) {
            sum += (isStressed ? sums.sheet.points[Sheet.POINTS * slot] + sums.sheet.points[Sheet.POINTS * slot + 8] : 0) + sums.sheet.rules[Sheet.FIGURES * slot];
        }
        touched += sum;
    }

    private static long touch(long[] nets) {
        long sum = 0;
        for (int at = FIRST, end = FIRST + Math.min(128, (int) nets[COUNT]); at < end; at += 8) {
            sum += nets[at] + nets[(nets.length >> 1) + at];
        }
        return sum;
    }

    /** A large family is done in parts. The place is kept as an account, as fills move legs. */
    private void rechargeSome(int first) {
        long[] legs = stressedIn[first] == epoch ? stressed[first] : EMPTY;
        int end = FIRST + (int) legs[COUNT], from = nextAccount == 0 ? FIRST : find(legs, FIRST, end - FIRST, 1, LEG_KEY, (long) nextAccount << WEIGHT_SHIFT);
        int to = Math.min(end, from + SLICE / 8);
        while (to < end && (legs[to - 1] & ENDS_NET) == 0) {
            to++;
        }
        recharged += to - from;
        chargeStressed(first, legs, from, to);
        nextAccount = to < end ? account(legs[to]) : 0;
        if (to == end) {
            for (int head = first; head < layout.netEnd[first] && head < layout.firstScan; head = layout.headEnd[head]) {
                recharged += operations[head][COUNT] / 2;
                chargePaired(head, operations[head], FIRST, FIRST + (int) operations[head][COUNT]);
            }
            nextFamily++;
        }
    }

    private long[] offsets(int to) {
        return offsets.length < to ? offsets = new long[2 * to] : offsets;
    }

    /** A net's offset is its charge, less what its stocks would be charged alone. The parts of that are left at its legs' places. */
    private long[] stressedOffsets(int first, long[] legs, int from, int to) {
        long[] offsets = offsets(to);
        if (first >= layout.firstGroup) {
            sums.eachNet(legs, from, to, first >= layout.firstScan, offsets);
        } else if (SIMD) {
            Lanes.eachClass(legs, from, to, sums.sheet.points, offsets);
        } else {
            Evaluator.eachClass(legs, from, to, sums.sheet.points, offsets);
        }
        for (int at = from; first < layout.firstScan && at < to; at++) {
            offsets[at] -= alone(legs[at]);
        }
        return offsets;
    }

    /** Only an option has minimums. */
    private long alone(long leg) {
        int row = Sheet.POINTS * slot(leg);
        long[] points = sums.sheet.points;
        return -units(leg) * points[row + 9 * (int) (leg >>> 63)] & ~(points[row + Sheet.MINIMUMS] >> 63);
    }

    private void chargeStressed(int first, long[] legs, int from, int to) {
        long[] offsets = stressedOffsets(first, legs, from, to), totals = this.totals;
        for (int at = from, half = legs.length >> 1; at < to; at++) {
            totals[2 * account(legs[at]) + 1] += offsets[at] - legs[half + at];
            legs[half + at] = offsets[at];
        }
    }

    /** An operation's offset is minus what it saves. Its account is where PullBook has the head. */
    private void chargePaired(int head, long[] words, int from, int to) {
        long[] offsets = offsets(to);
        sums.eachOperation(words, from, to, head, offsets);
        for (int at = from, half = words.length >> 1; at < to; at += 2) {
            totals[2 * (int) (words[at] >>> 44) + 1] += offsets[at] - words[half + at];
            words[half + at] = offsets[at];
        }
    }

    /** One net's offset at the risk marks that answers are still at. */
    private long shownOffset(int account, int first, boolean isStressed) {
        Sheet next = sums.sheet;
        sums.sheet = shownSheet;
        long[] words = (isStressed ? stressed : operations)[first];
        int width = isStressed ? 1 : 2, shift = isStressed ? WEIGHT_SHIFT : 44, count = (int) words[COUNT] / width;
        long mask = isStressed ? LEG_KEY : OPERATION_KEY, sum = 0;
        int from = find(words, FIRST, count, width, mask, (long) account << shift), to = find(words, FIRST, count, width, mask, account + 1L << shift);
        if (isStressed) {
            stressedOffsets(first, words, from, to);
        } else {
            sums.eachOperation(words, from, to, first, offsets(to));
        }
        for (int at = from; at < to; at += width) {
            sum += offsets[at];
        }
        sums.sheet = next;
        return sum;
    }

    private void judge() {
        for (int account = 0; account < inShortfall.length; account++) {
            long excess = totals[2 * account] + min(0, -totals[2 * account + 1]), was = inShortfall[account];
            if ((excess >> 63 ^ was | excess - 2 * CENT >> 63 ^ was) != 0 && equityCents(account) < requirementCents(account) != (was != 0)) {
                inShortfall[account] ^= -1;
                crossings.crossed(account);
            }
        }
    }

    // ---- Fills and answers

    long equityCents(int account) {
        return Math.floorDiv((isApplying ? shown : totals)[2 * account], CENT);
    }

    long requirementCents(int account) {
        return Math.ceilDiv(Math.max(0, (isApplying ? shown : totals)[2 * account + 1]), CENT);
    }

    void fill(int account, int instrument, long quantity, long price) {
        int row = Layout.INFO * instrument;
        long units = quantity * layout.info[row + Layout.MULTIPLIER];
        totals[2 * account] -= units * price;
        if (isApplying) {
            shown[2 * account] -= units * price;
        }
        change(account, row, layout.info[row + Layout.SLOT] >= layout.firstScan ? quantity : units, true, true);
    }

    private void change(int account, int row, long by, boolean chargesNet, boolean isFill) {
        int[] info = layout.info;
        int slot = info[row + Layout.SLOT];
        long units = add(slot, account, by), liquid = slot == info[row + Layout.HEAD] ? info[row + Layout.LIQUID] : Integer.MAX_VALUE;
        long beyond = Math.max(0, Math.abs(units) - liquid) - Math.max(0, Math.abs(units - by) - liquid);
        if (beyond != 0) {
            add(layout.count + slot, account, beyond);
        }
        boolean isStressed = isPortfolio[account] != 0 || slot >= layout.firstScan;
        int first = info[row + (isStressed ? Layout.NET_FIRST : Layout.HEAD)], last = info[row + (isStressed ? Layout.NET_END : Layout.HEAD_END)];
        if (last == first + 1 && slot < layout.firstScan) {
            return;
        }
        boolean differs = isApplying && (isStressed ? stressedIn : anchoredIn)[info[row + Layout.NET_FIRST]] == epoch;
        long before = differs ? shownOffset(account, first, isStressed) : totals[2 * account + 1];
        changeNet(account, slot, units, isStressed, first, last, chargesNet, isFill);
        if (isApplying) {
            shown[2 * account + 1] += (differs ? shownOffset(account, first, isStressed) : totals[2 * account + 1]) - before;
        }
    }

    private void changeNet(int account, int slot, long units, boolean isStressed, int first, int last, boolean chargesNet, boolean isFill) {
        long[][] nets = isStressed ? stressed : paired;
        long owner = (long) account << WEIGHT_SHIFT;
        long[] legs = nets[first];
        int end = FIRST + (int) legs[COUNT], at = find(legs, FIRST, Math.min(end - FIRST, (account + 1) * (last - first)), 1, LEG_KEY, owner | slot);
        if (at == end || (legs[at] & LEG_KEY) != (owner | slot)) {
            boolean isNew = (at == end || account(legs[at]) != account) && (at == FIRST || account(legs[at - 1]) != account);
            if (isNew && (!isStressed || slot < layout.firstGroup)) {
                // A stock alone has no offset, and so no net. It joins its first option.
                if (slot == first) {
                    return;
                }
                long stock = held(first, account);
                if (stock != 0) {
                    insertLeg(nets, first, at++, stock << UNITS_SHIFT | owner | first);
                }
            }
            legs = insertLeg(nets, first, at, owner | slot);
        }
        long old = legs[at];
        legs[at] = units << UNITS_SHIFT | old & (1L << UNITS_SHIFT) - 1;
        boolean isGroup = isFill && isStressed && slot >= layout.firstGroup && slot < layout.firstScan;
        int row = KEPT_WIDTH * (2 * account + (first == layout.firstGroup ? 0 : 1) & KEPT_ROWS - 1);
        long key = isGroup ? (long) stressedIn[first] << 32 | (long) account << 16 | first : 0;
        if (isGroup && kept[row] == key) {
            addToKept(row, old, -1);
            addToKept(row, legs[at], 1);
            long change = -kept[row + 1] + chargeKept(row, first) - alone(legs[at]) + alone(old);
            legs[(legs.length >> 1) + at] += change;
            totals[2 * account + 1] += change;
            return;
        } else if (!chargesNet) {
            return;
        }
        int from = at, to = at + 1;
        while (from > FIRST && (legs[from - 1] & ENDS_NET) == 0) {
            from--;
        }
        while ((legs[to - 1] & ENDS_NET) == 0) {
            to++;
        }
        if (isGroup && to - from >= KEPT_FROM && 2 * account < KEPT_ROWS) {
            Arrays.fill(kept, row, row + KEPT_WIDTH, 0);
            kept[row] = key;
            for (int each = from; each < to; each++) {
                addToKept(row, legs[each], 1);
            }
            chargeKept(row, first);
        }
        if (isStressed) {
            chargeStressed(first, legs, from, to);
        } else if (to - from > 1) {
            pair(account, first, legs, from, to);
        }
    }

    private void addToKept(int row, long leg, int sign) {
        long[] points = sums.sheet.points;
        int sums = row + 2 + 11 * layout.classInNet[slot(leg)], gains = Sheet.POINTS * slot(leg);
        for (int point = 0; point < 10; point++) {
            kept[sums + point] += sign * units(leg) * points[gains + point];
        }
        kept[sums + 10] += sign * minimum(leg, points[gains + Sheet.MINIMUMS]);
    }

    private long chargeKept(int row, int first) {
        long[] results = offsets(11);
        Arrays.fill(results, 0, 11, 0);
        for (int slot = first, sums = row + 2; slot < layout.netEnd[first]; slot = layout.classEnd[slot], sums += 11) {
            for (int point = 0; point < 10; point++) {
                results[point] += GroupCharge.result(kept[sums + point], layout.offset[slot]);
            }
            results[10] -= kept[sums + 10];
        }
        long worst = results[10];
        for (int point = 0; point < 10; point++) {
            worst = min(worst, results[point]);
        }
        return kept[row + 1] = -worst;
    }

    private void pair(int account, int head, long[] legs, int from, int to) {
        int count = compiler.compile(legs, from, to, Integer.MAX_VALUE, 0);
        long[] words = operations[head];
        int end = FIRST + (int) words[COUNT], at = find(words, FIRST, end - FIRST >> 1, 2, OPERATION_KEY, (long) account << 44), old = 0;
        for (; at + old < end && words[at + old] >>> 44 == account; old += 2) {
            totals[2 * account + 1] -= words[(words.length >> 1) + at + old];
        }
        words = count == old ? words : resize(operations, head, at, count - old);
        for (int each = 0; each < count; each += 2) {
            words[at + each] = compiler.words[each] & ~OPERATION_KEY | (long) account << 44;
            words[at + each + 1] = compiler.words[each + 1];
            words[(words.length >> 1) + at + each] = 0;
        }
        chargePaired(head, words, at, at + count);
    }

    private long held(int slot, int account) {
        long[] list = lists[slot];
        int at = find(list, RECORDS, (int) list[COUNT], 1, LIST_KEY, 2 * account);
        return at < RECORDS + list[COUNT] && (list[at] & LIST_KEY) == 2 * account ? list[at] >> 32 : 0;
    }

    /** Returns the position's new units. Fewer than `account` records come before its own, so busy accounts should have low numbers. */
    private long add(int index, int account, long by) {
        long[] list = lists[index];
        int end = RECORDS + (int) list[COUNT], at = find(list, RECORDS, Math.min(end - RECORDS, account), 1, LIST_KEY, 2 * account);
        if (at == end || (list[at] & LIST_KEY) != 2 * account) {
            list = end < list.length ? list : (lists[index] = Arrays.copyOf(list, end + end / 8 + 2));
            System.arraycopy(list, at, list, at + 1, end - at);
            list[at] = 2 * account | isPortfolio[account];
            list[COUNT]++;
        }
        long old = list[at], record = list[at] = old + (by << 32);
        count(totals, old, record, list, FIGURES);
        if (isApplying && list[MOVED] >> 32 == epoch) {
            count(shown, old, record, shownFigures, (int) list[MOVED]);
        } else if (isApplying) {
            count(shown, old, record, list, FIGURES);
        }
        return record >> 32;
    }

    private static void count(long[] totals, long old, long record, long[] figures, int at) {
        totals[(int) record & -2] += ((record >> 32) - (old >> 32)) * figures[at];
        totals[(int) record | 1] += (record >> 32) * figures[at + 1 + column(record)] - (old >> 32) * figures[at + 1 + column(old)];
    }

    private static int find(long[] words, int from, int count, int width, long mask, long key) {
        while (count > 0) {
            int half = count >> 1;
            from += width * (count - half) & (int) ((words[from + width * half] & mask) - key >> 63);
            count = half;
        }
        return from;
    }

    private long[] insertLeg(long[][] nets, int first, int at, long leg) {
        long[] legs = resize(nets, first, at, 1);
        legs[at] = leg;
        legs[(legs.length >> 1) + at] = 0;
        for (int each = Math.max(FIRST, at - 1); each <= at; each++) {
            boolean endsNet = each == legs[COUNT] || account(legs[each + 1]) != account(legs[each]);
            boolean endsClass = endsNet || slot(legs[each + 1]) >= layout.classEnd[slot(legs[each])];
            legs[each] = legs[each] & ~(ENDS_NET | ENDS_CLASS) | (endsNet ? ENDS_NET : 0) | (endsClass ? ENDS_CLASS : 0);
        }
        return legs;
    }

    /** Opens so many words at this place of both halves, or closes them. */
    private static long[] resize(long[][] nets, int first, int at, int change) {
        long[] words = nets[first];
        int count = (int) words[COUNT], half = words.length >> 1, from = at - Math.min(0, change);
        if (count + change > half) {
            int room = count + change + count / 8 + 2;
            long[] larger = Arrays.copyOf(words, FIRST + 2 * room);
            System.arraycopy(words, half + FIRST, larger, room + FIRST, count);
            nets[first] = words = larger;
            half = room;
        }
        System.arraycopy(words, from, words, from + change, FIRST + count - from);
        System.arraycopy(words, half + from, words, half + from + change, FIRST + count - from);
        words[COUNT] += change;
        return words;
    }

    void expect(int account, int instrument) {
        if (expectedCount < expected.length) {
            expected[expectedCount++] = account;
            expected[expectedCount++] = Layout.INFO * instrument;
        }
    }

    /** Runs the expected fills' searches in step, so that their misses overlap. It only makes them faster. */
    void readAhead() {
        int[] info = layout.info;
        int searches = 0;
        long sum = 0;
        for (int i = 0; i < expectedCount; i += 2) {
            sum += totals[2 * expected[i]] + info[expected[i + 1]];
        }
        for (int i = 0; i < expectedCount; i += 2) {
            int account = expected[i], row = expected[i + 1], slot = info[row + Layout.SLOT], head = info[row + Layout.HEAD];
            int first = info[row + Layout.NET_FIRST], members = info[row + Layout.NET_END] - first;
            searches = plan(searches, lists[slot], RECORDS, account, LIST_KEY, 2 * account);
            if (members > 1 && (isPortfolio[account] != 0 || slot >= layout.firstScan)) {
                searches = plan(searches, stressed[first], FIRST, (account + 1) * members, LEG_KEY, (long) account << WEIGHT_SHIFT | slot);
            } else if (members > 1) {
                searches = plan(searches, paired[head], FIRST, Integer.MAX_VALUE, LEG_KEY, (long) account << WEIGHT_SHIFT | slot);
                searches = plan(searches, operations[head], FIRST, Integer.MAX_VALUE, OPERATION_KEY, (long) account << 44);
            }
        }
        // The loops that miss are kept short, so that the processor has many of their loads in flight.
        for (int i = 0; i < searches; i++) {
            sum += searched[i][COUNT];
        }
        int left = 0;
        for (int i = 0; i < searches; i++) {
            counts[i] = Math.min(counts[i], (int) searched[i][COUNT] >> (int) (masks[i] >>> 63));
            active[left] = i;
            left += -counts[i] >>> 31;
        }
        while (left > 0) {
            for (int each = 0; each < left; each++) {
                int i = active[each];
                wanted[each] = froms[i] + (counts[i] >> 1 << (int) (masks[i] >>> 63));
            }
            for (int each = 0; each < left; each++) {
                probed[each] = searched[active[each]][wanted[each]];
            }
            int before = left;
            left = 0;
            for (int each = 0; each < before; each++) {
                int i = active[each], half = counts[i] >> 1;
                froms[i] += counts[i] - half << (int) (masks[i] >>> 63) & (int) ((probed[each] & masks[i]) - keys[i] >> 63);
                counts[i] = half;
                active[left] = i;
                left += 3 - half >>> 31;
            }
        }
        for (int i = 0; i < searches; i++) {
            wanted[i] = Math.min(searched[i].length - 1, froms[i] + (masks[i] == LIST_KEY ? 3 : searched[i].length >> 1));
        }
        for (int i = 0; i < searches; i++) {
            sum += searched[i][wanted[i]];
        }
        int stressedRows = 0, pairedRows = wanted.length - 1;
        for (int i = 0; i < searches; i++) {
            long[] words = searched[i];
            for (int at = Math.max(FIRST, froms[i] - 3), end = Math.min(FIRST + (int) words[COUNT], froms[i] + 7); masks[i] == LEG_KEY && at < end; at++) {
                int isOwn = (account(words[at]) ^ account(keys[i])) - 1 >>> 31, portfolio = isPortfolio[account(keys[i])];
                wanted[stressedRows] = wanted[pairedRows] = Math.min(slot(words[at]), layout.firstScan - 1);
                stressedRows += isOwn & portfolio;
                pairedRows -= isOwn & ~portfolio;
            }
        }
        long[] points = sums.sheet.points, rules = sums.sheet.rules;
        for (int i = 0; i < stressedRows; i++) {
            sum += points[Sheet.POINTS * wanted[i]] + points[Sheet.POINTS * wanted[i] + Sheet.MINIMUMS];
        }
        for (int i = pairedRows + 1; i < wanted.length; i++) {
            sum += rules[Sheet.FIGURES * wanted[i]] + layout.terms[wanted[i]].strike();
        }
        touched += sum;
        expectedCount = 0;
    }

    private int plan(int search, long[] words, int from, int most, long mask, long key) {
        counts[search] = most;
        searched[search] = words;
        froms[search] = from;
        masks[search] = mask;
        keys[search] = key;
        return search + 1;
    }

    long bytes() {
        return java.util.stream.Stream.of(lists, stressed, paired, operations).flatMap(Arrays::stream)
                .mapToLong(words -> words == null || words == EMPTY ? 4 : 8L * words.length + 20).sum();
    }
}
