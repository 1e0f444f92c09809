package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Answer;
import org.shortfall.model.Limits;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;

/** Holds every answer to the promises, knowing only what clients and feeds sent, and when. */
final class Judge {
    private static final long UNACKNOWLEDGED = Long.MAX_VALUE;

    /** The documented time within which the other metro site supplies a tick. */
    private static final int RELAY_MS = 60;

    private final Timeline timeline;
    private final boolean[][] sent = new boolean[Firm.ACCOUNTS][Firm.FILLS_PER_TRADER + 1];
    private final boolean[][] calledSaved = new boolean[Firm.ACCOUNTS][Firm.FILLS_PER_TRADER];
    private final long[][] acknowledgedAt = new long[Firm.ACCOUNTS][Firm.FILLS_PER_TRADER + 1];
    private final List<List<Long>> tickTimesNs = new ArrayList<>();
    private final List<NavigableMap<Long, Answer>> answersByPosition = new ArrayList<>();
    private final Map<Long, List<String>> crossingsByEpoch = new HashMap<>();
    /** For accounts whose answers only a recomputation can judge. */
    private final List<Answer> otherAnswers = new ArrayList<>();

    private long newestPosition;
    private long lastAcknowledgedNs;
    /** A share that a feed leaves out without a word, or -1. Its age is understated until another site supplies it. */
    int omittedShare = -1;

    HiddenLag hiddenLag = (_, _) -> 0;

    long longestGapNs;

    /** Every node has lost its fill index, so none can prove that an old fill's repeat is a copy. */
    boolean areOriginalsLost;

    /** Otherwise a refusal for want of room is a bug. */
    boolean heapsMayFill;

    int staleAnswers;
    /** Those of the stale answers whose prices are fresh, and which only lack fills that have waited too long. */
    int answersThatOnlyAwaitFills;

    int freshAnswers;
    int staleLiveEvents;
    int acknowledgements;

    interface HiddenLag {
        /** How much of a share's age a site could not know of. */
        long ns(int site, int share);
    }

    Judge(Timeline timeline) {
        this.timeline = timeline;
        for (int account = 0; account < Firm.ACCOUNTS; account++) {
            Arrays.fill(acknowledgedAt[account], UNACKNOWLEDGED);
            answersByPosition.add(new TreeMap<>());
        }
        for (int share = 0; share < Firm.SHARES; share++) {
            tickTimesNs.add(new ArrayList<>(List.of(0L)));
        }
    }

    static void require(boolean kept, String promise, Supplier<String> evidence) {
        if (!kept) {
            throw new AssertionError(promise + ": " + evidence.get());
        }
    }

    /** The newest position that any client has heard of. */
    long newestPosition() {
        return newestPosition;
    }

    List<Answer> answers() {
        return Stream.concat(
                        answersByPosition.stream().flatMap(answers -> answers.values().stream()), otherAnswers.stream())
                .toList();
    }

    void startCounting() {
        lastAcknowledgedNs = timeline.nowNs();
        longestGapNs = 0;
        staleAnswers = 0;
        answersThatOnlyAwaitFills = 0;
        freshAnswers = 0;
        staleLiveEvents = 0;
        acknowledgements = 0;
    }

    /** Returns the tick's number. */
    int onTick(int share) {
        tickTimesNs.get(share).add(timeline.nowNs());
        return tickTimesNs.get(share).size() - 1;
    }

    void onSent(int account, int fill) {
        sent[account][fill] = true;
    }

    void onAcknowledged(int account, int fill, Outcome outcome, String reason, long position) {
        boolean isUnproved = outcome == Outcome.CONFLICT && reason.startsWith(Outcome.POSSIBLE_COPY);
        boolean repeat = outcome == Outcome.DUPLICATE || (isUnproved && areOriginalsLost);
        require(
                repeat || (outcome == Outcome.SAVED && !calledSaved[account][fill]),
                "Saved",
                () -> "fill " + fill + " of account " + account + " was answered " + outcome + " once too often");
        calledSaved[account][fill] |= !repeat;
        acknowledgedAt[account][fill] = Math.min(acknowledgedAt[account][fill], position);
        newestPosition = Math.max(newestPosition, position);
        acknowledgements++;
        longestGapNs = Math.max(longestGapNs, timeline.nowNs() - lastAcknowledgedNs);
        lastAcknowledgedNs = timeline.nowNs();
    }

