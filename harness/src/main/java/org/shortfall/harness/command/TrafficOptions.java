package org.shortfall.harness.command;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.Load;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.model.InvalidInputException;
import picocli.CommandLine.Option;

/** The options that choose a run's traffic. */
final class TrafficOptions {
    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "The measured length of each step. Default: ${DEFAULT-VALUE}.")
    private int seconds = 30;

    @Option(
            names = "--warm-up",
            paramLabel = "N",
            description = "Unmeasured seconds first, which climb to the first step's rates. Default: ${DEFAULT-VALUE}.")
    private int warmUpSeconds = 10;

    @Option(
            names = "--fills",
            paramLabel = "RATE",
            split = ",",
            description =
                    "Fills a second at all sites together. A list, such as 400k,1M,2M, makes a step of each. Default: the scale's peak.")
    private List<String> fills = new ArrayList<>();

    @Option(
            names = "--ticks",
            paramLabel = "RATE",
            split = ",",
            description = "The same for ticks a second at each site.")
    private List<String> ticks = new ArrayList<>();

    @Option(
            names = "--reads",
            paramLabel = "RATE",
            split = ",",
            description = "The same for reads a second at all sites together.")
    private List<String> reads = new ArrayList<>();

    @Option(
            names = "--day",
            paramLabel = "DAY",
            description = "peak (the default), auction, crash, runaway, patchy, doubts or terms.")
    private Day day = Day.PEAK;

    @Option(names = "--steady", description = "Space the traffic evenly, with no bursts.")
    private boolean steady;

    @Option(
            names = "--ids",
            paramLabel = "KIND",
            description = "numbered (the default), or text: every fill is an execution with an id of 20 characters.")
    private @Nullable Ids ids;

    @Option(
            names = "--via",
            paramLabel = "HOW",
            description =
                    "java (the default), http or fix. The last two send fills with text ids, and http the ticks too.")
    private Via via = Via.JAVA;

    @Option(
            names = "--realistic",
            description =
                    "With --via fix: acknowledge each order, give each fill a TradeID, and charge three in ten a commission.")
    private boolean realistic;

    @Option(
            names = "--answers",
            paramLabel = "HOW",
            description =
                    "With --via http or fix: polled (the default) reads each account once its fill is saved, and pushed subscribes.")
    private Answers answers = Answers.POLLED;

    private enum Answers {
        POLLED,
        PUSHED
    }

    private enum Via {
        JAVA,
        HTTP,
        FIX
    }

    private enum Ids {
        NUMBERED,
        TEXT
    }

    FillRoute route() {
        if (ids == Ids.NUMBERED && via != Via.JAVA) {
            throw new InvalidInputException("--via http and --via fix send text ids, and don't go with --ids numbered");
        }
        if (realistic && via != Via.FIX) {
            throw new InvalidInputException("--realistic needs --via fix");
        }
        if (answers == Answers.PUSHED) {
            return switch (via) {
                case JAVA -> throw new InvalidInputException("--answers pushed needs --via http or --via fix");
                case HTTP -> FillRoute.PUSHED_HTTP;
                case FIX -> realistic ? FillRoute.PUSHED_REALISTIC_FIX : FillRoute.PUSHED_FIX;
            };
        }
        return switch (via) {
            case JAVA -> ids == Ids.TEXT ? FillRoute.TEXT : FillRoute.NUMBERED;
            case HTTP -> FillRoute.HTTP;
            case FIX -> realistic ? FillRoute.REALISTIC_FIX : FillRoute.FIX;
        };
    }

    Schedule schedule(BookShape book) {
        int steps = Math.max(Math.max(1, fills.size()), Math.max(ticks.size(), reads.size()));
        Load peak = book.peak();
        List<Load> loads = IntStream.range(0, steps)
                .mapToObj(step -> new Load(
                        rate("--fills", fills, step, peak.fillsPerS()),
                        rate("--ticks", ticks, step, peak.ticksPerS()),
                        rate("--reads", reads, step, peak.readsPerS())))
                .toList();
        return new Schedule(book.seed(), day, !steady, warmUpSeconds, seconds, loads);
    }

    private static long rate(String option, List<String> given, int step, long atPeak) {
        if (given.isEmpty()) {
            return atPeak;
        }
        if (given.size() > 1 && step >= given.size()) {
            throw new InvalidInputException(
                    option + " has " + given.size() + " rates; give it one, or one for every step");
        }
        String text = given.get(given.size() == 1 ? 0 : step);
        if (!text.matches("\\d{1,12}(\\.\\d{1,6})?[kM]?")) {
            throw new InvalidInputException(option + " '" + text + "' is not a rate such as 50000, 400k or 1.5M");
        }
        return Math.round(Double.parseDouble(text.replace("k", "e3").replace("M", "e6")));
    }
}
