package org.shortfall.harness.report;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.NodeReading;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.workload.Load;

/**
 * One step of a run. Its single waits are those of the clients at the site that led for most of the step.
 *
 * @param leaderSite null, as are those waits, if the results are only from sites that did not lead
 * @param ticksPerS at the site that was given the fewest
 * @param farLinkBytesPerS all that crossed the far links either way: fills, prices and heartbeats
 */
public record StepFigures(
        Load offered,
        long fillsPerS,
        long ticksPerS,
        long readsPerS,
        @Nullable String leaderSite,
        @Nullable Double fillToAnswerP99Ms,
        @Nullable Double tickToBreachP99Ms,
        @Nullable Double floorP99Ms,
        double staleShare,
        long farLinkBytesPerS,
        Map<String, SiteFigures> sites,
        Map<String, NodeFigures> nodes) {

    static StepFigures of(Results results, int step) {
        Map<String, SiteFigures> sites = new TreeMap<>();
        results.sites().forEach((site, meter) -> sites.put(site, SiteFigures.of(meter, step)));
        RunSpan window = RunSpan.ofStep(results.run().schedule(), step);
        List<NodeReading> readings =
                results.readings().stream().filter(window::holds).toList();
        Map<String, NodeFigures> nodes = new TreeMap<>();
        readings.stream()
                .collect(Collectors.groupingBy(NodeReading::node))
                .forEach((node, own) -> nodes.put(
                        node,
                        NodeFigures.of(
                                own,
                                results.run().schedule(),
                                results.clockOffsetsNs().get(node))));
        String leaderSite = leaderAmong(sites.keySet(), readings);
        SiteFigures leading = leaderSite == null ? null : sites.get(leaderSite);
        return new StepFigures(
                results.run().schedule().steps().get(step),
                sum(sites, SiteFigures::fillsPerS),
                sites.values().stream().mapToLong(SiteFigures::ticksPerS).min().orElseThrow(),
                sum(sites, SiteFigures::readsPerS),
                leaderSite,
                leading == null ? null : leading.p99Ms(Measure.FILL_TO_ANSWER),
                leading == null ? null : leading.p99Ms(Measure.TICK_TO_BREACH),
                leading == null ? null : leading.p99Ms(Measure.FLOOR),
                (double) sum(sites, SiteFigures::staleAnswers) / Math.max(1, sum(sites, SiteFigures::answers)),
                sum(nodes, node -> sum(node.farBytesPerS(), Long::longValue)),
                sites,
                nodes);
    }

    /** A load process reads only its own site's nodes. Whenever none of those that were read led, some other site did. */
    private static @Nullable String leaderAmong(Set<String> sites, List<NodeReading> readings) {
        String most = Collections.max(sites, Comparator.comparingLong(site -> timesLeading(site, readings)));
        long timesRead =
                readings.stream().filter(reading -> reading.site().equals(most)).count();
        long ledElsewhere =
                timesRead - readings.stream().filter(NodeReading::leader).count();
        return timesLeading(most, readings) >= Math.max(1, ledElsewhere) ? most : null;
    }

    private static long timesLeading(String site, List<NodeReading> readings) {
        return readings.stream()
                .filter(reading -> reading.leader() && reading.site().equals(site))
                .count();
    }

    private static <T> long sum(Map<String, T> byName, ToLongFunction<T> figure) {
        return byName.values().stream().mapToLong(figure).sum();
    }
}
