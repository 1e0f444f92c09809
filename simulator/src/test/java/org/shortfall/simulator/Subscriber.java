package org.shortfall.simulator;

import static org.shortfall.simulator.Timeline.MS;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.shortfall.model.Answer;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.StreamSink;

/** Follows the shortfall stream from site to site, and keeps the list that its events add up to. */
final class Subscriber {
    final Set<String> inShortfall = new TreeSet<>();
    List<Machine> sites;

    /** Whether it now and then subscribes anew, which adds entries to the journal. */
    boolean roams = true;

    private final Timeline timeline;
    private final Judge judge;
    private final long loadedPosition;
    private OptionalLong cursor = OptionalLong.empty();
    private Connection connection;
    private long heardAtNs;
    private long freshAtNs;

    Subscriber(Timeline timeline, List<Machine> sites, Judge judge) {
        this.timeline = timeline;
        this.sites = sites;
        this.judge = judge;
        loadedPosition = judge.newestPosition();
        timeline.every(20 * MS, 60 * MS, () -> {
            if (timeline.nowNs() - heardAtNs > 200 * MS || (roams && timeline.chance(0.05))) {
                connect();
            }
        });
    }

    boolean heardFreshSince(long sinceNs) {
        return freshAtNs > sinceNs;
    }

    private void connect() {
        if (connection != null) {
            connection.cancel.run();
        }
        Connection opened = new Connection();
        connection = opened;
        heardAtNs = timeline.nowNs();
        OptionalLong from = cursor;
        Machine machine = timeline.any(sites);
        opened.site = machine.site;
        machine.call(service -> opened.cancel = service.subscribe(from, Gate.after(loadedPosition), opened));
    }

    private final class Connection implements StreamSink {
        Runnable cancel = () -> {};
        int site;

        /** What was missed is replayed before the first heartbeat. */
        private boolean live;

        @Override
        public void onList(Tag tag, List<Answer> accounts, List<Answer> doubtful, long agedAtNs) {
            if (hears(tag, 0)) {
                inShortfall.clear();
                accounts.forEach(this::cross);
            }
        }

        @Override
        public void onChanges(Tag tag, List<Answer> changes, List<Answer> flagged, long agedAtNs) {
            if (hears(tag, 1)) {
                judge.onCrossings(
                        tag.epoch(), changes.stream().map(Answer::account).toList());
                changes.forEach(this::cross);
                changes.forEach(answer -> judge.countEvent(live && answer.stale()));
            }
        }

        @Override
        public void onHeartbeat(Tag tag, int priceAgeMs, List<Reason> staleReasons, long agedAtNs) {
            boolean stale = !staleReasons.isEmpty();
            if (hears(tag, 0)) {
                live = true;
                judge.countEvent(stale);
                freshAtNs = stale ? freshAtNs : timeline.nowNs();
            }
        }

        @Override
        public void onGap(String reason) {
            if (equals(connection)) {
                cursor = OptionalLong.empty();
                connect();
            }
        }

        @Override
        public void onFailure(Failure failure) {
            // Silence makes it connect again.
        }

        private boolean hears(Tag tag, int leastStep) {
            if (!equals(connection)) {
                return false;
            }
            Judge.require(
                    cursor.isEmpty() || tag.epoch() >= cursor.getAsLong() + leastStep,
                    "Ordered",
                    () -> "the stream went from " + cursor + " to " + tag);
            cursor = OptionalLong.of(tag.epoch());
            heardAtNs = timeline.nowNs();
            return true;
        }

        private void cross(Answer answer) {
            judge.onAnswer(site, answer, 0);
            boolean changed = answer.margin().inShortfall()
                    ? inShortfall.add(answer.account())
                    : inShortfall.remove(answer.account());
            Judge.require(changed, "Stream", () -> "an event was missed or repeated before " + answer);
        }
    }
}
