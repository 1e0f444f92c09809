package org.shortfall.model;

import org.jspecify.annotations.Nullable;

/**
 * Some of a source's reports have not arrived, or were rejected and name no account. They may be for any account, so each is in
 * doubt until a {@link GapDismissal}.
 *
 * @param gap the name by which it is dismissed
 * @param rejected the report, if that is what is missing. Booking it also ends the gap
 */
public record SourceGap(
        String source,
        String gap,
        String cause,

        @Added(since = Version.V8, dispensable = true) @Nullable
        UnbookedReport rejected)
        implements Input.ForEveryShard {
    public SourceGap {
        Limits.name("source", source);
        Limits.name("gap", gap);
        if (rejected != null
                && !(rejected.source().equals(source) && rejected.account().isEmpty())) {
            throw new InvalidInputException("a gap's rejected report must be of its source, and name no account");
        }
    }

    public SourceGap(String source, String gap, String cause) {
        this(source, gap, cause, null);
    }

    /** A rejected report that names no account must reach every shard, so it is sent as a gap. Any other input is returned as it is. */
    public static Input ifNamesNoAccount(Input input) {
        return input instanceof UnbookedReport report && report.account().isEmpty()
                ? new SourceGap(
                        report.source(),
                        nameForRejected(report.source()),
                        report.reason().input() + " names no account: " + report.cause(),
                        report)
                : input;
    }

    /** All of a source's rejected reports that name no account share one gap. */
    public static String nameForRejected(String source) {
        return UnbookedReport.cut("rejected-" + source).strip();
    }
}
