package org.shortfall.cli;

import picocli.CommandLine.Option;

/** The option of the commands that start nodes. */
final class UpgradeOption {
    static final String NAME = "--upgrade";

    @Option(
            names = NAME,
            description =
                    "Open a data folder from before version 7 of the rules. You confirm that every node of the cluster has been"
                            + " stopped and replaced, that the folder is current, and that the steps in docs/upgrading.md are done.")
    private boolean isGiven;

    boolean isGiven() {
        return isGiven;
    }
}
