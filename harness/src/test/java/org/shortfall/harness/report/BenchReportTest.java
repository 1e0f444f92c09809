package org.shortfall.harness.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.FinalCheck;
import org.shortfall.harness.results.Gap;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.results.NodeReading;
import org.shortfall.harness.results.ResultFiles;
import org.shortfall.harness.results.Results;
import org.shortfall.harness.results.Run;
import org.shortfall.harness.results.Sample;
import org.shortfall.harness.results.TrafficShare;
import org.shortfall.harness.results.Wrongs;
import org.shortfall.harness.workload.BookShape;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

class BenchReportTest {
    private static final long MS = 1_000_000;
    private static final BookShape SHAPE = new BookShape(0.001, 1, false);
    private static final Schedule SCHEDULE = new Schedule(1, Day.PEAK, true, 1, 2, List.of(SHAPE.peak()));
    private static final Run RUN = new Run(SHAPE, SCHEDULE, 1_000);
    private static final FinalCheck CLEAN = new FinalCheck(360, 10, 0, new Wrongs());

    /** A fill every 10 ms, each answered after {@code waitMs}, except that those in the warm-up take ten times as long. */
    private static Results part(String site, String part, long waitMs, long leadingTerm, String equity) {
        Meter meter = Meter.of(SCHEDULE);
        for (long atNs = 0; atNs < SCHEDULE.endNs(); atNs += 10 * MS) {
            meter.time(Measure.FILL_TO_ANSWER, atNs, atNs + waitMs * MS * (SCHEDULE.stepAt(atNs) < 0 ? 10 : 1));
            meter.count(Count.FILLS, atNs);
        }
        meter.gaps().add(new Gap(1, 1_500 * MS, (1_600 + waitMs) * MS));
        meter.samples()
                .add(new Sample(
                        "ACC1", new Tag(1, 7, 2), new Margin(new BigDecimal(equity), BigDecimal.TEN, false, false)));
        NodeReading reading = new NodeReading(
                2_000 * MS + leadingTerm,
                site + "1",
                site,
                1,
                leadingTerm > 0,
                leadingTerm,
                true,
                0,
                0,
                0,
                Map.of(),
                Map.of());
        return Results.of(RUN, TrafficShare.parse(site, part), meter, List.of(reading), Map.of());
    }

    private static List<Results> everyPart(String equityAtC) {
        return List.of(
                part("a", "1/1", 9, 0, "5.00"),
                part("b", "1/2", 3, 4, "5.00"),
                part("b", "2/2", 5, 0, "5.00"),
                part("c", "1/1", 40, 0, equityAtC));
    }

    @Test
    void mergesFilesAndReportsTheLeadersSiteWithoutTheWarmUp(@TempDir Path folder) {
        List<Results> read = new ArrayList<>();
        for (Results part : everyPart("5.00")) {
            ResultFiles.write(folder.resolve("part.json"), part.with(CLEAN));
            read.add(ResultFiles.read(folder.resolve("part.json"), Results.class));
        }
        BenchReport report = BenchReport.of(Results.merge(read));

        assertThat(report.firstStep().leaderSite()).isEqualTo("b");
        assertThat(report.firstStep().fillToAnswerP99Ms()).isCloseTo(5, withinPercentage(1));
        assertThat(report.firstStep().fillsPerS()).isEqualTo(400);
        assertThat(report.gaps())
                .containsExactly(
                        new AckGap("a", 1, 1.5, 109), new AckGap("b", 1, 1.5, 105), new AckGap("c", 1, 1.5, 140));
        assertThat(report.everyPart()).isTrue();
        assertThat(report.wrong()).isZero();
        assertThat(ResultFiles.text(report))
                .contains(
                        "\"fills_per_s\":400",
                        "\"ticks_per_s\"",
                        "\"fill_to_answer_p99_ms\"",
                        "\"tick_to_breach_p99_ms\"",
                        "\"stale_share\"",
                        "\"wrong\":0");
    }

    @Test
    void aLoneLoadProcessSaysThatItsSiteLedOnlyIfItDid() {
        BenchReport follower = BenchReport.of(part("c", "1/1", 40, 0, "5.00"));
        assertThat(follower.firstStep().leaderSite()).isNull();
        assertThat(follower.firstStep().fillToAnswerP99Ms()).isNull();
        assertThat(ReportText.of(follower)).contains("No site in these results led.");
        assertThat(ReportText.of(BenchReport.of(part("b", "1/1", 3, 4, "5.00"))))
                .contains("Site b led.");
    }

