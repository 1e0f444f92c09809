package org.shortfall.cli;

import picocli.CommandLine.Option;

/** The option of the commands that start nodes. */
final class UpgradeOption {
    static final String NAME = "--upgrade";

    @Option(
            names = NAME,
            description =
                    "Open a data folder that release 0.4.0 or earlier last ran. You confirm that the folder is current, that"
                            + " every FIX venue had logged out, that no reshard was under way, and that the day's statement was booked.")
    private boolean isGiven;

    boolean isGiven() {
        return isGiven;
    }
}
