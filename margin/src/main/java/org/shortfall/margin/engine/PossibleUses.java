package org.shortfall.margin.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.agrona.collections.IntIntConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Reason;

/**
 * For each account, the positions that may use a doubted mark. Each is noted when the doubt is raised or the position changes, and is
 * checked only when an answer has room for it. While very many marks are in doubt, as before a feed starts, a list is cut short after the lowest few.
 * All of an account's positions are searched only if too few of those prove to be in use.
 */
final class PossibleUses {
    // A list starts with the index after its last entry, and the lowest mark that it leaves out.
    private static final int END = 0;
    private static final int CUT_AT = 1;
    private static final int FIRST = 2;
    private static final int FIRST_LENGTH = 6;
    private static final int NOT_CUT = Integer.MAX_VALUE;
    private static final int MOST_MARKS = 3 * Reason.MOST_PER_FLAG;

    /** An entry is a mark, above the instrument of the position, above this bit. An unchecked copy of an entry sorts first. */
    private static final long CHECKED = 1;

    private final Instruments instruments;
    private final BitSet doubted;
    private final Check check;
    private final BooleanSupplier areMany;
    /** The accounts none of whose entries count as checked. */
    private final BitSet unchecked = new BitSet();

    private long[] @Nullable [] lists = {};

    /** Says whether a position really uses a mark. */
    @FunctionalInterface
    interface Check {
        boolean uses(HeldPositions positions, int mark, int held);
    }

    /** @param doubted the marks that are in doubt, which the caller keeps up to date */
    PossibleUses(Instruments instruments, BitSet doubted, Check check, BooleanSupplier areMany) {
        this.areMany = areMany;
        this.instruments = instruments;
        this.doubted = doubted;
        this.check = check;
    }

    void add(int account, int mark, int held) {
        if (account >= lists.length) {
            lists = Arrays.copyOf(lists, account + account / 4 + 1);
        }
        long[] list = lists[account];
        if (list == null || list[END] == list.length) {
            list = list == null ? Arrays.copyOf(new long[] {FIRST, NOT_CUT}, FIRST_LENGTH) : withRoom(list);
            lists[account] = list;
        }
        if (mark < list[CUT_AT]) {
            list[(int) list[END]++] = (long) mark << Integer.SIZE | (long) held << 1;
        }
    }

    /** A doubt that concerned the account has ended. Changes to its positions are not noted until it is raised again. */
    void uncheck(int account) {
        unchecked.set(account);
    }

    private long[] withRoom(long[] list) {
        tidy(list);
        return 4 * list[END] < 3L * list.length ? list : Arrays.copyOf(list, 2 * list.length);
    }

    /** Sorts a list, and drops its repeats, the marks that are no longer in doubt, and any that are too many. */
    private void tidy(long[] list) {
        Arrays.sort(list, FIRST, (int) list[END]);
        int end = FIRST;
        int marksLeft = areMany.getAsBoolean() ? MOST_MARKS : Integer.MAX_VALUE;
        long previous = -1;
        for (int at = FIRST; at < list[END]; at++) {
            long entry = list[at];
            if ((entry | CHECKED) != (previous | CHECKED) && doubted.get(markOf(entry))) {
                if (markOf(entry) != markOf(previous) && --marksLeft < 0) {
                    list[CUT_AT] = markOf(entry);
                    break;
                }
                list[end++] = entry;
                previous = entry;
            }
        }
        list[END] = end;
    }

    /** Fills the array with the lowest doubted marks that the account uses, and returns how many there are. */
    int firstMarks(int account, HeldPositions positions, int[] marks) {
        long[] list = account < lists.length ? lists[account] : null;
        if (list == null) {
            return 0;
        }
        int found = firstMarks(list, unchecked.get(account) ? 0 : CHECKED, positions, marks);
        unchecked.clear(account);
        if (found < marks.length && list[CUT_AT] != NOT_CUT) {
            clear(account);
            forEachUse(positions, (mark, held) -> add(account, mark, held));
            return firstMarks(account, positions, marks);
        }
        if (found == 0) {
            clear(account);
        }
        return found;
    }

    private int firstMarks(long[] list, long trustedBit, HeldPositions positions, int[] marks) {
        tidy(list);
        int found = 0;
        int end = FIRST;
        for (int at = FIRST; at < list[END]; at++) {
            long entry = list[at];
            if (found == marks.length || (found > 0 && marks[found - 1] == markOf(entry))) {
                list[end++] = entry & ~CHECKED;
            } else if ((entry & trustedBit) != 0 || check.uses(positions, markOf(entry), (int) entry >>> 1)) {
                marks[found++] = markOf(entry);
                list[end++] = entry | CHECKED;
            }
        }
        list[END] = end;
        return found;
    }

    /** Searches all the positions, and visits each doubted mark with each position that uses it. */
    void forEachUse(HeldPositions positions, IntIntConsumer visitor) {
        for (int held : positions.instruments()) {
            visitIfUsed(positions, held, held, visitor);
            visitIfUsed(positions, instruments.underlying(held), held, visitor);
        }
    }

    private void visitIfUsed(HeldPositions positions, int mark, int held, IntIntConsumer visitor) {
        if (mark != Terms.NO_UNDERLYING && doubted.get(mark) && check.uses(positions, mark, held)) {
            visitor.accept(mark, held);
        }
    }

    void clear(int account) {
        if (account < lists.length) {
            lists[account] = null;
        }
    }

    private static int markOf(long entry) {
        return (int) (entry >> Integer.SIZE);
    }
}
