package org.shortfall.fix;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.fix.Bookmark.Landmark;
import org.shortfall.model.SessionBookmark.Origin;
import org.shortfall.model.SessionProgress;

/**
 * The session's earlier connections, at any node, and which of them a new one accounts for. A session has one sequence at a time,
 * but the shards may list its connections out of order. So a Logon's number only suggests where to go on from, and a report that
 * comes again is the proof.
 */
final class PriorConnections {
    /**
     * One earlier connection. It is open unless its bookmark says that it logged out.
     *
     * @param isOurs its loss is this node's to tell, as it was here, or some shard may not know of it
     * @param hasLoggedOut it left by a Logout, and was not merely covered or dismissed
     * @param logonNumber see {@link SessionProgress}, as for the rest
     */
    record Earlier(
            long connection,
            boolean isOurs,
            boolean hasLoggedOut,
            Bookmark bookmark,
            List<Long> continues,
            int logonNumber,
            long logonSentNs) {
        /** Stands for the connection in the node's own file, which does not name it. */
        static final long FROM_FILE = 0;

        Earlier(long connection, boolean isOurs, boolean hasLoggedOut, Bookmark bookmark, List<Long> continues) {
            this(connection, isOurs, hasLoggedOut, bookmark, continues, 0, 0);
        }

        boolean isOpen() {
            return !bookmark.loggedOut();
        }

        /** The journal has no more than its Logon, or with no number its call. Yet it may have brought reports before its node died. */
        boolean isOpening() {
            return bookmark.next() == 1 && connection != FROM_FILE;
        }
    }

    /** Enough for a short gap and the check that follows it. Any other report can be asked for again. */
    private static final int MOST_REMEMBERED = 2 * InboundSequence.MOST_IN_REQUEST;

    private final List<Earlier> earlier;
    private final int logonNumber;
    private final long logonSentNs;
    private final LongPredicate isLeftToShards;

    /** The one whose numbers had come nearest to the Logon's. Null if the Logon begins a new sequence. */
    private final @Nullable Earlier basis;

    private final SequencedSet<Long> continued = new LinkedHashSet<>();

    /** A resent report has shown whose sequence it goes on with, though that may not be the basis's. */
    private boolean isProved;

    /** The numbers of their last reports that need not be asked for again. */
    private final Set<Integer> checked = new HashSet<>();

    /** The missing numbers before the Logon's that were asked for, and had no report. */
    private final NumberSet skipped = new NumberSet();

    /** What a shard has told only after the Logon. These don't decide where the sequence goes on from. */
    private final List<Earlier> late = new ArrayList<>();

    /** The open connections that some shard may have missed, until they have been judged. */
    private List<Earlier> partlyKnown = List.of();

    /** The first reports that were resent. One of them may be the last report of a connection that a shard tells of later. */
    private final Set<Landmark> resent = new HashSet<>();

    /** Those whose Logon had a number under which a report has come. */
    private final Set<Long> reused = new HashSet<>();

    /**
     * @param earlier oldest first
     * @param isLeftToShards picks the connections whose loss only the shards can judge, as another copy may have stood in for them
     */
    PriorConnections(
            List<Earlier> earlier, int logonNumber, long logonSentNs, boolean reset, LongPredicate isLeftToShards) {
        this.logonSentNs = logonSentNs;
        this.isLeftToShards = isLeftToShards;
        this.earlier = earlier;
        this.logonNumber = reset ? 1 : logonNumber;
        basis = earlier.reversed().stream()
                .filter(each -> this.logonNumber > 1 && each.bookmark.next() <= logonNumber && !hasGoneFurther(each))
                .filter(each -> !each.isOpening() && !isOver(each) && !isClosedAndReset(each))
                .max(comparingInt((Earlier each) -> each.bookmark.next()).thenComparing(Earlier::isOurs))
                .orElse(null);
        if (basis == null || basis.bookmark.next() == 1) {
            onNewSequence();
        }
    }

