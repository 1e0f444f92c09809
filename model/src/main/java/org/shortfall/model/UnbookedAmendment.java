package org.shortfall.model;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * An {@link UnbookedReport} that is a bust or a correction. It may have the ExecID of its own trade, or of the next
 * day's, so only a bust or correction that can be the same one ends its doubt.
 *
 * @param madeOn the date of the report itself, which is not before its trade's
 * @param content tells it from another report with its ExecID
 */
public record UnbookedAmendment(
        UnbookedReport report, @Nullable LocalDate madeOn, String content) implements Input.ForAccount {
    public UnbookedAmendment {
        content = Reason.storable(content);
    }

    /** Its content begins with its kind. */
    public boolean isBust() {
        return content.startsWith("bust");
    }

    @Override
    public String account() {
        return report.account();
    }
}
