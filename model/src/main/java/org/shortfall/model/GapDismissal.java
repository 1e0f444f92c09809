package org.shortfall.model;

/** Ends a {@link SourceGap} for all of its accounts. */
public record GapDismissal(String gap, String operator, String reason) implements Input.ForEveryShard {
    /** The gap that a recovery leaves. */
    public static final String RECOVERY = "recovery";

    public GapDismissal {
        Limits.name("gap", gap);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
    }

    public static boolean endsRecovery(Input input) {
        return input instanceof GapDismissal dismissal && dismissal.gap.equals(RECOVERY);
    }
}
