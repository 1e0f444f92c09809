// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench -Ddesign=pull
package org.shortfall.margin;

import static org.shortfall.margin.Evaluator.*;
import static org.shortfall.margin.Layout.CENT;

import java.util.Arrays;

/**
 * One worker's accounts. Each is a program in one array, run against the epoch's sheet at most once, and only if its answer is
 * wanted or its certificate has run out. A certificate is its `room`: how far its excess is from zero at the worst marks
 * within all bands. Left out: fractions, currencies, house multipliers, doubts, guards against overflow, and changes of terms.
 */
final class PullBook {
    /** False values every account in every epoch. */
    private static final boolean CERTIFICATES = !Boolean.getBoolean("noCertificates");
    private static final int SLICE_WORDS = 30_000;

    /** The header. The sections follow it: lone legs, classes, groups, scans, operations. Legs are in the order of their slots. */
    private static final int CASH = 0, EQUITY = 1, REQUIREMENT = 2, JUMPS = 3, RADIUS = 4, VALUED = 5, JUDGED = 6, FLAGS = 7, ENDS = 8;
    static final int LONE = 0, CLASSES = 1, GROUPS = 2, SCANS = 3, OPERATIONS = 4, HEADER = ENDS + 5;
    private static final long PORTFOLIO = 1, IN_SHORTFALL = 2;

    /** A listed weight is one of these, so that an entry of a list takes four bytes and most fills leave the lists alone. */
    private static final long[] WEIGHTS = new long[160];

    static {
        for (int step = 1; step < WEIGHTS.length; step++) {
            WEIGHTS[step] = Math.max(WEIGHTS[step - 1] + 1, (long) (WEIGHTS[step - 1] * 1.19));
        }
    }

    interface Crossings {
        void crossed(int account);
    }

    private final Layout layout;
    private final Evaluator sums;
    private final Crossings crossings;
    final long[][] programs;
    private final long[] room;
    /** By slot: a count, and then an account and a weight in each entry. They are only appended to. */
    private final int[][] holders;
    private final int[] due;
    private final Compiler compiler;
    private int epoch = -1, nextDrag, dues, nextDue;
    private long touched;

    long sweptAccounts, sweptWords, askedAccounts, askedWords, debits;

    PullBook(Layout layout, int accounts, Crossings crossings) {
        this.layout = layout;
        this.crossings = crossings;
        sums = new Evaluator(layout);
        compiler = new Compiler(layout);
        programs = new long[accounts][];
        room = new long[accounts];
        Arrays.fill(room, Long.MAX_VALUE);
        due = new int[accounts + 1];
        holders = new int[layout.count][];
        Arrays.fill(holders, new int[1]);
    }

    // ---- An epoch

    /** All that an epoch does before fills may go on. The last epoch's slices must have run. */
    void startEpoch(Sheet sheet) {
        sums.sheet = sheet;
        epoch++;
        nextDrag = CERTIFICATES ? 0 : sheet.drags;
        dues = -1;
        nextDue = 0;
    }

    /** About a tenth of a millisecond of the search for crossings. Returns whether that has ended. */
    boolean slice() {
        if (nextDrag < sums.sheet.drags) {
            debit(sums.sheet);
            return false;
        }
        if (dues < 0) {
            dues = 0;
            for (int account = 0; account < room.length; account++) {
                due[dues] = account;
                dues += (int) (room[account] - 1 >>> 63);
            }
        }
        for (long until = sweptWords + SLICE_WORDS; nextDue < dues && sweptWords < until; ) {
            int end = Math.min(dues, nextDue + 16);
            for (int at = nextDue; at < end; at++) {
                touched += programs[due[at]][JUDGED] + programs[due[at]][HEADER];
            }
            for (int at = nextDue; at < end; at++) {
                touchSmall(programs[due[at]]);
            }
            for (; nextDue < end && sweptWords < until; nextDue++) {
                long[] program = programs[due[nextDue]];
                if (program[JUDGED] != epoch) {
                    sweptAccounts++;
                    sweptWords += value(due[nextDue], program);
                }
            }
        }
        return nextDue == dues;
    }

    private void debit(Sheet sheet) {
        long[] room = this.room;
        for (long until = debits + 3 * SLICE_WORDS; nextDrag < sheet.drags && debits < until; ) {
            int end = Math.min(sheet.drags, nextDrag + 32);
            for (int at = nextDrag; at < end; at++) {
                int[] list = holders[sheet.dragged[at]];
                touched += list[0] + list[Math.min(16, list.length - 1)];
            }
            for (; nextDrag < end; nextDrag++) {
                int[] list = holders[sheet.dragged[nextDrag]];
                long distance = sheet.distances[nextDrag];
                for (int at = 1, last = list[0]; at <= last; at++) {
                    room[list[at] >>> 8] -= WEIGHTS[list[at] & 255] * distance;
                }
                debits += list[0];
            }
        }
    }

