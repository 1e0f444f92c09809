package org.shortfall.protocol;

import java.util.List;
import java.util.Locale;
import org.shortfall.model.Limits;

/** The kinds of name that a posting carries. Each is numbered on its own. */
public enum NameSpace {
    ACCOUNT,
    INSTRUMENT,
    BOOK,
    SOURCE;

    public static final List<NameSpace> ALL = List.of(values());

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The space's place in {@link #ALL}, for tables that have a slot for each. */
    @SuppressWarnings("EnumOrdinal")
    public int index() {
        return ordinal();
    }

    public String label() {
        return label;
    }

    /** Returns the name, or refuses it. Only a book's may be empty. */
    public String check(String name) {
        return this == BOOK ? Limits.optionalName(label, name) : Limits.name(label, name);
    }
}
