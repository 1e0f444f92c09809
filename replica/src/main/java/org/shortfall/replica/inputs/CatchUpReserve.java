package org.shortfall.replica.inputs;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.shortfall.model.Timing;

/**
 * Halves the rate of inputs while the shard is in a lasting overload and a member that has just returned is catching up. A member is
 * about as fast as its leader, so it would otherwise never catch up, and the shard would have no replica to spare for as long as the
 * overload lasted. A shard that keeps up with its inputs is never slowed. journal/catching-up.md has the measurements.
 */
public final class CatchUpReserve {
    /** Longer than an auction's burst. */
    private static final long SAMPLE_NS = TimeUnit.SECONDS.toNanos(2);

    /** A member that has not made up a tenth of what it lacks in this long is too slow for its shard, which then stops waiting for it. */
    private static final long LONGEST_NS = TimeUnit.SECONDS.toNanos(60);

    /** Members report twice a second, so one that has been silent for this long is away. */
    private static final long AWAY_NS = TimeUnit.SECONDS.toNanos(2);

    private static final class Member {
        long gainedAtNs;
        long entriesBehindThen = Long.MAX_VALUE;
        long heardAtNs;
        long keptUpAtNs;

        Member(long nowNs) {
            gainedAtNs = nowNs;
            heardAtNs = nowNs;
            keptUpAtNs = nowNs - Timing.LEFT_BEHIND_NS;
        }

        boolean isCatchingUp(long nowNs) {
            return nowNs - gainedAtNs < LONGEST_NS
                    && nowNs - heardAtNs < AWAY_NS
                    && nowNs - keptUpAtNs >= Timing.LEFT_BEHIND_NS;
        }
    }

    private final Map<Integer, Member> members = new HashMap<>();
    private long reviewedAtNs;
    private long noneWaitedAtNs;
    private long sampleBeganAtNs;
    private long sampleOverloadedNs;
    private long sampleBytes;

    /** It is 0 while inputs are not held back. */
    private double allowedBytesPerNs;

    private double creditBytes;

    public CatchUpReserve(long nowNs) {
        reviewedAtNs = nowNs;
        noneWaitedAtNs = nowNs;
        sampleBeganAtNs = nowNs;
    }

    public void onStarted(int member, long nowNs) {
        members.put(member, new Member(nowNs));
    }

    /** Call for each of a member's periodic reports. */
    public void onHeard(int member, long nowNs) {
        Member known = members.get(member);
        if (known == null || nowNs - known.heardAtNs >= AWAY_NS) {
            onStarted(member, nowNs);
        } else {
            known.heardAtNs = nowNs;
        }
    }

    public void onPace(int member, Pace pace, long commitIndex, long nowNs) {
        Member known = members.get(member);
        if (known != null && Priority.LIVE.waitsFor(pace.lagNs())) {
            known.keptUpAtNs = nowNs;
        }
        long behind = commitIndex - pace.appliedIndex();
        if (known != null && known.isCatchingUp(nowNs) && behind > 0 && behind < 0.9 * known.entriesBehindThen) {
            known.gainedAtNs = nowNs;
            known.entriesBehindThen = behind;
        }
    }

    boolean admitsMore() {
        return allowedBytesPerNs == 0 || creditBytes > 0;
    }

    void onAdmitted(long bytes) {
        sampleBytes += bytes;
        creditBytes -= bytes;
    }

    void review(boolean inputsWait, long nowNs) {
        long elapsedNs = nowNs - reviewedAtNs;
        reviewedAtNs = nowNs;
        noneWaitedAtNs = inputsWait ? noneWaitedAtNs : nowNs;
        sampleOverloadedNs += nowNs - noneWaitedAtNs >= Timing.BURST_NS ? elapsedNs : 0;
        creditBytes = Math.min(creditBytes + allowedBytesPerNs * elapsedNs, allowedBytesPerNs * Timing.ROUND_NS);
        long sampleNs = nowNs - sampleBeganAtNs;
        if (allowedBytesPerNs > 0 && !isNeeded(nowNs)) {
            beginSample(0, nowNs);
        } else if (sampleNs >= SAMPLE_NS) {
            boolean holdsBack = sampleOverloadedNs > sampleNs * 3 / 4 && isNeeded(nowNs);
            double halfRate = allowedBytesPerNs > 0 ? allowedBytesPerNs : sampleBytes / 2.0 / sampleNs;
            beginSample(holdsBack ? halfRate : 0, nowNs);
        }
    }

    private void beginSample(double bytesPerNs, long nowNs) {
        allowedBytesPerNs = bytesPerNs;
        creditBytes = 0;
        sampleBeganAtNs = nowNs;
        sampleOverloadedNs = 0;
        sampleBytes = 0;
    }

    private boolean isNeeded(long nowNs) {
        return members.values().stream().anyMatch(member -> member.isCatchingUp(nowNs));
    }
}