    /** Runs the whole program, and returns its length. */
    private int value(int account, long[] program) {
        int lone = end(program, LONE), classes = end(program, CLASSES), groups = end(program, GROUPS);
        int scans = end(program, SCANS), operations = end(program, OPERATIONS);
        sums.clear();
        sums.linear(program, HEADER, lone, isPortfolio(program) ? sums.sheet.lone : sums.sheet.rules);
        if (lone < groups) {
            sums.classes(program, lone, classes);
            sums.groups(program, classes, groups);
        }
        sums.scans(program, groups, scans);
        sums.operations(program, scans, operations);
        program[EQUITY] = sums.equity;
        program[REQUIREMENT] = sums.requirement;
        program[JUMPS] = sums.jumps;
        program[VALUED] = epoch;
        if (program[JUDGED] != epoch) {
            program[JUDGED] = epoch;
            if (equityCents(program) < requirementCents(program) != ((program[FLAGS] & IN_SHORTFALL) != 0)) {
                program[FLAGS] ^= IN_SHORTFALL;
                crossings.crossed(account);
            }
        }
        certify(account, program);
        return operations - HEADER;
    }

    private void certify(int account, long[] program) {
        if (CERTIFICATES) {
            long excess = program[CASH] + program[EQUITY] - Math.max(0, program[REQUIREMENT]);
            room[account] = side(program) * excess - program[RADIUS] - program[JUMPS] - 3 * CENT;
        }
    }

    /** The side of zero that was last reported. */
    private static long side(long[] program) {
        return 1 - (program[FLAGS] & IN_SHORTFALL);
    }

    // ---- Answers

    /** Brings the account's totals to this epoch, for the two methods below. */
    long[] current(int account) {
        long[] program = programs[account];
        if (program[VALUED] != epoch) {
            askedAccounts++;
            askedWords += value(account, program);
        }
        return program;
    }

    static long equityCents(long[] program) {
        return Math.floorDiv(program[CASH] + program[EQUITY], CENT);
    }

    static long requirementCents(long[] program) {
        return Math.ceilDiv(Math.max(0, program[REQUIREMENT]), CENT);
    }

    /** The first of two rounds of reading ahead, for a batch. */
    void touch(int account, int instrument) {
        touched += programs[account][VALUED] + programs[account][HEADER] + room[account] + layout.info[Layout.INFO * instrument];
    }

    void touchAgain(int account, int instrument) {
        long[] program = programs[account];
        int slot = Math.min(layout.info[Layout.INFO * instrument], layout.firstScan - 1);
        touched += (isPortfolio(program) ? sums.sheet.lone : sums.sheet.rules)[Sheet.FIGURES * slot] + layout.radii[4 * slot] + layout.head[slot];
        if (program[VALUED] != epoch) {
            touchSmall(program);
        }
    }

    private void touchSmall(long[] program) {
        long sum = 0;
        for (int at = HEADER + 8, end = Math.min(160, end(program, OPERATIONS)); at < end; at += 8) {
            sum += program[at];
        }
        touched += sum;
    }

    // ---- Fills