    /** Whether it logged out, and a connection that was only opening has begun another sequence since. */
    private boolean isOver(Earlier one) {
        return one.hasLoggedOut
                && earlier.stream()
                        .anyMatch(other ->
                                other.isOpening() && other.logonNumber != 0 && other.logonNumber < one.bookmark.next());
    }

    /** Whether it was closed with no report to prove its sequence by, and the numbers have gone back since. Its number can match only by chance. */
    private boolean isClosedAndReset(Earlier one) {
        return !one.isOpen()
                && !one.bookmark.landmark().isKnown()
                && one.logonSentNs != 0
                && isFollowedByUsedNumber(one);
    }

    /** These numbers were asked for, and had no report. A connection whose Logon had one of them was of this sequence. */
    void onNoReports(int first, int to) {
        skipped.add(first, Math.min(to, logonNumber));
        takeUpSkippedLogons(late);
        takeUp(each -> each.isOpening()
                && first < logonNumber
                && (each.logonNumber == 0 || (first <= each.logonNumber && each.logonNumber < to)));
    }

    /** Whether a connection that went on from this one's last report has used the Logon's number already. */
    private boolean hasGoneFurther(Earlier one) {
        Landmark last = one.bookmark.landmark();
        return last.isKnown()
                && earlier.stream()
                        .anyMatch(other -> !other.hasLoggedOut
                                && other.bookmark.landmark().equals(last)
                                && other.bookmark.next() > logonNumber);
    }

    /** The sequences that ended by a Logout are over, and must not be taken for this one once it has passed them. */
    void onNewSequence() {
        takeUp(Earlier::hasLoggedOut);
    }

    /** Where the sequence goes on from. One that the Logon ends is given too, so that its loss can be described. */
    Bookmark start() {
        if (basis != null && leftOneOpen(basis)) {
            return basis.bookmark.withNoLogout();
        }
        return Optional.ofNullable(basis)
                .or(() -> openAndOurs().stream().reduce((_, later) -> later))
                .map(Earlier::bookmark)
                .orElse(Bookmark.NEW);
    }

    /** That of the sequence which the Logon seems to go on with. The journal may have no more of it than its first Logon. */
    @Nullable
    Origin origin(long connection) {
        Bookmark start = start();
        if (start.next() > 1 && (basis == null || basis.connection != Earlier.FROM_FILE)) {
            return start.origin();
        }
        return earlier.stream()
                .filter(each -> each.isOpening() && each.logonNumber == 1 && !isFollowedByUsedNumber(each))
                .findFirst()
                .map(each -> new Origin(each.connection, false))
                .orElse(new Origin(connection, false));
    }

    /** Whether it went on from a dropped connection's last report with no proof. Its own end does not settle what that one lost. */
    private boolean leftOneOpen(Earlier one) {
        return earlier.stream()
                .anyMatch(other -> other.isOpen()
                        && !other.isOpening()
                        && other.bookmark.next() <= one.logonNumber
                        && other.bookmark.landmark().equals(one.bookmark.landmark())
                        && !one.continues.contains(other.connection));
    }

    /**
     * Nothing shows that the sequence is another than the one it goes on from. If that one has had a report, it has taken up
     * those before it that had none, unless they were of another sequence.
     */
    void onSameSequence() {
        if (basis != null && (isProved || !hasRival(basis))) {
            Landmark proved = basis.bookmark.landmark();
            if (proved.isKnown()) {
                takeUpSkippedLogons(earlier);
            }
            // The node's own file may be further on with a connection than the journal is.
            takeUp(each -> each.isOpening()
                    && each.isOurs
                    && basis.connection == Earlier.FROM_FILE
                    && each.logonNumber < basis.bookmark.next());
            takeUp(each -> each.bookmark.next() <= logonNumber
                    && !(each.isOpening() && each.logonNumber != 0)
                    && (each.bookmark.landmark().isKnown()
                            ? each.bookmark.landmark().equals(proved)
                            : (!proved.isKnown() && !isRenumberedSince(each)) || each.bookmark.next() == 1));
        }
    }

