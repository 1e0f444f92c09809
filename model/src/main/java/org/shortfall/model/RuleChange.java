package org.shortfall.model;

import static org.shortfall.model.Version.V2;
import static org.shortfall.model.Version.V3;

/**
 * Every difference between one {@link Version} and the one before it, other than a new {@link InputKind}. Code asks
 * {@link Version#has(RuleChange)}, so the uses of a constant are all the places where that difference is made.
 */
public enum RuleChange {
    // Names and identity.
    LIMITED_NAMES(V3, "An instrument can have only so many names."),
    RELOAD_KEEPS_MULTIPLIER(
            V3, "A multiplier that a split replaced stands for the present one, whatever the row's strike."),
    CODED_REASONS(V3, "The state holds a reason as its cause and arguments, and not as a sentence."),

    // Fills and the index of fills.
    UNCHECKED_REPEATS_FLAGGED(V3, "A repeat that can't be compared with its original flags its account."),

    // Drop copies.

    // Openings, cut-offs and statements.
    CUT_OFF_COVERS_ACTIONS(
            V3, "An opening or a statement has the splits and dividends up to its cut-off, and no others."),
    UNDATED_OPENINGS(V3, "An input from before the load of an opening with no cut-off flags its account."),
    UNDATED_PRICE_AT_A_SPLIT(V3, "A price with no time of its own is in doubt after a split from before its load."),

    // Prices and marks.
    NO_FLOOR_ON_AN_INDEX(V3, "An option on an index is valued at its mark, even below its intrinsic value."),
    MAX_MOVE_BY_KIND(V3, "The default of max_move depends on the kind, so a stated 0.5 is no longer the default."),
    TWOFOLD_TRADE_PRICES(V3, "A fill, or a future's carried price, is suspect at over twice or under half the mark."),
    OPTION_CEILING(V3, "An option's mark or fill is suspect above the most that the option could pay."),
    REFUSED_CONFIRMATIONS(V3, "A confirmation of an option's mark that no model can use is refused."),
    MANUAL_PRICES_AGE(V3, "A price that is set by hand turns stale after four days."),

    // Expiry.
    CHECKED_DELIVERIES(V3, "A lapse in the money awaits a delivery, and no more is delivered than was held."),

    // Corporate actions and adjusted contracts.
    STATED_ADJUSTMENTS(
            V3, "An option whose terms a corporate action may have changed is doubted until they are stated."),
    RENAMED_BY_SPLITS(V3, "A whole split gives each option with an OSI symbol the symbol of its new strike."),
    STOCK_MERGERS(V3, "A stock can be merged into one that has had splits or dividends."),

    // Strategies.
    COLLARS_EXPIRE_TOGETHER(V3, "The two options of a collar or a conversion have one expiry."),
    MORNING_SETTLEMENT(V3, "An option may state that it settles in the morning, before the others of its day."),

    // Portfolio margin.
    FUNDS_MOVE_WITH_THEIR_CLASS(V3, "A leveraged fund moves at least as far as its class does, times its leverage."),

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