    /** Edits one net, and moves the totals or the certificate by what that net was worth before and after. */
    void fill(int account, int instrument, long quantity, long price) {
        long[] program = programs[account];
        if (program[JUDGED] != epoch) {
            // The epoch judges the account as it was before this fill.
            if (room[account] <= 0 || nextDrag < sums.sheet.drags) {
                current(account);
            }
            program[JUDGED] = epoch;
        }
        int[] info = layout.info;
        int row = Layout.INFO * instrument, slot = info[row + Layout.SLOT], head = info[row + Layout.HEAD];
        long units = quantity * info[row + Layout.MULTIPLIER];
        boolean isPortfolio = isPortfolio(program), isScan = slot >= layout.firstScan;
        int first = isPortfolio || isScan ? info[row + Layout.NET_FIRST] : head;
        int last = info[row + (isPortfolio || isScan ? Layout.NET_END : Layout.HEAD_END)];
        int section = isScan ? SCANS : !isPortfolio ? LONE : slot >= layout.firstGroup ? GROUPS : last - first > 1 ? CLASSES : LONE;
        int from = find(program, section, first), to = skip(program, section, from, last);
        if (section == CLASSES && from == to) {
            section = LONE;
            from = find(program, LONE, first);
            to = skip(program, LONE, from, last);
        }
        int liquid = info[row + Layout.LIQUID];
        boolean hasOperations = !isScan && (isPortfolio ? slot == head && liquid < Integer.MAX_VALUE : last - first > 1 || liquid < Integer.MAX_VALUE);
        int operationsFrom = hasOperations ? findOperations(program, head) : 0;
        int operationsTo = hasOperations ? skipOperations(program, operationsFrom, head) : 0;
        run(program, section, from, to, operationsFrom, operationsTo);
        long equityBefore = sums.equity, requirementBefore = sums.requirement, jumpsBefore = sums.jumps;

        int at = to - from > 8 ? find(program, from, to, slot) : skip(program, section, from, slot);
        if (at == to || slot(program[at]) != slot) {
            if (section == LONE && isPortfolio && from < to) {
                // A lone leg gets company, and becomes a class.
                long leg = program[from];
                int among = at - from;
                program = resize(account, LONE, from, -1);
                section = CLASSES;
                from = find(program, CLASSES, first);
                program = resize(account, CLASSES, from, 1);
                program[from] = leg;
                to = from + 1;
                at = from + among;
            }
            program = resize(account, section, at, 1);
            program[at] = slot;
            to++;
            operationsFrom += hasOperations ? 1 : 0;
            operationsTo += hasOperations ? 1 : 0;
            if (section != LONE) {
                markEnds(program, Math.max(from, at - 1), Math.min(to, at + 2), to);
            }
        }
        setUnits(account, program, at, units(program[at]) + (isScan ? quantity : units));
        if (hasOperations) {
            int count = isPortfolio ? compiler.compile(program, at, at + 1, liquid, 0) : compiler.compile(program, from, to, liquid, 0);
            if (count != operationsTo - operationsFrom) {
                program = resize(account, OPERATIONS, operationsFrom, count - (operationsTo - operationsFrom));
                operationsTo = operationsFrom + count;
            }
            System.arraycopy(compiler.words, 0, program, operationsFrom, count);
        }
        run(program, section, from, to, operationsFrom, operationsTo);

        program[CASH] -= units * price;
        if (program[VALUED] == epoch) {
            program[EQUITY] += sums.equity - equityBefore;
            program[REQUIREMENT] += sums.requirement - requirementBefore;
            program[JUMPS] += sums.jumps - jumpsBefore;
            certify(account, program);
        } else {
            long change = sums.equity - equityBefore - units * price - (sums.requirement - requirementBefore), radius = 0;
            for (int each = from; each < to; each++) {
                radius += radius(program, program[each]);
            }
            room[account] += side(program) * change - radius - sums.jumps;
        }
    }

    private void run(long[] program, int section, int from, int to, int operationsFrom, int operationsTo) {
        sums.clear();
        switch (section) {
            case LONE -> sums.linear(program, from, to, isPortfolio(program) ? sums.sheet.lone : sums.sheet.rules);
            case CLASSES -> sums.classes(program, from, to);
            case GROUPS -> sums.groups(program, from, to);
            default -> sums.scans(program, from, to);
        }
        if (operationsFrom < operationsTo) {
            sums.operations(program, operationsFrom, operationsTo);
        }
    }

    private void setUnits(int account, long[] program, int at, long units) {
        long old = program[at], leg = units << UNITS_SHIFT | old & (1L << UNITS_SHIFT) - 1;
        if (CERTIFICATES) {
            program[RADIUS] += radius(program, leg) - radius(program, old);
            int step = (int) (leg >> WEIGHT_SHIFT) & 255;
            long weight = weight(program, leg);
            if (weight > WEIGHTS[step]) {
                int higher = stepFor(weight), entry = account << 8 | stepFor(WEIGHTS[higher] - WEIGHTS[step]);
                list(slot(leg), entry);
                if (followsUnderlying(program, leg)) {
                    list(layout.head[slot(leg)], entry);
                }
                leg += (long) (higher - step) << WEIGHT_SHIFT;
            }
        }
        program[at] = leg;
    }

    /** Under portfolio an option feels its underlying only through its own value and vector. */
    private boolean followsUnderlying(long[] program, long leg) {
        return !isPortfolio(program) && slot(leg) < layout.firstScan && layout.head[slot(leg)] != slot(leg);
    }

    /** A short option counts twice under the rules, as a straddle's charge jumps when its greater leg changes. */
    private long weight(long[] program, long leg) {
        return leg < 0 && followsUnderlying(program, leg) ? -2 * units(leg) : Math.abs(units(leg));
    }

    /** The most that the leg can move the excess while marks stay in their bands. */
    private long radius(long[] program, long leg) {
        return Math.abs(units(leg)) * layout.radii[4 * slot(leg) + 2 * (int) (program[FLAGS] & PORTFOLIO) + (int) (leg >>> 63)];
    }

    private static int stepFor(long weight) {
        int found = Arrays.binarySearch(WEIGHTS, weight);
        return found < 0 ? ~found : found;
    }