    /** Whether a later connection, at any node, began another sequence. The Logon can then go on with this one only by a proof. */
    private boolean hasRival(Earlier one) {
        Landmark last = one.bookmark.landmark();
        return last.isKnown()
                && earlier.subList(earlier.indexOf(one) + 1, earlier.size()).stream()
                        .anyMatch(later -> later.logonNumber != 0
                                && later.logonNumber <= last.number()
                                && !later.bookmark.landmark().equals(last)
                                && !one.continues.contains(later.connection));
    }

    /**
     * Whether one of its numbers has been used again: its Logon's by a report, or any by a later connection. Shards may list
     * connections in the wrong order, so a lower number alone shows nothing.
     */
    private boolean isRenumberedSince(Earlier one) {
        return one.isOpen()
                && (reused.contains(one.connection)
                        || earlier.subList(earlier.indexOf(one) + 1, earlier.size()).stream()
                                .anyMatch(later -> later.logonNumber != 0
                                        && later.logonNumber < one.bookmark.next()
                                        && one.logonNumber < later.bookmark.next()));
    }

    /** A report has been resent. It may show that the sequence is that of another connection than was thought. */
    void onResent(Landmark report) {
        if (resent.size() < MOST_REMEMBERED) {
            resent.add(new Landmark(report.number(), report.fingerprint()));
        }
        earlier.stream()
                .filter(each -> each.logonNumber == report.number())
                .forEach(each -> reused.add(each.connection));
        isProved |= earlier.stream().anyMatch(each -> each.bookmark.landmark().equals(report));
        takeUp(each -> each.bookmark.landmark().equals(report));
        takeUp(late, each -> each.bookmark.landmark().equals(report));
    }

    /** A connection that brought only its Logon is of this sequence if that number had no report. */
    private void takeUpSkippedLogons(List<Earlier> among) {
        takeUp(
                among,
                each -> !each.bookmark.landmark().isKnown()
                        && each.bookmark.next() <= each.logonNumber + 1
                        && skipped.contains(each.logonNumber));
    }

    /**
     * Takes a later answer of the shards. Returns whether it has any news.
     *
     * @param isPartlyKnown picks the open connections that some shard may have missed
     */
    boolean learnOf(List<Earlier> known, LongPredicate isPartlyKnown) {
        List<Earlier> news = known.stream()
                .filter(each -> each.bookmark.next() <= logonNumber)
                .filter(each -> each.bookmark.landmark().isKnown()
                        || earlier.stream().noneMatch(old -> old.connection == each.connection))
                .filter(each -> !earlier.contains(each) && !late.contains(each))
                .toList();
        late.addAll(news);
        news.stream().filter(each -> continued.contains(each.connection)).forEach(this::addContinued);
        takeUpSkippedLogons(late);
        takeUp(late, each -> resent.contains(each.bookmark.landmark()));
        partlyKnown = known.stream()
                .filter(each -> isPartlyKnown.test(each.connection))
                .filter(each -> known.stream().noneMatch(other -> other.continues.contains(each.connection)))
                .toList();
        return !news.isEmpty();
    }

    /**
     * The checks are over. Returns whether this node must tell of the loss of an older connection that is
     * {@linkplain #partlyKnown partly known}. A shard that never heard of that connection can't see the loss by itself.
     */
    boolean takePartlyKnownLoss() {
        List<Earlier> lost = partlyKnown.stream()
                .filter(each -> !continued.contains(each.connection) && each.logonSentNs < logonSentNs)
                .filter(each -> each.logonSentNs != 0 && (!isProved || isFollowedByUsedNumber(each)))
                .toList();
        partlyKnown = List.of();
        lost.forEach(this::addContinued);
        return !lost.isEmpty();
    }

    /**
     * The number of the last report of an open connection that nothing has accounted for, as when a shard that was down knew of it
     * and the basis did not. If that report comes again, the connection was of this sequence.
     */
    OptionalInt nextToCheck() {
        return known().filter(each ->
                        each.isOpen() && !continued.contains(each.connection) && each.bookmark.next() <= logonNumber)
                .map(each -> each.bookmark.landmark())
                .filter(last -> last.isKnown() && !checked.contains(last.number()))
                .mapToInt(Landmark::number)
                .findFirst();
    }

