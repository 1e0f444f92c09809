package org.shortfall.model;

/**
 * Lets inputs and ticks name an instrument in another way, such as by a feed's spelling or an ISIN.
 *
 * @param effectiveNs needed only if the name is taken from another instrument, which keeps it for all that is dated
 *     earlier. Otherwise it may be zero
 */
public record Alias(String instrument, String alias, @Added long effectiveNs) implements Input.ForEveryShard {
    public Alias {
        requireOther("alias", alias, instrument);
        Limits.whole("effective", effectiveNs, 0, Long.MAX_VALUE - 1);
    }

    public Alias(String instrument, String alias) {
        this(instrument, alias, 0);
    }

    static void requireOther(String what, String name, String instrument) {
        if (Limits.name(what, name).equals(Limits.name("instrument", instrument))) {
            throw new InvalidInputException(what + " " + name + " is the instrument's own name");
        }
    }
}
