package org.shortfall.harness.report;

import java.util.Comparator;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.harness.results.FillRoute;
import org.shortfall.harness.results.Gap;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.TrafficShape;
import org.shortfall.harness.workload.TrafficShape.AtSite;

/** A report for a person. */
public final class ReportText {
    private static final int GAPS_SHOWN = 12;

    private final StringJoiner lines = new StringJoiner(System.lineSeparator());

    private ReportText() {}

    public static String of(BenchReport report) {
        ReportText text = new ReportText();
        BookShape book = report.run().book();
        Schedule schedule = report.run().schedule();
        text.line(
                "Scale %s, seed %d, %s day: %,d accounts, %,d positions, %,d instruments. %d s a step, after %d s of warm-up.",
                book.scale() + (book.share() > 1 ? ", one shard's share of " + book.share() : ""),
                book.seed(),
                schedule.day().name().toLowerCase(Locale.ROOT),
                book.accounts(),
                book.positions(),
                book.instruments(),
                schedule.stepLengthS(),
                schedule.warmUpS());
        if (book.untidy()) {
            text.traffic(book, report.traffic());
        }
        if (!book.market().differences().isEmpty()) {
            text.line("Instruments: %s.", String.join(", ", book.market().differences()));
        }
        if (book.market().flat()) {
            text.line("Ticks: flat.");
        }
        if (report.run().route() != FillRoute.NUMBERED) {
            text.lines.add(report.run().route().description());
        }
        report.steps().forEach(text::step);
        text.events(report);
        text.checks(report);
        return text.lines.toString();
    }

    private void traffic(BookShape book, TrafficShape traffic) {
        line(
                "Feeds: %d. Bursts a second: %d. Resends of history: %d. By site, fills: %s; late ticks: %s; lost: %s.",
                book.feeds(),
                traffic.burstsPerS(),
                traffic.resends().size(),
                percents(traffic, "%.0f%%", AtSite::fillShare),
                percents(traffic, "%.2f%%", AtSite::lateTickShare),
                percents(traffic, "%.2f%%", AtSite::lostTickShare));
    }

    private static String percents(TrafficShape traffic, String format, ToDoubleFunction<AtSite> share) {
        return traffic.sites().stream()
                .map(site -> String.format(Locale.ROOT, format, 100 * share.applyAsDouble(site)))
                .collect(Collectors.joining(", "));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void line(String format, Object... arguments) {
        lines.add(String.format(Locale.ROOT, format, arguments));
    }

    private void step(StepFigures step) {
        lines.add("");
        line(
                "%,d fills/s of %,d offered; %,d ticks/s of %,d at each site; %,d reads/s of %,d. %s led.",
                step.fillsPerS(),
                step.offered().fillsPerS(),
                step.ticksPerS(),
                step.offered().ticksPerS(),
                step.readsPerS(),
                step.offered().readsPerS(),
                step.leaderSite() == null ? "No site in these results" : "Site " + step.leaderSite());
        step.sites().forEach(this::site);
        step.nodes().forEach(this::node);
    }

    private void site(String name, SiteFigures site) {
        line("  %-28s %9s %9s %9s %9s %12s", "site " + name + ", ms", "p50", "p99", "p99.9", "max", "count");
        site.waits()
                .forEach((measure, waits) -> line(
                        "    %-26s %9.2f %9.2f %9.2f %9.2f %,12d",
                        measure.replace('_', ' '),
                        waits.p50Ms(),
                        waits.p99Ms(),
                        waits.p999Ms(),
                        waits.maxMs(),
                        waits.count()));
        line(
                "    %,d of %,d answers were stale; %,d accounts crossed zero a second",
                site.staleAnswers(), site.answers(), site.crossingsPerS());
    }

    private void node(String name, NodeFigures node) {
        String sent = node.farBytesPerS().entrySet().stream()
                .map(peer -> String.format(Locale.ROOT, ", %.2f MB/s to %s", peer.getValue() / 1e6, peer.getKey()))
                .collect(Collectors.joining());
        line(
                "  node %s: %.2f cores, %,d to %,d MiB (peak %,d)%s",
                name, node.cores(), node.firstResidentMib(), node.lastResidentMib(), node.peakResidentMib(), sent);
        line(
                "    CPU for a fill %s, for an epoch %s%s; stolen %s; clock %s%s",
                figure("%,d ns", node.fillCpuNs()),
                figure("%.2f ms", node.epochCpuMs()),
                node.crashEpochCpuMs() == null
                        ? ""
                        : figure(" (%.2f ms in the crash's second)", node.crashEpochCpuMs()),
                figure("%.1f%%", node.stolenShare() == null ? null : 100 * node.stolenShare()),
                figure("%+.1f ms", node.clockOffsetMs()),
                node.wasDisturbed() ? "; disturbed" : "");
    }

    private static String figure(String format, @Nullable Number value) {
        return value == null ? "unknown" : String.format(Locale.ROOT, format, value);
    }

    private void events(BenchReport report) {
        lines.add("");
        report.staleByReason().forEach((site, counts) -> {
            if (!counts.isEmpty()) {
                lines.add("Stale answers at site " + site + ", by reason: " + counts);
            }
        });
        if (report.exports() > 0) {
            lines.add("Exports that were stale on arrival: " + report.staleExports() + " of " + report.exports());
        }
        lines.add("Gaps of " + Gap.LEAST_NS / 1_000_000 + " ms or more in acknowledgements: "
                + report.gaps().size() + (report.gaps().size() > GAPS_SHOWN ? ", the longest being" : ""));
        report.gaps().stream()
                .sorted(Comparator.comparingDouble(AckGap::lengthMs).reversed())
                .limit(GAPS_SHOWN)
                .sorted(Comparator.comparingDouble(AckGap::atS))
                .forEach(gap -> line(
                        "  at %.3f s: %.1f ms at site %s, shard %d",
                        gap.atS(), gap.lengthMs(), gap.site(), gap.shard()));
        lines.add("Leader changes: " + report.leaderChanges().size());
        report.leaderChanges()
                .forEach(change -> line("  by %.0f s: %s, term %d", change.seenAtS(), change.leader(), change.term()));
        line(
                "%,d fills acknowledged, %,d repeats answered as duplicates, %,d waits unfinished.",
                report.acknowledgedFills(), report.duplicateAcks(), report.unfinishedWaits());
        lines.add(
                report.disturbed()
                        ? "Disturbed: yes. A node lost over 5% of its CPU to its host, or its clock was over 10 ms out."
                        : "Disturbed: no.");
        if (!report.everyPart()) {
            lines.add("These are not all of the run's load processes, so the rates are short.");
        }
    }

    private void checks(BenchReport report) {
        CheckSummary checks = report.checks();
        if (report.wrong() == null) {
            lines.add("Wrong: not known until the run is checked with `bench report --cluster DIR FILE...`.");
            return;
        }
        line(
                "Wrong: %,d. Checked %,d final answers against the fills sent, %,d samples against recomputation (%,d more were past the node's history), and %,d between sites.",
                report.wrong(),
                checks.finalAnswers(),
                checks.recomputedSamples(),
                checks.samplesPastHistory(),
                checks.equalTagPairs());
        checks.firstWrongs().forEach(what -> lines.add("  " + what));
    }
}
