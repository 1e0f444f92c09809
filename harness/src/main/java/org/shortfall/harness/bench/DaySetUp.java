package org.shortfall.harness.bench;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.results.TrafficShare;
import org.shortfall.harness.verify.RunLog;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.DoubtsDay;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.TermsDay;
import org.shortfall.harness.workload.Workload;
import org.shortfall.model.Clock;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Times;

/** Readies a loaded cluster for a run's kind of day, whatever kind came before. */
final class DaySetUp {
    private DaySetUp() {}

    /**
     * Every load process calls this before its run, and only the one that leads sends anything.
     *
     * @param startMs the run's start, or any later time if no other process can have noted the run yet
     */
    static void prepare(
            ClusterFolder folder,
            Workload workload,
            Schedule schedule,
            long startMs,
            TrafficShare part,
            long offsetNs) {
        Day before = new RunLog(folder)
                .latestBefore(startMs)
                .map(run -> run.schedule().day())
                .orElse(Day.PEAK);
        if (before == Day.TERMS) {
            throw new InvalidInputException("--day terms has changed this cluster's book for good: load a new cluster");
        }
        long nowNs = Clock.SYSTEM.wallNs() + offsetNs;
        List<Input> inputs = new ArrayList<>();
        if (before == Day.DOUBTS) {
            inputs.addAll(new DoubtsDay(workload).ending(nowNs));
        }
        if (schedule.day() == Day.DOUBTS) {
            inputs.addAll(new DoubtsDay(workload).misprints(nowNs));
        }
        LocalDate today = LocalDate.ofInstant(Times.toInstant(nowNs), ZoneOffset.UTC);
        inputs.addAll(TermsDay.of(workload, schedule).expiryDates(today, nowNs));
        if (!inputs.isEmpty() && part.leads(folder.config())) {
            try (ShortfallClient client =
                    ShortfallClient.open(ClientOptions.of(folder, part.site(), folder.adminToken()))) {
                BookLoader.send(client, inputs.stream());
                if (schedule.day() == Day.DOUBTS) {
                    BookLoader.send(client, new DoubtsDay(workload).opening(Clock.SYSTEM.wallNs() + offsetNs).stream());
                }
            }
        }
    }
}