    /** A second of 1,000 fills and 10 epochs on eight cores. */
    private static BenchReport ofOneNode(long stolenMs, long clockOffsetMs) {
        List<NodeReading> readings = LongStream.of(1, 2)
                .mapToObj(second -> new NodeReading(
                        second * 1_000 * MS,
                        "a1",
                        "a",
                        1,
                        true,
                        1,
                        true,
                        second * 1_010,
                        second * 10,
                        0,
                        Map.of(),
                        Map.of(
                                "ledger_cpu_ns",
                                second * 52 * MS,
                                "epoch_cpu_ns",
                                second * 50 * MS,
                                "host_cpu_ms",
                                second * 8_000,
                                "host_stolen_ms",
                                second * stolenMs)))
                .toList();
        return BenchReport.of(Results.of(
                RUN, new TrafficShare("a", 1, 1), Meter.of(SCHEDULE), readings, Map.of("a1", clockOffsetMs * MS)));
    }

    @Test
    void givesEachNodesCostsAndWhatItsMachineDidToIt() {
        assertThat(ResultFiles.text(ofOneNode(400, -10)))
                .contains(
                        "\"disturbed\":false",
                        "\"stolen_share\":0.05",
                        "\"clock_offset_ms\":-10.0",
                        "\"fill_cpu_ns\":2000",
                        "\"epoch_cpu_ms\":5.0");
        assertThat(ofOneNode(410, 0).disturbed()).isTrue();
        assertThat(ReportText.of(ofOneNode(0, -11))).contains("clock -11.0 ms; disturbed", "Disturbed: yes");
    }

    /** Four seconds of ten epochs. They take 5 ms each, and 45 ms in the third second, which is that of the day's event. */
    private static BenchReport ofCostlyThirdSecond(Day day) {
        Schedule schedule = new Schedule(1, day, true, 0, 4, List.of(SHAPE.peak()));
        List<NodeReading> readings = LongStream.rangeClosed(0, 4)
                .mapToObj(second -> new NodeReading(
                        (second * 1_000 + 1) * MS,
                        "a1",
                        "a",
                        1,
                        true,
                        1,
                        true,
                        second * 10,
                        second * 10,
                        0,
                        Map.of(),
                        Map.of("epoch_cpu_ns", (second * 50 + (second >= 3 ? 400 : 0)) * MS)))
                .toList();
        return BenchReport.of(Results.of(
                new Run(SHAPE, schedule, 1_000), new TrafficShare("a", 1, 1), Meter.of(schedule), readings, Map.of()));
    }

    @Test
    void givesAnEpochsCostInTheCrashsOwnSecondBesideTheMean() {
        BenchReport crash = ofCostlyThirdSecond(Day.CRASH);
        assertThat(ResultFiles.text(crash)).contains("\"epoch_cpu_ms\":15.0", "\"crash_epoch_cpu_ms\":45.0");
        assertThat(ReportText.of(crash)).contains("for an epoch 15.00 ms (45.00 ms in the crash's second);");

        BenchReport calm = ofCostlyThirdSecond(Day.PEAK);
        assertThat(ResultFiles.text(calm)).contains("\"crash_epoch_cpu_ms\":null");
        assertThat(ReportText.of(calm)).contains("for an epoch 15.00 ms;");
    }

    @Test
    void sitesThatDifferAtOneTagAreWrong() {
        BenchReport report = BenchReport.of(Results.merge(everyPart("5.01")).with(CLEAN));
        assertThat(report.wrong()).isOne();
        assertThat(ReportText.of(report)).contains("Wrong: 1.", "5.01");
    }

    @Test
    void anUncheckedRunIsNotCalledRight() {
        assertThat(BenchReport.of(Results.merge(everyPart("5.00"))).wrong()).isNull();
    }

    @Test
    void saysThatAPartIsMissing() {
        List<Results> parts = new ArrayList<>(everyPart("5.00"));
        parts.remove(2);
        assertThat(BenchReport.of(Results.merge(parts)).everyPart()).isFalse();
    }

    @Test
    void refusesAPartTwiceAndPartsOfAnotherRun() {
        Results part = part("a", "1/1", 9, 0, "5.00");
        Results other = Results.of(
                new Run(SHAPE, SCHEDULE, 2_000), new TrafficShare("b", 1, 1), Meter.of(SCHEDULE), List.of(), Map.of());
        assertThatThrownBy(() -> Results.merge(List.of(part, part))).hasMessageContaining("twice");
        assertThatThrownBy(() -> Results.merge(List.of(part, other))).hasMessageContaining("different runs");
    }
}
