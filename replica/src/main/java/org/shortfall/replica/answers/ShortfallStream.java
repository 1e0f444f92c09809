package org.shortfall.replica.answers;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.Crossings;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.model.Answer;
import org.shortfall.model.LazyList;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.StreamSink;

/** Gives each subscriber every epoch's crossings after its cursor, once. Confined to the ledger's apply thread. */
public final class ShortfallStream {
    private static final int MOST_SUBSCRIBERS = 4096;

    /** One subscriber, from the moment that it asks. */
    public static final class Subscription {
        private final StreamSink sink;
        private long afterEpoch;
        private volatile boolean cancelled;

        public Subscription(StreamSink sink) {
            this.sink = sink;
        }

        public void cancel() {
            cancelled = true;
        }
    }

    private final Answers answers;
    private final Executor applyThread;
    private final List<Subscription> joining = new ArrayList<>();
    private final List<Subscription> following = new ArrayList<>();
    private @Nullable Tag lastSwept;
    private @Nullable RepeatedLists repeated;
    private long feedsInUse;
    private List<Reason> staleMarksInUse = List.of();

    public ShortfallStream(Answers answers, Executor applyThread) {
        this.applyThread = applyThread;
        this.answers = answers;
    }

    public void startWithList(Subscription subscription, Ledger ledger) {
        if (admit(subscription, ledger)) {
            ledger.shortfallsAtNextEpoch(list -> {
                if (joining.remove(subscription)) {
                    Answers.Aging aging = answers.now(false);
                    subscription.sink.onList(
                            list.tag(),
                            lazily(list.accounts(), aging),
                            lazily(list.doubtful(), answers.now(false)),
                            aging.agedAtNs);
                    subscription.afterEpoch = list.tag().epoch();
                    following.add(subscription);
                }
            });
        }
    }

    public void resume(Subscription subscription, long afterEpoch, Ledger ledger) {
        if (admit(subscription, ledger)) {
            ledger.crossingsAfter(afterEpoch, missed -> {
                if (!joining.remove(subscription)) {
                    return;
                }
                if (missed == null) {
                    subscription.sink.onGap("this node no longer knows every change after epoch " + afterEpoch);
                    return;
                }
                subscription.afterEpoch = afterEpoch;
                // An account that uses no feed has no price whose age would show how old its event is.
                missed.forEach(
                        crossings -> deliver(crossings, answers.sinceMs(crossings.tag()), List.of(subscription)));
                following.add(subscription);
            });
        }
    }

    private boolean admit(Subscription subscription, Ledger ledger) {
        if (joining.size() + following.size() >= MOST_SUBSCRIBERS) {
            subscription.sink.onFailure(Failure.unavailable("this node has " + MOST_SUBSCRIBERS + " subscribers"));
            return false;
        }
        if (repeated == null) {
            repeated = new RepeatedLists(ledger, applyThread, this::onListedAgain);
        }
        repeated.outdate();
        return joining.add(subscription);
    }

    private void onListedAgain(Census list) {
        if (!list.tag().equals(lastSwept)) {
            return;
        }
        Answers.Aging aging = answers.now(false);
        List<Answer> accounts = lazily(list.accounts(), aging);
        for (Subscription subscription : following) {
            if (subscription.sink.wantsShortfalls() && list.tag().epoch() >= subscription.afterEpoch) {
                subscription.sink.onShortfalls(list.tag(), accounts, aging.agedAtNs);
            }
        }
    }

    public void onMarksInUse(long feeds, List<Reason> stale) {
        feedsInUse = feeds;
        staleMarksInUse = stale;
    }

    public void onSwept(Crossings crossings) {
        lastSwept = crossings.tag();
        deliver(crossings, 0, following);
    }

    private void deliver(Crossings crossings, int leastAgeMs, List<Subscription> subscriptions) {
        if (crossings.size() == 0 || subscriptions.isEmpty()) {
            return;
        }
        Answers.Aging aging = answers.now(false);
        List<Answer> changes = lazily(crossings.accounts(), aging, leastAgeMs);
        List<Answer> flagged = lazily(crossings.flagged(), answers.now(false), leastAgeMs);
        for (Subscription subscription : subscriptions) {
            if (!subscription.cancelled && crossings.tag().epoch() > subscription.afterEpoch) {
                subscription.afterEpoch = crossings.tag().epoch();
                subscription.sink.onChanges(crossings.tag(), changes, flagged, aging.agedAtNs);
            }
        }
    }

    /**
     * In a crash, making the answers takes many milliseconds, which the ledger's apply thread can't spare. It takes
     * over {@code aging}.
     */
    private static List<Answer> lazily(List<TaggedValuation> values, Answers.Aging aging) {
        return new LazyList<>(values.size(), () -> aging.answers(values));
    }

    private static List<Answer> lazily(List<TaggedValuation> values, Answers.Aging aging, int leastAgeMs) {
        return leastAgeMs == 0
                ? lazily(values, aging)
                : new LazyList<>(
                        values.size(),
                        () -> values.stream()
                                .map(aging::answer)
                                .map(answer -> answer.agedBy(Math.max(0, leastAgeMs - answer.priceAgeMs())))
                                .toList());
    }

    public void heartbeat() {
        joining.removeIf(subscription -> subscription.cancelled);
        following.removeIf(subscription -> subscription.cancelled);
        if (lastSwept == null || following.isEmpty()) {
            return;
        }
        if (repeated != null
                && following.stream().anyMatch(subscription -> subscription.sink.wantsShortfalls())
                && following.stream().noneMatch(subscription -> subscription.sink.isBusyWithShortfalls())) {
            repeated.onHeartbeat(lastSwept);
        }
        Answers.Aging aging = answers.now(false);
        Listing age = aging.heartbeat(lastSwept, feedsInUse, staleMarksInUse);
        for (Subscription subscription : following) {
            // A subscriber that came from a site further ahead must not see an older tag.
            if (age.tag().epoch() >= subscription.afterEpoch) {
                subscription.sink.onHeartbeat(age.tag(), age.priceAgeMs(), age.reasons(), aging.agedAtNs);
            }
        }
    }

    /** Ends every subscription. Another site may still know what this one skips, so none is told of a gap. */
    public void interrupt(String reason) {
        repeated = null;
        lastSwept = null;
        for (List<Subscription> subscriptions : List.of(joining, following)) {
            subscriptions.forEach(subscription -> subscription.sink.onFailure(Failure.unavailable(reason)));
            subscriptions.clear();
        }
    }
}
