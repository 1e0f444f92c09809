package org.shortfall.cli.csv;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;

/**
 * A choice that holds for a whole file, such as the decimal mark. The first value that can be read in only one way
 * settles it. If values before that one were read in another way, or refused, the file must be read again. Any
 * thread may use it.
 */
final class Convention<T> {
    private final String name;
    private volatile @Nullable T settled;
    private String evidence = "the option given";
    private @Nullable T assumed;
    private boolean refusedAny;

    Convention(String name, @Nullable T stated) {
        this.name = name;
        this.settled = stated;
    }

    /** Takes note of a value that allows only one choice, and refuses it if the file has shown the other. */
    T require(T choice, String column, String text) {
        return choice.equals(settled) ? choice : settle(choice, column, text);
    }

    private synchronized T settle(T choice, String column, String text) {
        if (settled == null) {
            settled = choice;
            evidence = "'" + text + "' elsewhere in the file";
        } else if (!settled.equals(choice)) {
            throw new InvalidInputException("%s '%s' has another %s than %s".formatted(column, text, name, evidence));
        }
        return choice;
    }

    /** The choice for a value that allows either, or null if there are no grounds for one. */
    @Nullable
    T chooseOr(@Nullable T usual) {
        T known = settled;
        return known != null ? known : assume(usual);
    }

    private synchronized @Nullable T assume(@Nullable T usual) {
        if (usual == null) {
            refusedAny = true;
        } else {
            assumed = usual;
        }
        return usual;
    }

    synchronized boolean wasSettledTooLate() {
        return settled != null && (refusedAny || (assumed != null && !assumed.equals(settled)));
    }
}
