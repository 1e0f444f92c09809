package org.shortfall.model;

import static org.shortfall.model.Version.V2;
import static org.shortfall.model.Version.V3;

/**
 * Every difference between one {@link Version} and the one before it, other than a new {@link InputKind}. Code asks
 * {@link Version#has(RuleChange)}, so the uses of a constant are all the places where that difference is made.
 */
public enum RuleChange {
    // Names and identity.
    CODED_REASONS(V3, "The state holds a reason as its cause and arguments, and not as a sentence."),

    // Fills and the index of fills.

    // Drop copies.

    // Openings, cut-offs and statements.

    // Prices and marks.

    // Expiry.

    // Corporate actions and adjusted contracts.

    // Strategies.

    // Portfolio margin.

    // Replication and shards.

    // The journal itself.
    STORED_VERSION(V2, "A snapshot says which version is in effect.");

    private final Version since;
    private final String description;

    RuleChange(Version since, String description) {
        this.since = since;
        this.description = description;
    }

    /** The version that brought it. */
    public Version since() {
        return since;
    }

    public String description() {
        return description;
    }
}
