package org.shortfall.harness.drive;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Ack;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.Meter;
import org.shortfall.harness.results.Sample;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.DoubtsDay;
import org.shortfall.harness.workload.PatchyDay;
import org.shortfall.harness.workload.Probes;
import org.shortfall.harness.workload.SilentOptions;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Timing;

/** The checks that every reply gets as it comes, and the samples that are recomputed later. For one thread at a time. */
final class AnswerCheck {
    private static final int SAMPLES = 1_000;

    /** Allows for the load hosts' own clocks and pauses. */
    private static final long LEEWAY_NS = 50_000_000;

    private final Stage stage;
    private final PatchyDay patchy;
    private final SilentOptions crash;
    private final Predicate<Reason> isExpected;
    private final boolean hasSessions;
    private final Meter meter;
    private final long samplePeriodNs;
    private long nextSampleNs;

    AnswerCheck(Stage stage) {
        this.stage = stage;
        patchy = new PatchyDay(stage.workload(), stage.schedule());
        crash = new SilentOptions(stage.workload(), stage.schedule());
        Day day = stage.schedule().day();
        isExpected = switch (day) {
            case DOUBTS -> new DoubtsDay(stage.workload())::explains;
            case TERMS -> stage.terms()::explains;
            default -> crash::explains;
        };
        hasSessions = stage.run().route().isFix();
        meter = Meter.of(stage.schedule());
        samplePeriodNs = stage.schedule().endNs() / SAMPLES;
    }

    Meter meter() {
        return meter;
    }

    void acknowledged(Ack ack, long nowNs) {
        if (ack.outcome() == Outcome.DUPLICATE) {
            meter.count(Count.DUPLICATES, nowNs);
        } else if (ack.outcome() != Outcome.SAVED) {
            meter.wrongs().add("an input was answered " + ack.outcome() + " " + ack.reason());
        }
    }

    void failed(Throwable failure) {
        meter.wrongs().add("a call at site " + stage.part().site() + " failed: " + failure.getMessage());
    }

    /** Counts an answer that is not the repeat of a stale one. */
    void countFirst(@Nullable Answer answer, long nowNs) {
        meter.count(Count.ANSWERS, nowNs);
        if (answer != null && answer.stale()) {
            meter.countStale(answer.staleReasons().getFirst().cause(), nowNs);
        } else if (answer != null && awaitsASession(answer.margin())) {
            meter.countStale(Reason.Cause.REJECTED_REPORT, nowNs);
        }
    }

    /** Returns whether the answer is a sound one for the account, but stale. */
    boolean checkAndTellIfStale(int account, @Nullable Answer answer, long nowNs) {
        String name = stage.workload().accounts().name(account);
        if (answer == null || !answer.account().equals(name) || isWronglyFlagged(answer)) {
            meter.wrongs().add("the answer for " + name + " was " + answer);
            return false;
        }
        if (!answer.stale() && patchy.isUnderWay(nowNs) && lacksAnOldStep(account, answer, nowNs)) {
            meter.wrongs()
                    .add("at " + nowNs / 1_000_000 + " ms, site " + stage.part().site()
                            + " called an answer fresh that lacked an old tick: " + answer);
        }
        if (!answer.stale() && nowNs >= nextSampleNs) {
            meter.samples().add(Sample.of(answer));
            nextSampleNs = nowNs + samplePeriodNs;
        }
        return answer.stale() || awaitsASession(answer.margin());
    }

    /** A doubt on a fill lasts, so it is left to the final check, which knows whether the ticks were late. */
    private boolean isWronglyFlagged(Answer answer) {
        Margin margin = answer.margin();
        List<Reason> reasons = margin.reasons();
        for (int i = 0; i < reasons.size(); i++) {
            Reason reason = reasons.get(i);
            if (!isExpected.test(reason)
                    && !isOfASession(reason)
                    && !(answer.stale() && crash.awaitsATick(reason))
                    && !crash.isOfFillAheadOfTicks(reason)) {
                return true;
            }
        }
        return margin.incomplete() && reasons.isEmpty();
    }

    /**
     * A FIX session that is silent or has a gap flags its accounts until it has caught up. Such an answer is treated as a stale
     * one. A report that was really rejected is wrong where its session hears of it, and in the final check.
     */
    private boolean awaitsASession(Margin margin) {
        return hasSessions && margin.incomplete() && margin.reasons().stream().anyMatch(this::isOfASession);
    }

    private boolean isOfASession(Reason reason) {
        return hasSessions && reason.cause() == Reason.Cause.REJECTED_REPORT;
    }

    /** A probe's shortfall tells which step of its stock an answer has, whichever site that tick reached. */
    private boolean lacksAnOldStep(int account, Answer answer, long nowNs) {
        Probes probes = stage.workload().probes();
        int probe = probes.probeOf(account);
        return probe >= 0
                && probes.isStill(probe, nowNs - Timing.FRESH_NS - LEEWAY_NS, nowNs + LEEWAY_NS)
                && probes.isDown(probe, nowNs) != answer.margin().inShortfall();
    }
}
