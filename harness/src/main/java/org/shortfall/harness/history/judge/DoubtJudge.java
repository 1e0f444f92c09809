package org.shortfall.harness.history.judge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.DoubtList;

/**
 * Judges the promise that exactly the accounts concerned are flagged, and for the right reason. Along its shard's journal
 * a subject is clean, then flagged, then clean again. Each acknowledgement, answer, list and stream says which of the three
 * held at some position, and all of them must fit that one order. Any thread may call it.
 */
public final class DoubtJudge {
    /** How far a doubt has come. */
    public enum Phase {
        BEFORE,
        OPEN,
        ENDED
    }

    /** The causes of a node's or a call's trouble, which may make any account stale. */
    static final Set<Reason.Cause> OF_NO_ACCOUNT = Set.of(
            Reason.Cause.OUT_OF_TOUCH, Reason.Cause.SHARD_BEHIND, Reason.Cause.SLOW_CALL, Reason.Cause.FILLS_WAITING);

    /** A subscriber is held to this many of the latest accounts at each epoch, and to all of them at a list. */
    private static final int FOLLOWED = 128;

    /** The first and last position at which a phase is known to have held. */
    private record Span(long first, long last) {
        Span with(Span other) {
            return new Span(Math.min(first, other.first), Math.max(last, other.last));
        }
    }

    /** What is known of one account. */
    private final class Timeline {
        final StagedDoubt doubt;
        final StagedDoubt.Party party;
        final NavigableMap<Phase, Span> spans = new TreeMap<>();
        Phase sent = Phase.BEFORE;

        Timeline(StagedDoubt doubt, StagedDoubt.Party party) {
            this.doubt = doubt;
            this.party = party;
        }

        void see(long position, boolean flagged, String what) {
            Span open = spans.get(Phase.OPEN);
            boolean wasOpen = open != null && position >= open.first;
            note(flagged ? Phase.OPEN : wasOpen ? Phase.ENDED : Phase.BEFORE, position, what);
        }

        void note(Phase phase, long position, String what) {
            Map.Entry<Phase, Span> earlier = spans.lowerEntry(phase);
            Map.Entry<Phase, Span> later = spans.higherEntry(phase);
            if (phase.compareTo(sent) <= 0
                    && (earlier == null || earlier.getValue().last < position)
                    && (later == null || position < later.getValue().first)) {
                spans.merge(phase, new Span(position, position), Span::with);
            } else {
                String state = phase == Phase.OPEN ? "flagged" : "not flagged";
                findings.add(
                        Promise.HONEST,
                        party.account() + " is " + state + " at position " + position + " by " + what + ", but " + doubt
                                + " was last sent as " + sent + " and seen as " + spans);
            }
        }
    }

    private final Violations findings;
    private final Map<String, Timeline> timelines = new HashMap<>();
    private final Deque<Timeline> latest = new ArrayDeque<>();

    DoubtJudge(Violations findings) {
        this.findings = findings;
    }

    /** Call it before the inputs that begin this phase leave. */
    public synchronized void onSent(StagedDoubt doubt, Phase phase) {
        if (phase == Phase.BEFORE) {
            doubt.parties().forEach(party -> follow(new Timeline(doubt, party)));
        }
        subjectsOf(doubt).forEach(subject -> subject.sent = phase);
    }

    public synchronized void onAcknowledged(StagedDoubt doubt, Phase phase, Token token) {
        if (phase != Phase.BEFORE) {
            findings.count(phase == Phase.OPEN ? "doubts raised" : "doubts ended");
        }
        for (Timeline subject : subjectsOf(doubt)) {
            subject.note(phase, token.position(subject.party.shard()), "an acknowledgement");
        }
    }

    /** Passes over an account that is no staged doubt's. */
    public synchronized void onAnswer(Answer answer, String where) {
        Timeline timeline = timelines.get(answer.account());
        if (timeline == null) {
            return;
        }
        requireReasons(answer, findings, where);
        List<Reason> own =
                answer.reasons().stream().filter(timeline.doubt::isNamedBy).toList();
        boolean mayUseFeed = timeline.doubt.script() == StagedDoubt.Script.WRONG_FEED && timeline.party.isSubject();
        findings.require(
                own.size() <= 1
                        && answer.reasons().stream()
                                .allMatch(reason -> own.contains(reason)
                                        || OF_NO_ACCOUNT.contains(reason.cause())
                                        || timeline.doubt.isDatedBy(
                                                reason, answer.tag().timeNs())
                                        || (mayUseFeed && reason.cause() == Reason.Cause.LATE_FEED)),
                Promise.HONEST,
                () -> answer + where + " has a reason that is not that of " + timeline.doubt);
        findings.count(
                own.isEmpty()
                        ? "answers clear of a staged doubt"
                        : "answers flagged " + own.getFirst().cause().label());
        timeline.see(answer.tag().position(), !own.isEmpty(), "an answer" + where);
    }

    /** The list must be whole, with every holder. */
    public synchronized void onDoubts(DoubtList list, String where) {
        findings.count("lists of doubts");
        Map<String, List<Reason>> reasons = new HashMap<>();
        for (DoubtList.Item item : list.items()) {
            item.holders()
                    .forEach(holder -> reasons.computeIfAbsent(holder, _ -> new ArrayList<>())
                            .add(item.reason()));
        }
        for (Timeline timeline : timelines.values()) {
            if (timeline.party.shard() == list.tag().shard()) {
                boolean listed = reasons.getOrDefault(timeline.party.account(), List.of()).stream()
                        .anyMatch(timeline.doubt::isNamedBy);
                timeline.see(list.tag().position(), listed, "the list of doubts" + where);
            }
        }
    }

    /** A subscriber has been led to think that just these accounts of the tag's shard were incomplete at it. */
    synchronized void onStream(Tag tag, Set<String> incomplete, boolean isList, String where) {
        for (Timeline timeline : isList ? timelines.values() : latest) {
            if (timeline.party.shard() == tag.shard()
                    && timeline.doubt.script().cause().flag() == Reason.Flag.INCOMPLETE) {
                timeline.see(tag.position(), incomplete.contains(timeline.party.account()), "the stream" + where);
            }
        }
    }

    /** Each flag must come with a reason. */
    static void requireReasons(Answer answer, Violations findings, String where) {
        findings.require(
                answer.stale() == Reason.anySets(Reason.Flag.STALE, answer.reasons())
                        && answer.margin().incomplete() == Reason.anySets(Reason.Flag.INCOMPLETE, answer.reasons()),
                Promise.HONEST,
                () -> answer + where + " does not say why it is flagged");
    }

    private void follow(Timeline timeline) {
        timelines.put(timeline.party.account(), timeline);
        latest.addLast(timeline);
        if (latest.size() > FOLLOWED) {
            latest.removeFirst();
        }
    }

    private List<Timeline> subjectsOf(StagedDoubt doubt) {
        return doubt.subjects().stream()
                .map(party -> Objects.requireNonNull(timelines.get(party.account())))
                .toList();
    }
}
