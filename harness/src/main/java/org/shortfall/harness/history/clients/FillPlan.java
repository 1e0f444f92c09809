package org.shortfall.harness.history.clients;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.shortfall.harness.history.judge.Probe;
import org.shortfall.harness.history.judge.ProbeBook;
import org.shortfall.harness.history.judge.ProbeFill;

/** Hands out fills, a few accounts at a time so that traders meet on them. Any thread may call it. */
final class FillPlan {
    private static final int OPEN_ACCOUNTS = 8;

    private final List<Probe> probes;
    private final int[] fillsTaken;
    private final List<Integer> open = new ArrayList<>();
    private int opened;
    private ProbeFill latest;

    /** The accounts are shuffled, so that a source's numbers come far out of order. */
    FillPlan(ProbeBook book, SplittableRandom random) {
        probes = new ArrayList<>(book.trading());
        Collections.shuffle(probes, random);
        fillsTaken = new int[probes.size()];
        latest = new ProbeFill(probes.getFirst(), 0, false);
        while (opened < Math.min(OPEN_ACCOUNTS, probes.size())) {
            open.add(opened++);
        }
    }

    /** A fill that nobody has sent, while any are left. */
    synchronized ProbeFill next(SplittableRandom random) {
        int slot = random.nextInt(open.size());
        int account = open.get(slot);
        latest = new ProbeFill(probes.get(account), fillsTaken[account]++ % Probe.FILLS, false);
        if (fillsTaken[account] >= Probe.FILLS && opened < probes.size()) {
            open.set(slot, opened++);
        }
        return latest;
    }

    /** The fill that was handed out last, which is probably still on its way through another site. */
    synchronized ProbeFill latest() {
        return latest;
    }

    /** A fill of an account that was opened at any time since the start. */
    synchronized ProbeFill old(SplittableRandom random) {
        return new ProbeFill(probes.get(random.nextInt(opened)), random.nextInt(Probe.FILLS), false);
    }

    synchronized Probe openAccount(SplittableRandom random) {
        return probes.get(open.get(random.nextInt(open.size())));
    }
}
