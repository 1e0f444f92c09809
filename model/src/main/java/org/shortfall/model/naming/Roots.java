package org.shortfall.model.naming;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;

/** A bust or correction may name a contract by its root or underlying alone. */
public final class Roots {
    private Roots() {}

    /**
     * Whether {@code name} stands for the contract that was traded.
     *
     * @param terms those of {@code traded}, or null if it is not defined. It is then a contract only if its name shows that, or
     *     begins with a word that is no instrument itself
     */
    public static boolean isRootOf(String name, boolean isDefined, String traded, @Nullable Instrument terms) {
        if (name.isEmpty() || name.equals(traded) || (terms != null && !Description.CONTRACTS.contains(terms.kind()))) {
            return false;
        }
        boolean isFirstWord = traded.startsWith(name) && !Character.isLetterOrDigit(traded.charAt(name.length()));
        String underlying = terms == null ? null : terms.underlying();
        return Symbols.rootOf(traded).equals(name)
                || (isFirstWord && (terms != null || !isDefined))
                || (underlying != null
                        && (underlying.equals(name)
                                || Symbols.rootOf(underlying).equals(name)));
    }
}