    private void list(int slot, int entry) {
        int[] list = holders[slot];
        if (list[0] + 1 == list.length) {
            holders[slot] = list = Arrays.copyOf(list, list.length + list.length / 2 + 3);
        }
        list[++list[0]] = entry;
    }

    // ---- Compiling

    /** {@code legs} are units above slots, in the order of the slots. */
    void compile(int account, boolean isPortfolio, long cash, long[] legs) {
        long[] program = new long[HEADER + 4 * legs.length];
        room[account] = 0;
        program[CASH] = cash;
        program[VALUED] = program[JUDGED] = -1;
        program[FLAGS] = isPortfolio ? PORTFOLIO : 0;
        int end = HEADER;
        for (int section = LONE; section < OPERATIONS; section++) {
            int start = end;
            for (int i = 0; i < legs.length; i++) {
                int slot = slot(legs[i]), net = layout.netEnd[slot];
                boolean hasCompany = i > 0 && layout.netEnd[slot(legs[i - 1])] == net || i + 1 < legs.length && slot(legs[i + 1]) < net;
                if (section == (slot >= layout.firstScan ? SCANS : !isPortfolio ? LONE : slot >= layout.firstGroup ? GROUPS : hasCompany ? CLASSES : LONE)) {
                    program[end] = slot;
                    setUnits(account, program, end++, units(legs[i]));
                }
            }
            markEnds(program, start, end, end);
            program[ENDS + section] = end;
        }
        int count = 0;
        for (int from = 0, to = 1; from < legs.length && slot(legs[from]) < layout.firstScan; from = to++) {
            int head = layout.head[slot(legs[from])];
            while (!isPortfolio && to < legs.length && layout.head[slot(legs[to])] == head) {
                to++;
            }
            count = compiler.compile(legs, from, to, layout.liquid[head], count);
        }
        System.arraycopy(compiler.words, 0, program, end, count);
        program[ENDS + OPERATIONS] = end += count;
        programs[account] = Arrays.copyOf(program, end + end / 16 + 2);
    }

    private void markEnds(long[] program, int from, int to, int end) {
        for (int at = from; at < to; at++) {
            int slot = slot(program[at]), next = at + 1 < end ? slot(program[at + 1]) : Integer.MAX_VALUE;
            program[at] = program[at] & ~(ENDS_NET | ENDS_CLASS) | (next >= layout.netEnd[slot] ? ENDS_NET : 0) | (next >= layout.classEnd[slot] ? ENDS_CLASS : 0);
        }
    }

    // ---- The array

    private static boolean isPortfolio(long[] program) {
        return (program[FLAGS] & PORTFOLIO) != 0;
    }

    static int start(long[] program, int section) {
        return section == LONE ? HEADER : end(program, section - 1);
    }

    static int end(long[] program, int section) {
        return (int) program[ENDS + section];
    }

    private static int find(long[] program, int section, int slot) {
        return find(program, start(program, section), end(program, section), slot);
    }

    /** The first leg at or after the slot, without a branch on what it reads. */
    private static int find(long[] program, int from, int to, int slot) {
        for (int count = to - from; count > 0; ) {
            int half = count >> 1;
            from += count - half & slot(program[from + half]) - slot >> 31;
            count = half;
        }
        return from;
    }

    private static int skip(long[] program, int section, int from, int slot) {
        int end = end(program, section);
        if (section == GROUPS) {
            return find(program, from, end, slot);
        }
        while (from < end && slot(program[from]) < slot) {
            from++;
        }
        return from;
    }

    private static int findOperations(long[] program, int head) {
        int from = start(program, OPERATIONS);
        for (int count = end(program, OPERATIONS) - from >> 1; count > 0; ) {
            int half = count >> 1;
            from += 2 * (count - half) & (int) (program[from + 2 * half] >>> 44) - head >> 31;
            count = half;
        }
        return from;
    }

    private static int skipOperations(long[] program, int from, int head) {
        while (from < end(program, OPERATIONS) && program[from] >>> 44 == head) {
            from += 2;
        }
        return from;
    }

    /** Opens so many words at this place, or closes them. */
    private long[] resize(int account, int section, int at, int change) {
        long[] program = programs[account];
        int end = end(program, OPERATIONS), from = at - Math.min(0, change);
        if (end + change > program.length) {
            programs[account] = program = Arrays.copyOf(program, end + change + end / 8 + 2);
        }
        System.arraycopy(program, from, program, from + change, end - from);
        for (int each = section; each <= OPERATIONS; each++) {
            program[ENDS + each] += change;
        }
        return program;
    }

    long bytes() {
        return Arrays.stream(programs).mapToLong(program -> program == null ? 0 : 8L * program.length + 32).sum()
                + Arrays.stream(holders).mapToLong(list -> list.length > 1 ? 4L * list.length + 20 : 4).sum();
    }
}
