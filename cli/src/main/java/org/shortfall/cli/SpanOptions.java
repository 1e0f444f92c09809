package org.shortfall.cli;

import java.time.ZoneId;
import java.time.ZonedDateTime;
import org.shortfall.model.Moment;
import picocli.CommandLine.Option;

/** Two moments in an account's history. */
final class SpanOptions {
    @Option(names = "--from", required = true, paramLabel = "WHEN", description = "The start: " + AtOption.FORMS)
    private String from;

    @Option(names = "--to", paramLabel = "WHEN", description = "The end. Default: now.")
    private String to = "now";

    Moment from() {
        return Moment.parse("--from", from, ZonedDateTime.now(ZoneId.systemDefault()));
    }

    Moment to() {
        return Moment.parse("--to", to, ZonedDateTime.now(ZoneId.systemDefault()));
    }
}