    /** @param leastPosition what the reader had seen, or had saved, when it asked */
    void onAnswer(int site, Answer answer, long leastPosition) {
        require(
                answer.tag().position() >= leastPosition,
                "Ordered",
                () -> answer + " is older than position " + leastPosition);
        if (!Firm.hasAccount(answer.account())) {
            otherAnswers.add(answer);
            return;
        }
        int account = Firm.accountNumber(answer.account());
        checkFills(account, answer);
        checkAgainstOtherAnswers(answersByPosition.get(account), answer);
        checkAge(site, Firm.shareOf(account), answer);
        newestPosition = Math.max(newestPosition, answer.tag().position());
    }

    /** Not for replayed events: a subscriber that comes back late is rightly told that what it missed is old. */
    void countEvent(boolean stale) {
        staleLiveEvents += stale ? 1 : 0;
    }

    void count(Answer answer) {
        if (answer.stale()) {
            staleAnswers++;
            boolean onlyAwaitsFills = answer.reasons().stream()
                    .filter(reason -> reason.flag() == Reason.Flag.STALE)
                    .allMatch(reason -> reason.cause() == Reason.Cause.FILLS_WAITING);
            answersThatOnlyAwaitFills += onlyAwaitsFills && answer.priceAgeMs() <= Limits.FRESH_MS ? 1 : 0;
            timeline.trace("stale: " + answer);
        } else {
            freshAnswers++;
        }
    }

    void onCrossings(long epoch, List<String> accounts) {
        List<String> earlier = crossingsByEpoch.putIfAbsent(epoch, accounts);
        require(
                earlier == null || earlier.equals(accounts),
                "Exact",
                () -> "epoch " + epoch + " had " + earlier + " and " + accounts);
    }

    private void checkFills(int account, Answer answer) {
        int[] counts = Firm.fillCounts(answer.margin());
        for (int fill = 0; fill < counts.length; fill++) {
            int least = acknowledgedAt[account][fill] <= answer.tag().position() ? 1 : 0;
            int most = sent[account][fill] ? 1 : 0;
            if (counts[fill] < least || counts[fill] > most) {
                throw new AssertionError("Saved: " + answer + " counts fill " + fill + " " + counts[fill] + " times");
            }
        }
    }

    /** All answers, from any site at any time, must fit one journal. */
    private static void checkAgainstOtherAnswers(NavigableMap<Long, Answer> others, Answer answer) {
        long position = answer.tag().position();
        Map.Entry<Long, Answer> before = others.floorEntry(position);
        if (before != null) {
            checkGrows(before.getValue(), answer);
        }
        Map.Entry<Long, Answer> after = others.ceilingEntry(position);
        if (after != null) {
            checkGrows(answer, after.getValue());
        }
        others.put(position, answer);
    }

    private static void checkGrows(Answer earlier, Answer later) {
        int[] had = Firm.fillCounts(earlier.margin());
        int[] has = Firm.fillCounts(later.margin());
        boolean fits = earlier.tag().epoch() <= later.tag().epoch()
                && Firm.tickIn(earlier.margin()) <= Firm.tickIn(later.margin())
                && (earlier.tag().epoch() < later.tag().epoch()
                        || earlier.margin().equity().compareTo(later.margin().equity()) == 0)
                && IntStream.range(0, had.length).allMatch(fill -> had[fill] <= has[fill]);
        require(fits, "Exact", () -> later + " can't follow " + earlier);
    }

    private void checkAge(int site, int share, Answer answer) {
        if (answer.stale()) {
            return;
        }
        List<Long> timesNs = tickTimesNs.get(share);
        int missed = Firm.tickIn(answer.margin()) + 1;
        long missedAgeNs = missed < timesNs.size() ? timeline.nowNs() - timesNs.get(missed) : 0;
        int boundMs = Math.min(Limits.FRESH_MS, answer.priceAgeMs() + (share == omittedShare ? RELAY_MS : 0));
        require(
                answer.priceAgeMs() <= Limits.FRESH_MS && missedAgeNs <= boundMs * MS + hiddenLag.ns(site, share),
                "Fresh",
                () -> answer + " lacks a tick that is " + missedAgeNs / MS + " ms old");
    }
}
