package org.shortfall.cli;

import java.time.ZoneId;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Moment;
import picocli.CommandLine.Option;

/** Asks a question about an earlier moment. */
final class AtOption {
    static final String FORMS =
            "a position, a time such as 14:32 or 2027-03-19T14:32:00-04:00, or 5m for five minutes ago.";

    @Option(names = "--at", paramLabel = "WHEN", description = "As of " + FORMS)
    private @Nullable String text;

    @Nullable
    Moment moment() {
        return text == null ? null : Moment.parse("--at", text, ZonedDateTime.now(ZoneId.systemDefault()));
    }
}
