package org.shortfall.cli;

import org.shortfall.model.Limits;
import picocli.CommandLine.Option;

/** Who gives an operator's command, and why. */
final class Signature {
    @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Why, for the record.")
    private String reason;

    @Option(
            names = "--operator",
            paramLabel = "WHO",
            defaultValue = "${sys:user.name}",
            description = "Who, for the record. Default: your user name.")
    private String operator;

    String operator() {
        return Limits.name("--operator", operator);
    }

    String reason() {
        return Limits.name("--reason", reason);
    }
}
