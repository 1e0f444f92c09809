package org.shortfall.margin.engine;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * For each account, the positions that may use a doubted mark. Each is noted when the doubt is raised or the position changes, and is
 * checked only when an answer has room for it. So no account's other positions are ever searched.
 */
final class PossibleUses {
    /** An entry is a mark, above the instrument of the position, above this bit. An unchecked copy of an entry sorts first. */
    private static final long CHECKED = 1;

    private static final int FIRST_LENGTH = 4;

    private final BitSet doubted;
    /** By account. A list's first long is the index of its last entry. */
    private long[] @Nullable [] lists = {};

    /** Says whether a position really uses a mark. */
    @FunctionalInterface
    interface Check {
        boolean uses(HeldPositions positions, int mark, int held);
    }

    /** @param doubted the marks that are in doubt, which the caller keeps up to date */
    PossibleUses(BitSet doubted) {
        this.doubted = doubted;
    }

    void add(int account, int mark, int held) {
        if (account >= lists.length) {
            lists = Arrays.copyOf(lists, account + account / 4 + 1);
        }
        long[] list = lists[account];
        if (list == null || list[0] == list.length - 1) {
            list = list == null ? new long[FIRST_LENGTH] : withRoom(list);
            lists[account] = list;
        }
        list[(int) ++list[0]] = (long) mark << Integer.SIZE | (long) held << 1;
    }

    private long[] withRoom(long[] list) {
        tidy(list);
        return 2 * list[0] < list.length ? list : Arrays.copyOf(list, 2 * list.length);
    }

    /** Sorts a list, and drops its repeats and the marks that are no longer in doubt. */
    private void tidy(long[] list) {
        int end = 1 + (int) list[0];
        Arrays.sort(list, 1, end);
        int last = 0;
        for (int at = 1; at < end; at++) {
            if ((last == 0 || (list[at] | CHECKED) != (list[last] | CHECKED)) && doubted.get(markOf(list[at]))) {
                list[++last] = list[at];
            }
        }
        list[0] = last;
    }

    /** Fills the array with the lowest doubted marks that the account uses, and returns how many there are. */
    int firstMarks(int account, HeldPositions positions, Check check, int[] marks) {
        long[] list = account < lists.length ? lists[account] : null;
        if (list == null) {
            return 0;
        }
        tidy(list);
        int found = 0;
        int last = 0;
        for (int at = 1; at <= list[0]; at++) {
            long entry = list[at];
            if (found == marks.length || (found > 0 && marks[found - 1] == markOf(entry))) {
                list[++last] = entry;
            } else if ((entry & CHECKED) != 0 || check.uses(positions, markOf(entry), (int) entry >>> 1)) {
                marks[found++] = markOf(entry);
                list[++last] = entry | CHECKED;
            }
        }
        list[0] = last;
        return found;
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
