package org.shortfall.harness.command;

import org.shortfall.harness.local.LocalCluster;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.MarketShape;
import org.shortfall.model.Limits;
import picocli.CommandLine.Option;

/** The options that choose the benchmark's book. */
final class BookOptions {
    @Option(
            names = "--scale",
            paramLabel = "X",
            description =
                    "The size, from 0.001 to 10. At 1 it is 9 million positions and 400,000 fills a second. Default, to suit this machine: ${DEFAULT-VALUE}.")
    private double scale = LocalCluster.comfortableScale();

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Another seed gives another book and other traffic. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--wide",
            description = "Twenty times the instruments, with no instrument twice in the largest account.")
    private boolean wide;

    @Option(
            names = "--tidy",
            description = "The well-behaved book and traffic of release 0.1, to compare with older commits.")
    private boolean tidy;

    @Option(
            names = "--share",
            paramLabel = "N",
            description =
                    "One shard's share of --scale, as one of N: its accounts and fills, and all of the instruments and ticks.")
    private int share = 1;

    @Option(
            names = "--vectors",
            paramLabel = "WHICH",
            description =
                    "The options whose risk vectors are supplied: stocks (those on stocks; the default) or none. The cluster prices the rest.")
    private Vectors vectors = Vectors.STOCKS;

    @Option(
            names = "--long-chains",
            description = "Put the options on a few underlyings, with hundreds of series each.")
    private boolean longChains;

    @Option(names = "--grouped-stocks", description = "Put every stock in a group, within which gains offset losses.")
    private boolean groupedStocks;

    @Option(names = "--schedules", description = "Put a fifth of the accounts on fifty house schedules.")
    private boolean schedules;

    @Option(
            names = "--flat",
            description = "Give the options nine tenths of the ticks, spread more evenly, so that fewer are conflated.")
    private boolean flat;

    @Option(
            names = "--feeds",
            paramLabel = "KIND",
            description =
                    "lossy (the default): each site gets some ticks late and loses a few. sequenced: no tick is late or lost.")
    private Feeds feeds = Feeds.LOSSY;

    enum Feeds {
        LOSSY,
        SEQUENCED
    }

    enum Vectors {
        STOCKS,
        NONE
    }

    BookShape shape() {
        MarketShape market = new MarketShape(
                vectors == Vectors.NONE, longChains, groupedStocks, schedules, flat, feeds == Feeds.SEQUENCED);
        return new BookShape(
                scale, seed, wide, !tidy, (int) Limits.whole("--share", share, 1, Integer.MAX_VALUE), market);
    }
}
