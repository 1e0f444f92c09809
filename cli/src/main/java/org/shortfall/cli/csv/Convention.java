package org.shortfall.cli.csv;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;

/**
 * A choice that holds for a whole file, such as the decimal mark. The first value that can be read in only one way
 * settles it. If values before that one were read in another way, or refused, the file must be read again.
 */
final class Convention<T> {
    private final String name;
    private @Nullable T settled;
    private String evidence = "the option given";
    private @Nullable T assumed;
    private boolean refusedAny;

    Convention(String name, @Nullable T stated) {
        this.name = name;
        this.settled = stated;
    }

    /** Takes note of a value that allows only one choice, and refuses it if the file has shown the other. */
    T require(T choice, String column, String text) {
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
        if (settled != null) {
            return settled;
        }
        if (usual == null) {
            refusedAny = true;
        } else {
            assumed = usual;
        }
        return usual;
    }

    boolean wasSettledTooLate() {
        return settled != null && (refusedAny || (assumed != null && !assumed.equals(settled)));
    }
}
