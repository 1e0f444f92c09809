package org.shortfall.harness.history.judge;

import java.util.Arrays;
import org.shortfall.model.Outcome;

/** What was sent to one probe, and what was said about it. It judges the promise that fills are saved exactly once. */
final class AccountHistory {
    private static final int READINGS_KEPT = 12;
    private static final long UNACKNOWLEDGED = Long.MAX_VALUE;

    private final Probe probe;
    private final Violations findings;
    private final long[] acknowledgedAt = new long[Probe.FILLS];
    private final Series<Reading> readings =
            new Series<>(READINGS_KEPT, (earlier, later) -> later.holds(earlier.fills()));
    private int sent;
    private int calledSaved;
    private boolean alteredSent;
    private long conflictAt = UNACKNOWLEDGED;

    AccountHistory(Probe probe, Violations findings) {
        this.probe = probe;
        this.findings = findings;
        Arrays.fill(acknowledgedAt, UNACKNOWLEDGED);
    }

    int sent() {
        return sent;
    }

    /** The fills that an answer at this position must hold. */
    int acknowledgedBy(long position) {
        int fills = 0;
        for (int fill = 0; fill < Probe.FILLS; fill++) {
            fills |= acknowledgedAt[fill] <= position ? 1 << fill : 0;
        }
        return fills;
    }

    int acknowledged() {
        return acknowledgedBy(UNACKNOWLEDGED - 1);
    }

    void onSent(ProbeFill fill) {
        sent |= fill.bit();
        alteredSent |= fill.altered();
    }

    /** @param owed whether the fill had been acknowledged before this copy was sent */
    void onAcknowledged(ProbeFill fill, Outcome outcome, long position, boolean owed, String where) {
        boolean savedAgain = outcome == Outcome.SAVED && (owed || (calledSaved & fill.bit()) != 0);
        findings.require(
                !savedAgain && isPossible(fill, outcome),
                Promise.SAVED,
                () -> fill + " was answered " + outcome + (savedAgain ? " again" : "") + " at " + position + where);
        calledSaved |= outcome == Outcome.SAVED ? fill.bit() : 0;
        acknowledgedAt[fill.number()] = Math.min(acknowledgedAt[fill.number()], position);
        if (outcome == Outcome.CONFLICT) {
            conflictAt = Math.min(conflictAt, position);
            readings.between(position, Long.MAX_VALUE).values().forEach(reading -> checkFlag(reading, where));
        }
        readings.between(position, Long.MAX_VALUE).values().stream()
                .filter(reading -> !reading.holds(fill.bit()))
                .findFirst()
                .ifPresent(reading -> findings.add(
                        Promise.SAVED,
                        fill + " was acknowledged at " + position + where + ", but is not in " + reading));
    }

    void onReading(Reading reading, String where) {
        long position = reading.tag().position();
        findings.require(
                !reading.surplus() && (reading.fills() & ~sent) == 0,
                Promise.SAVED,
                () -> probe.name() + " counts a fill twice, or one that was never sent: " + reading + where);
        int owed = acknowledgedBy(position);
        findings.require(
                reading.holds(owed),
                Promise.SAVED,
                () -> probe.name() + " has lost some of fills " + Integer.toBinaryString(owed) + ": " + reading
                        + where);
        checkFlag(reading, where);
        if (readings.has(position)) {
            findings.count("answers compared with another of the same tag");
        }
        readings.add(position, reading)
                .ifPresent(other -> findings.add(
                        Promise.EXACT, probe.name() + " was both " + other.getValue() + " and " + reading + where));
    }

    /** A conflict flags its account from its position on, and nothing else that a probe is sent does. */
    private void checkFlag(Reading reading, String where) {
        findings.require(
                reading.incomplete() ? alteredSent : reading.tag().position() < conflictAt,
                Promise.HONEST,
                () -> probe.name()
                        + (reading.incomplete() ? " is flagged for nothing: " : " hides a conflict: ")
                        + reading
                        + where);
    }

    private static boolean isPossible(ProbeFill fill, Outcome outcome) {
        if (!fill.altered()) {
            return outcome == Outcome.SAVED || outcome == Outcome.DUPLICATE;
        }
        return outcome == Outcome.CONFLICT;
    }
}
