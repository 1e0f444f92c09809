package org.shortfall.cli;

import org.shortfall.client.Consistency;
import picocli.CommandLine.Option;

/** Whether a read may be answered by a site that is cut off. */
final class StaleOption {
    @Option(names = "--stale-ok", description = "If the leader can't be reached, take an answer that is marked stale.")
    private boolean staleOk;

    Consistency consistency() {
        return staleOk ? Consistency.STALE_OK : Consistency.CONFIRMED;
    }
}
