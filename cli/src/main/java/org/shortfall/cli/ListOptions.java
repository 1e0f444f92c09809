package org.shortfall.cli;

import org.jspecify.annotations.Nullable;
import org.shortfall.client.ShortfallPage;
import picocli.CommandLine.Option;

/** How much of a list of accounts to print, and in which form. */
final class ListOptions {
    private static final int FOR_A_PERSON = 20;

    @Option(names = "--limit", paramLabel = "N", description = "How many to show. Default: 20, or with --json all.")
    private @Nullable Integer limit;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    int limit() {
        return limit != null ? limit : json ? ShortfallPage.MAX_OFFSET_OR_LIMIT : FOR_A_PERSON;
    }

    boolean isJson() {
        return json;
    }
}