    /** The counterparty has answered for these numbers, or will not. {@code to} is exclusive. */
    void onChecked(int first, int to) {
        known().map(each -> each.bookmark.landmark().number())
                .filter(number -> first <= number && number < to)
                .forEach(checked::add);
    }

    /** Whether the shards will open a gap for the connection that the Logon seems to go on from, unless another copy stood in for it. */
    boolean isBasisLeftToShards() {
        return basis != null && basis.isOpen() && isLeftToShards.test(basis.connection);
    }

    /** How many of these numbers earlier Logons had, other than those of a sequence that is over. */
    int logonsAmong(int first, int to) {
        // The answer to a call whose node died has no number in the journal, but can have begun the sequence.
        return (int) known().filter(each -> !each.hasLoggedOut && !isFollowedByUsedNumber(each))
                .mapToInt(each -> each.isOpening() ? Math.max(1, each.logonNumber) : each.logonNumber)
                .filter(number -> first <= number && number < to)
                .distinct()
                .count();
    }

    boolean isProved() {
        return isProved;
    }

    /**
     * The sequence is a new one. Returns whether it is for this node to tell of a loss. A connection at another node may
     * still be alive, which only the shards can see, so then they judge.
     */
    boolean takeLoss() {
        if (basis != null && basis.isOpen() && continued.contains(basis.connection)) {
            return true;
        }
        List<Earlier> lost = isProved ? List.of() : openAndOurs();
        if (lost.stream().allMatch(each -> isLeftToShards.test(each.connection))) {
            return false;
        }
        lost.forEach(this::addContinued);
        return true;
    }

    /** Those that are open and not accounted for, if all of them are ours. */
    private List<Earlier> openAndOurs() {
        List<Earlier> open = earlier.stream()
                .filter(each -> each.isOpen() && !continued.contains(each.connection))
                .toList();
        return open.stream().allMatch(Earlier::isOurs) ? open : List.of();
    }

    /** A shard that was down may know only a connection that they took up in their turn. */
    private void takeUp(Predicate<Earlier> test) {
        takeUp(earlier, test);
    }

    private void takeUp(List<Earlier> among, Predicate<Earlier> test) {
        for (Earlier each : among) {
            if (test.test(each) && !continued.contains(each.connection) && !isSuperseded(each)) {
                addContinued(each);
            }
        }
    }

    /**
     * Whether it is open with no report to prove its sequence by, and the numbers have gone back since its Logon. The shards may
     * list connections out of order, so {@link Handshake#logonSentNs} says which is later. A late one counts even if it is closed, since
     * a shard may have closed it as lost, and would take that back.
     */
    private boolean isSuperseded(Earlier one) {
        return (one.isOpen() || one.isOpening() || late.contains(one))
                && !one.bookmark.landmark().isKnown()
                && one.logonSentNs != 0
                && known().anyMatch(since -> since.logonSentNs >= one.logonSentNs && isFollowedByUsedNumber(since));
    }

    /** Whether a later Logon, which may be this connection's, had a number that it had already reached. */
    private boolean isFollowedByUsedNumber(Earlier one) {
        int unused = Math.max(one.logonNumber + 1, one.bookmark.next());
        return (logonSentNs > one.logonSentNs && logonNumber < unused)
                || known().anyMatch(other ->
                        other.logonSentNs > one.logonSentNs && other.logonNumber != 0 && other.logonNumber < unused);
    }

    private Stream<Earlier> known() {
        return Stream.concat(earlier.stream(), late.stream());
    }

    private void addContinued(Earlier one) {
        one.continues.forEach(continued::addLast);
        continued.addLast(one.connection);
        while (continued.size() > SessionProgress.MOST_CONTINUED) {
            continued.removeFirst();
        }
    }

    List<Long> continued() {
        return List.copyOf(continued);
    }
}
