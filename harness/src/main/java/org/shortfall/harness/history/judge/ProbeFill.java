package org.shortfall.harness.history.judge;

/**
 * One of a probe's fills.
 *
 * @param altered it has the identity of a saved fill and other content, so it must never count
 */
public record ProbeFill(Probe probe, int number, boolean altered) {
    public int bit() {
        return 1 << number;
    }

    @Override
    public String toString() {
        return (altered ? "altered fill " : "fill ") + number + " of " + probe.name();
    }
}
