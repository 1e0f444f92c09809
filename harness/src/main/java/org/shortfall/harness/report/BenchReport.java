package org.shortfall.harness.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.FinalCheck;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.results.Wrongs;
import org.shortfall.harness.verify.EqualTags;
import org.shortfall.harness.workload.TrafficShape;

/**
 * A run's figures. Those of its first step also stand at the top level.
 *
 * @param wrong null if nothing was found wrong but the run has not been checked against the cluster
 * @param disturbed in some step a node lost over 5% of its CPU to its host, or its clock was over 10 ms out
 * @param everyPart false if the results of some load process are missing, which leaves the rates short
 * @param unfinishedWaits waits that no fresh answer or event had ended when the run did
 * @param staleExports those with any stale answer. An export is one list at one tag, so its rows are in no other count
 * @param staleByReason at each site, the stale first answers of all steps by their first reason
 */
public record BenchReport(
        @JsonUnwrapped StepFigures firstStep,
        @Nullable Long wrong,
        boolean disturbed,
        CheckSummary checks,
        Run run,
        TrafficShape traffic,
        boolean everyPart,
        long acknowledgedFills,
        long duplicateAcks,
        long unfinishedWaits,
        long exports,
        long staleExports,
        Map<String, Map<String, Long>> staleByReason,
        List<AckGap> gaps,
        List<LeaderChange> leaderChanges,
        List<StepFigures> steps,
        Map<String, Plot> timeline) {

    public static BenchReport of(Results results) {
        List<StepFigures> steps = IntStream.range(
                        0, results.run().schedule().steps().size())
                .mapToObj(step -> StepFigures.of(results, step))
                .toList();
        List<AckGap> gaps = AckGap.of(results);
        Map<String, Plot> timeline = new TreeMap<>();
        results.sites().forEach((site, meter) -> timeline.put(site, Plot.of(meter, gaps)));

        Map<String, Map<String, Long>> staleByReason = new TreeMap<>();
        results.sites().forEach((site, meter) -> {
            Map<String, Long> counts = new TreeMap<>();
            meter.staleByReason().forEach((reason, count) -> counts.put(reason.label(), count));
            staleByReason.put(site, counts);
        });

        FinalCheck verdict = Objects.requireNonNullElse(results.verdict(), new FinalCheck(0, 0, 0, new Wrongs()));
        EqualTags equalTags = EqualTags.among(results);
        Wrongs wrongs = new Wrongs();
        results.sites().values().forEach(meter -> wrongs.addAll(meter.wrongs()));
        wrongs.addAll(equalTags.wrongs());
        wrongs.addAll(verdict.wrongs());
        return new BenchReport(
                steps.getFirst(),
                results.verdict() == null && wrongs.count() == 0 ? null : wrongs.count(),
                steps.stream().flatMap(step -> step.nodes().values().stream()).anyMatch(NodeFigures::wasDisturbed),
                new CheckSummary(
                        verdict.finalAnswers(),
                        verdict.recomputedSamples(),
                        verdict.samplesPastHistory(),
                        equalTags.compared(),
                        wrongs.examples()),
                results.run(),
                TrafficShape.of(results.run().book(), results.run().schedule()),
                results.hasEveryPart(),
                total(results, Count.FILLS),
                total(results, Count.DUPLICATES),
                total(results, Count.UNFINISHED),
                total(results, Count.EXPORTS),
                total(results, Count.STALE_EXPORTS),
                staleByReason,
                gaps,
                LeaderChange.of(results),
                steps,
                timeline);
    }

    public boolean foundWrongs() {
        return wrong != null && wrong > 0;
    }

    private static long total(Results results, Count count) {
        return results.sites().values().stream()
                .mapToLong(meter -> meter.timeline().total(count))
                .sum();
    }
}
